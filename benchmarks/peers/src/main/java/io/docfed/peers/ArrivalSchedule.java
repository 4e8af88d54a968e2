package io.docfed.peers;

import io.docfed.benchmark.report.RunRecorder;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The Poisson arrivals of one run, shared by its blocking clients. Thread-safe. */
final class ArrivalSchedule {
  /** A scheduled {@link System#nanoTime}, and the source of the request's parameters. */
  record Arrival(long time, RandomGenerator random) {}

  private final long endTime;
  private final double rate;
  private final SplittableRandom random;
  private long lastTime;

  /** At {@code rate} 0, every arrival is due immediately. */
  ArrivalSchedule(RunRecorder recorder, double rate, SplittableRandom random) {
    this.rate = rate;
    this.random = random;
    endTime = recorder.getEndTime();
    lastTime = recorder.getStartTime();
  }

  /** Takes the next arrival and blocks until it is due. Returns null after the run's last. */
  @Nullable Arrival awaitArrival() {
    Arrival arrival = drawArrival();
    if (arrival.time() - endTime >= 0) {
      return null;
    }
    while (arrival.time() - System.nanoTime() > 0) {
      LockSupport.parkNanos(arrival.time() - System.nanoTime());
    }
    return arrival;
  }

  private synchronized Arrival drawArrival() {
    lastTime =
        rate == 0 ? System.nanoTime() : lastTime + (long) (random.nextExponential() * 1e9 / rate);
    return new Arrival(lastTime, random.split());
  }
}
