package io.docfed.cli.bench;

import static com.google.common.base.Preconditions.checkArgument;

import io.docfed.benchmark.driver.Compression;
import io.docfed.benchmark.driver.LoadSettings;
import io.docfed.benchmark.driver.Target;
import io.docfed.benchmark.workload.Mix;
import io.docfed.benchmark.workload.SearchParameters;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that shape the traffic, apart from the search rate. Times are in seconds. */
final class TrafficOptions {
  private static final double DEFAULT_OWNER_RATE = 5000;

  @Option(
      names = "--duration",
      paramLabel = "S",
      description = "The measured seconds of each run. Default: ${DEFAULT-VALUE}.")
  private int durationSeconds = 60;

  @Option(
      names = "--amendment-rate",
      paramLabel = "R",
      description = "Amendments a second. Default: a tenth of the search rate.")
  private @Nullable Double amendmentRate;

  @Option(
      names = "--owner-rate",
      paramLabel = "R",
      description =
          "Transactions a second that the owners of live sources commit in their databases. Default: 5000 if the driver amends and the cluster has live sources, else 0.")
  private @Nullable Double ownerRate;

  @Option(
      names = "--mix",
      split = ",",
      defaultValue = "standard",
      paramLabel = "standard|other",
      description =
          "The benchmark's classes, or ten other shapes in equal shares. Several values are for successive runs, and the last repeats. Default: standard.")
  private List<Mix> mixes = new ArrayList<>();

  @Option(
      names = "--uniform",
      description =
          "Draw carriers, ports, traders, codes and origins uniformly instead of Zipf(1.0).")
  private boolean uniform;

  @Option(
      names = "--match-factor",
      paramLabel = "F",
      description =
          "Draw less selective parameters, so that searches match as in F times as many dossiers.")
  private double matchFactor = 1;

  @Option(names = "--no-views", description = "Answer searches from the sources alone.")
  private boolean noViews;

  @Option(
      names = "--compression",
      paramLabel = "zstd|gzip|none",
      description =
          "How answers are compressed. Latency includes decompression."
              + " Default: none if every mediator has a loopback address, else zstd.")
  private @Nullable Compression compression;

  /**
   * With one of three mediators on a contended core, this about halved p99. It is off by default
   * because the benchmark's clients have no balancer, and a slow mediator must show in its figures.
   * Turn it on to predict a deployment behind a least-connections balancer. See "A slow mediator"
   * in journal/search-cpu.md.
   */
  @Option(
      names = "--least-busy",
      description =
          "Send each request to the mediator with the fewest outstanding requests and the lowest"
              + " recent latency among three, as a load balancer does. Default: round-robin.")
  private boolean balancesLoad;

  @Option(
      names = "--connections",
      paramLabel = "N",
      description = "For searches; amendments get a tenth more. Default: ${DEFAULT-VALUE}.")
  private int connectionCount = 4000;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "The driver's event loops. Default: one for every 3 cores.")
  private int threadCount = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 3);

  @Option(
      names = "--timeout",
      paramLabel = "S",
      description = "A later answer is a miss. Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds = 10;

  @Option(
      names = "--traffic-seed",
      paramLabel = "S",
      description = "Seeds arrivals and parameters. Default: a new one each time.")
  private long trafficSeed = ThreadLocalRandom.current().nextLong(1_000_000_000);

  @Option(
      names = "--huge-rate",
      paramLabel = "R",
      description = "Fetches of a 500,000-item dossier a second. Default: ${DEFAULT-VALUE}.")
  private double hugeRate = 1;

  @Option(
      names = "--huge-readers",
      paramLabel = "N",
      description = "Further clients that fetch such dossiers without pause.")
  private int hugeReaderCount;

  @Option(
      names = "--slow-readers",
      paramLabel = "N",
      description = "Further clients that fetch such dossiers slowly.")
  private int slowReaderCount;

  @Option(
      names = "--slow-reader-rate",
      paramLabel = "BYTES",
      description = "What a slow reader reads a second. Default: ${DEFAULT-VALUE}.")
  private int slowBytesPerSecond = 1_000_000;

  @Option(
      names = "--burst-factor",
      paramLabel = "F",
      description = "Multiplies the search rate during the burst.")
  private double burstFactor = 1;

  @Option(
      names = "--burst-start",
      paramLabel = "S",
      description = "Seconds after the warm-up. Default: ${DEFAULT-VALUE}.")
  private int burstStartSeconds = 10;

  @Option(names = "--burst-duration", paramLabel = "S", description = "Default: ${DEFAULT-VALUE}.")
  private int burstSeconds = 20;

  @Option(
      names = "--samples",
      paramLabel = "N",
      description =
          "Answers of each class to compare in full after each run. Default: ${DEFAULT-VALUE}.")
  private int samplesPerClass = 100;

  @Option(
      names = "--cross-checks",
      paramLabel = "N",
      description = "Answers of each class to compare with the sources' own after each run.")
  private int crossChecksPerClass;

  @Option(
      names = "--probes",
      paramLabel = "N",
      description =
          "Further searches of each class during each run, which must hold a known match.")
  private int probesPerClass;

  @Option(
      names = "--verify-time",
      paramLabel = "S",
      description = "The time budget of each check after a run. Default: ${DEFAULT-VALUE}.")
  private int verificationSeconds = 30;

  /** Throws IllegalArgumentException for a value out of range. */
  LoadSettings buildSettings(Target target, int runIndex) {
    checkArgument(
        ownerRate == null || ownerRate == 0 || target.hasLiveSources(),
        "--owner-rate needs a cluster directory with live sources, or --owner-url");
    boolean hasOwnersByDefault = target.hasLiveSources() && !Objects.equals(amendmentRate, 0.0);
    return new LoadSettings(
        Duration.ofSeconds(durationSeconds),
        amendmentRate,
        Objects.requireNonNullElse(ownerRate, hasOwnersByDefault ? DEFAULT_OWNER_RATE : 0),
        connectionCount,
        threadCount,
        mixes.get(Math.min(runIndex, mixes.size() - 1)),
        new SearchParameters(uniform, matchFactor),
        !noViews,
        compression != null ? compression : Compression.chooseDefault(target.mediators()),
        balancesLoad,
        Duration.ofSeconds(timeoutSeconds),
        trafficSeed,
        new LoadSettings.HugeFetches(
            hugeRate, hugeReaderCount, slowReaderCount, slowBytesPerSecond),
        new LoadSettings.Burst(
            burstFactor, Duration.ofSeconds(burstStartSeconds), Duration.ofSeconds(burstSeconds)),
        new LoadSettings.Sampling(
            samplesPerClass,
            crossChecksPerClass,
            probesPerClass,
            Duration.ofSeconds(verificationSeconds)));
  }
}
