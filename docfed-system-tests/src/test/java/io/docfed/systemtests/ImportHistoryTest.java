package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Commands;
import io.docfed.systemtests.fixture.CustomsConfig;
import io.docfed.systemtests.fixture.DossierBuilder;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.ProcessCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Records searches while two clients import scattered ids and nodes fail, and then checks the
 * record. No imported dossier is amended, so its {@code _version} is the snapshot that first shows
 * it.
 */
class ImportHistoryTest {
  private static final int MAX_ID = 20_000;
  private static final int STORED_ID_STEP = 10;
  private static final int IMPORT_SIZE = 6;
  private static final int IMPORTS_PER_PHASE = 4;
  private static final String IMPORTED = "SELECT * FROM dossiers d WHERE carrier = 'IMPORTED'";
  private static final String FAILED =
      " AND EXISTS (SELECT 1 FROM d.inspections i WHERE i.result = 'FAILED')";
  private static final String UNPAID =
      " AND EXISTS (SELECT 1 FROM d.payments p WHERE p.status = 'UNPAID')";
  private static final Map<String, LongPredicate> FILTERS =
      Map.of("", _ -> true, FAILED, id -> id % 2 == 0, UNPAID, id -> id % 3 == 0);

  /** The snapshot is 0 unless the import was acknowledged. */
  private record Import(List<Long> ids, long snapshot) {}

  /** The search was sent after a write with {@code minSnapshot} had been acknowledged. */
  private record Search(String filter, long minSnapshot, long snapshot, List<JsonNode> rows) {}

  private final Queue<Import> imports = new ConcurrentLinkedQueue<>();
  private final Queue<Search> searches = new ConcurrentLinkedQueue<>();
  private final Queue<Long> unusedIds = new ConcurrentLinkedQueue<>();
  private final AtomicLong acknowledgedSnapshot = new AtomicLong();
  private final AtomicBoolean isRunning = new AtomicBoolean(true);

