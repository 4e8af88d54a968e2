package io.docfed.benchmark.driver;

import static com.google.common.base.Preconditions.checkArgument;

import io.docfed.benchmark.workload.Mix;
import io.docfed.benchmark.workload.SearchParameters;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Everything about the traffic but the search rate.
 *
 * @param amendmentRate for each second, or null for a tenth of the search rate
 * @param ownerRate the transactions of all live sources' owners, for each second
 * @param timeout from a request's scheduled time, after which it is a miss
 * @param trafficSeed seeds arrival times and parameters
 */
public record LoadSettings(
    Duration duration,
    @Nullable Double amendmentRate,
    double ownerRate,
    int connectionCount,
    int threadCount,
    Mix mix,
    SearchParameters searchParameters,
    boolean useViews,
    Compression compression,
    boolean balancesLoad,
    Duration timeout,
    long trafficSeed,
    HugeFetches hugeFetches,
    Burst burst,
    Sampling sampling) {
  /**
   * Reads of whole 500,000-item dossiers.
   *
   * @param rate scheduled fetches for each second
   * @param readerCount further clients that fetch one after another at full speed
   * @param slowReaderCount further clients that do so at {@code slowBytesPerSecond}
   */
  public record HugeFetches(
      double rate, int readerCount, int slowReaderCount, int slowBytesPerSecond) {}

  /** Multiplies the search rate from {@code start} after the warm-up, for {@code duration}. */
  public record Burst(double factor, Duration start, Duration duration) {}

  /**
   * How many answers of each class are checked for missing rows.
   *
   * @param samplesPerClass compared with the reference evaluation after the run
   * @param crossChecksPerClass compared with {@code "use_views": false} after the run
   * @param probesPerClass further queries during the run, each with a known match
   * @param timeBudget of each of these checks after the run
   */
  public record Sampling(
      int samplesPerClass, int crossChecksPerClass, int probesPerClass, Duration timeBudget) {}

  public LoadSettings {
    checkArgument(
        duration.isPositive() && timeout.isPositive(),
        "the duration and the timeout must be positive, but are %s and %s",
        duration,
        timeout);
    checkArgument(
        threadCount >= 1 && connectionCount >= threadCount,
        "%s threads need at least one connection each, but there are %s",
        threadCount,
        connectionCount);
    checkArgument(
        amendmentRate == null || amendmentRate >= 0,
        "the amendment rate must not be negative, but is %s",
        amendmentRate);
    checkArgument(ownerRate >= 0, "the owner rate must not be negative, but is %s", ownerRate);
    checkArgument(
        hugeFetches.rate() >= 0 && hugeFetches.slowBytesPerSecond() > 0,
        "invalid rate in %s",
        hugeFetches);
    checkArgument(
        burst.factor() > 0, "the burst factor must be positive, but is %s", burst.factor());
    checkArgument(
        sampling.samplesPerClass() >= 0
            && sampling.crossChecksPerClass() >= 0
            && sampling.probesPerClass() >= 0,
        "a count is negative in %s",
        sampling);
  }
}
