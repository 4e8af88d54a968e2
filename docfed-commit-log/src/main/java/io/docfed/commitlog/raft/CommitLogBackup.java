package io.docfed.commitlog.raft;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.RaftOutter;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.google.common.collect.Sets;
import com.google.common.io.MoreFiles;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.LogHead;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.commitlog.protocol.Command;
import io.docfed.commitlog.protocol.Methods;
import io.docfed.commitlog.state.Archive;
import io.docfed.commitlog.state.EntryTime;
import io.docfed.commitlog.state.LogState;
import io.docfed.commitlog.state.LogStateMachine;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.rpc.Peer;
import io.docfed.rpc.ResponseStream;
import io.docfed.rpc.ServerCall;
import io.docfed.rpc.Topology;
import io.docfed.rpc.TrafficClass;
import io.docfed.rpc.Transport;
import io.docfed.storage.DurableFiles;
import io.docfed.storage.RocksDirectories;
import io.docfed.storage.RocksKeyValueStore;
import io.docfed.storage.StoredObject;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;
import org.jspecify.annotations.Nullable;

/** Copies the log's archive, with its history, ids and metadata, to and from one ZIP file. */
public final class CommitLogBackup {
  private static final int STREAM_ITEM_BYTES = 256 << 10;

  private CommitLogBackup() {}

  /**
   * Writes and syncs a backup that holds every write acknowledged before the call.
   *
   * @param checkpointListener runs before the copy, once no later commit can be in the backup. It
   *     runs again if another member must send it
   */
  public static void write(
      Federation federation,
      Topology topology,
      Transport transport,
      StoredObject file,
      Runnable checkpointListener)
      throws IOException {
    LogHead head;
    try (CommitLog log = CommitLogs.connectAsFollower(federation, topology, transport)) {
      head = log.readHead(Deadline.createUnlimited());
    }
    ByteWriter request = new ByteWriter();
    request.writeVarLong(head.position().number());
    request.writeVarLong(head.metadataVersion());
    List<String> failures = new ArrayList<>();
    for (Topology.Node member : topology.getNodes(Topology.Role.COMMIT_LOG)) {
      try (Peer peer = transport.connect(member);
          ResponseStream stream =
              peer.openStream(
                  TrafficClass.TRANSFER,
                  Methods.BACKUP,
                  request.toByteArray(),
                  Deadline.createUnlimited())) {
        byte[] firstItem = readItem(stream);
        checkpointListener.run();
        file.writeContent(
            output -> {
              for (byte[] item = firstItem; item != null; item = readItem(stream)) {
                output.write(item);
              }
            });
        return;
      } catch (DocfedException e) {
        failures.add(member.name() + ": " + e.getMessage());
      }
    }
    throw new IOException("no commit-log node could send a backup: " + failures);
  }

  static byte @Nullable [] readItem(ResponseStream stream) throws IOException {
    try {
      return stream.readItem();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("the backup was interrupted", e);
    }
  }

  /**
   * Fills the absent or empty directory of one stopped member. All members must be restored from
   * the same file, or start empty. A failure removes the directory.
   *
   * @param file null for a log without commits, whose numbers differ from those of the lost log
   * @param metadataEditor returns the metadata map to start with, given the backup's. It must
   *     return the same on every member
   */
  public static void restore(
      @Nullable Path file,
      Topology topology,
      String nodeName,
      Path directory,
      UnaryOperator<Map<String, byte[]>> metadataEditor)
      throws IOException {
    if (Files.exists(directory) && !MoreFiles.listFiles(directory).isEmpty()) {
      throw new IOException("cannot restore into " + directory + ", which is not empty");
    }
    List<String> memberNames =
        topology.getNodes(Topology.Role.COMMIT_LOG).stream().map(Topology.Node::name).toList();
    try {
      LogDirectory.prepare(directory, nodeName);
      Path scratch = LogDirectory.getScratch(directory);
      Path extracted = Files.createDirectories(LogDirectory.getExtractedBackup(directory));
      // Edited in scratch, so that a killed restore never leaves an archive with the old metadata.
      Path edited = scratch.resolve("edited");
      try (RocksKeyValueStore store = ArchiveStores.open(scratch.resolve("archive"), _ -> {})) {
        if (file != null) {
          extractFiles(file, extracted);
          store.restoreCheckpoint(extracted);
        }
        LogStateMachine machine = new LogStateMachine(store);
        editMetadata(machine, metadataEditor);
        machine.openCommitGap();
        store.createCheckpoint(edited);
      }
      try (RocksKeyValueStore store =
          ArchiveStores.open(LogDirectory.getArchive(directory), _ -> {})) {
        store.restoreCheckpoint(edited);
        saveRaftSnapshot(store, memberNames, directory);
      }
      DurableFiles.deleteDirectory(scratch);
    } catch (IOException | UncheckedIOException e) {
      DurableFiles.deleteDirectory(directory);
      throw new IOException(
          "cannot restore " + Objects.requireNonNullElse(file, directory) + ": " + e.getMessage(),
          e);
    }
  }

  /** Returns whether the directory holds a part of a restore, which another one may delete. */
  public static boolean isPartlyRestored(Path directory) {
    return Files.exists(LogDirectory.getExtractedBackup(directory));
  }

