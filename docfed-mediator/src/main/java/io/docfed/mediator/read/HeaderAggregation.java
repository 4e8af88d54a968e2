package io.docfed.mediator.read;

import io.docfed.model.expression.AggregateFunction;
import io.docfed.model.expression.Expression;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A request for aggregates of header fields over the documents that match a filter, by group. */
public record HeaderAggregation(
    Expression filter, List<Field> keyFields, List<Aggregate> aggregates) {
  /**
   * COUNT, SUM, MIN or MAX.
   *
   * @param field null for the number of documents
   */
  public record Aggregate(AggregateFunction function, @Nullable Field field) {
    /** Returns the type of the SQL value that the aggregate yields. */
    public DataType getType() {
      if (field == null || function == AggregateFunction.COUNT) {
        return DataType.BIGINT;
      }
      if (function != AggregateFunction.SUM) {
        return field.type();
      }
      return field.type().equals(DataType.INTEGER) ? DataType.BIGINT : DataType.NUMERIC;
    }
  }

  /** Returns the key fields and the aggregated fields, each once and in schema order. */
  public List<Field> listFields() {
    return Stream.concat(
            keyFields.stream(),
            aggregates.stream().flatMap(aggregate -> Stream.ofNullable(aggregate.field())))
        .distinct()
        .sorted(Comparator.comparingInt(Field::index))
        .toList();
  }
}
