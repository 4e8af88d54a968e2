package io.docfed.planner.rewrite;

import com.google.common.collect.Lists;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.ViewGroup;
import io.docfed.model.expression.AggregateFunction;
import io.docfed.model.expression.ComparisonOperator;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Variable;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.planner.logical.Expressions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Converts a filter expression, with its parameters bound, into a {@link Condition}. */
public final class FilterNormalizer {
  private final Federation federation;
  private final FilterExtractor extractor;
  private final EnclosingFilters enclosingFilters;
  private final ResidualGuards guards = new ResidualGuards();

  /** Represents the identity, so that it is compared as a field is. */
  private final Field identityField;

  public FilterNormalizer(Federation federation, @Nullable Object[] parameters) {
    this(federation, parameters, Expression.TRUE);
  }

  /**
   * Under a rowFilter other than TRUE, only its own predicates become text filters. A text index
   * also lists hidden documents, so the user's stay residuals, which follow the row filter. See
   * journal/bugs/text-index-timing-discloses-hidden-words.md.
   */
  public FilterNormalizer(
      Federation federation, @Nullable Object[] parameters, Expression rowFilter) {
    this.federation = federation;
    extractor =
        new FilterExtractor(
            parameters,
            (predicate, field) ->
                federation.hasTextIndex(field)
                    && (rowFilter.equals(Expression.TRUE)
                        || Expressions.contains(rowFilter, predicate::equals)));
    enclosingFilters =
        new EnclosingFilters(extractor, field -> mayHoldInvalidValues(federation, field));
    identityField =
        new Field(
            -1,
            0,
            federation.getSchema().identityName(),
            federation.getSchema().identityType(),
            false);
  }

  public Condition normalize(Expression filter) {
    return normalize(filter, false);
  }

  /**
   * Returns the documents for which the expression is true, or false if negated. Null is neither.
   */
  private Condition normalize(Expression expression, boolean negated) {
    if (Expressions.isConstant(expression)) {
      return Objects.equals(!negated, extractor.evaluate(expression))
          ? Condition.All.TRUE
          : Condition.Any.FALSE;
    }
    return switch (expression) {
      case Expression.Not not -> normalize(not.operand(), !negated);
      case Expression.And _, Expression.Or _ ->
          guards.combineOperands(
              negated
                  ? Lists.transform(expression.children(), Expression.Not::new)
                  : expression.children(),
              (expression instanceof Expression.And) != negated,
              this::normalize);
      case Expression.Exists exists ->
          negated ? normalizeNotExists(exists) : normalizeExists(exists);
      default -> normalizePredicate(expression, negated);
    };
  }

  private Condition normalizeExists(Expression.Exists exists) {
    List<Condition> conjuncts = new ArrayList<>();
    List<Expression> itemConjuncts = new ArrayList<>();
    splitConjuncts(exists.condition(), exists.variable(), conjuncts, itemConjuncts);
    Expression itemCondition =
        itemConjuncts.isEmpty() ? Expression.TRUE : new Expression.And(itemConjuncts);
    ItemCondition items = analyzeItems(exists.variable(), itemCondition);
    conjuncts.add(matchAny(items));
    if (!items.exact()) {
      conjuncts.add(
          new Condition.Residual(new Expression.Exists(exists.variable(), itemCondition)));
    }
    return Condition.allOf(conjuncts);
  }

  /** Moves the conjuncts that do not depend on the item out of an EXISTS. */
  private void splitConjuncts(
      Expression condition,
      Variable variable,
      List<Condition> documentConjuncts,
      List<Expression> itemConjuncts) {
    if (condition instanceof Expression.And) {
      condition
          .children()
          .forEach(child -> splitConjuncts(child, variable, documentConjuncts, itemConjuncts));
    } else if (Expressions.readsVariable(condition, variable)) {
      itemConjuncts.add(condition);
    } else {
      documentConjuncts.add(normalize(condition));
    }
  }

