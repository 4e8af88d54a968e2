package io.docfed.commitlog.raft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.DefaultRaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.DefaultTimer;
import com.alipay.sofa.jraft.util.timer.Timeout;
import com.alipay.sofa.jraft.util.timer.Timer;
import com.alipay.sofa.jraft.util.timer.TimerTask;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Replaces JRaft's timer wheels, each of which wakes a thread every millisecond. */
@SPI(priority = 1)
public final class TicklessTimerFactory extends DefaultRaftTimerFactory {
  private static final Timer SHARED_TIMER = new DefaultTimer(4, "raft-timer-");

  /** JRaft has one factory for all nodes of a process, and passes it no options. */
  private static final ScopedValue<ElectionHold> ELECTION_HOLD = ScopedValue.newInstance();

  /** Initializes the node with election and vote timers that respect the hold. */
  static boolean initializeNode(NodeImpl node, NodeOptions options, ElectionHold hold) {
    return ScopedValue.where(ELECTION_HOLD, hold).call(() -> node.init(options));
  }

  @Override
  public Timer getElectionTimer(boolean shared, String name) {
    return new HeldTimer(createTimer(name), ELECTION_HOLD.get());
  }

  @Override
  public Timer getVoteTimer(boolean shared, String name) {
    return getElectionTimer(shared, name);
  }

  @Override
  public Timer createTimer(String name) {
    // DefaultTimer.stop waits for its queued tasks, so the thread is shared and never stopped.
    return new Timer() {
      @Override
      public Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
        return SHARED_TIMER.newTimeout(task, delay, unit);
      }

      @Override
      public Set<Timeout> stop() {
        return Set.of();
      }
    };
  }
}
