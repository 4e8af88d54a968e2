package io.docfed.view.query;

import io.docfed.mediator.read.ReaderOptions;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.MaterializedView;
import io.docfed.model.catalog.StoredAggregate;
import io.docfed.model.expression.Expression;
import io.docfed.model.schema.DataType;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.rewrite.Condition;
import io.docfed.planner.rewrite.FilterNormalizer;
import io.docfed.planner.rewrite.LinearComparison;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Translates one query's conditions into conditions on what one view stores. */
final class ConditionTranslator {
  private final Federation federation;
  private final MaterializedView view;
  private final ReaderOptions options;

  ConditionTranslator(Federation federation, MaterializedView view, ReaderOptions options) {
    this.federation = federation;
    this.view = view;
    this.options = options;
  }

  /** Returns whether the view holds every document that satisfies the condition. */
  static boolean holdsAllMatches(MaterializedView view, Condition condition) {
    Atom filter = view.filter();
    if (filter == null) {
      return true;
    }
    return switch (condition) {
      case Condition.Match(Atom atom) -> atom.implies(filter);
      case Condition.All(List<Condition> operands) ->
          operands.stream().anyMatch(operand -> holdsAllMatches(view, operand))
              || (filter.fragment().isHeader()
                  && new Atom(filter.fragment(), condition.getHeaderFilters()).implies(filter));
      case Condition.Any(List<Condition> operands) ->
          operands.stream().allMatch(operand -> holdsAllMatches(view, operand));
      default -> false;
    };
  }

  static boolean holds(MaterializedView view, Atom atom) {
    for (FieldFilter filter : atom.filters()) {
      if (!view.holds(filter.field())) {
        return false;
      }
    }
    return view.source().findView(atom.fragment()) != null;
  }

  /** Returns the atom on the view's own header, which has the derived fields too. */
  static Atom translateAtom(MaterializedView view, Atom atom) {
    return atom.fragment().isHeader() ? new Atom(view.schema().getHeader(), atom.filters()) : atom;
  }

  /** Returns the equivalent condition without parameters, or null if the view lacks a field. */
  @Nullable Condition translate(Condition condition) {
    return switch (condition) {
      case Condition.IdIn _, Condition.IdWithin _ -> condition;
      case Condition.Match(Atom atom) ->
          holds(view, atom)
              ? new Condition.Match(translateAtom(view, atom))
              : testStoredCount(atom, 1, Long.MAX_VALUE);
      case Condition.NoMatch(Atom atom) -> {
        Condition byCount = testStoredCount(atom, 0, 0);
        yield byCount == null && holds(view, atom) ? condition : byCount;
      }
      case Condition.All(List<Condition> operands) -> translateAll(operands, Condition::allOf);
      case Condition.Any(List<Condition> operands) -> translateAll(operands, Condition::anyOf);
      case Condition.Residual(Expression expression) -> translateResidual(expression);
    };
  }

  /**
   * Returns NONE if the view lacks a field of the row filter, which {@link ViewChoice} allows only
   * if the rest of the condition implies it.
   *
   * @param rowFilter the normalized row filter of the options
   */
  ViewRowFilter translateRowFilter(Condition rowFilter) {
    Condition translated =
        options.hasRowFilter() && holds(options.rowFilter()) ? translate(rowFilter) : null;
    return translated == null
        ? ViewRowFilter.NONE
        : new ViewRowFilter(bindParameters(options.rowFilter()), translated);
  }

  private @Nullable Condition translateAll(
      List<Condition> operands, Function<List<Condition>, Condition> combiner) {
    List<Condition> translated = new ArrayList<>(operands.size());
    for (Condition operand : operands) {
      Condition result = translate(operand);
      if (result == null) {
        return null;
      }
      translated.add(result);
    }
    return combiner.apply(translated);
  }

  /** Returns the test of a stored count of the atom's items, or null if there is no such count. */
  private @Nullable Condition testStoredCount(Atom atom, long min, long max) {
    for (StoredAggregate aggregate : view.aggregates()) {
      if ((aggregate.summedField() == null || !aggregate.summedField().nullable())
          && StoredExpressionMatcher.areEquivalent(aggregate.items(), atom)) {
        return new Condition.Match(
            Atom.of(
                view.schema().getHeader(),
                new FieldFilter.Range(aggregate.countField(), min, max)));
      }
    }
    return null;
  }

  private @Nullable Condition translateResidual(Expression expression) {
    LinearComparison linear =
        view.expressions().isEmpty()
            ? null
            : LinearComparison.analyze(expression, options.rowFilter(), options.parameters());
    Expression comparison = linear == null ? null : StoredExpressionMatcher.rewrite(linear, view);
    if (comparison != null) {
      return translate(
          new FilterNormalizer(federation, options.parameters()).normalize(comparison));
    }
    return holds(expression) ? new Condition.Residual(bindParameters(expression)) : null;
  }

  private boolean holds(Expression expression) {
    return Conditions.listFields(new Condition.Residual(expression), federation.getSchema())
        .stream()
        .allMatch(view::holds);
  }

  private Expression bindParameters(Expression expression) {
    return Expressions.transform(
        expression,
        node ->
            node instanceof Expression.Parameter(int index, DataType type)
                ? new Expression.Literal(options.parameters()[index], type)
                : node);
  }
}
