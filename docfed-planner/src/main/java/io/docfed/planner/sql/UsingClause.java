package io.docfed.planner.sql;

import io.docfed.model.SqlState;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Call;
import io.docfed.model.expression.ScalarFunction;
import io.docfed.model.schema.DataType;
import io.docfed.planner.logical.OutputColumn;
import io.docfed.planner.sql.grammar.SqlParser.IdentifierContext;
import io.docfed.planner.sql.grammar.SqlParser.JoinContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The USING clause of one join, which may be absent. */
final class UsingClause {
  private final Scope scope;
  private final @Nullable JoinContext join;
  private final List<IdentifierContext> names;
  private final List<Scope.Reference> leftColumns;

  /** Resolves the left sides, and so must precede the addition of the right table to the scope. */
  UsingClause(Scope scope, @Nullable JoinContext join) {
    this.scope = scope;
    this.join = join;
    names =
        join == null || join.columnNames() == null ? List.of() : join.columnNames().identifier();
    leftColumns =
        scope.analyzeJoinCondition(
            () -> names.stream().map(name -> scope.resolveLocal(null, name)).toList());
  }

  /**
   * Replaces each pair of columns by one, and returns their equalities.
   *
   * @param linker receives each relation whose identity is equated with that of the right one
   */
  List<Expression> mergeColumns(Relation rightRelation, Consumer<Relation> linker) {
    List<Scope.Reference> sides = new ArrayList<>(leftColumns);
    List<Scope.Reference> merged = new ArrayList<>();
    List<Expression> equalities = new ArrayList<>();
    for (int i = 0; i < names.size(); i++) {
      IdentifierContext name = names.get(i);
      Scope.Reference left = leftColumns.get(i);
      Scope.Reference right = scope.resolveLocal(rightRelation, name);
      if (sides.contains(right)) {
        throw SqlException.createInvalid(
            SqlState.DUPLICATE_COLUMN, name, "USING names " + name.getText() + " twice");
      }
      if (left.isIdentity() && right.isIdentity()) {
        linker.accept(left.relation());
      }
      equalities.add(
          new PredicateAnalyzer(new ExpressionAnalyzer(scope, null))
              .compare("=", scope.toExpression(left, name), scope.toExpression(right, name), name));
      sides.add(right);
      merged.add(mergeColumn(left, right, name));
    }
    scope.mergeColumns(sides, merged);
    return equalities;
  }

  private Scope.Reference mergeColumn(
      Scope.Reference left, Scope.Reference right, IdentifierContext name) {
    JoinContext node = Objects.requireNonNull(join);
    List<Expression> values = List.of(getValue(left), getValue(right));
    DataType type = TypeRules.getCommonType(values, "USING", name);
    if (node.FULL() == null) {
      return node.RIGHT() != null
          ? selectSide(right, left, true, type, name)
          : selectSide(left, right, node.LEFT() != null, type, name);
    }
    TypeRules types = new TypeRules(scope.getContext());
    return withValue(
        left,
        new Call(
            ScalarFunction.COALESCE,
            values.stream().map(value -> types.convert(value, type, "USING", name)).toList(),
            TypeRules.constrainType(type, values)));
  }

  /** Returns a side that has the common type and scale of both, or else the converted first one. */
  private Scope.Reference selectSide(
      Scope.Reference first,
      Scope.Reference second,
      boolean padsSecond,
      DataType type,
      IdentifierContext name) {
    DataType firstType = getValue(first).type();
    DataType secondType = getValue(second).type();
    if (firstType.equals(type) || firstType.equals(secondType)) {
      return first;
    }
    if (!padsSecond && secondType.equals(type)) {
      return second;
    }
    return TypeRules.unconstrain(firstType).equals(type)
        ? first
        : withValue(first, new TypeRules(scope.getContext()).cast(getValue(first), type, name));
  }

  private static Expression getValue(Scope.Reference reference) {
    return ((OutputColumn.Scalar) reference.column()).value();
  }

  private static Scope.Reference withValue(Scope.Reference reference, Expression value) {
    return new Scope.Reference(
        reference.relation(), new OutputColumn.Scalar(reference.column().name(), value));
  }
}
