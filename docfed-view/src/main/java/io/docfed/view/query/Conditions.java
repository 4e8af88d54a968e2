package io.docfed.view.query;

import com.google.common.collect.Lists;
import io.docfed.mediator.read.Projection;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.ExpressionFormatter;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.planner.rewrite.Condition;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The ids and the fields that conditions test, and their text. */
public final class Conditions {
  private Conditions() {}

  static Condition and(Condition left, Condition right) {
    return right.equals(Condition.All.TRUE) ? left : Condition.allOf(List.of(left, right));
  }

  static boolean testsOnlyId(Condition conjunct) {
    return conjunct instanceof Condition.IdIn || conjunct instanceof Condition.IdWithin;
  }

  /** Returns the intersection of the conjuncts' id lists, or null if there is no list. */
  static @Nullable IdList findIds(List<Condition> conjuncts) {
    IdList result = null;
    for (Condition conjunct : conjuncts) {
      if (conjunct instanceof Condition.IdIn(IdList ids)) {
        result = result == null ? ids : result.intersect(ids);
      }
    }
    return result;
  }

  /** Returns the intersection of the conjuncts' id ranges. */
  static IdRange getRange(List<Condition> conjuncts) {
    IdRange result = IdRange.ALL;
    for (Condition conjunct : conjuncts) {
      if (conjunct instanceof Condition.IdWithin(IdRange range)) {
        result = result.intersect(range);
      }
    }
    return result;
  }

  /** Returns the ids that follow {@code id} in an order by identity. */
  static IdRange getRangeAfter(DocumentId id, boolean descending) {
    return descending ? IdRange.below(id) : IdRange.above(id);
  }

  /** Returns the fields that the condition reads. A collection's key represents its items. */
  public static List<Field> listFields(Condition condition, Schema schema) {
    List<Field> fields = new ArrayList<>();
    switch (condition) {
      case Condition.All(List<Condition> operands) ->
          operands.forEach(operand -> fields.addAll(listFields(operand, schema)));
      case Condition.Any(List<Condition> operands) ->
          operands.forEach(operand -> fields.addAll(listFields(operand, schema)));
      case Condition.Match(Atom atom) -> fields.addAll(listFields(atom));
      case Condition.NoMatch(Atom atom) -> fields.addAll(listFields(atom));
      case Condition.Residual(Expression expression) -> {
        Projection projection = Projection.readBy(schema, List.of(expression));
        fields.addAll(projection.headerFields());
        projection.collections().forEach(items -> fields.addAll(items.fields()));
      }
      case Condition.IdIn _, Condition.IdWithin _ -> {}
    }
    return fields;
  }

  static List<Field> listFields(Atom atom) {
    return atom.filters().isEmpty()
        ? List.of(atom.fragment().fields().getFirst())
        : Lists.transform(atom.filters(), FieldFilter::field);
  }

  static String format(Condition condition, Schema schema, @Nullable Object[] parameters) {
    Function<Condition, String> formatter = operand -> format(operand, schema, parameters);
    return switch (condition) {
      case Condition.All(List<Condition> operands) ->
          operands.isEmpty()
              ? "TRUE"
              : String.join(" AND ", Lists.transform(operands, formatter::apply));
      case Condition.Any(List<Condition> operands) ->
          operands.isEmpty()
              ? "FALSE"
              : operands.stream().map(formatter).collect(Collectors.joining(" OR ", "(", ")"));
      case Condition.Match(Atom atom) ->
          atom.fragment().isHeader() && atom.filters().size() == 1
              ? atom.filters().getFirst().toString()
              : atom.toString();
      case Condition.NoMatch(Atom atom) -> "NOT " + atom;
      case Condition.IdIn(IdList ids) -> schema.identityName() + " IN (" + ids.size() + " ids)";
      case Condition.IdWithin(IdRange range) -> schema.identityName() + " IN " + range;
      case Condition.Residual(Expression expression) ->
          ExpressionFormatter.format(expression, schema, parameters);
    };
  }
}
