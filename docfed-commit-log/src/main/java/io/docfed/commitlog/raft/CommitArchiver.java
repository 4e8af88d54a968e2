package io.docfed.commitlog.raft;

import com.google.common.base.Suppliers;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.capture.CaptureState;
import io.docfed.commitlog.protocol.CommitRecord;
import io.docfed.commitlog.protocol.Methods;
import io.docfed.commitlog.state.Archive;
import io.docfed.commitlog.state.ArchiveItem;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.rpc.Peer;
import io.docfed.rpc.ResponseStream;
import io.docfed.rpc.ServerCall;
import io.docfed.rpc.Topology;
import io.docfed.rpc.TrafficClass;
import io.docfed.rpc.Transport;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** Copies the commits that follow a backup from a running log into {@link CommitSegments}. */
public final class CommitArchiver {
  private static final int PAGE_COMMIT_COUNT = 1024;
  private static final Duration LOG_TIMEOUT = Duration.ofSeconds(10);

  /** The later commits can be saved only by a new full backup. */
  public static final class BackupEndedException extends DocfedException {
    private static final long serialVersionUID = 1;

    private final transient LogPosition lastPosition;

    BackupEndedException(String reason, LogPosition lastPosition) {
      super(ErrorCode.INVALID_REQUEST, "a new full backup is needed, because " + reason);
      this.lastPosition = lastPosition;
    }
  }

  /** The log does not continue a backup, so nothing of it may be added to that or supersede it. */
  public static final class OtherHistoryException extends DocfedException {
    private static final long serialVersionUID = 1;

    public OtherHistoryException(LogPosition backupEnd) {
      super(
          ErrorCode.INVALID_REQUEST,
          "the commit log lacks the backup's commit %d, so the backup is from another cluster, or from before a restore"
              .formatted(backupEnd.number()));
    }
  }

  /** Called for each commit, before the file with that commit is complete. */
  public interface CommitListener {
    /** Saves what a restore needs besides the commit, or returns why the backup cannot hold it. */
    @Nullable String prepareCommit(ArchiveItem.Committed commit) throws IOException;
  }

  private final CommitLog log;
  private final CommitListener listener;
  private final Transport transport;
  private final CommitSegments segments;

  /** Starts with the member that answered last. */
  private final List<Topology.Node> members;

  private LogPosition end;

  /** Continues after the existing files, or else after start, which is the backup's position. */
  public CommitArchiver(
      CommitLog log,
      CommitListener listener,
      Topology topology,
      Transport transport,
      CommitSegments segments,
      LogPosition start)
      throws IOException {
    this.log = log;
    this.listener = listener;
    this.transport = transport;
    this.segments = segments;
    members = new ArrayList<>(topology.getNodes(Topology.Role.COMMIT_LOG));
    end = segments.readEnd(start);
  }

  /**
   * Archives every commit that was acknowledged before the call, and returns the last position.
   *
   * @throws BackupEndedException after archiving the commits that need no new backup
   */
  public LogPosition archiveCommits() throws IOException {

    checkLogContains(log, end);
    LogPosition head = log.readHead(Deadline.after(LOG_TIMEOUT)).position();
    try {
      copyCommits(head);
    } catch (BackupEndedException e) {
      copyCommits(e.lastPosition);
      throw e;
    }

    return end;
  }

  /** Throws an OtherHistoryException unless the log has the last position of a backup. */
  public static void checkLogContains(CommitLog log, LogPosition backupEnd) {
    if (!log.containsPosition(backupEnd, Deadline.after(LOG_TIMEOUT))) {
      throw new OtherHistoryException(backupEnd);
    }
  }

