package io.docfed.mediator.warmup;

import io.docfed.mediator.query.QueryRequest;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.ViewGroup;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.value.Row;
import io.docfed.planner.cost.FederationStatistics;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Draws searches for a mediator that has served none yet. Their filters are those that the sources
 * accept, with values from the sources' samples.
 */
final class SampleStatements {
  /** Only this many of the last documents are searched, so that no statement is expensive. */
  private static final double SEARCHED_DOCUMENT_COUNT = 50_000;

  private static final int MAX_CONJUNCTS = 3;
  private static final int MAX_FILTERS_PER_CONJUNCT = 2;
  private static final int MAX_COLLECTION_SIZE = 500;

  private final Federation federation;
  private final FederationStatistics statistics;
  private final @Nullable DocumentId firstId;
  private final Random random = new Random(0);
  private final List<@Nullable Object> parameters = new ArrayList<>();

  private SampleStatements(Federation federation, FederationStatistics statistics) {
    this.federation = federation;
    this.statistics = statistics;
    int rangeCount = (int) Math.ceil(statistics.documentCount() / SEARCHED_DOCUMENT_COUNT);
    firstId = statistics.splitIds(rangeCount).getLast().start();
  }

  /** Returns a statement that any source answers at once, and that loads the statistics. */
  static QueryRequest createProbe(Federation federation) {
    return QueryRequest.of(
        "SELECT * FROM %s WHERE %s = $1"
            .formatted(
                quote(federation.schema().name()), quote(federation.schema().identityName())),
        "0");
  }

  static List<QueryRequest> drawAll(
      Federation federation, FederationStatistics statistics, int count) {
    return Stream.generate(new SampleStatements(federation, statistics)::drawStatement)
        .limit(count)
        .toList();
  }

  private QueryRequest drawStatement() {
    parameters.clear();
    List<ViewGroup> groups = new ArrayList<>(federation.groups());
    Collections.shuffle(groups, random);
    StringBuilder sql = new StringBuilder("SELECT * FROM ");
    sql.append(quote(federation.schema().name())).append(" d WHERE ");
    int conjunctCount = Math.min(groups.size(), 1 + random.nextInt(MAX_CONJUNCTS));
    for (int i = 0; i < conjunctCount; i++) {
      sql.append(i == 0 ? "" : random.nextInt(8) == 0 ? " AND NOT " : " AND ");
      sql.append(drawConjunct(groups.get(i)));
    }
    if (firstId != null) {
      parameters.add(firstId.storedValue());
      sql.append(" AND d.").append(quote(federation.schema().identityName()));
      sql.append(" >= $").append(parameters.size());
    }
    sql.append(" ORDER BY d.").append(quote(drawOrderName())).append(" DESC LIMIT 50");
    return new QueryRequest(
        sql.toString(),
        new ArrayList<>(parameters),
        List.of(),
        QueryRequest.DEFAULT_PAGE_SIZE,
        false,
        MAX_COLLECTION_SIZE,
        false,
        true,
        null);
  }

  private String drawOrderName() {
    Set<Field> fields = federation.rootGroup().sources().getFirst().capabilities().topKFields();
    return fields.isEmpty() || random.nextInt(4) > 0
        ? federation.schema().identityName()
        : draw(List.copyOf(fields)).name();
  }

  /** All filters of a conjunct hold for one sampled row, so that they are never contradictory. */
  private String drawConjunct(ViewGroup group) {
    Source source = draw(group.sources());
    FragmentView view = source.getView(group.fragment());
    List<Row> rows = statistics.get(source).getSampleRows(group.fragment());
    List<Field> fields = new ArrayList<>(view.fields());
    Collections.shuffle(fields, random);
    List<String> filters = new ArrayList<>();
    Row row = rows.isEmpty() ? null : draw(rows);
    int filterCount = 1 + random.nextInt(MAX_FILTERS_PER_CONJUNCT);
    for (Field field : fields) {
      Set<FieldFilter.Operator> operators = source.capabilities().filters().get(field);
      Object value = row == null || operators == null ? null : row.get(field);
      if (operators != null && value != null && filters.size() < filterCount) {
        Object sqlValue = Objects.requireNonNull(field.type().toSqlValue(value));
        parameters.add(field.type().isNumeric() ? sqlValue : SqlValues.format(sqlValue));
        filters.add(
            (group.fragment().isHeader() ? "d." : "i.")
                + quote(field.name())
                + (operators.contains(FieldFilter.Operator.RANGE) ? " >= $" : " = $")
                + parameters.size());
      }
    }
    String condition = filters.isEmpty() ? "TRUE" : String.join(" AND ", filters);
    return group.fragment().isHeader()
        ? "(" + condition + ")"
        : "EXISTS (SELECT 1 FROM d."
            + quote(group.fragment().name())
            + " i WHERE "
            + condition
            + ")";
  }

  private <T> T draw(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static String quote(String name) {
    return '"' + name + '"';
  }
}
