package io.docfed.cli.bench;

import io.docfed.benchmark.shapes.ShapeBenchmark;
import io.docfed.benchmark.shapes.ShapeFile;
import io.docfed.cli.io.CommandException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code docfed bench shapes}. Exits with 1 if a shape failed or its plans disagree. */
@Command(
    name = "shapes",
    description = "Time query shapes against hand-made plans, on a cluster without other traffic.")
final class ShapesCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Mixin private TargetOptions targetOptions = new TargetOptions();

  @Parameters(paramLabel = "FILE", description = "Such as benchmarks/query-shapes.yaml.")
  private Path shapeFile = Path.of("");

  @Option(
      names = "--repeats",
      paramLabel = "N",
      description = "Timed executions of each statement and plan. Default: ${DEFAULT-VALUE}.")
  private int repeatCount = 5;

  @Option(
      names = "--only",
      split = ",",
      paramLabel = "NAME",
      description = "Run just these shapes.")
  private List<String> names = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    ShapeFile file = ShapeFile.load(shapeFile);
    if (!file.shapes().keySet().containsAll(names) || file.shapes().isEmpty() || repeatCount < 1) {
      throw new CommandException(
          "--repeats must be positive, and --only must name some of " + file.shapes().keySet());
    }
    ShapeBenchmark benchmark =
        new ShapeBenchmark(targetOptions.buildTarget(), file, repeatCount, TIMEOUT);
    System.out.printf(
        "%-30s %5s %12s %10s %7s  %s%n",
        "shape", "rows", "statement ms", "plan ms", "ratio", "best hand-made plan");
    List<ShapeBenchmark.Result> results = new ArrayList<>();
    file.shapes()
        .forEach(
            (name, shape) -> {
              if (names.isEmpty() || names.contains(name)) {
                ShapeBenchmark.Result result = benchmark.measureShape(name, shape);
                results.add(result);
                System.out.printf(
                    Locale.ROOT,
                    "%-30s %5d %12.2f %10.2f %7.2f  %s%n",
                    name,
                    result.rowCount(),
                    result.statementMillis(),
                    result.planMillis(),
                    result.computeRatio(),
                    result.failure() == null ? result.bestPlan() : "FAILED: " + result.failure());
              }
            });
    List<ShapeBenchmark.Result> timed =
        results.stream().filter(result -> result.failure() == null).toList();
    String maxRatioText =
        timed.stream()
            .max(Comparator.comparingDouble(ShapeBenchmark.Result::computeRatio))
            .map(
                result ->
                    String.format(Locale.ROOT, "%.2f (%s)", result.computeRatio(), result.name()))
            .orElse("unknown");
    System.out.println(
        results.size()
            + " shapes, "
            + (results.size() - timed.size())
            + " failed, worst ratio "
            + maxRatioText);
    return timed.size() == results.size() ? 0 : 1;
  }
}