  /** Concurrent commands write files that overlap, which a replay accepts. */
  private void copyCommits(LogPosition last) throws IOException {
    if (last.number() <= end.number()) {
      return;
    }
    ByteWriter request = new ByteWriter();
    request.writeVarLong(last.number());
    end.write(request);
    List<String> failures = new ArrayList<>();
    while (failures.size() < members.size()) {
      try (Peer peer = transport.connect(members.getFirst());
          ResponseStream stream =
              peer.openStream(
                  TrafficClass.BULK,
                  Methods.BACKUP_COMMITS,
                  request.toByteArray(),
                  Deadline.createUnlimited())) {
        segments.getFile(last).writeContent(output -> writeItems(stream, output));
        end = last;
        return;
      } catch (BackupEndedException e) {
        throw e;
      } catch (DocfedException e) {
        if (e.getCode() == ErrorCode.SNAPSHOT_EXPIRED) {
          throw new BackupEndedException(
              "changes of live sources after commit %d have expired, which a newer backup allowed"
                  .formatted(end.number()),
              end);
        }
        failures.add(members.getFirst().name() + ": " + e.getMessage());
        Collections.rotate(members, -1);
      }
    }
    throw new DocfedException(
        ErrorCode.COMMIT_LOG_UNAVAILABLE, "no commit-log node could send its commits: " + failures);
  }

  private void writeItems(ResponseStream stream, OutputStream target) throws IOException {
    LogPosition position = end;
    Supplier<Map<String, CaptureState>> captures =
        Suppliers.memoize(() -> log.getCaptureLog().readStates(Deadline.after(LOG_TIMEOUT)));
    try (DataOutputStream output =
        new DataOutputStream(new BufferedOutputStream(new GZIPOutputStream(target, 1 << 16)))) {
      for (byte[] item; (item = CommitLogBackup.readItem(stream)) != null; ) {
        writeItem(item, output);
        if (ArchiveItem.decode(item) instanceof ArchiveItem.Committed commit) {
          String obstacle = listener.prepareCommit(commit);
          if (obstacle != null) {
            throw new BackupEndedException(
                "commit " + commit.record().position().number() + " " + obstacle, position);
          }
          position = commit.record().position();
          if (!commit.liveSourceName().isEmpty()
              && commit.record().body() instanceof CommitRecord.BulkChange) {
            writeCheckpoint(commit, captures.get(), output);
          }
        }
      }
      output.writeInt(0);
    }
  }

  /**
   * A first load, a reset and a new condition may change whether the mirror counts as loaded, which
   * only capture's checkpoint records. Any checkpoint before the next reset tells that.
   */
  private static void writeCheckpoint(
      ArchiveItem.Committed commit, Map<String, CaptureState> captures, DataOutputStream output)
      throws IOException {
    CaptureState capture = captures.get(commit.liveSourceName());
    if (capture != null && capture.resetCommit() <= commit.record().position().number()) {
      writeItem(
          ArchiveItem.createCheckpoint(commit.liveSourceName(), capture.checkpoint()).encode(),
          output);
    }
  }

  private static void writeItem(byte[] item, DataOutputStream output) throws IOException {
    output.writeInt(item.length);
    output.write(item);
  }

  static void sendCommits(ServerCall call, Supplier<Archive> newestArchive)
      throws InterruptedException {
    ByteReader request = new ByteReader(call.getPayload());
    long lastNumber = request.readVarLong();
    LogPosition after = LogPosition.read(request);
    Archive archive = newestArchive.get();
    if (archive.getLastCommit(null) < lastNumber || !archive.contains(after)) {
      throw new DocfedException(
          ErrorCode.COMMIT_LOG_UNAVAILABLE, "the member has not applied commit " + lastNumber);
    }
    checkRetained(archive, after.number());
    for (long sentNumber = after.number(); sentNumber < lastNumber; ) {
      for (long number : archive.listCommits(null, sentNumber, PAGE_COMMIT_COUNT)) {
        if (number > lastNumber) {
          return;
        }
        for (ArchiveItem item : archive.getExport().listItems(number)) {
          call.sendItem(item.encode());
        }
        // An expiry is published before its deletions, so this proves that the items were whole.
        checkRetained(newestArchive.get(), sentNumber);
        sentNumber = number;
      }
    }
  }

  private static void checkRetained(Archive archive, long afterNumber) {
    if (archive.getExport().hasExpiredAfter(afterNumber)) {
      throw new DocfedException(
          ErrorCode.SNAPSHOT_EXPIRED, "changes after commit " + afterNumber + " have expired");
    }
  }
}
