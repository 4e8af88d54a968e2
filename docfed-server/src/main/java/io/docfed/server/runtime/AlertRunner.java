package io.docfed.server.runtime;

import com.google.common.util.concurrent.RateLimiter;
import io.docfed.commitlog.CommitLog;
import io.docfed.mediator.Mediator;
import io.docfed.mediator.alert.AlertEvaluator;
import io.docfed.mediator.alert.InboxWatcher;
import io.docfed.mediator.alert.SearchMatcher;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.memory.HeapShare;
import io.docfed.model.memory.MemoryPool;
import io.docfed.server.auth.AccountDirectory;
import io.docfed.server.auth.AccountOwners;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Runs a mediator's {@link AlertEvaluator} and {@link InboxWatcher} in the background. */
public final class AlertRunner implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AlertRunner.class);

  /** Changes that arrive within this time share the calls to the sources, and one write. */
  private static final Duration BATCH_INTERVAL = Duration.ofMillis(100);

  private static final Duration STANDBY_INTERVAL = Duration.ofMillis(500);

  /** Equal for all versions of the definition that only move replicas. */
  private record MatcherFactory(Mediator mediator) implements Supplier<SearchMatcher> {
    @Override
    public SearchMatcher get() {
      return mediator.createMatcher();
    }
  }

  private final Deadline lifetime = Deadline.createUnlimited();
  private final InboxWatcher watcher;

  /** The log must be bound to no definition. */
  public AlertRunner(RuntimeHolder runtimes, CommitLog log, AccountDirectory accounts) {
    watcher = new InboxWatcher(log.getRecords());
    AlertEvaluator evaluator =
        new AlertEvaluator(
            new AlertEvaluator.Environment(
                log.getRecords(),
                () -> new AccountOwners(accounts.readLatest()),
                InstantSource.system(),
                new SecureRandom(),
                MemoryPool.PROCESS.createChild(HeapShare.SAVED_SEARCHES)));
    startLoop(
        "alert-evaluator",
        () -> {
          MediatorRuntime runtime = runtimes.findCurrent();
          if (runtime == null) {
            return STANDBY_INTERVAL;
          }
          return switch (evaluator.runStep(new MatcherFactory(runtime.mediator()), lifetime)) {
            case STANDBY -> STANDBY_INTERVAL;
            case CURRENT -> BATCH_INTERVAL;
            case BEHIND -> Duration.ZERO;
          };
        });
    startLoop(
        "alert-watcher",
        () -> {
          watcher.pollHeads(lifetime);
          return BATCH_INTERVAL;
        });
  }

  /** The step returns the least time from its start to the next one. */
  private void startLoop(String name, Supplier<Duration> step) {
    RateLimiter warnings = RateLimiter.create(1.0 / 60);
    Thread.ofPlatform()
        .daemon()
        .name(name)
        .start(
            () -> {
              while (!lifetime.isCancelled()) {
                long startNanos = System.nanoTime();
                try {
                  LockSupport.parkNanos(step.get().toNanos() - (System.nanoTime() - startNanos));
                } catch (RuntimeException | StackOverflowError e) {
                  if (!lifetime.isCancelled() && warnings.tryAcquire()) {
                    LOG.atLevel(e instanceof DocfedException ? Level.INFO : Level.ERROR)
                        .setCause(e instanceof DocfedException ? null : e)
                        .log("alerts of saved searches are delayed: {}", e.getMessage());
                  }
                  LockSupport.parkNanos(STANDBY_INTERVAL.toNanos());
                }
              }
            });
  }

  public InboxWatcher getWatcher() {
    return watcher;
  }

  @Override
  public void close() {
    lifetime.cancel();
  }
}
