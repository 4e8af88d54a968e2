package io.docfed.commitlog.raft;

import com.alipay.sofa.jraft.util.timer.Timeout;
import com.alipay.sofa.jraft.util.timer.Timer;
import com.alipay.sofa.jraft.util.timer.TimerTask;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;

/** Runs a task once its delay has passed both since it was scheduled and since a hold ended. */
record HeldTimer(Timer delegate, ElectionHold hold) implements Timer {
  private enum State {
    PENDING,
    EXPIRED,
    CANCELLED
  }

  @Override
  public Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
    HeldTimeout timeout = new HeldTimeout(this, task, unit.toNanos(delay));
    delegate.newTimeout(timeout, delay, unit);
    return timeout;
  }

  @Override
  public Set<Timeout> stop() {
    return delegate.stop();
  }

  private static final class HeldTimeout implements Timeout, TimerTask {
    private final HeldTimer timer;
    private final TimerTask task;
    private final long delayNanos;
    private final AtomicReference<State> state = new AtomicReference<>(State.PENDING);

    HeldTimeout(HeldTimer timer, TimerTask task, long delayNanos) {
      this.timer = timer;
      this.task = task;
      this.delayNanos = delayNanos;
    }

    @Override
    public void run(Timeout delegateTimeout) throws Exception {
      long remainingNanos = delayNanos - timer.hold().getIdleNanos();
      if (remainingNanos > 0 && !isCancelled()) {
        timer.delegate().newTimeout(this, remainingNanos, TimeUnit.NANOSECONDS);
      } else if (state.compareAndSet(State.PENDING, State.EXPIRED)) {
        task.run(this);
      }
    }

    @Override
    public Timer timer() {
      return timer;
    }

    @Override
    public TimerTask task() {
      return task;
    }

    @Override
    public boolean isExpired() {
      return state.get() == State.EXPIRED;
    }

    @Override
    public boolean isCancelled() {
      return state.get() == State.CANCELLED;
    }

    @Override
    public boolean cancel() {
      return state.compareAndSet(State.PENDING, State.CANCELLED);
    }
  }
}
