package io.docfed.store.postgresql;

import static io.docfed.store.postgresql.TestSource.LATEST;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.docfed.model.Deadline;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Output;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.store.BatchingStore;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.Store;
import io.docfed.store.postgresql.table.Sql;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Subqueries that share a round trip, and the choice of their plans. */
class BatchTest extends ReadOnlyFixture {
  private final TestSource source = createSource("bigint", "INTEGER?", "1, 2, 3, 4, 5000000000");

  @Test
  void sharesOneTransactionAndPreparesEachStatementOnce() throws Exception {
    Sql query =
        Sql.of(
            "SELECT concat(transaction_timestamp(), ' ', (SELECT count(*) FROM pg_prepared_statements)) FROM orders WHERE id = {}",
            Sql.bindLong(1));
    Set<String> preparedCounts = new HashSet<>();
    try (Connection connection = SERVER.get().connect(source.database)) {
      Map<String, Integer> typeIds = new HashMap<>();
      for (int size = 2; size < 6; size++) {
        StatementBatch batch = new StatementBatch(connection, typeIds);
        batch.execute(Collections.nCopies(size, query));
        Set<String> states = new HashSet<>();
        for (ResultSet result : batch.getResults()) {
          states.addAll(Sql.readRows(result, row -> row.getString(1)));
        }
        assertThat(batch.getResults()).hasSize(size);
        preparedCounts.add(Iterables.getOnlyElement(states).replaceFirst(".* ", ""));
      }
    }
    assertThat(preparedCounts).hasSize(1).doesNotContain("0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void answersEachSubqueryOrLeavesItToItsCaller(boolean isReadOnly, @TempDir Path directory) {
    if (!isReadOnly) {
      source.execute("DELETE FROM orders WHERE id = 5");
    }
    try (Store store = isReadOnly ? source.openReadOnly("") : source.openManaged("", directory)) {
      runUntilBatched(store);
      assertThat(readBatch(store, 1, 5, 3))
          .containsExactly("1", isReadOnly ? "alone" : "absent", "3");
      source.execute("ALTER TABLE orders ADD note text");
      assertThat(readBatch(store, 1, 2)).containsOnly("alone");
      runUntilBatched(store);
      assertThat(readBatch(store, 2, 1)).containsExactly("2", "1");
    }
  }

  /** A statement runs alone until it has been measured as quick. */
  private void runUntilBatched(Store store) {
    Deadline deadline = Deadline.after(Duration.ofMinutes(1));
    for (int batchedCount = 0;
        batchedCount < 3;
        batchedCount += readBatch(store, 1).contains("1") ? 1 : 0) {
      var _ = store.find(createFind(1), ReadOptions.createLatest(deadline));
    }
  }

  private Subquery.Find createFind(long id) {
    return new Subquery.Find(
        Selection.of().withIds(IdList.of(DocumentId.of(id))),
        Order.IDENTITY_ASCENDING,
        1,
        List.of(new Output.HeaderValue(source.getField("v"))));
  }

  private List<String> readBatch(Store store, long... ids) {
    BatchingStore.Batch batch = ((BatchingStore) store).beginBatch();
    List<Supplier<Optional<FindResult>>> results = new ArrayList<>();
    for (long id : ids) {
      results.add(
          Objects.requireNonNullElse(batch.tryAdd(createFind(id), LATEST), Optional::empty));
    }
    batch.execute();
    return results.stream()
        .map(
            result ->
                result
                    .get()
                    .map(
                        found ->
                            found.ids().isEmpty()
                                ? "absent"
                                : String.valueOf(found.columns().getFirst().get(0)))
                    .orElse("alone"))
        .toList();
  }

  /**
   * The times are microseconds. A dry run of the slower plan may take a small share of the total.
   */
  @ParameterizedTest
  @CsvSource({"50, 500", "5000, 500", "250000, 500", "1000000, 100000"})
  void boundsTheTimeSpentOnTheSlowerPlan(long genericMicros, long customMicros) {
    PlanChooser chooser = new PlanChooser(false);
    int executionCount = 100_000;
    long totalMicros = 0;
    for (int i = 0; i < executionCount; i++) {
      PlanChooser.PlanChoice choice = Objects.requireNonNull(chooser.tryChoosePlan(Long.MAX_VALUE));
      long micros = choice.isGeneric() ? genericMicros : customMicros;
      totalMicros += micros;
      if (choice.isTimed()) {
        chooser.recordTime(choice, micros);
      }
    }
    assertThat(totalMicros)
        .isLessThan(Math.min(genericMicros, customMicros) * executionCount * 103 / 100);
  }
}
