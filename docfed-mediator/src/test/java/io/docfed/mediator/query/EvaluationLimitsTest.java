package io.docfed.mediator.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterators;
import com.google.common.reflect.Reflection;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.operator.SpillSettings;
import io.docfed.mediator.read.AssembledDocument;
import io.docfed.mediator.read.DocumentReader;
import io.docfed.mediator.read.Projection;
import io.docfed.mediator.read.QueryContext;
import io.docfed.mediator.read.ResourceGovernor;
import io.docfed.mediator.read.Scan;
import io.docfed.model.Deadline;
import io.docfed.model.expression.Expression;
import io.docfed.model.id.DocumentId;
import io.docfed.model.subquery.Order;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Evaluation reports its work and its memory to the query's governor. */
class EvaluationLimitsTest {
  private static final String LARGE_TEXT = "a".repeat(500_000);

  private final RecordingGovernor governor = new RecordingGovernor();
  private OrdersFixture orders;

  private static final class RecordingGovernor implements ResourceGovernor {
    private int sliceCount;
    private long reservedBytes;
    private long peakBytes;

    @Override
    public boolean admitWork(QueryContext context) {
      sliceCount++;
      return false;
    }

    @Override
    public void reserveMemory(long byteCount) {
      reservedBytes += byteCount;
      peakBytes = Math.max(peakBytes, reservedBytes);
    }

    @Override
    public void releaseMemory(long byteCount) {
      reservedBytes -= byteCount;
    }
  }

  @BeforeEach
  void createOrders(@TempDir Path directory) {
    orders =
        new OrdersFixture(
            List.of(OrdersFixture.createOrder(1, 10)), SpillSettings.createDefault(directory));
    orders.governor = governor;
  }

  @Test
  void oneLongMatchIsDividedIntoSlices() {
    orders.query(
        "SELECT 1 FROM orders WHERE region || $1 LIKE $2",
        LARGE_TEXT.substring(400_000),
        "%" + "a_".repeat(10_000) + "b%");

    assertThat(governor.sliceCount).isGreaterThan(10);
  }

  /** Each statement holds at least five copies of the text simultaneously. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT $1 || 1, $1 || 2, $1 || 3, $1 || 4, $1 || 5 FROM orders",
        "SELECT (SELECT count(DISTINCT $1 || number) FROM o.lines) FROM orders o",
        "SELECT $1 || 1 < ($1 || 2 < ($1 || 3 < ($1 || 4 < ($1 || 5 < region)::text)::text)::text)::text FROM orders"
      })
  void retainedValuesReserveAndReleaseMemory(String sql) {
    orders.query(sql, LARGE_TEXT);

    assertThat(governor.peakBytes).isGreaterThan(5L * LARGE_TEXT.length());
    assertThat(governor.reservedBytes).isZero();
  }

  @Test
  void aggregateOfADocumentIsComputedOnceForAllItsRows(@TempDir Path directory) {
    OrdersFixture large =
        new OrdersFixture(
            List.of(OrdersFixture.createOrder(1, 1000), OrdersFixture.createOrder(2, 500)),
            SpillSettings.createDefault(directory));

    assertThat(
            large.query(
                "SELECT id, number FROM lines JOIN (SELECT id, max(number) AS highest FROM lines GROUP BY 1) t"
                    + " USING (id) WHERE number = highest ORDER BY id"))
        .containsExactly("{'id':1,'number':1000}", "{'id':2,'number':500}");
    assertThat(large.readers.itemCount).isLessThan(10_000);
    assertThat(
            large.query(
                "SELECT l.number FROM orders o, o.lines l WHERE o.id = 2"
                    + " AND (SELECT count(*) FROM o.lines m WHERE m.number > l.number) = 7"))
        .containsExactly("{'number':493}");
  }

  /** A nested loop over the 5,000 lines takes hundreds of slices. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "lines JOIN (SELECT id, max(number) AS highest FROM lines GROUP BY 1) t USING (id) WHERE number = highest | 1",
        "orders o, o.lines a WHERE a.number + 1 = (SELECT max(b.number * 1) FROM o.lines b) | 1",
        "lines a JOIN lines b USING (id) WHERE b.number = a.number + 1 | 4999",
        "lines a LEFT JOIN lines b ON a.id = b.id AND b.number = 2 * a.number WHERE b.number IS NULL | 2500",
        "lines a JOIN lines b USING (id) WHERE b.number BETWEEN a.number - 1 AND a.number + 1 | 14998",
        "lines a JOIN lines b USING (id) WHERE a.number / 2 = b.number / 2 AND a.number < b.number | 2499",
        "lines a JOIN lines b USING (id) WHERE b.number > a.number AND b.number < a.number - 9 | 0",
        "lines a JOIN lines b USING (id) WHERE nullif(b.number, 70) = nullif(a.number, 80) | 4998",
        "orders o, o.lines a WHERE NOT EXISTS (SELECT 1 FROM o.lines b WHERE b.number > a.number) | 1",
        "orders o, o.lines a WHERE (SELECT count(*) FROM o.lines b WHERE b.number / 2 = a.number / 2) = 1 | 2"
      })
  void workOfASelfJoinIsNotQuadratic(String from, int expectedCount, @TempDir Path directory) {
    OrdersFixture large =
        new OrdersFixture(
            List.of(OrdersFixture.createOrder(1, 5000)), SpillSettings.createDefault(directory));
    large.governor = governor;

    assertThat(large.query("SELECT count(*) AS n FROM " + from))
        .containsExactly("{'n':" + expectedCount + "}");
    assertThat(governor.sliceCount).isLessThan(50);
    assertThat(governor.reservedBytes).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitForAnotherLargeStatementEndsWithTheDeadline(boolean isCancelled) {
    PlanCache cache = new PlanCache(OrdersFixture.SCHEMA, Set.of());
    Deadline deadline = isCancelled ? Deadline.createUnlimited() : Deadline.afterMillis(1);
    Supplier<PlanCache.Entry> preparation =
        () ->
            cache.get("SELECT 1" + " ".repeat(10_000), List.of(), Principal.ADMINISTRATOR.policy());
    cache.largeStatementLock.lock();
    try {
      CompletableFuture<PlanCache.Entry> result =
          CompletableFuture.supplyAsync(
              () -> QueryContext.createUnlimited(deadline).createMeter().runMetered(preparation),
              Thread::startVirtualThread);
      if (isCancelled) {
        while (!cache.largeStatementLock.hasQueuedThreads() && !result.isDone()) {
          Thread.onSpinWait();
        }
        deadline.cancel();
      }
      assertThatThrownBy(() -> result.get(30, TimeUnit.SECONDS))
          .hasMessageContaining(isCancelled ? "was cancelled" : "exceeded its timeout");
    } finally {
      cache.largeStatementLock.unlock();
    }
    assertThat(preparation.get().getParameterTypes()).isEmpty();
  }

  @Test
  void planAbbreviatesLongValues() {
    assertThat(
            String.join(
                "",
                orders.query("EXPLAIN SELECT 1 FROM orders WHERE region || code = $1", LARGE_TEXT)))
        .contains("aaa...")
        .hasSizeLessThan(10_000);
  }

  @Test
  void repeatedColumnNamesAreLimitedInTotalLength() {
    String sql = "WITH t AS (SELECT 1 AS %s) SELECT " + "*, ".repeat(9) + "* FROM t";

    assertThat(orders.getError(sql.formatted("c".repeat(200_000))))
        .startsWith("LIMIT_EXCEEDED the column names");
    assertThat(orders.query(sql.formatted("c")).getFirst())
        .startsWith("{'c':1,'c_2':1,")
        .endsWith("'c_10':1}");
  }

  /** Each entry holds at least 128 KiB, and the cache 16 MiB. */
  @Test
  @SuppressWarnings("ReferenceEquality") // A hit returns the same entry.
  void planCacheWeighsParameterTypes() {
    PlanCache cache = new PlanCache(OrdersFixture.SCHEMA, Set.of());
    IntFunction<PlanCache.Entry> prepare =
        index ->
            cache.get("SELECT $32767 AS c" + index, List.of(), Principal.ADMINISTRATOR.policy());
    List<PlanCache.Entry> entries = IntStream.range(0, 160).mapToObj(prepare).toList();

    assertThat(
            IntStream.range(0, entries.size())
                .filter(index -> prepare.apply(index) == entries.get(index))
                .count())
        .isLessThanOrEqualTo(128);
  }

