package io.docfed.planner.rewrite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.expression.ComparisonOperator;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Variable;
import io.docfed.model.expression.WorkMeter;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Schema;
import java.util.Collections;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FilterValueLimitTest {
  private static final Federation FEDERATION =
      FederationLoader.parse(
          """
          document: orders
          identity: {id: BIGINT}
          fields: {status: VARCHAR}
          collections:
            tags: {name: VARCHAR}
          sources:
            shop:
              view: SELECT id, status, tags FROM orders
              capabilities: {equality: [status, tags.name]}
          """);
  private static final int TEXT_LENGTH = 900_000;

  private final AtomicLong reservedBytes = new AtomicLong();
  private final WorkMeter meter = new WorkMeter(null, () -> {}, reservedBytes::addAndGet);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsAValueForEachUse(boolean filtersItems) {
    normalizeUses(4, filtersItems);
    long firstBytes = reservedBytes.get();
    normalizeUses(4, filtersItems);
    assertThat(reservedBytes.get()).isEqualTo(firstBytes).isGreaterThan(8L * TEXT_LENGTH);

    assertThatThrownBy(() -> normalizeUses(20, filtersItems))
        .isInstanceOfSatisfying(
            DocfedException.class,
            e -> assertThat(e.getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED));
  }

  private void normalizeUses(int useCount, boolean filtersItems) {
    Schema schema = FEDERATION.getSchema();
    Variable tag = new Variable(0, schema.getCollection("tags"));
    Expression comparison =
        new Expression.Comparison(
            ComparisonOperator.EQUAL,
            filtersItems
                ? new Expression.ItemField(tag, tag.collection().getKeyField())
                : new Expression.HeaderField(schema.getHeader().getField("status")),
            new Expression.Parameter(0, DataType.VARCHAR));
    Expression filter =
        new Expression.Or(
            Collections.nCopies(
                useCount, filtersItems ? new Expression.Exists(tag, comparison) : comparison));
    var _ =
        meter.runMetered(
            () ->
                new FilterNormalizer(FEDERATION, new Object[] {"v".repeat(TEXT_LENGTH)})
                    .normalize(filter));
  }
}
