package io.docfed.planner.rewrite;

import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Variable;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.planner.logical.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A condition on one item, as a union of atoms.
 *
 * @param exact whether the union is the condition. Otherwise it is a superset
 */
public record ItemCondition(List<Atom> atoms, boolean exact) {
  /** Beyond this, a conjunct is left to the interpreter instead of being multiplied out. */
  private static final int MAX_ATOMS = 8;

  /**
   * Analyzes a condition on the variable. Parts that mention anything else make it inexact.
   *
   * @param mayHoldInvalidValues selects the fields that get {@link EnclosingFilters}
   */
  public static ItemCondition analyze(
      Expression condition,
      Predicate<Variable> isVariable,
      Fragment collection,
      @Nullable Object[] parameters,
      Predicate<Field> mayHoldInvalidValues) {
    FilterExtractor extractor = new FilterExtractor(parameters);
    return analyze(
        condition,
        isVariable,
        collection,
        extractor,
        new EnclosingFilters(extractor, mayHoldInvalidValues));
  }

  static ItemCondition analyze(
      Expression condition,
      Predicate<Variable> isVariable,
      Fragment collection,
      FilterExtractor extractor,
      EnclosingFilters enclosingFilters) {
    return new Analyzer(extractor, isVariable, collection, enclosingFilters)
        .analyze(condition, false);
  }

  /** Returns one atom that every matching item satisfies. */
  public Atom getCoveringAtom(Fragment collection) {
    if (atoms.size() < 2) {
      return atoms.isEmpty() ? Atom.of(collection) : atoms.getFirst();
    }
    return new Atom(
        collection,
        atoms.getFirst().filters().stream()
            .filter(filter -> atoms.stream().allMatch(atom -> atom.implies(filter)))
            .toList());
  }

  private record Analyzer(
      FilterExtractor extractor,
      Predicate<Variable> isVariable,
      Fragment collection,
      EnclosingFilters enclosingFilters) {
    ItemCondition analyze(Expression condition, boolean negated) {
      if (Expressions.isConstant(condition)) {
        return Objects.equals(!negated, extractor.evaluate(condition))
            ? matchAll(true)
            : new ItemCondition(List.of(), true);
      }
      return switch (condition) {
        case Expression.Not not -> analyze(not.operand(), !negated);
        case Expression.And _, Expression.Or _ -> {
          List<ItemCondition> operands = new ArrayList<>();
          condition.children().forEach(child -> operands.add(analyze(child, negated)));
          yield (condition instanceof Expression.And) != negated
              ? conjoin(operands)
              : disjoin(operands);
        }
        default -> analyzePredicate(condition, negated);
      };
    }

    private ItemCondition analyzePredicate(Expression predicate, boolean negated) {
      List<FieldFilter> superset =
          enclosingFilters.findFilters(predicate, negated, this::resolveField);
      if (superset != null) {
        return new ItemCondition(
            superset.stream().map(filter -> Atom.of(collection, filter)).toList(), false);
      }
      List<FieldFilter> filters = extractor.extract(predicate, negated, this::resolveField);
      if (filters != null) {
        List<Atom> atoms = new ArrayList<>(filters.size());
        filters.forEach(filter -> atoms.add(Atom.of(collection, filter)));
        return new ItemCondition(atoms, true);
      }
      List<FieldFilter> textFilters =
          negated
              ? null
              : new TextFilterExtractor(extractor, this::resolveField).extract(predicate);
      if (textFilters != null) {
        return new ItemCondition(List.of(new Atom(collection, textFilters)), true);
      }
      if (!negated
          && predicate instanceof Expression.Like like
          && !like.ignoreCase()
          && Expressions.isConstant(like.pattern())) {
        Field field = resolveField(like.operand());
        String prefix =
            extractor.evaluate(like.pattern()) instanceof String pattern
                ? FilterExtractor.getLiteralPrefix(pattern)
                : "";
        if (field != null && !prefix.isEmpty()) {
          return new ItemCondition(
              List.of(Atom.of(collection, new FieldFilter.Prefix(field, prefix))), false);
        }
      }
      return matchAll(false);
    }

    private @Nullable Field resolveField(Expression operand) {
      return operand instanceof Expression.ItemField item && isVariable.test(item.variable())
          ? item.field()
          : null;
    }

    private ItemCondition matchAll(boolean exact) {
      return new ItemCondition(List.of(Atom.of(collection)), exact);
    }

    private ItemCondition conjoin(List<ItemCondition> operands) {
      if (operands.size() == 1
          && operands.getFirst().atoms().size() == 1
          && operands.getFirst().atoms().getFirst().filters().size() < 2) {
        return operands.getFirst();
      }
      List<Atom> atoms = List.of(Atom.of(collection));
      boolean exact = true;
      for (ItemCondition operand : operands) {
        if (atoms.size() * operand.atoms().size() > MAX_ATOMS) {
          exact = false;
          continue;
        }
        exact &= operand.exact();
        List<Atom> products = new ArrayList<>();
        for (Atom left : atoms) {
          for (Atom right : operand.atoms()) {
            List<FieldFilter> filters = new ArrayList<>(left.filters());
            filters.addAll(right.filters());
            List<FieldFilter> merged = FieldFilters.intersect(filters);
            if (merged != null) {
              products.add(new Atom(collection, merged));
            }
          }
        }
        atoms = products;
      }
      return new ItemCondition(atoms, exact || atoms.isEmpty());
    }

    private ItemCondition disjoin(List<ItemCondition> operands) {
      Condition union =
          Condition.anyOf(
              operands.stream()
                  .flatMap(operand -> operand.atoms().stream())
                  .<Condition>map(Condition.Match::new)
                  .toList());
      List<Atom> atoms =
          (union instanceof Condition.Any any ? any.operands() : List.of(union))
              .stream().map(match -> ((Condition.Match) match).atom()).toList();
      boolean exact = operands.stream().allMatch(ItemCondition::exact);
      if (atoms.stream().anyMatch(atom -> atom.filters().isEmpty())) {
        return matchAll(exact);
      }
      return atoms.size() > MAX_ATOMS ? matchAll(false) : new ItemCondition(atoms, exact);
    }
  }
}
