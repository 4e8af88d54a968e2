package io.docfed.view.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.mediator.read.ReaderOptions;
import io.docfed.model.catalog.Federation;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.expression.Expression;
import io.docfed.planner.rewrite.Condition;
import io.docfed.planner.rewrite.FilterNormalizer;
import io.docfed.planner.sql.DocumentAccess;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A row filter that no store can evaluate scans a slice if it leads, so it leads only if needed.
 */
class ConditionTranslatorTest {
  private static final String ROW_FILTER = "status <> 'SECRET'";
  private static final Federation FEDERATION =
      FederationLoader.parse(
          """
          document: orders
          identity: {order_id: BIGINT}
          fields: {status: VARCHAR, code: VARCHAR, day: INTEGER}
          collections:
            items: {number: INTEGER}
          sources:
            shop: {view: "SELECT order_id, status, code, day, items FROM orders"}
          materialized_views:
            all: {fields: [status, code, day]}
          """);

  @ParameterizedTest
  @ValueSource(strings = {"true", "code = 'a'", "code LIKE 'a%' OR day > 3"})
  void storeFiltersMayPrecedeTheRowFilter(String filter) {
    assertThat(translateRowFilter(filter)).isEqualTo(Expression.TRUE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"10 / day = 1", "code = 'a' AND code LIKE '%b'", "code = 'a' OR 10 / day = 1"})
  void rowFilterPrecedesOtherExpressions(String filter) {
    assertThat(translateRowFilter(filter)).isEqualTo(analyzeFilter(ROW_FILTER));
  }

  private static Expression translateRowFilter(String filter) {
    Object[] parameters = {};
    ConditionTranslator translator =
        new ConditionTranslator(
            FEDERATION,
            FEDERATION.getMaterializedViews().getFirst(),
            new ReaderOptions(parameters, false, true, false, analyzeFilter(ROW_FILTER)));
    FilterNormalizer normalizer = new FilterNormalizer(FEDERATION, parameters);
    Condition condition = normalizer.normalize(analyzeFilter(ROW_FILTER + " AND (" + filter + ")"));
    return translator
        .translateRowFilter(normalizer.normalize(analyzeFilter(ROW_FILTER)))
        .findLeadingExpression(Objects.requireNonNull(translator.translate(condition)));
  }

  private static Expression analyzeFilter(String filter) {
    return new DocumentAccess(FEDERATION.getSchema(), filter, Set.of()).getRowFilter();
  }
}