  /**
   * The negation of a superset is only a subset, so an inexact condition keeps a residual branch.
   */
  private Condition normalizeNotExists(Expression.Exists exists) {
    ItemCondition items = analyzeItems(exists.variable(), exists.condition());
    Condition noCandidate =
        Condition.allOf(items.atoms().stream().<Condition>map(Condition.NoMatch::new).toList());
    return items.exact()
        ? noCandidate
        : Condition.anyOf(List.of(noCandidate, new Condition.Residual(new Expression.Not(exists))));
  }

  private ItemCondition analyzeItems(Variable variable, Expression condition) {
    return ItemCondition.analyze(
        condition, variable::equals, variable.collection(), extractor, enclosingFilters);
  }

  private static Condition matchAny(ItemCondition items) {
    return Condition.anyOf(Lists.transform(items.atoms(), Condition.Match::new));
  }

  private Condition normalizePredicate(Expression predicate, boolean negated) {
    List<FieldFilter> superset =
        enclosingFilters.findFilters(predicate, negated, this::resolveField);
    if (superset != null) {
      return Condition.allOf(
          List.of(
              Condition.anyOf(superset.stream().map(this::toCondition).toList()),
              new Condition.Residual(negated ? new Expression.Not(predicate) : predicate)));
    }
    List<FieldFilter> filters = extractor.extract(predicate, negated, this::resolveField);
    if (filters != null) {
      return Condition.anyOf(Lists.transform(filters, this::toCondition));
    }
    if (predicate
            instanceof
            Expression.Comparison(
                ComparisonOperator operator,
                Expression.Identity _,
                Expression right)
        && Expressions.isConstant(right)
        && extractor.evaluate(right) instanceof String text) {
      return compareTextIdentity(negated ? operator.negate() : operator, DocumentId.of(text));
    }
    Condition residual = normalizeResidual(negated ? new Expression.Not(predicate) : predicate);
    List<FieldFilter> textFilters =
        negated || !(residual instanceof Condition.Residual)
            ? null
            : new TextFilterExtractor(
                    extractor,
                    operand ->
                        operand instanceof Expression.HeaderField(Field field) ? field : null)
                .extract(predicate);
    return textFilters == null
        ? residual
        : Condition.allOf(textFilters.stream().map(this::toCondition).toList());
  }

  /** A read-only source's values are not checked in advance, unless they are asserted valid. */
  public static boolean mayHoldInvalidValues(Federation federation, Field field) {
    // The identity and a materialized view's stored expression are no fields of the federation.
    if (!federation.hasReadOnlySource()
        || field.fragmentIndex() < 0
        || field.equals(Schema.VERSION_FIELD)
        || !federation.getSchema().getFragment(field.fragmentIndex()).fields().contains(field)) {
      return false;
    }
    return federation.getGroup(field).sources().stream()
        .anyMatch(source -> source.readOnly() && !isAssertedValid(source, field));
  }

  /** An HTTP source must declare its bindings as validated. */
  private static boolean isAssertedValid(Source source, Field field) {
    return source.store().type().equals("http")
        && source.capabilities().bindingFields().contains(field);
  }

  private @Nullable Field resolveField(Expression operand) {
    return operand instanceof Expression.HeaderField header
        ? header.field()
        : operand instanceof Expression.Identity ? identityField : null;
  }

  private Condition toCondition(FieldFilter filter) {
    if (!filter.field().equals(identityField)) {
      return new Condition.Match(Atom.of(federation.getSchema().getHeader(), filter));
    }
    return switch (filter) {
      case FieldFilter.In in ->
          new Condition.IdIn(
              IdList.copyOf(
                  in.values().stream()
                      .filter(value -> !(value instanceof Long number && number < 0))
                      .map(DocumentId::fromStoredValue)
                      .toList()));
      case FieldFilter.Range range ->
          range.max() < 0
              ? Condition.Any.FALSE
              : new Condition.IdWithin(
                  IdRange.closed(
                      DocumentId.of(Math.max(0, range.min())), DocumentId.of(range.max())));
      case FieldFilter.Text _ ->
          throw new IllegalArgumentException("the identity has no " + filter);
      case FieldFilter.Prefix prefix ->
          new Condition.IdWithin(
              new IdRange(DocumentId.of(prefix.prefix()), findPrefixEnd(prefix.prefix())));
    };
  }