  @Test
  void noDossierIsMissingDuplicatedOrTorn() throws Exception {
    List<Long> ids =
        new ArrayList<>(
            LongStream.range(1, MAX_ID).filter(id -> id % STORED_ID_STEP != 0).boxed().toList());
    Collections.shuffle(ids, new Random(1));
    unusedIds.addAll(ids);
    try (ProcessCluster cluster = new ProcessCluster(new CustomsConfig(3).toTree())) {
      Path file =
          Files.write(
              cluster.resolvePath("dossiers.jsonl"),
              LongStream.rangeClosed(1, MAX_ID / STORED_ID_STEP)
                  .mapToObj(index -> new DossierBuilder(index * STORED_ID_STEP).build().toString())
                  .toList());
      cluster
          .runUp(
              "--import", file.toString(), "--view-nodes", "2", "--mediators", "2", "--no-warm-up")
          .requireSuccess();
      List<ApiClient> clients = List.of(cluster.createClient(0), cluster.createClient(1));
      clients.forEach(ImportHistoryTest::waitUntilLayoutIsBalanced);
      List<Path> slices = listSlices(cluster);

      try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
        List<Future<?>> tasks = new ArrayList<>();
        try {
          for (ApiClient client : clients) {
            tasks.add(threads.submit(() -> repeatRequest(() -> importDossiers(client))));
            tasks.add(threads.submit(() -> repeatRequest(() -> searchDossiers(client))));
          }
          tasks.add(threads.submit(() -> repeatRequest(() -> amendDossier(clients.getFirst()))));
          injectFaults(cluster);
        } finally {
          isRunning.set(false);
        }
        for (Future<?> task : tasks) {
          task.get();
        }
      }

      for (ApiClient client : clients) {
        client.waitUntilSourcesAreReachable();
        client.waitUntilViewsAreBuilt();
        FILTERS.keySet().forEach(filter -> recordSearch(client, filter).requireSuccess());
      }
      checkHistory(readSourceRows(clients.getFirst()));
      // A node deletes the slices that it has handed over. Coverage is complete, so none is lost.
      assertThat(listSlices(cluster)).as("no slice was built again").isSubsetOf(slices);
    }
  }

  /**
   * The empty cluster's layout gives all ids to one view node, whose views are ready too. The first
   * import replaces that layout, and both nodes then create slices.
   */
  private static void waitUntilLayoutIsBalanced(ApiClient client) {
    Polling.waitUntil(
        "both view nodes hold their share of the dossiers",
        () -> {
          List<JsonNode> replicas =
              client.sendGet("/v1/views").requireSuccess().get("views").valueStream().toList();
          List<Long> documentCounts =
              replicas.stream()
                  .filter(replica -> replica.get("name").asText().equals("all_dossiers"))
                  .map(replica -> replica.path("document_count").asLong())
                  .toList();
          return replicas.stream()
                  .allMatch(replica -> replica.get("state").asText().equals("ready"))
              && documentCounts.stream()
                  .allMatch(count -> count > 0 && count < MAX_ID / STORED_ID_STEP);
        });
  }

  private void injectFaults(ProcessCluster cluster) throws IOException, InterruptedException {
    waitForTraffic();
    long viewPid = cluster.getPid("view-1");
    Commands.sendSignal(viewPid, "STOP");
    try {
      waitForTraffic();
    } finally {
      Commands.sendSignal(viewPid, "CONT");
    }
    cluster.killNodes(List.of("view-2", "mediator-2"));
    waitForTraffic();
    cluster.killNodes(List.of("treasury"));
    cluster.runUp("--no-warm-up").requireSuccess();
    waitForTraffic();
  }

  private void waitForTraffic() {
    long importCount = countAcknowledgedImports() + IMPORTS_PER_PHASE;
    int searchCount = searches.size() + IMPORTS_PER_PHASE;
    Polling.waitUntil(
        "imports and searches succeed",
        () -> countAcknowledgedImports() >= importCount && searches.size() >= searchCount);
  }

  private long countAcknowledgedImports() {
    return imports.stream().filter(imported -> imported.snapshot() > 0).count();
  }

  private void repeatRequest(Runnable request) {
    while (isRunning.get()) {
      try {
        request.run();
      } catch (UncheckedIOException _) {
        // The mediator is down, so the outcome is unknown.
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(300));
    }
  }

  private void importDossiers(ApiClient client) {
    List<Long> ids = Stream.generate(unusedIds::remove).limit(IMPORT_SIZE).toList();
    long snapshot = 0;
    try {
      ApiResponse response =
          client.sendPost(
              "/v1/imports",
              ids.stream()
                  .map(id -> createDossier(id).toString())
                  .collect(Collectors.joining("\n")));
      assertThat(response.status()).as("%s", response.body()).isIn(200, 503, 504);
      snapshot = response.body().path("snapshot").asLong();
      acknowledgedSnapshot.accumulateAndGet(snapshot, Math::max);
    } finally {
      imports.add(new Import(ids, snapshot));
    }
  }

  private static ObjectNode createDossier(long id) {
    return new DossierBuilder(id)
        .set("carrier", "IMPORTED")
        .addParty("IMPORTER", "T" + id)
        .addLineItem("0101000000", id + ".00")
        .addInspection("XRAY", id % 2 == 0 ? "FAILED" : "PASSED")
        .addPayment(id % 3 == 0 ? "UNPAID" : "PAID", id + ".00")
        .build();
  }

  private void amendDossier(ApiClient client) {
    long id = STORED_ID_STEP * ThreadLocalRandom.current().nextLong(1, MAX_ID / STORED_ID_STEP);
    ApiResponse response =
        client.sendAmendment("dossiers", id, Json.parse("{\"set\": {\"status\": \"HELD\"}}"));
    acknowledgedSnapshot.accumulateAndGet(response.body().path("snapshot").asLong(), Math::max);
  }

  private void searchDossiers(ApiClient client) {
    FILTERS.keySet().forEach(filter -> recordSearch(client, filter));
  }

  @CanIgnoreReturnValue
  private ApiResponse recordSearch(ApiClient client, String filter) {
    long minSnapshot = acknowledgedSnapshot.get();
    ApiResponse response = client.sendQuery(createRequest(IMPORTED + filter));
    JsonNode body = response.body();
    if (response.status() == 200 && body.path("complete").asBoolean()) {
      assertThat(body.hasNonNull("next_cursor")).isFalse();
      searches.add(
          new Search(
              filter,
              minSnapshot,
              body.get("snapshot").asLong(),
              body.get("rows").valueStream().toList()));
    }
    return response;
  }

  private static ObjectNode createRequest(String sql) {
    return ApiClient.createQuery(sql + " ORDER BY dossier_id").put("page_size", 10_000);
  }

  private static List<JsonNode> readSourceRows(ApiClient client) {
    return client
        .sendQuery(createRequest(IMPORTED).put("use_views", false))
        .requireSuccess()
        .get("rows")
        .valueStream()
        .toList();
  }

  private void checkHistory(List<JsonNode> finalRows) {
    Map<Long, Long> versionsById =
        finalRows.stream()
            .collect(Collectors.toMap(ImportHistoryTest::getId, ImportHistoryTest::getVersion));
    for (Import imported : imports) {
      long expected =
          imported.snapshot() > 0
              ? imported.snapshot()
              : versionsById.getOrDefault(imported.ids().getFirst(), 0L);
      assertThat(imported.ids())
          .as("%s", imported)
          .allMatch(id -> versionsById.getOrDefault(id, 0L) == expected);
    }
    for (JsonNode row : finalRows) {
      assertThat(List.of("parties", "line_items", "inspections", "payments"))
          .as("%s", row)
          .allMatch(name -> row.get(name).size() == 1);
    }
    for (Search search : searches) {
      assertThat(search.snapshot()).isGreaterThanOrEqualTo(search.minSnapshot());
      assertThat(search.rows())
          .as("filter '%s' at snapshot %d", search.filter(), search.snapshot())
          .isEqualTo(
              finalRows.stream()
                  .filter(
                      row ->
                          getVersion(row) <= search.snapshot()
                              && FILTERS.get(search.filter()).test(getId(row)))
                  .toList());
    }
  }

  private static long getId(JsonNode row) {
    return row.get("dossier_id").asLong();
  }

  private static long getVersion(JsonNode row) {
    return row.get("_version").asLong();
  }

  private static List<Path> listSlices(ProcessCluster cluster) throws IOException {
    List<Path> slices = new ArrayList<>();
    for (String name : List.of("view-1", "view-2", "mediator-1", "mediator-2")) {
      try (Stream<Path> paths =
          Files.walk(
              cluster.getDataDirectory().resolve("nodes").resolve(name).resolve("data/views"), 2)) {
        slices.addAll(paths.sorted().toList());
      }
    }
    return slices;
  }
}
