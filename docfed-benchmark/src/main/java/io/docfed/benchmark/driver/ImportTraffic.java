package io.docfed.benchmark.driver;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import io.docfed.benchmark.check.Json;
import io.docfed.benchmark.check.WrongAnswerException;
import io.docfed.benchmark.customs.JsonLinesExport;
import io.docfed.benchmark.report.Completion;
import io.docfed.benchmark.report.Outcome;
import io.docfed.benchmark.report.RunRecorder;
import io.docfed.benchmark.workload.Amendment;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Imports new dossiers during a run. After each import, a count and a lookup must find its
 * dossiers, and the reference has them for every later search.
 */
public final class ImportTraffic implements AutoCloseable {
  static final String SERIES = "import";
  static final String LARGE_SERIES = "large_import";
  private static final Duration IMPORT_TIMEOUT = Duration.ofHours(1);

  /**
   * The imports of a run.
   *
   * @param rate imports of {@code dossierCount} dossiers for each second, sent one at a time
   * @param largeDossierCount the size of one further import at the end of the warm-up, or 0
   */
  public record Settings(double rate, int dossierCount, long largeDossierCount) {
    public static final Settings NONE = new Settings(0, 1, 0);

    public Settings {
      checkArgument(
          rate >= 0 && dossierCount > 0 && largeDossierCount >= 0,
          "the import rate %s and the large import's size %s must not be negative, and the import size %s must be positive",
          rate,
          largeDossierCount,
          dossierCount);
    }
  }

  private final Workload workload;
  private final RunRecorder recorder;
  private final BlockingClient client;
  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("import-", 0).daemon().factory());

  /** Starts the imports, which continue until the recorder's end time. */
  ImportTraffic(Workload workload, Settings settings, RunRecorder recorder) {
    this.workload = workload;
    this.recorder = recorder;
    client = new BlockingClient(workload.target(), IMPORT_TIMEOUT);
    if (settings.rate() > 0) {
      executor.execute(
          () -> {
            for (long time = recorder.getStartTime();
                time - recorder.getEndTime() < 0;
                time += (long) (1e9 / settings.rate())) {
              runImport(SERIES, time, settings.dossierCount());
            }
          });
    }
    if (settings.largeDossierCount() > 0) {
      long time = recorder.getEndTime() - workload.settings().duration().toNanos();
      executor.execute(() -> runImport(LARGE_SERIES, time, settings.largeDossierCount()));
    }
  }

  /** Waits for the imports in progress. */
  @Override
  public void close() {
    executor.close();
  }

  /** The latency ends when both queries have shown the dossiers. */
  private void runImport(String seriesName, long scheduledTime, long dossierCount) {
    HugeFetcher.sleepUntil(scheduledTime);
    Amendment imported = workload.amendments().createImport(dossierCount);
    workload.journal().recordSending(imported);
    Completion completion;
    try {
      BlockingClient.Response response = sendImport(client, workload, imported);
      completion =
          response.status() == 200
              ? checkVisibility(imported)
              : Completion.ofErrorStatus(
                  response.status(), new String(response.body(), StandardCharsets.UTF_8));
    } catch (WrongAnswerException e) {
      completion = Completion.ofMiss(Outcome.WRONG, String.valueOf(e.getMessage()));
    } catch (IOException e) {
      completion = Completion.ofMiss(Outcome.DISCONNECTED, e.toString());
    }
    recorder.recordRequest(seriesName, scheduledTime, System.nanoTime(), completion);
  }

  private Completion checkVisibility(Amendment imported) throws IOException {
    long lastId = imported.computeLastId();
    long count =
        queryNumber(
            client,
            "SELECT count(*) AS n FROM dossiers WHERE dossier_id BETWEEN %d AND %d"
                .formatted(imported.dossierId(), lastId));
    long foundId =
        queryNumber(
            client,
            "SELECT dossier_id AS n FROM dossiers WHERE mrn = '%s'"
                .formatted(workload.data().generateMrn(lastId)));
    if (count != imported.bits() || foundId != lastId) {
      throw new WrongAnswerException(
          "after the import of dossiers %d to %d, their count is %d, and the last one's mrn finds dossier %d",
          imported.dossierId(), lastId, count, foundId);
    }
    return Completion.ofSuccess(Ints.saturatedCast(count), 0);
  }

  /**
   * Repeats an import of unknown outcome, of which at most one copy commits. Returns whether one
   * has.
   */
  static boolean tryResolveImport(BlockingClient client, Workload workload, Amendment imported)
      throws IOException {
    long version =
        queryNumber(
            client,
            "SELECT _version AS n FROM dossiers WHERE dossier_id = " + imported.dossierId());
    if (version > 0) {
      workload.journal().recordImport(imported, version);
    }
    return version > 0 || sendImport(client, workload, imported).status() == 200;
  }

  private static BlockingClient.Response sendImport(
      BlockingClient client, Workload workload, Amendment imported) throws IOException {
    BlockingClient.Response response =
        client.postStream(
            "/v1/imports",
            output ->
                JsonLinesExport.writeRange(
                    workload.data(), imported.dossierId(), imported.computeLastId(), output));
    if (response.status() == 200) {
      workload
          .journal()
          .recordImport(imported, Json.parseTree(response.body()).path("snapshot").asLong());
    }
    return response;
  }

  /** Returns 0 if the answer has no row. */
  private static long queryNumber(BlockingClient client, String sql) throws IOException {
    return client.runQuery(Map.of("sql", sql)).path("rows").path(0).path("n").asLong();
  }
}
