package io.docfed.view.query;

import io.docfed.mediator.read.Projection;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.expression.EvaluationContext;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Interpreter;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Selection;
import io.docfed.planner.rewrite.Condition;
import io.docfed.planner.rewrite.RowFilterRewriter;
import io.docfed.source.store.HeaderPrefilter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A user's row filter, without parameters. See journal/view-row-filters.md.
 *
 * @param condition the expression over what the view stores. The search's condition implies it
 */
record ViewRowFilter(Expression expression, Condition condition) {
  static final ViewRowFilter NONE = new ViewRowFilter(Expression.TRUE, Condition.All.TRUE);

  boolean hidesDocuments() {
    return !expression.equals(Expression.TRUE);
  }

  /** Returns whether a union of selections expresses the filter. */
  boolean isUnionOfSelections() {
    return Selections.expand(condition) != null;
  }

  /** Returns the filter if operators must evaluate it before the rest of search, and else TRUE. */
  Expression findLeadingExpression(Condition search) {
    return hidesDocuments() && RowFilterRewriter.needsBarrier(search, condition)
        ? expression
        : Expression.TRUE;
  }

  /** Returns an equivalent of search, in which one residual holds what no selection expresses. */
  Condition mergeIntoResidual(Condition search) {
    if (isUnionOfSelections()) {
      return search;
    }
    List<Condition> conjuncts = new ArrayList<>(search.getConjuncts());
    conjuncts.removeAll(listCompoundConjuncts());
    conjuncts.add(new Condition.Residual(expression));
    return new Condition.All(conjuncts);
  }

  /** Returns selection with the filter's atoms, unless they exclude each other. */
  Selection addAtoms(Selection selection) {
    List<Condition> conjuncts = new ArrayList<>(condition.getConjuncts());
    selection.atoms().forEach(atom -> conjuncts.add(new Condition.Match(atom)));
    Selection merged = Selections.createSelection(conjuncts);
    return merged == null
        ? selection
        : new Selection(selection.range(), selection.ids(), merged.atoms());
  }

  /** Returns null if every selection of a search holds the whole filter. */
  @Nullable HeaderPrefilter createPrefilter(Fragment header, Deadline deadline) {
    List<Condition> conjuncts = listCompoundConjuncts();
    if (conjuncts.isEmpty()) {
      return null;
    }
    Set<Field> fields = new HashSet<>();
    Projection.collectFields(expression, fields);
    return new HeaderPrefilter(
        header,
        TextResidual.createExactPredicates(condition, deadline),
        new HeaderPrefilter.Barrier(
            List.copyOf(fields),
            conjuncts.stream().allMatch(conjunct -> TextResidual.findInput(conjunct) != null),
            () -> createTest(deadline)));
  }

  /** Returns the conjuncts that are not part of a selection. */
  private List<Condition> listCompoundConjuncts() {
    return condition.getConjuncts().stream()
        .filter(
            conjunct -> !(conjunct instanceof Condition.Match || Conditions.testsOnlyId(conjunct)))
        .toList();
  }

  private HeaderPrefilter.HeaderTest createTest(Deadline deadline) {
    EvaluationContext evaluation = new EvaluationContext(new Object[0], deadline);
    return (DocumentId id, Function<Field, @Nullable Object> values) -> {
      evaluation.setDocument(new HeaderValues(id, values));
      try {
        return Interpreter.isTrue(expression, evaluation);
      } catch (DocfedException _) {
        deadline.check();
        // The exact evaluation raises the error if the document matches.
        return true;
      }
    };
  }
}
