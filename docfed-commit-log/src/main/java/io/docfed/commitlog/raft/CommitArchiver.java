package io.docfed.commitlog.raft;

import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.LogPosition;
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
import io.docfed.storage.DurableFiles;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPOutputStream;

/** Copies the commits that follow a backup from a running log into {@link CommitSegments}. */
public record CommitArchiver(
    CommitLog log, Topology topology, Transport transport, CommitSegments segments) {
  private static final int PAGE_COMMIT_COUNT = 1024;

  /**
   * Archives every commit that was acknowledged before the call, and returns the last position.
   *
   * @param start the backup's position
   * @throws DocfedException INVALID_REQUEST at a commit that needs a new backup, after archiving
   *     those before it
   */
  public LogPosition archiveCommits(LogPosition start) throws IOException {
    Instant time = Instant.now();
    LogPosition end = segments.readEnd(start);
    if (!log.containsPosition(end, Deadline.createUnlimited())) {
      throw new DocfedException(
          ErrorCode.INVALID_REQUEST,
          "the commit log lacks the backup's commit %d, so the backup is from another cluster, or from before a restore"
              .formatted(end.number()));
    }
    long headNumber = log.readSnapshot(Deadline.createUnlimited()).number();
    DurableFiles.createPrivateDirectory(segments.directory());
    if (headNumber > end.number()) {
      copyFromAnyMember(end, headNumber);
    }
    segments.writeCoveredTime(time);
    return segments.readEnd(start);
  }

  private void copyFromAnyMember(LogPosition after, long headNumber) throws IOException {
    ByteWriter request = new ByteWriter();
    request.writeVarLong(headNumber);
    after.write(request);
    List<String> failures = new ArrayList<>();
    for (Topology.Node member : topology.getNodes(Topology.Role.COMMIT_LOG)) {
      try (Peer peer = transport.connect(member);
          ResponseStream stream =
              peer.openStream(
                  TrafficClass.BULK,
                  Methods.BACKUP_COMMITS,
                  request.toByteArray(),
                  Deadline.createUnlimited())) {
        writeSegment(stream);
        return;
      } catch (DocfedException e) {
        if (e.getCode() == ErrorCode.INVALID_REQUEST) {
          throw e;
        }
        failures.add(member.name() + ": " + e.getMessage());
      }
    }
    throw new DocfedException(
        ErrorCode.COMMIT_LOG_UNAVAILABLE, "no commit-log node could send its commits: " + failures);
  }

  /** Concurrent commands write files that overlap, which a replay accepts. */
  private void writeSegment(ResponseStream stream) throws IOException {
    Path temporary = Files.createTempFile(segments.directory(), "segment", ".tmp");
    try {
      LogPosition end = null;
      String refusal = null;
      try (DataOutputStream output =
          new DataOutputStream(
              new BufferedOutputStream(new GZIPOutputStream(Files.newOutputStream(temporary))))) {
        for (byte[] item = stream.readItem(); item != null; item = stream.readItem()) {
          if (ArchiveItem.decode(item) instanceof ArchiveItem.Committed(CommitRecord record)) {
            String obstacle = ArchiveItem.findReplayObstacle(record.body());
            if (obstacle != null) {
              refusal =
                  "the backup cannot continue, because commit %d %s; take a new one"
                      .formatted(record.position().number(), obstacle);
              break;
            }
            end = record.position();
          }
          output.writeInt(item.length);
          output.write(item);
        }
        output.writeInt(0);
      }
      if (end != null) {
        DurableFiles.syncFile(temporary);
        Files.move(temporary, segments.getFile(end), StandardCopyOption.ATOMIC_MOVE);
        DurableFiles.syncFile(segments.directory());
      }
      if (refusal != null) {
        throw new DocfedException(ErrorCode.INVALID_REQUEST, refusal);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("the backup was interrupted", e);
    } finally {
      Files.deleteIfExists(temporary);
    }
  }

  static void sendCommits(ServerCall call, Archive archive) throws InterruptedException {
    ByteReader request = new ByteReader(call.getPayload());
    long headNumber = request.readVarLong();
    LogPosition after = LogPosition.read(request);
    if (archive.getLastCommit(null) < headNumber || !archive.contains(after)) {
      throw new DocfedException(
          ErrorCode.COMMIT_LOG_UNAVAILABLE, "the member has not applied commit " + headNumber);
    }
    for (long last = after.number(); last < archive.getLastCommit(null); ) {
      for (long number : archive.listCommits(null, last, PAGE_COMMIT_COUNT)) {
        for (ArchiveItem item : archive.listItems(number)) {
          call.sendItem(item.encode());
        }
        last = number;
      }
    }
  }
}