  /** Returns the smallest string above all strings with the prefix, or null if there is none. */
  private static @Nullable DocumentId findPrefixEnd(String prefix) {
    int[] codePoints = prefix.codePoints().toArray();
    for (int i = codePoints.length - 1; i >= 0; i--) {
      if (codePoints[i] < Character.MAX_CODE_POINT) {
        codePoints[i] =
            codePoints[i] + 1 == Character.MIN_SURROGATE
                ? Character.MAX_SURROGATE + 1
                : codePoints[i] + 1;
        return DocumentId.of(new String(codePoints, 0, i + 1));
      }
    }
    return null;
  }

  private static Condition compareTextIdentity(ComparisonOperator operator, DocumentId id) {
    List<Condition> parts = new ArrayList<>();
    if (operator.test(-1)) {
      parts.add(
          new Condition.IdWithin(
              IdRange.below(operator.test(0) ? Objects.requireNonNull(id.getSuccessor()) : id)));
    }
    if (operator.test(1)) {
      parts.add(new Condition.IdWithin(operator.test(0) ? IdRange.atLeast(id) : IdRange.above(id)));
    }
    return Condition.anyOf(parts);
  }

  /** Derives what sources can still use from a predicate over a single field or aggregate. */
  private Condition normalizeResidual(Expression predicate) {
    Set<Expression> inputs = new HashSet<>();
    collectInputs(predicate, inputs);
    Condition residual = new Condition.Residual(predicate);
    try {
      return switch (inputs.size() == 1 ? inputs.iterator().next() : predicate) {
        case Expression.HeaderField header when inputs.size() == 1 ->
            Objects.requireNonNullElse(enumeratePartitions(predicate, header), residual);
        case Expression.ItemAggregate aggregate
            when inputs.size() == 1
                && !holdsFor(
                    predicate,
                    aggregate,
                    aggregate.function() == AggregateFunction.COUNT ? (Object) 0L : null) ->
            Condition.allOf(
                List.of(
                    matchAny(analyzeItems(aggregate.variable(), aggregate.condition())), residual));
        case Expression.Exists exists
            when inputs.size() == 1 && !holdsFor(predicate, exists, false) ->
            holdsFor(predicate, exists, true) ? normalizeExists(exists) : Condition.Any.FALSE;
        default -> residual;
      };
    } catch (DocfedException e) {
      // The probed value, such as a divisor of zero, may not occur in any document.
      return residual;
    }
  }

  /** Evaluates a predicate over a partitioning field on every value that the views allow. */
  private @Nullable Condition enumeratePartitions(
      Expression predicate, Expression.HeaderField header) {
    Field field = header.field();
    ViewGroup group = federation.getGroup(field);
    if (!group.isRoot()) {
      return null;
    }
    List<Object> values = new ArrayList<>();
    for (Source source : group.sources()) {
      Optional<FieldFilter> domain =
          source.getHeaderSelection().stream()
              .filter(filter -> filter instanceof FieldFilter.In && filter.field().equals(field))
              .findFirst();
      if (domain.isEmpty()) {
        return null;
      }
      ((FieldFilter.In) domain.get())
          .values().stream()
              .filter(value -> holdsFor(predicate, header, field.type().toSqlValue(value)))
              .forEach(values::add);
    }
    return values.isEmpty() ? Condition.Any.FALSE : toCondition(new FieldFilter.In(field, values));
  }

  private boolean holdsFor(Expression predicate, Expression input, @Nullable Object sqlValue) {
    return Objects.equals(
        true,
        extractor.evaluate(
            Expressions.replace(
                predicate, Map.of(input, new Expression.Literal(sqlValue, input.type())))));
  }

  private static void collectInputs(Expression expression, Set<Expression> inputs) {
    if (Expressions.readsDocument(expression)) {
      inputs.add(expression);
    } else {
      expression.children().forEach(child -> collectInputs(child, inputs));
    }
  }
}
