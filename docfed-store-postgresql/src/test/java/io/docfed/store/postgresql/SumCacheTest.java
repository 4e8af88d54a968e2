package io.docfed.store.postgresql;

import static io.docfed.source.store.conformance.RandomStoreWorkload.createAttach;
import static io.docfed.source.store.conformance.RandomStoreWorkload.createWrite;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import io.docfed.model.change.DocumentChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.Column;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Output;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.store.conformance.TestCatalog;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SumCacheTest {
  private static final int SLOT_COUNT = 8;

  private final Fragment lines = TestCatalog.createSchema(DataType.BIGINT).getCollection("lines");
  private final Output.ItemSum output = new Output.ItemSum(Atom.of(lines), lines.getField("price"));
  private final SumCache cache = new SumCache(output, 16 * SLOT_COUNT);
  private final Map<Long, @Nullable Object> databaseSums = new HashMap<>(Map.of(1L, 10L, 2L, 20L));
  private final List<Long> computedIds = new ArrayList<>();
  private Runnable afterDatabaseRead = () -> {};

  @Test
  void computesOnlyUncachedAndWrittenDocuments() {
    findSums(2);
    assertThat(findSums(0, 1, 2, 3)).containsOnly(entry(1L, 10L), entry(2L, 20L));
    writeSum(1, 11);
    assertThat(findSums(1, 2)).containsOnly(entry(1L, 11L), entry(2L, 20L));
    assertThat(computedIds).containsExactly(2L, 1L, 1L);
  }

  @Test
  void discardsSumThatWasComputedBeforeConcurrentWrite() {
    afterDatabaseRead = () -> writeSum(1, 11);
    assertThat(findSums(1)).containsOnly(entry(1L, 10L));
    assertThat(findSums(1)).containsOnly(entry(1L, 11L));
  }

  @Test
  void importInvalidatesEveryDocument() {
    findSums(1, 2);
    databaseSums.put(2L, 21L);
    cache.invalidate(createAttach(1, "import"));
    assertThat(findSums(2)).containsOnly(entry(2L, 21L));
  }

  @Test
  void returnsCollidingNullAndOverflowingSums() {
    databaseSums.put(1L + SLOT_COUNT, 90L);
    databaseSums.put(3L, null);
    databaseSums.put(4L, BigInteger.TEN.pow(20));
    for (int round = 0; round < 3; round++) {
      assertThat(findSums(1, 2, 3, 4, 1 + SLOT_COUNT)).isEqualTo(databaseSums);
    }
  }

  private void writeSum(long id, long sum) {
    databaseSums.put(id, sum);
    cache.invalidate(createWrite(1, new DocumentChange(DocumentId.of(id), List.of())));
  }

  private Map<Long, @Nullable Object> findSums(long... ids) {
    Subquery.Find find =
        new Subquery.Find(
            Selection.of().withIds(IdList.wrap(ids, 0, ids.length)),
            Order.IDENTITY_ASCENDING,
            ids.length,
            List.of(output));
    assertThat(cache.canAnswer(find)).isTrue();
    FindResult result = cache.find(find, IdList.EMPTY, this::readDatabase);
    Map<Long, @Nullable Object> sums = new HashMap<>();
    for (int index = 0; index < result.ids().size(); index++) {
      sums.put(result.ids().getLong(index), result.columns().getFirst().get(index));
    }
    return sums;
  }

  private FindResult readDatabase(Subquery.Find find) {
    IdList boundIds = Objects.requireNonNull(find.selection().ids());
    IdList ids = boundIds.select(index -> databaseSums.containsKey(boundIds.getLong(index)));
    Column sums = new Column(ids.size());
    for (int index = 0; index < ids.size(); index++) {
      computedIds.add(ids.getLong(index));
      sums.set(index, databaseSums.get(ids.getLong(index)));
    }
    afterDatabaseRead.run();
    return new FindResult(ids, List.of(sums));
  }
}
