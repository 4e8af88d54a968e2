package io.docfed.systemtests.differential;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.ClusterFile;
import io.docfed.systemtests.fixture.DatabaseServer;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** One random federation, and the documents that it should hold at each snapshot. */
final class DifferentialRun implements AutoCloseable {
  private static final int MEDIATOR_COUNT = 2;
  private static final int MAXIMUM_MISMATCH_COUNT = 5;
  private static final int QUERIES_PER_ANALYST = 5;

  private final long seed;
  private final RandomChoices draws;

  /** Separate from {@link #draws}, so that a seed has the same queries with and without views. */
  private final RandomChoices viewDraws;

  private final RandomSchema schema;
  private final RandomLayout layout;
  private final ObjectNode config;
  private final Term commonFilter;
  private final LocalFederation federation;
  private final NavigableMap<Long, Map<Object, Map<String, Object>>> snapshots = new TreeMap<>();
  private final List<String> mismatches = new ArrayList<>();

  /**
   * Starts the federation; its sources use each of the databases and the embedded store
   * round-robin.
   */
  DifferentialRun(long seed, List<DatabaseServer> databases) throws Exception {
    this.seed = seed;
    draws = new RandomChoices(seed);
    schema = RandomSchema.draw(draws, draws.drawOneOf(30, 300, 300, 3000));
    layout = new RandomLayout(schema, draws);
    config = layout.drawFederation();
    long storeNumber = seed;
    for (String source : layout.getSourceNames()) {
      int index = Math.floorMod(storeNumber++, databases.size() + 1);
      if (index < databases.size()) {
        databases.get(index).attachSource(config, source);
      }
    }
    viewDraws = new RandomChoices(~seed);
    ObjectNode settings = Json.createObject();
    if (seed % 2 != 0) {
      config.set(
          "materialized_views",
          new RandomViews(schema, layout.getRootFields(), viewDraws).drawViews());
    }
    if (seed % 4 == 1) {
      settings.putArray(ClusterFile.VIEW_SHARDS_KEY).add(0).add(1);
    }
    commonFilter = new TermGenerator(schema, draws).drawEquality();
    Map<Object, Map<String, Object>> documents = new LinkedHashMap<>();
    for (Object id : draws.drawSubset(schema.identity().values(), 85)) {
      documents.put(id, schema.drawDocument(draws, id));
    }
    federation =
        LocalFederation.start(
            config,
            documents.values().stream().map(ValueType::toJson).toList(),
            MEDIATOR_COUNT,
            settings);
    federation.getClient(0).waitUntilViewsAreBuilt();
    snapshots.put(fetchSnapshot(), documents);
  }

  /** Mixes queries and amendments, twice stops a source, and once imports more documents. */
  void runSteps(int stepCount) throws Exception {
    Analyst analyst = Analyst.createUnrestricted(federation);
    for (int step = 1; step <= stepCount && mismatches.size() < MAXIMUM_MISMATCH_COUNT; step++) {
      injectViewNodeFault(step, stepCount);
      if (step % (stepCount / 2) == stepCount / 4) {
        String source = draws.drawFrom(layout.getSourceNames());
        federation.stopSource(source);
        for (int count = 0; count < stepCount / 20; count++) {
          checkPartialAnswer(analyst, source);
        }
        federation.startStoppedSources();
      } else if (step == stepCount * 2 / 3) {
        importDocuments();
      } else if (draws.drawBernoulli(25)) {
        amendDocument();
      } else {
        checkQuery(analyst, QueryGenerator.drawQuery(seed, schema, commonFilter, draws));
      }
    }
  }

  /** A view node is stopped for some steps. It returns empty, and builds while queries continue. */
  private void injectViewNodeFault(int step, int stepCount) throws Exception {
    for (ClusterFile.Node node : Iterables.limit(federation.getClusterFile().getNodes("view"), 1)) {
      if (step == stepCount * 2 / 5) {
        federation.eraseNode(node.name());
      } else if (step == stepCount / 2) {
        federation.restartNode(node.name());
      }
    }
  }

  /** Sends queries as users with random row filters, then with one source stopped. */
  void checkRowFilters(int userCount) throws Exception {
    List<Analyst> analysts = new ArrayList<>();
    for (int index = 0; index < userCount; index++) {
      analysts.add(
          Analyst.createRestricted(
              federation, "analyst-" + index, new TermGenerator(schema, draws).drawPolicyFilter()));
    }
    checkEachAnalyst(
        analysts,
        analyst ->
            checkQuery(analyst, QueryGenerator.drawQuery(seed, schema, commonFilter, draws)));
    String source = draws.drawFrom(layout.getSourceNames());
    federation.stopSource(source);
    checkEachAnalyst(analysts, analyst -> checkPartialAnswer(analyst, source));
    federation.startStoppedSources();
  }