  /** A document keeps the long header values that were read from it. */
  @Test
  void batchOfPushedAggregatesDropsTheDocumentsThatWereTaken() {
    DocumentReader reader =
        Reflection.newProxy(
            DocumentReader.class,
            (_, method, _) ->
                switch (method.getName()) {
                  case "canAggregateDocuments" -> true;
                  case "aggregateDocuments" -> List.<Object[]>of(new Object[] {7L, 8L});
                  default -> Set.of();
                });
    PreparedQuery query =
        new PlanCache(OrdersFixture.SCHEMA, Set.of())
            .get(
                "SELECT code, (SELECT count(*) FROM o.lines) FROM orders o",
                List.of(),
                Principal.ADMINISTRATOR.policy())
            .statement()
            .query();
    Object[] slots = new Object[1];
    Iterator<AssembledDocument> documents =
        new DocumentAggregates(query, reader, 0, Projection.EMPTY)
            .attach(
                Iterators.transform(
                    List.of(1L, 2L).iterator(),
                    id ->
                        Reflection.newProxy(
                            AssembledDocument.class, (_, _, _) -> DocumentId.of(id))),
                new Scan(Expression.TRUE, Order.IDENTITY_ASCENDING, null, 2, Projection.EMPTY),
                slots);

    WeakReference<AssembledDocument> first = new WeakReference<>(documents.next());
    System.gc();

    assertThat(first.refersTo(null)).isTrue();
    assertThat(documents.next().id()).isEqualTo(DocumentId.of(2));
    assertThat(slots).containsExactly(8L);
  }

  /** The long runs reach the linear-time search and masks of more than one word. */
  @Test
  void likeAgreesWithARegularExpression() {
    Random random = new Random(1);
    List<String> pieces = List.of("a", "b", "😀", "ab".repeat(20), "a".repeat(35));
    int matchCount = 0;
    for (int i = 0; i < 3000; i++) {
      StringBuilder text = new StringBuilder();
      StringBuilder pattern = new StringBuilder();
      for (int count = random.nextInt(8); count > 0; count--) {
        String piece = pieces.get(random.nextInt(pieces.size()));
        text.append(piece);
        pattern.append(
            List.of(piece, piece, piece, "%", "%", "_", "%" + piece).get(random.nextInt(7)));
      }
      boolean expected =
          text.toString().matches(pattern.toString().replace('_', '.').replace("%", ".*"));
      matchCount += expected ? 1 : 0;

      assertThat(orders.query("SELECT $1 LIKE $2 AS m", text.toString(), pattern.toString()))
          .as("%s LIKE %s", text, pattern)
          .containsExactly("{'m':" + expected + "}");
    }
    assertThat(matchCount).isBetween(500, 2900);
  }
}
