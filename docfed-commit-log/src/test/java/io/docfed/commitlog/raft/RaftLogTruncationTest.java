package io.docfed.commitlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.conf.ConfigurationManager;
import com.alipay.sofa.jraft.entity.EnumOutter;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftLogTruncationTest {
  @Test
  void skipsATruncationThatWouldRewriteMoreThanItFrees(@TempDir Path root) {
    MemberOptions options =
        new MemberOptions(
            List.of("log-0"), root, TestNetworks.createUnconnected(new ElectionHold(() -> 0)));
    RaftStorage factory = new RaftStorage(_ -> {});
    LogStorage storage = factory.createLogStorage(options.getLogUri(), options.getRaftOptions());
    LogStorageOptions storageOptions = new LogStorageOptions();
    storageOptions.setGroupId("truncation-test");
    storageOptions.setConfigurationManager(new ConfigurationManager());
    storageOptions.setLogEntryCodecFactory(factory.createLogEntryCodecFactory());
    assertThat(storage.init(storageOptions)).isTrue();
    try {
      for (int index = 1; index <= 50; index++) {
        LogEntry entry = new LogEntry(EnumOutter.EntryType.ENTRY_TYPE_DATA);
        entry.setId(new LogId(index, 1));
        entry.setData(ByteBuffer.allocate(1 << 20));
        storage.appendEntries(List.of(entry));
      }

      assertThat(storage.truncatePrefix(2)).isTrue();
      assertThat(storage.getFirstLogIndex()).isEqualTo(1);

      assertThat(storage.truncatePrefix(20)).isTrue();
      assertThat(storage.getFirstLogIndex()).isEqualTo(20);
    } finally {
      storage.shutdown();
    }
  }
}