  /** Returns whether no node has run in the directory, which therefore has no commit of its own. */
  public static boolean hasNeverStarted(Path directory) {
    return Files.notExists(MemberOptions.getLogDirectory(directory))
        && Files.notExists(MemberOptions.getVoteDirectory(directory));
  }

  static void sendArchive(
      ServerCall call,
      Archive archive,
      RocksKeyValueStore store,
      Path directory,
      Consumer<IOException> damageListener)
      throws IOException {
    ByteReader request = new ByteReader(call.getPayload());
    long minCommit = request.readVarLong();
    long minMetadataVersion = request.readVarLong();
    long lastCommit = archive.getLastCommit(null);
    long metadataVersion = archive.getState().getMetadataVersion();
    if (lastCommit < minCommit || metadataVersion < minMetadataVersion) {
      throw new DocfedException(
          ErrorCode.COMMIT_LOG_UNAVAILABLE,
          "the member has applied commit %d and metadata version %d, but the backup needs %d and %d"
              .formatted(lastCommit, metadataVersion, minCommit, minMetadataVersion));
    }
    Path scratch =
        Files.createTempDirectory(
            Files.createDirectories(LogDirectory.getScratch(directory)), null);
    try (ZipOutputStream zip =
        new ZipOutputStream(new BufferedOutputStream(new CallOutput(call), STREAM_ITEM_BYTES))) {
      zip.setLevel(Deflater.NO_COMPRESSION);
      Path checkpoint = scratch.resolve("checkpoint");
      store.createCheckpoint(checkpoint);
      // This empty item tells the caller that the content is fixed.
      new CallOutput(call).write(new byte[0]);
      try {
        RocksDirectories.verifyCheckpoint(checkpoint);
      } catch (IOException e) {
        damageListener.accept(e);
        throw e;
      }
      addFiles(checkpoint, zip);
    } finally {
      DurableFiles.deleteDirectory(scratch);
    }
  }

  static void addFiles(Path checkpoint, ZipOutputStream zip) throws IOException {
    for (Path path : MoreFiles.listFiles(checkpoint)) {
      zip.putNextEntry(new ZipEntry(path.getFileName().toString()));
      Files.copy(path, zip);
    }
  }

  static void extractFiles(Path file, Path target) throws IOException {
    try (ZipFile zip = new ZipFile(file.toFile())) {
      if (zip.getEntry("CURRENT") == null) {
        throw new IOException("it is not a backup of a commit log: it has no entry named CURRENT");
      }
      for (ZipEntry entry : zip.stream().toList()) {
        if (!entry.getName().matches("\\w[\\w.-]*")) {
          throw new IOException("unexpected entry " + entry.getName());
        }
        try (CheckedInputStream input =
            new CheckedInputStream(zip.getInputStream(entry), new CRC32())) {
          Files.copy(input, target.resolve(entry.getName()));
          if (input.getChecksum().getValue() != entry.getCrc()) {
            throw new IOException("checksum mismatch in " + entry.getName());
          }
        }
      }
    }
  }

  static void editMetadata(LogStateMachine machine, UnaryOperator<Map<String, byte[]>> editor) {
    Map<String, byte[]> stored = machine.getArchive().readMetadata();
    Map<String, byte[]> edited = editor.apply(stored);
    for (String key : new TreeSet<>(Sets.union(stored.keySet(), edited.keySet()))) {
      if (!Arrays.equals(stored.get(key), edited.get(key))) {
        LogState state = machine.getArchive().getState();
        var _ =
            machine.apply(
                state.getAppliedIndex() + 1,
                new EntryTime(state.getLogMillis(), 0, state.getHorizon()),
                new Command.PutMetadata(key, edited.get(key)));
      }
    }
  }

  /** Without a snapshot, a member that later starts empty would be sent only the newer entries. */
  private static void saveRaftSnapshot(
      RocksKeyValueStore store, List<String> memberNames, Path directory) throws IOException {
    RaftOutter.SnapshotMeta.Builder meta =
        RaftOutter.SnapshotMeta.newBuilder()
            .setLastIncludedTerm(1)
            .setLastIncludedIndex(
                Math.max(1, new LogStateMachine(store).getArchive().getState().getAppliedIndex()));
    memberNames.forEach(name -> meta.addPeers(MemberOptions.createPeerId(name).toString()));
    RaftOptions options = new RaftOptions();
    options.setSyncMeta(true);
    SnapshotFiles storage = new SnapshotFiles(MemberOptions.getSnapshotUri(directory), options);
    if (!storage.init(null)) {
      throw new IOException("cannot create " + MemberOptions.getSnapshotUri(directory));
    }
    try (SnapshotWriter writer = requireNonNull(storage.create())) {
      Status status = SnapshotFiles.saveCheckpoint(store, writer);
      if (!status.isOk()) {
        throw new IOException(status.getErrorMsg());
      }
      if (!writer.saveMeta(meta.build())) {
        throw new IOException("cannot write to " + writer.getPath());
      }
    }
  }

  /** Sends each write as one item of a stream. */
  private static final class CallOutput extends OutputStream {
    private final ServerCall call;

    CallOutput(ServerCall call) {
      this.call = call;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value});
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      try {
        call.sendItem(Arrays.copyOfRange(bytes, offset, offset + length));
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new IOException("the backup was interrupted", e);
      }
    }
  }
}
