package io.docfed.planner.logical;

import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Exists;
import io.docfed.model.expression.Expression.IsNull;
import io.docfed.model.expression.Expression.ItemField;
import io.docfed.model.expression.Expression.Or;
import io.docfed.model.expression.Variable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Turns joins on the identity into a filter on documents, so that the view rewriter sees the same
 * predicates whether a query is written with joins, IN or EXISTS.
 */
public final class JoinNormalizer {
  private final List<ItemJoin> joins;
  private final List<Expression> documentConjuncts = new ArrayList<>();

  /** Assigns each conjunct of where to the last join that it reads, or else to the document. */
  public JoinNormalizer(List<ItemJoin> declaredJoins, Expression where) {
    List<Expression> remaining =
        new ArrayList<>(Expressions.getConjuncts(Simplifier.simplifyFilter(where)));
    List<ItemJoin> normalized = new ArrayList<>();
    for (ItemJoin join : declaredJoins.reversed()) {
      Variable variable = join.variable();
      Expression own = removeReaders(remaining, variable);
      Expression condition = Simplifier.simplifyFilter(join.condition());
      if (join.outer() && !pad(own, variable).equals(Expressions.FALSE)) {
        normalized.add(new ItemJoin(variable, true, condition, own));
      } else {
        remaining.addAll(Expressions.getConjuncts(bind(Expressions.and(condition, own), variable)));
        normalized.add(
            new ItemJoin(variable, false, removeReaders(remaining, variable), Expression.TRUE));
      }
    }
    joins = List.copyOf(normalized.reversed());
    documentConjuncts.addAll(remaining);
  }

  /** Returns the joins that produce the rows of a document that matches {@link #buildFilter}. */
  public List<ItemJoin> getJoins() {
    return joins;
  }

  /** Returns a condition that is true exactly for the documents that yield a row. */
  public Expression buildFilter() {
    List<Expression> conjuncts = new ArrayList<>();
    for (ItemJoin join : joins.reversed()) {
      Variable variable = join.variable();
      Expression own = Expressions.and(join.postFilter(), removeReaders(conjuncts, variable));
      Expression matched = quantify(variable, Expressions.and(join.condition(), own));
      if (!join.outer()) {
        conjuncts.addAll(0, Expressions.getConjuncts(matched));
      } else if (!own.equals(Expression.TRUE)) {
        Expression unmatched =
            Expressions.not(Expressions.isTrue(quantify(variable, join.condition())));
        conjuncts.addAll(
            0,
            Expressions.getConjuncts(
                Expressions.or(matched, Expressions.and(unmatched, pad(own, variable)))));
      }
    }
    conjuncts.addAll(0, documentConjuncts);
    return Simplifier.simplifyFilter(Expressions.and(conjuncts));
  }

  /**
   * Returns a filter that is true exactly if condition is true for some item. The parts that do not
   * read the item move out of the EXISTS.
   */
  static Expression quantify(Variable variable, Expression condition) {
    List<Expression> conjuncts =
        new ArrayList<>(Expressions.getConjuncts(bind(condition, variable)));
    Expression own = removeReaders(conjuncts, variable);
    // A disjunct that can fail must stay after those that guard it.
    List<Expression> disjuncts =
        own instanceof Or && !Expressions.hasUndefinedInputs(own) ? own.children() : List.of(own);
    Map<Boolean, List<Expression>> byUse =
        disjuncts.stream()
            .collect(
                Collectors.partitioningBy(
                    disjunct ->
                        own.equals(Expression.TRUE)
                            || Expressions.readsVariable(disjunct, variable)));
    Expression independent = Expressions.or(byUse.getOrDefault(false, List.of()));
    conjuncts.add(
        Expressions.or(
            new Exists(variable, Expressions.or(byUse.getOrDefault(true, List.of()))),
            Expressions.and(independent, new Exists(variable, Expression.TRUE))));
    return Expressions.and(conjuncts);
  }

  /** Removes the conjuncts that read the variable from the list, and returns their conjunction. */
  private static Expression removeReaders(List<Expression> conjuncts, Variable variable) {
    Predicate<Expression> isReader = conjunct -> Expressions.readsVariable(conjunct, variable);
    Expression readers = Expressions.and(conjuncts.stream().filter(isReader).toList());
    conjuncts.removeIf(isReader);
    return readers;
  }

  /**
   * Simplifies a filter for rows in which the variable is an item, whose required fields are set.
   */
  private static Expression bind(Expression filter, Variable variable) {
    return Simplifier.simplifyFilter(
        Expressions.transform(
            filter,
            node ->
                (node instanceof IsNull(ItemField reference)
                        && reference.variable().equals(variable)
                        && reference.field().isNeverNull())
                    ? Expressions.FALSE
                    : node));
  }

  /** Simplifies a filter for rows in which an outer join has padded the variable. */
  private static Expression pad(Expression filter, Variable variable) {
    return Simplifier.simplifyFilter(
        Expressions.transform(
            filter,
            node ->
                (node instanceof ItemField reference && reference.variable().equals(variable))
                    ? Expressions.createNull(node.type())
                    : node));
  }
}
