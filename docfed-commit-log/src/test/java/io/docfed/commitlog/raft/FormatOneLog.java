package io.docfed.commitlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.conf.ConfigurationManager;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LocalStorageOutter.StablePBMeta;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.impl.RocksDBLogStorage;
import com.alipay.sofa.jraft.storage.io.ProtoBufFile;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import io.docfed.commitlog.AmendmentBatch;
import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.ChangePart;
import io.docfed.commitlog.TestAmendments;
import io.docfed.commitlog.protocol.Command;
import io.docfed.commitlog.state.EntryTime;
import io.docfed.commitlog.state.LogStateMachine;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.Codecs;
import io.docfed.storage.RocksKeyValueStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The directory that a killed node of format 1 leaves before its first flush: a Raft log of one
 * term, with metadataCount metadata entries and commitCount amendments, and neither an archive nor
 * an id.
 */
record FormatOneLog(String clusterName, long term, int metadataCount, int commitCount) {
  private static final List<String> MEMBER_NAMES = List.of("log-0", "log-1", "log-2");

  FormatOneLog(String clusterName, long term, int commitCount) {
    this(clusterName, term, 1, commitCount);
  }

  void writeTo(TestLogCluster cluster, int memberIndex) throws IOException {
    writeDirectory(cluster.getDirectory(memberIndex), memberIndex, false);
  }

  /** Writes the same history after a snapshot, with only the last entry in the Raft log. */
  void writeCompactedTo(TestLogCluster cluster, int memberIndex) throws IOException {
    writeDirectory(cluster.getDirectory(memberIndex), memberIndex, true);
  }

  private void writeDirectory(Path directory, int memberIndex, boolean isCompacted)
      throws IOException {
    Path voteDirectory = Files.createDirectories(MemberOptions.getVoteDirectory(directory));
    Files.writeString(
        directory.resolve("FORMAT"),
        "commit-log format 1, member log-%d of %s".formatted(memberIndex, MEMBER_NAMES));
    StablePBMeta vote = StablePBMeta.newBuilder().setTerm(term).setVotedfor("log-0:1").build();
    assertThat(new ProtoBufFile(voteDirectory.resolve("raft_meta").toString()).save(vote, false))
        .isTrue();

    LogStorageOptions options = new LogStorageOptions();
    options.setGroupId(clusterName);
    options.setConfigurationManager(new ConfigurationManager());
    options.setLogEntryCodecFactory(LogEntryV2CodecFactory.getInstance());
    RocksDBLogStorage storage =
        new RocksDBLogStorage(
            MemberOptions.getLogDirectory(directory).toString(), new RaftOptions());
    assertThat(storage.init(options)).isTrue();
    List<LogEntry> entries = createEntries();
    assertThat(storage.appendEntries(entries)).isEqualTo(entries.size());
    if (isCompacted) {
      writeArchive(directory, entries);
      assertThat(storage.reset(entries.size())).isTrue();
    }
    storage.shutdown();
  }

  /** Writes the archive and the snapshot that the node has after it has applied all entries. */
  private static void writeArchive(Path directory, List<LogEntry> entries) throws IOException {
    try (RocksKeyValueStore store =
        ArchiveStores.open(LogDirectory.getArchive(directory), _ -> {})) {
      LogStateMachine machine = new LogStateMachine(store);
      for (LogEntry entry : entries.subList(1, entries.size())) {
        CommandEntry decoded = CommandEntry.decode(entry.sliceData());
        var _ = machine.apply(entry.getId().getIndex(), decoded.time(), decoded.command());
      }
      store.flush();

      SnapshotFiles snapshots =
          new SnapshotFiles(MemberOptions.getSnapshotUri(directory), new RaftOptions());
      assertThat(snapshots.init(null)).isTrue();
      try (SnapshotWriter writer = snapshots.create()) {
        assertThat(SnapshotFiles.saveCheckpoint(store, writer).isOk()).isTrue();
        writer.saveMeta(
            SnapshotMeta.newBuilder()
                .setLastIncludedIndex(entries.size())
                .setLastIncludedTerm(entries.getLast().getId().getTerm())
                .addAllPeers(Lists.transform(entries.getFirst().getPeers(), Object::toString))
                .build());
      }
    }
  }

  private List<LogEntry> createEntries() {
    LogEntry configuration = new LogEntry(EntryType.ENTRY_TYPE_CONFIGURATION);
    configuration.setPeers(Lists.transform(MEMBER_NAMES, MemberOptions::createPeerId));
    List<LogEntry> entries = new ArrayList<>(List.of(configuration));
    for (int i = 0; i < metadataCount; i++) {
      entries.add(createEntry(new Command.PutMetadata(clusterName, new byte[1])));
    }
    for (int number = 1; number <= commitCount; number++) {
      String amendmentId = clusterName + "-" + number;
      ChangePart part = ChangePart.encode(TestAmendments.createChange("east", number, amendmentId));
      AmendmentBatch.Member member =
          TestAmendments.createMember(amendmentId, AmendmentInfo.Kind.UPDATE, 0, part);
      entries.add(
          createEntry(
              new Command.Amend(new AmendmentBatch(DocumentId.of(number), 0, List.of(member)))));
    }
    for (int i = 0; i < entries.size(); i++) {
      entries.get(i).setId(new LogId(i + 1, term));
    }
    return entries;
  }

  private static LogEntry createEntry(Command command) {
    LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
    entry.setData(
        ByteBuffer.wrap(
            Bytes.concat(Codecs.encode(new EntryTime(0, 0, 0)::write), command.encode())));
    return entry;
  }
}
