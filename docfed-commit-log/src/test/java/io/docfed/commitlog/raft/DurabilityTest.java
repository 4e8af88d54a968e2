package io.docfed.commitlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.conf.ConfigurationManager;
import com.alipay.sofa.jraft.entity.EnumOutter;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.util.Describer;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.TestAmendments;
import io.docfed.commitlog.protocol.LogNodeStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Observes the fsyncs that JRaft's documentation promises, with the options that members use. */
class DurabilityTest {
  @TempDir Path root;

  @Test
  void appendSyncsBeforeItReturns() {
    MemberOptions options =
        new MemberOptions(
            List.of("log-0"), root, TestNetworks.createUnconnected(new ElectionHold(() -> 0)));
    RaftStorage factory =
        new RaftStorage(
            failure -> {
              throw new AssertionError(failure);
            });
    LogStorage storage = factory.createLogStorage(options.getLogUri(), options.getRaftOptions());
    LogStorageOptions storageOptions = new LogStorageOptions();
    storageOptions.setConfigurationManager(new ConfigurationManager());
    storageOptions.setLogEntryCodecFactory(factory.createLogEntryCodecFactory());
    assertThat(storage.init(storageOptions)).isTrue();
    try {
      for (int index = 1; index <= 3; index++) {
        LogEntry entry = new LogEntry(EnumOutter.EntryType.ENTRY_TYPE_DATA);
        entry.setId(new LogId(index, 1));
        storage.appendEntries(List.of(entry));

        StringWriter statistics = new StringWriter();
        ((Describer) storage).describe(new Describer.DefaultPrinter(new PrintWriter(statistics)));
        assertThat(statistics.toString())
            .contains("Cumulative WAL: " + index + " writes, " + index + " syncs");
      }
    } finally {
      storage.shutdown();
    }
  }

  @Test
  void firstStartSyncsTheEntryOfEveryNewDirectory() throws IOException {
    Path events = root.resolve("events.jfr");
    Path parent = root.resolve("cluster/nodes");
    try (Recording recording = new Recording();
        TestLogCluster cluster = new TestLogCluster(parent, 1000)) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      cluster.startNode(0);
      recording.dump(events);
    }

    List<String> paths =
        RecordingFile.readAllEvents(events).stream().map(event -> event.getString("path")).toList();
    assertThat(paths)
        .contains(root.toString(), root.resolve("cluster").toString(), parent.toString());
    // Once for the format marker, and once after JRaft has created its directories.
    assertThat(paths).filteredOn(parent.resolve("log-0").toString()::equals).hasSize(2);
  }

  @Test
  void renamesOfVotesAndSnapshotsAreFollowedByDirectorySync() throws IOException {
    Path events = root.resolve("events.jfr");
    try (Recording recording = new Recording();
        TestLogCluster cluster = new TestLogCluster(root, 1000)) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      cluster.startAll();
      CommitLog log = cluster.connect();
      TestLogCluster.waitUntil(
          () -> {
            log.putMetadata("filler", new byte[2000], TestAmendments.createDeadline());
            LogNodeStatus status = cluster.getNode(0).getStatus();
            return status.raftEntryCount()
                < log.readHead(TestAmendments.createDeadline()).metadataVersion() - 10;
          });
      recording.dump(events);
    }

    assertThat(RecordingFile.readAllEvents(events))
        .map(event -> event.getString("path"))
        .contains(
            root.resolve("log-0/raft-meta/raft_meta.tmp").toString(),
            root.resolve("log-0/raft-meta").toString(),
            root.resolve("log-0/raft-snapshot").toString());
  }
}
