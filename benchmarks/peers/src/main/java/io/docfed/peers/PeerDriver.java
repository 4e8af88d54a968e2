package io.docfed.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.benchmark.check.ReferenceEvaluator;
import io.docfed.benchmark.check.SampleVerifier;
import io.docfed.benchmark.customs.CustomsGenerator;
import io.docfed.benchmark.owner.OwnerValues;
import io.docfed.benchmark.report.Completion;
import io.docfed.benchmark.report.CpuMeter;
import io.docfed.benchmark.report.Outcome;
import io.docfed.benchmark.report.RunRecorder;
import io.docfed.benchmark.report.RunReport;
import io.docfed.benchmark.workload.QueryClass;
import io.docfed.benchmark.workload.Search;
import io.docfed.benchmark.workload.SearchGenerator;
import io.docfed.benchmark.workload.SearchParameters;
import io.docfed.peers.ArrivalSchedule.Arrival;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Sends the searches of the mix to a peer from blocking clients, and compares a sample with the
 * same reference as docfed's. The peers get no huge fetches.
 */
final class PeerDriver {
  static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final int SAMPLES_PER_CLASS = 30;
  private static final int SEARCHES_PER_AMENDMENT = 10;
  private static final int TIMESTAMP_LENGTH = "2026-01-01T00:00:00".length();

  /** One connection for searches. */
  interface Client {
    /** Returns the unparsed response, since parsing it would count toward the peer's latency. */
    String runSearch(Search search) throws SQLException, IOException;

    /** Returns a response's rows as a JSON array. */
    default String extractRows(String response) throws IOException {
      return response;
    }
  }

  /** One connection for amendments. */
  interface Writer {
    void sendAmendment(RandomGenerator random) throws IOException;
  }

  /** The write path of a peer that is amended during its runs. */
  interface Amendments {
    List<Writer> listWriters();

    /** Makes all amendments searchable, and returns a reference that includes them. */
    ReferenceEvaluator flushAmendments() throws IOException;
  }

  /** Returns the size of the response. */
  private interface Request {
    long sendRequest() throws SQLException, IOException;
  }

  private final CustomsGenerator data;
  private final SearchGenerator searches;
  private final CpuMeter cpuMeter;
  private final SplittableRandom random;
  private final @Nullable Amendments amendments;
  private final boolean isBesideOwners;

  PeerDriver(
      CustomsGenerator data,
      CpuMeter cpuMeter,
      long trafficSeed,
      @Nullable Amendments amendments,
      boolean isBesideOwners) {
    this.isBesideOwners = isBesideOwners;
    this.data = data;
    this.cpuMeter = cpuMeter;
    this.amendments = amendments;
    searches = new SearchGenerator(data, SearchParameters.STANDARD);
    random = new SplittableRandom(trafficSeed);
  }

  /**
   * Sends Poisson arrivals at {@code rate}. At rate 0 the loop is closed: each client sends without
   * pause, and there are no amendments.
   */
  RunReport runTraffic(List<Client> clients, double rate, Duration duration)
      throws IOException, InterruptedException {
    SampleVerifier samples = new SampleVerifier(SAMPLES_PER_CLASS);
    RunRecorder recorder = new RunRecorder(Duration.ZERO, duration, TIMEOUT, cpuMeter);
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      ArrivalSchedule schedule = new ArrivalSchedule(recorder, rate, random.split());
      clients.forEach(
          client -> executor.execute(() -> runClient(client, schedule, recorder, samples)));
      if (amendments != null && rate > 0) {
        ArrivalSchedule writes =
            new ArrivalSchedule(recorder, rate / SEARCHES_PER_AMENDMENT, random.split());
        amendments
            .listWriters()
            .forEach(writer -> executor.execute(() -> runWriter(writer, writes, recorder)));
      }
      recorder.awaitEnd();
    }
    ReferenceEvaluator reference = new ReferenceEvaluator(data, List.of());
    if (amendments != null) {
      reference = amendments.flushAmendments();
      sampleFinalState(clients.getFirst(), samples);
    }
    return recorder.buildReport(
        rate,
        samples.verifySamples(
            reference,
            Duration.ofMinutes(1),
            rows -> normalizeRows(isBesideOwners ? OwnerValues.removeFromRows(data, rows) : rows)));
  }

  private void runClient(
      Client client, ArrivalSchedule schedule, RunRecorder recorder, SampleVerifier samples) {
    for (Arrival arrival = schedule.awaitArrival();
        arrival != null;
        arrival = schedule.awaitArrival()) {
      Search search = searches.drawSearch(arrival.random());
      long sentTime = System.nanoTime();
      Completion completion =
          completeRequest(
              arrival,
              () -> {
                String response = client.runSearch(search);
                if (amendments == null) {
                  offerSample(client, search, response, samples);
                }
                return response.length();
              });
      recorder.recordSearch(
          search.queryClass(), arrival.time(), sentTime, System.nanoTime(), completion);
    }
  }

  private static void runWriter(Writer writer, ArrivalSchedule schedule, RunRecorder recorder) {
    for (Arrival arrival = schedule.awaitArrival();
        arrival != null;
        arrival = schedule.awaitArrival()) {
      RandomGenerator source = arrival.random();
      Completion completion =
          completeRequest(
              arrival,
              () -> {
                writer.sendAmendment(source);
                return 0;
              });
      long completionTime = System.nanoTime();
      recorder.recordRequest(
          RunReport.AMENDMENT_SERIES,
          arrival.time(),
          completionTime,
          recorder.applyTimeout(completionTime - arrival.time(), completion));
    }
  }

  private static Completion completeRequest(Arrival arrival, Request request) {
    if (System.nanoTime() - arrival.time() > TIMEOUT.toNanos()) {
      return Completion.ofMiss(Outcome.LATE, "no free connection within the timeout");
    }
    try {
      return Completion.ofSuccess(0, request.sendRequest());
    } catch (SQLException | IOException e) {
      return Completion.ofMiss(Outcome.ERROR, e.toString());
    }
  }

  /** An answer during amendments has no snapshot to compare at, so this samples after them. */
  private void sampleFinalState(Client client, SampleVerifier samples) throws IOException {
    for (QueryClass queryClass : QueryClass.values()) {
      for (int index = 0; index < SAMPLES_PER_CLASS; index++) {
        Search search = searches.drawSearch(queryClass, random);
        try {
          offerSample(client, search, client.runSearch(search), samples);
        } catch (SQLException e) {
          throw new IOException("cannot sample " + search, e);
        }
      }
    }
  }

  private static void offerSample(
      Client client, Search search, String response, SampleVerifier samples) throws IOException {
    String rows = client.extractRows(response);
    samples.offerAnswer(
        search.queryClass(),
        () ->
            new SampleVerifier.Sample(
                search, Long.MAX_VALUE, ("{\"rows\":" + rows + "}").getBytes(UTF_8)));
  }

  /** Removes the metadata that the peers do not produce, and unifies the timestamps' format. */
  private static JsonNode normalizeRows(JsonNode node) {
    if (node instanceof ObjectNode object) {
      object.remove(List.of("_truncated", "_version"));
      for (Map.Entry<String, JsonNode> field : object.properties()) {
        if (field.getKey().endsWith("_at") && field.getValue().isTextual()) {
          field.setValue(
              object.textNode(
                  field.getValue().asText().substring(0, TIMESTAMP_LENGTH).replace(' ', 'T')));
        }
      }
    }
    node.forEach(PeerDriver::normalizeRows);
    return node;
  }
}
