package io.docfed.benchmark.report;

import io.docfed.benchmark.check.Json;
import io.docfed.benchmark.customs.CustomsGenerator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All runs of one system; the content of a report file.
 *
 * @param coreCount the cores available to the driver
 * @param headline the run that the headline line describes; null if no rate met the p99 bound
 */
public record BenchmarkReport(
    String system,
    long dossierCount,
    long seed,
    int coreCount,
    List<RunReport> runs,
    @Nullable RunReport headline) {
  public static BenchmarkReport create(
      String system, CustomsGenerator data, List<RunReport> runs, @Nullable RunReport headline) {
    return new BenchmarkReport(
        system,
        data.getDossierCount(),
        data.getSeed(),
        Runtime.getRuntime().availableProcessors(),
        runs,
        headline);
  }

  public static List<BenchmarkReport> readFiles(List<Path> files) throws IOException {
    List<BenchmarkReport> reports = new ArrayList<>();
    for (Path file : files) {
      reports.add(Json.MAPPER.readValue(file.toFile(), BenchmarkReport.class));
    }
    return reports;
  }

  public long countWrongAnswers() {
    return runs.stream().mapToLong(RunReport::wrongCount).sum();
  }

  public void writeFile(Path file) throws IOException {
    Json.MAPPER.writerWithDefaultPrettyPrinter().writeValue(file.toFile(), this);
  }
}
