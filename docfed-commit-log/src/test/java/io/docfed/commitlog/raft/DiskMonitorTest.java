package io.docfed.commitlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class DiskMonitorTest {
  private final AtomicLong clockNanos = new AtomicLong();
  private final DiskMonitor monitor = new DiskMonitor(clockNanos::get);

  @Test
  void slowAppendWithdrawsTheMemberOnlyIfOthersCommittedItsEntries() {
    monitor.beginAppend(7);
    clockNanos.addAndGet(DiskMonitor.APPEND_TIMEOUT.toNanos() + 1);
    assertThat(monitor.isStalled()).isTrue();
    assertThat(monitor.shouldWithdraw()).isFalse();

    monitor.beginApply(7);
    monitor.endApply();
    assertThat(monitor.shouldWithdraw()).isTrue();

    monitor.endAppend();
    assertThat(monitor.isStalled()).isFalse();
    assertThat(monitor.shouldWithdraw()).isFalse();
  }
}
