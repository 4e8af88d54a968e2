package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.mediator.access.AccessPolicy;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.access.Role;
import io.docfed.mediator.query.QueryRequest;
import io.docfed.model.DocfedException;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.systemtests.fixture.InMemoryFederation;
import io.docfed.systemtests.fixture.InMemoryFederation.Page;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.SimulatedViews.ShardState;
import io.docfed.systemtests.fixture.SimulatedViews.SliceState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What queries ask of views and of sources. Order n is in region n % 4, is placed on day n, has the
 * code "c" + n % 10, and has n % 3 lines. Every fifth order has a failed check.
 */
class ViewQueryTest {
  private static final int ORDER_COUNT = 400;
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {region: VARCHAR, code: VARCHAR, day: INTEGER, total: "DECIMAL(10,2)", remark: VARCHAR}
      collections:
        lines: {number: INTEGER, product: VARCHAR, price: "DECIMAL(10,2)"}
        checks: {number: INTEGER, result: VARCHAR}
      templates:
        region: {view: "SELECT id, * FROM orders WHERE region = $1"}
      sources:
        r0: {template: region, parameters: [r0]}
        r1: {template: region, parameters: [r1]}
        r2: {template: region, parameters: [r2]}
        r3: {template: region, parameters: [r3]}
        shop: {view: "SELECT id, lines FROM orders"}
        lab: {view: "SELECT id, checks FROM orders"}
      materialized_views:
        everything:
          fields: ["*", checks]
          expressions: {value: sum(lines.price) - count(checks)}
        failed: {where: "checks.result = 'FAILED'", fields: [code, day]}
      """;
  private static final String FAILED =
      "EXISTS (SELECT 1 FROM d.checks c WHERE c.result = 'FAILED')";
  private static final String PASSED = FAILED.replace("FAILED", "PASSED");
  private static final String VALUE =
      "(SELECT sum(price) FROM d.lines) - (SELECT count(*) FROM d.checks)";
  private static final Principal REGION_USER =
      new Principal("analyst", Role.ANALYST, new AccessPolicy("region = 'r1'", Set.of("remark")));

  @TempDir private Path directory;
  private InMemoryFederation federation;

  private void start(String federationText, int remarkLength) throws IOException {
    List<ObjectNode> orders = new ArrayList<>();
    for (int id = 1; id <= ORDER_COUNT; id++) {
      ObjectNode order =
          Json.createObject()
              .put("id", id)
              .put("region", "r" + id % 4)
              .put("code", "c" + id % 10)
              .put("day", id)
              .put("total", id % 7)
              .put("remark", id + "x".repeat(remarkLength));
      for (int number = 1; number <= id % 3; number++) {
        order
            .withArrayProperty("lines")
            .addObject()
            .put("number", number)
            .put("product", "p" + id % 11)
            .put("price", id);
      }
      if (id % 5 == 0) {
        order.withArrayProperty("checks").addObject().put("number", 1).put("result", "FAILED");
      }
      orders.add(order);
    }
    List<DocumentId> boundaries = LongStream.of(100, 200, 300).mapToObj(DocumentId::of).toList();
    federation = new InMemoryFederation(federationText, orders, boundaries, directory);
  }

  private void start() throws IOException {
    start(FEDERATION, 0);
  }

  @AfterEach
  void stop() throws IOException {
    federation.close();
  }

  private Page execute(String sql, boolean useViews, Principal user) {
    return federation.execute(
        InMemoryFederation.createRequest(sql, List.of(), QueryRequest.UNPAGED, false, useViews),
        user);
  }

  private Page execute(String sql) {
    return execute(sql, true, Principal.ADMINISTRATOR);
  }

  /** Returns the answer through the views, after comparing it with that of the sources. */
  @CanIgnoreReturnValue
  private Page executeAndCompare(String sql) {
    Set<String> stopped = Set.copyOf(federation.stoppedSources);
    federation.stoppedSources.clear();
    Page expected = execute(sql, false, Principal.ADMINISTRATOR);
    federation.stoppedSources.addAll(stopped);
    Page actual = execute(sql);
    assertThat(actual.rows()).isNotEmpty().isEqualTo(expected.rows());
    assertThat(actual.summary().unreachableSources()).isEmpty();
    return actual;
  }

  private static List<String> getSourcesContacted(Page page) {
    return page.summary().stats().sourcesContacted();
  }

  private String explain(String sql) {
    return execute("EXPLAIN " + sql).rows().stream()
        .map(row -> row.get("QUERY PLAN").asText())
        .collect(Collectors.joining("\n"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, code FROM orders d WHERE code = 'c5' AND " + FAILED,
        "SELECT id FROM orders d WHERE code = 'c1' OR NOT "
            + FAILED
            + " ORDER BY total DESC LIMIT 7",
        "SELECT id FROM orders d WHERE day * 2 > total + 700",
        "SELECT id FROM orders d WHERE " + VALUE + " > 700",
        "SELECT id FROM orders d WHERE (SELECT count(*) FROM d.checks) + 9 > (SELECT sum(price) FROM d.lines)",
        "SELECT region, count(*), sum(total), max(code) FROM orders WHERE day < 250 GROUP BY 1 ORDER BY 1",
        "SELECT count(*) FROM orders d WHERE NOT EXISTS (SELECT 1 FROM d.lines)",
        "SELECT region, count(*), sum(number) FROM orders d JOIN checks c ON c.id = d.id GROUP BY 1 ORDER BY 1",
        "SELECT code, count(*), sum(number) FROM orders d JOIN checks c ON c.id = d.id GROUP BY 1 ORDER BY 1",
        "SELECT d.checks FROM orders d WHERE id = 35"
      })
  void answersWhileEverySourceIsDown(String sql) throws IOException {
    start();
    federation.getViews().setShards(ShardState.REMOTE, ShardState.LOCAL);
    federation.stoppedSources.addAll(List.of("r0", "r1", "r2", "r3", "shop", "lab"));
    executeAndCompare(sql);
  }

  /** The residuals pass most, some and few of the candidates. The last reads long values. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "code <> 'c5'",
        "day % 3 = 0",
        "day % 45 = 0 AND id <> day + 1",
        "remark LIKE '%5x%'"
      })
  void fillsPagesUnderResidualOnHeaderFields(String residual) throws IOException {
    start(FEDERATION, residual.contains("remark") ? 40_000 : 0);
    federation.stoppedSources.addAll(List.of("r0", "r1", "r2", "r3", "shop", "lab"));
    for (String filter : List.of("day > 3", "(total < 3 OR " + FAILED + ")")) {
      String from = " FROM orders d WHERE " + residual + " AND " + filter;
      for (String order : List.of("id", "id DESC", "total DESC, id DESC", "day")) {
        executeAndCompare("SELECT id" + from + " ORDER BY " + order + " LIMIT 7");
      }
      executeAndCompare("SELECT count(*), sum(total)" + from);
    }
  }

  /** Day 15 has only a hidden order. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "code <> 'c5'",
        "code NOT IN ('c5', 'c6') AND total >= 0",
        "upper(code) NOT LIKE '%5'",
        "code <> 'c5' OR day % 2 = 0",
        "day % 10 <> 5",
        "(id + 5) % 10 <> 0",
        "remark NOT LIKE '%5x%'",
        "code IN ('c4', 'c7') OR day > 300"
      })
  void hiddenMatchDoesNotLeaveTheStore(String rowFilter) throws IOException {
    // The remarks are too long for a dictionary in memory.
    start(FEDERATION, 200);
    Principal user = new Principal("analyst", Role.ANALYST, new AccessPolicy(rowFilter, Set.of()));
    for (String sql :
        List.of(
            "SELECT id FROM orders WHERE day = 15",
            "SELECT id FROM orders WHERE day = 15 ORDER BY remark",
            "SELECT count(*) FROM orders WHERE code LIKE 'c5%'",
            "SELECT id FROM orders d WHERE id = 15 AND day = 15 AND NOT " + PASSED,
            "SELECT id FROM orders WHERE day = 15 AND day * 2 > total")) {
      Page page = execute(sql, true, user);
      assertThat(page.rows()).isEqualTo(execute(sql, false, user).rows());
      assertThat(getSourcesContacted(page)).isEmpty();
      assertThat(federation.getViews().foundIdCount).as(sql).hasValue(0);
    }
    assertThat(
            execute(
                    "SELECT id FROM orders WHERE day IN (14, 15, 17) AND day * 2 > total",
                    true,
                    user)
                .rows())
        .hasSize(2);
    assertThat(federation.getViews().foundIdCount).hasPositiveValue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "code IN ('c1', 'c5') AND code <> 'c5'",
        "code LIKE 'c1%' AND code <> 'c5'",
        "day = 7 AND 10 / substr(code, 2)::int = 1"
      })
  void textResidualKeepsTheOtherConjuncts(String filter) throws IOException {
    start();
    federation.stoppedSources.addAll(List.of("r0", "r1", "r2", "r3"));
    executeAndCompare("SELECT id FROM orders WHERE " + filter);
  }

  @Test
  void readsPageInOneSearchCallAndOneFetchRound() throws IOException {
    start();
    federation.getViews().setShards(ShardState.REMOTE, ShardState.REMOTE);
    Page page = executeAndCompare("SELECT * FROM orders d WHERE " + FAILED + " LIMIT 10");
    assertThat(getSourcesContacted(page)).containsExactly("shop");
    // The search, then the header with the checks, and the lines.
    assertThat(page.summary().stats().subqueryCount()).isEqualTo(3);
  }

  @Test
  void fetchesFromFilteredViewOnlyForSearchesThatImplyItsFilter() throws IOException {
    start(FEDERATION.replace("fields: [code, day]}", "fields: [\"*\", lines, checks]}"), 0);
    federation.getViews().setShards(ShardState.REMOTE, ShardState.REMOTE);
    String sql = "SELECT * FROM orders d WHERE " + FAILED;
    assertThat(getSourcesContacted(executeAndCompare(sql))).isEmpty();
    assertThat(getSourcesContacted(executeAndCompare(sql + " OR day = 7"))).containsExactly("shop");

    federation.getViews().sliceStates =
        index -> index < 2 ? SliceState.UNCOVERED : SliceState.COVERED;
    assertThat(getSourcesContacted(executeAndCompare(sql))).contains("shop", "lab", "r0");
  }

  @Test
  void skipsShardsByBoundsUntilACommitChangesThem() throws IOException {
    startFourShards();
    String sql = "SELECT count(*) FROM orders WHERE day BETWEEN 120 AND 180";
    LongSupplier callCount = () -> executeAndCompare(sql).summary().stats().subqueryCount();
    Polling.waitUntil("the bounds are known", () -> callCount.getAsLong() == 1);

    federation.recordCommit(DocumentId.of(150));
    assertThat(callCount.getAsLong()).isEqualTo(1);
    federation.getViews().shardListLock.lock();
    try {
      federation.recordCommit(DocumentId.of(350));
      assertThat(callCount.getAsLong()).isEqualTo(2);
    } finally {
      federation.getViews().shardListLock.unlock();
    }
    Polling.waitUntil("the bounds are read again", () -> callCount.getAsLong() == 1);
  }

  @Test
  void keepsBoundsThroughTheCommitsThatItHasFollowed() throws IOException {
    startFourShards();
    String sql = "SELECT count(*) FROM orders d WHERE day BETWEEN 120 AND 180";
    Polling.waitUntil("the bounds are known", () -> countCalls(sql) == 1);
    DocumentId id = DocumentId.of(350);

    federation.recordCommit(id);
    federation.followCommit(id, "day", 181);
    assertThat(countCalls(sql)).isEqualTo(1);
    federation.recordCommit(id);
    assertThat(countCalls(sql)).as("before the follower has read the commit").isEqualTo(2);
    federation.followCommit(id, "day", 500);
    assertThat(countCalls(sql)).isEqualTo(1);
    assertThat(countCalls(sql + " AND " + FAILED)).as("in a filtered view").isEqualTo(1);
    federation.recordCommit(id);
    federation.followCommit(id, "day", 180);
    assertThat(countCalls(sql)).isEqualTo(2);
  }

  @Test
  void orderByFieldThatFollowsTheIdentityAsksOnlyTheShardsOfItsPage() throws IOException {
    startFourShards();
    String sql = "SELECT id FROM orders WHERE code = 'c1' ORDER BY day ";
    Polling.waitUntil("the bounds are known", () -> countCalls(sql + "DESC LIMIT 5") == 1);

    assertThat(countCalls(sql + "ASC LIMIT 5")).isEqualTo(1);
    assertThat(countCalls(sql + "DESC LIMIT 14")).isEqualTo(2);
    assertThat(countCalls(sql + "DESC LIMIT 50")).isEqualTo(4);
  }

  @Test
  void secondRoundFollowsTheDensityOfTheFirst() throws IOException {
    startFourShards();
    assertThat(countCalls("SELECT id FROM orders WHERE code = 'c1' ORDER BY id LIMIT 14"))
        .isBetween(2L, 3L);
  }

  @Test
  void lookupOfUniqueValuesReadsOnlyTheirSlices() throws IOException {
    start(
        FEDERATION.replace(
            "WHERE region = $1\"}", "WHERE region = $1\", capabilities: {equality: [remark]}}"),
        0);
    executeAndCompare("SELECT count(*) FROM orders WHERE remark IN ('7', '8', '250', 'absent')");
    assertThat(federation.getViews().sliceSubqueryCount).hasValue(2);
  }

  private void startFourShards() throws IOException {
    start();
    federation
        .getViews()
        .setShards(Collections.nCopies(4, ShardState.REMOTE).toArray(ShardState[]::new));
  }

  private long countCalls(String sql) {
    executeAndCompare(sql);
    return explain("ANALYZE " + sql)
        .lines()
        .filter(line -> line.matches(".*round .*: (find|aggregate) .*"))
        .count();
  }

  @Test
  void readsNoBoundsOfStoredCounts() throws IOException {
    start();
    federation.getViews().setShards(ShardState.REMOTE, ShardState.REMOTE);
    AtomicInteger sliceReadCount = new AtomicInteger();
    federation.getViews().sliceStates =
        _ -> {
          sliceReadCount.incrementAndGet();
          return SliceState.COVERED;
        };
    int searchCount = 5;
    for (int i = 0; i < searchCount; i++) {
      executeAndCompare("SELECT count(*) FROM orders d WHERE NOT EXISTS (SELECT 1 FROM d.lines)");
    }
    assertThat(sliceReadCount).hasValue(searchCount * 4);
  }

  @Test
  void takesNoBoundsFromShardWithUncoveredIds() throws IOException {
    start();
    federation.getViews().setShards(ShardState.REMOTE, ShardState.REMOTE);
    federation.getViews().uncoveredIds = () -> IdList.of(DocumentId.of(400));
    String sql = "SELECT count(*) FROM orders WHERE day >= 400";
    Polling.waitUntil(
        "the older shard is skipped",
        () ->
            execute("EXPLAIN ANALYZE " + sql)
                    .rows()
                    .toString()
                    .split("everything: aggregate", -1)
                    .length
                == 2);
    executeAndCompare(sql);
  }

  @Test
  void queriesNoViewWithoutUseViews() throws IOException {
    start();
    federation.getViews().sliceStates = _ -> fail("a view was read");
    assertThat(
            execute("SELECT * FROM orders d WHERE " + FAILED, false, Principal.ADMINISTRATOR)
                .rows())
        .hasSize(ORDER_COUNT / 5);
  }

  @Test
  void queriesSourcesOnlyIfUncoveredIdsCanEnterThePage() throws IOException {
    start();
    federation.getViews().sliceStates =
        index -> index < 2 ? SliceState.UNCOVERED : SliceState.COVERED;
    String sql = "SELECT id FROM orders WHERE code = 'c3' LIMIT ";
    assertThat(getSourcesContacted(executeAndCompare(sql + 20))).isEmpty();
    assertThat(getSourcesContacted(executeAndCompare(sql + 21))).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM orders d WHERE NOT " + FAILED + " LIMIT 5",
        "SELECT id FROM orders d WHERE id IN (7, 8, 999) AND NOT " + FAILED + " ORDER BY total",
        "SELECT count(*) FROM orders d WHERE id IN (7, 8, 999) AND NOT " + FAILED,
        "SELECT id FROM orders d ORDER BY day DESC LIMIT 3",
        "SELECT id FROM orders d ORDER BY total LIMIT 60",
        "SELECT count(*) FROM orders d WHERE NOT " + FAILED,
        "SELECT region, sum(day) FROM orders d GROUP BY 1 ORDER BY 1"
      })
  void mergesUncoveredIdsBeforeLimitsAndCounts(String sql) throws IOException {
    start();
    federation.getViews().uncoveredIds = () -> IdList.of(DocumentId.of(7), DocumentId.of(399));
    federation.getViews().sliceStates =
        index -> index == 1 ? SliceState.FAILING : SliceState.COVERED;
    executeAndCompare(sql);
  }

  /** Slow slices make other threads take the next ones, which finish out of order. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM orders WHERE code = 'c3' LIMIT 15",
        "SELECT id FROM orders WHERE code = 'c3' ORDER BY total DESC LIMIT 15",
        "SELECT region, sum(total) FROM orders GROUP BY 1 ORDER BY 1"
      })
  void mergesSlicesThatSeveralThreadsSearch(String sql) throws IOException {
    start();
    federation.getViews().sliceStates = index -> index == 0 ? SliceState.COVERED : SliceState.SLOW;
    executeAndCompare(sql);
    assertThat(federation.getViews().getOpenSliceCount()).isZero();
  }

  @Test
  void continuesCursorWhileCoverageChanges() throws IOException {
    start();
    AtomicInteger readCount = new AtomicInteger();
    federation.getViews().sliceStates =
        _ -> readCount.incrementAndGet() % 3 == 0 ? SliceState.UNCOVERED : SliceState.COVERED;
    String sql = "SELECT id FROM orders d WHERE " + FAILED + " ORDER BY day";
    assertThat(
            federation.readAllRows(
                InMemoryFederation.createRequest(sql, List.of(), 7, false, true),
                Principal.ADMINISTRATOR))
        .isEqualTo(execute(sql, false, Principal.ADMINISTRATOR).rows());
  }

  @Test
  void treatsUnreachableViewAsUncoveredAndNeverAsPartial() throws IOException {
    start();
    federation.getViews().setShards(ShardState.NO_SHARDS, ShardState.DEAD);
    String sql = "SELECT * FROM orders d WHERE " + FAILED;
    assertThat(getSourcesContacted(executeAndCompare(sql))).contains("lab", "r0");
    federation.stoppedSources.add("lab");
    assertThatThrownBy(() -> execute(sql))
        .isInstanceOfSatisfying(
            DocfedException.class,
            e -> assertThat(e.getUnreachableSources()).containsExactly("lab"));
  }

  /** The federated search takes its id bounds from the partitions that it reaches. */
  @Test
  void keepsDocumentsOfStoppedPartitionInsideRangeBounds() throws IOException {
    start();
    federation.stoppedSources.add("r1");
    String filter =
        " FROM orders d WHERE day BETWEEN 101 AND 145 AND EXISTS (SELECT 1 FROM d.lines l WHERE l.product = 'p2')";
    Page page = executeAndCompare("SELECT *" + filter);
    assertThat(page.rows()).extracting(row -> row.get("id").asInt()).contains(101, 145);
    assertThat(getSourcesContacted(page)).containsExactly("shop");
    executeAndCompare("SELECT id" + filter + " ORDER BY total DESC LIMIT 2");
    executeAndCompare("SELECT region, count(*)" + filter + " GROUP BY 1 ORDER BY 1");
  }

  @Test
  void needsStoppedPartitionOnlyForPagesWithItsDocuments() throws IOException {
    start(FEDERATION.replace("\"*\"", "code, day"), 0);
    federation.stoppedSources.add("r1");
    assertThat(getSourcesContacted(executeAndCompare("SELECT * FROM orders WHERE code = 'c2'")))
        .containsExactly("r0", "r2", "shop");
    assertThatThrownBy(() -> execute("SELECT * FROM orders WHERE code = 'c3'"))
        .isInstanceOfSatisfying(
            DocfedException.class,
            e -> assertThat(e.getUnreachableSources()).containsExactly("r1"));
  }

  @Test
  void searchesUncopiedPartitionBesideTheView() throws IOException {
    start(FEDERATION.replace("r3: {", "r3: {allow_copies: false, "), 0);
    assertThat(
            getSourcesContacted(executeAndCompare("SELECT count(*) FROM orders WHERE code = 'c3'")))
        .containsExactly("r3");
    executeAndCompare("SELECT * FROM orders d WHERE " + FAILED + " ORDER BY total LIMIT 30");
  }

  @Test
  void appliesRowFilterBeforeUncoveredIdsAndExpressionErrors() throws IOException {
    start();
    // Order 8 is hidden. Its day makes the divisor zero, and the view does not cover order 6.
    federation.getViews().uncoveredIds = () -> IdList.of(DocumentId.of(6), DocumentId.of(9));
    String sql = "SELECT * FROM orders WHERE day < 12 AND 10 / (day - 8) <> 0";
    assertThat(execute(sql, true, REGION_USER).rows())
        .allMatch(row -> !row.has("remark"))
        .extracting(row -> row.get("id").asInt())
        .containsExactly(9, 5, 1);
    assertThatThrownBy(() -> execute(sql)).hasMessageContaining("division by zero");
    List<JsonNode> plan = execute("EXPLAIN " + sql, true, REGION_USER).rows();
    federation.getViews().uncoveredIds = () -> IdList.EMPTY;
    assertThat(execute("EXPLAIN " + sql, true, REGION_USER).rows()).isEqualTo(plan);
  }

  @ParameterizedTest
  @EnumSource(names = {"LOCAL", "REMOTE"})
  void documentOutsideTheViewsFilterCausesNoEvaluationError(ShardState shard) throws IOException {
    start(
        FEDERATION.substring(0, FEDERATION.indexOf("  everything:"))
            + "  failed: {where: \"checks.result = 'FAILED'\", fields: [day, checks, lines]}",
        0);
    federation.getViews().setShards(shard);
    federation.stoppedSources.addAll(List.of("r0", "r1", "r2", "r3", "shop", "lab"));
    String search = "SELECT id FROM orders d WHERE " + FAILED + " AND ";
    String division = "100 / (SELECT count(*) FROM d.lines) > 1";

    // Order 1 has a line, and the view holds no row of it.
    assertThat(executeAndCompare(search + "((id = 1 AND " + division + ") OR id = 10)").rows())
        .extracting(row -> row.get("id").asInt())
        .containsExactly(10);
    // The divisor is zero only for order 8, which has no failed check.
    assertThat(execute(search + "400 / (day - 8) <> 0").rows()).hasSize(ORDER_COUNT / 5);

    // Order 15 is in the view, and has no line.
    federation.stoppedSources.clear();
    assertThatThrownBy(() -> execute(search + division)).hasMessageContaining("division by zero");
  }

  @Test
  void hiddenMatchesOfAViewDoNotDecideWhetherASearchFails() throws IOException {
    start(
        FEDERATION.substring(0, FEDERATION.indexOf("  everything:")) + "  days: {fields: [day]}",
        0);
    Principal user =
        new Principal("analyst", Role.ANALYST, new AccessPolicy("code = 'c1'", Set.of()));
    String sql = "SELECT id FROM orders WHERE id = 8 AND day >= ";
    federation.stoppedSources.add("r0");
    // Order 8 is hidden, and its day is 8.
    for (int day : List.of(8, 9)) {
      assertThatThrownBy(() -> execute(sql + day, true, user)).hasMessageContaining("r0");
    }
    federation.stoppedSources.clear();
    assertThat(execute(sql + 8, true, user).rows()).isEmpty();
    assertThat(execute("SELECT id FROM orders WHERE day <= 11", true, user).rows()).hasSize(2);
  }

  @Test
  void comparesStoredExpressionUnderRowFilter() throws IOException {
    start();
    String sql = "SELECT id FROM orders d WHERE " + VALUE + " > 700";
    List<JsonNode> expected = execute(sql, false, REGION_USER).rows();
    federation.stoppedSources.add("shop");
    assertThat(execute(sql, true, REGION_USER).rows()).isNotEmpty().isEqualTo(expected);
  }

  @Test
  void aggregatesLongValuesInSeveralCalls() throws IOException {
    start(FEDERATION, 20_000);
    federation.getViews().setShards(ShardState.REMOTE);
    federation.getViews().uncoveredIds = () -> IdList.of(DocumentId.of(7), DocumentId.of(399));
    Page page =
        executeAndCompare("SELECT count(*), min(day) FROM orders GROUP BY remark ORDER BY 2");
    assertThat(page.rows()).hasSize(ORDER_COUNT);
  }

  @Test
  void explainsViewsAndWhatTheyDoNotCover() throws IOException {
    start();
    federation.getViews().sliceStates =
        index -> index < 2 ? SliceState.UNCOVERED : SliceState.COVERED;
    assertThat(explain("SELECT * FROM orders d WHERE code = 'c5' AND " + FAILED))
        .containsSubsequence(
            "fetch: ",
            "[everything, shop]",
            "view: ",
            "[failed]",
            "uncovered: ids ",
            "200",
            "[everything]",
            "[lab]");
    assertThat(explain("SELECT id FROM orders d WHERE " + VALUE + " > 7"))
        .contains("value >= 7.01");
    assertThat(explain("ANALYZE SELECT * FROM orders WHERE code = 'c5' LIMIT 3"))
        .contains(
            "round 1, everything: find code = 'c5'", "round 2, everything: fetch", "round 2, shop");
  }
}