  private void checkEachAnalyst(List<Analyst> analysts, Consumer<Analyst> check) {
    for (Analyst analyst : analysts) {
      int previousCount = mismatches.size();
      for (int count = 0;
          count < QUERIES_PER_ANALYST && mismatches.size() < MAXIMUM_MISMATCH_COUNT;
          count++) {
        check.accept(analyst);
      }
      mismatches
          .subList(previousCount, mismatches.size())
          .replaceAll(mismatch -> "row filter " + analyst.rowFilter().sql() + ": " + mismatch);
    }
  }

  List<String> getMismatches() {
    return mismatches;
  }

  @Override
  public String toString() {
    return String.join("\n\n", mismatches) + "\n\nfederation: " + config;
  }

  private void importDocuments() {
    Map<Object, Map<String, Object>> documents =
        new LinkedHashMap<>(snapshots.lastEntry().getValue());
    List<JsonNode> imported = new ArrayList<>();
    for (Object id : draws.drawSubset(schema.identity().values(), 50)) {
      if (!documents.containsKey(id)) {
        documents.put(id, schema.drawDocument(draws, id));
        imported.add(ValueType.toJson(documents.get(id)));
      }
    }
    if (!imported.isEmpty()) {
      federation.getClusterFile().importDocuments(imported);
      snapshots.put(fetchSnapshot(), documents);
    }
  }

  private long fetchSnapshot() {
    return drawClient()
        .sendQuery("SELECT id FROM docs LIMIT 1")
        .requireSuccess()
        .get("snapshot")
        .longValue();
  }

  private void amendDocument() {
    List<Object> ids = schema.identity().values();
    Object id = draws.drawFrom(draws.drawBernoulli(50) ? ids.subList(0, 10) : ids);
    Map<Object, Map<String, Object>> documents =
        new LinkedHashMap<>(snapshots.lastEntry().getValue());
    RandomAmendment amendment = RandomAmendment.draw(schema, draws, id, documents.get(id));
    JsonNode changes = ValueType.toJson(amendment.changes());
    ApiResponse response = drawClient().sendAmendment("docs", ValueType.toJson(id), changes);
    if (response.status() != 200) {
      mismatches.add("amendment of %s: %s%n  got %s".formatted(id, changes, response.body()));
      return;
    }
    if (amendment.result() == null) {
      documents.remove(id);
    } else {
      amendment.result().put("_version", response.body().get("version").decimalValue());
      documents.put(id, amendment.result());
    }
    snapshots.put(response.body().get("snapshot").longValue(), documents);
    ApiResponse fetched = drawClient().getDocument("docs", id);
    if (amendment.result() == null
        ? fetched.status() != 404
        : !isSameRow(fetched.body(), ValueType.toJson(amendment.result()))) {
      mismatches.add(
          "document after %s%n  expected %s%n  got %s"
              .formatted(changes, ValueType.toJson(amendment.result()), fetched.body()));
    }
  }

  private void checkQuery(Analyst analyst, RandomQuery query) {
    ObjectNode request = createRequest(query.sql(), query.parameters());
    long snapshot = snapshots.lastKey();
    if (draws.drawBernoulli(30)) {
      snapshot = draws.drawFrom(List.copyOf(snapshots.keySet()));
      request.put("snapshot", snapshot);
    }
    JsonNode expected =
        ValueType.toJson(
            query.evaluate(
                snapshots.get(snapshot).values().stream().filter(analyst::canRead).toList()));
    if (draws.drawBernoulli(40)) {
      request.put("page_size", Math.max(1, expected.size() / draws.drawInt(1, 6)));
    }
    // Nothing is drawn for each page, so that a wrong page count changes no later query.
    int amendmentCount = request.has("page_size") ? draws.drawInt(0, 2) : 0;
    int mediatorIndex = draws.drawInt(0, MEDIATOR_COUNT - 1);
    List<JsonNode> rows = new ArrayList<>();
    ApiResponse page = analyst.getClient(mediatorIndex).sendQuery(request);
    IntStream.range(0, amendmentCount).forEach(_ -> amendDocument());
    while (page.status() == 200
        && page.body().path("complete").asBoolean()
        && rows.size() <= expected.size()) {
      page.body().get("rows").forEach(rows::add);
      if (!page.body().get("next_cursor").isTextual()) {
        break;
      }
      page = analyst.getClient(++mediatorIndex % MEDIATOR_COUNT).fetchNextPage(page);
    }
    if (page.status() != 200 || !page.body().path("complete").asBoolean()) {
      mismatches.add("%s%n  got %s".formatted(request, page.body()));
      return;
    }
    for (int index = 0; index < Math.max(rows.size(), expected.size()); index++) {
      JsonNode row = index < rows.size() ? rows.get(index) : null;
      if (row == null || !expected.has(index) || !isSameRow(row, expected.get(index))) {
        mismatches.add(
            "%s%n  %d rows, expected %d; row %d%n  expected %s%n  got      %s"
                .formatted(request, rows.size(), expected.size(), index, expected.get(index), row));
        return;
      }
    }
  }

  /** Expects no row that is not a match, and every match that the other sources establish. */
  private void checkPartialAnswer(Analyst analyst, String stoppedSource) {
    TermGenerator terms = new TermGenerator(schema, draws);
    Term filter = terms.drawFilter(draws.drawInt(0, 2));
    boolean isWhole = draws.drawBernoulli(40);
    boolean allowsPartial = draws.drawBernoulli(80);
    ObjectNode request =
        createRequest(
                "SELECT " + (isWhole ? "*" : "d.id") + " FROM docs d WHERE " + filter.sql(),
                terms.getParameters())
            .put("allow_partial", allowsPartial)
            .put("page_size", draws.drawOneOf(40, 1000, 1000));
    List<ApiResponse> pages =
        analyst.getClient(draws.drawInt(0, MEDIATOR_COUNT - 1)).fetchAllPages(request);
    ApiResponse last = pages.getLast();
    List<String> named =
        last.getStrings(
            last.status() == 200 ? "/unreachable_sources" : "/error/unreachable_sources");
    boolean isComplete = last.body().path("complete").asBoolean();
    if (!named.equals(isComplete ? List.of() : List.of(stoppedSource))
        || last.status() != (isComplete || allowsPartial ? 200 : 503)) {
      mismatches.add(
          "%s with %s stopped%n  got %d %s"
              .formatted(
                  request,
                  stoppedSource,
                  last.status(),
                  ((ObjectNode) last.body()).without("rows")));
      return;
    }
    if (last.status() != 200) {
      return;
    }
    Map<String, JsonNode> returned = new HashMap<>();
    List<String> errors = new ArrayList<>();
    for (ApiResponse page : pages) {
      for (JsonNode row : page.body().get("rows")) {
        if (returned.put(row.get("id").asText(), row) != null) {
          errors.add("duplicate " + row);
        }
      }
    }
    for (Map<String, Object> document : snapshots.lastEntry().getValue().values()) {
      JsonNode row = returned.remove(document.get("id").toString());
      boolean matches = analyst.canRead(document) && filter.isTrue(Bindings.of(document));
      if (row == null
          && matches
          && (isComplete
              || layout
                  .removeSource(document, stoppedSource)
                  .filter(analyst.rowFilter()::isTrue)
                  .filter(filter::isTrue)
                  .isPresent())) {
        errors.add("omitted " + ValueType.toJson(document));
      } else if (row != null
          && (!matches || (isWhole && !isSamePartialRow(row, document, isComplete)))) {
        errors.add("wrong row " + row + " for " + ValueType.toJson(document));
      }
    }
    returned.values().forEach(row -> errors.add("nonexistent " + row));
    if (!errors.isEmpty()) {
      mismatches.add(
          "%s with %s stopped, complete = %s%n  %d errors, first: %s"
              .formatted(request, stoppedSource, isComplete, errors.size(), errors.getFirst()));
    }
  }

  private static boolean isSamePartialRow(
      JsonNode row, Map<String, Object> document, boolean isComplete) {
    ObjectNode expected = (ObjectNode) ValueType.toJson(document);
    if (isComplete || !row.has("_missing")) {
      return isSameRow(row, expected);
    }
    row.get("_missing").fieldNames().forEachRemaining(expected::putNull);
    expected.remove("_version");
    return Json.areEqual(row, expected.set("_missing", row.get("_missing")));
  }

  /** Compares rows; the version of a document that no amendment has changed may be any integer. */
  private static boolean isSameRow(JsonNode row, JsonNode expected) {
    boolean isImportedDocument = expected.has("id") && !expected.has("_version");
    return isImportedDocument
        ? row.path("_version").isIntegralNumber()
            && Json.areEqual(row.<ObjectNode>deepCopy().without("_version"), expected)
        : Json.areEqual(row, expected);
  }

  private ObjectNode createRequest(String sql, List<Object> parameters) {
    return ApiClient.createQuery(sql)
        .put("use_views", viewDraws.drawBernoulli(70))
        .set("parameters", ValueType.toJson(parameters));
  }

  private ApiClient drawClient() {
    return federation.getClient(draws.drawInt(0, MEDIATOR_COUNT - 1));
  }

  @Override
  public void close() throws IOException {
    federation.close();
  }
}
