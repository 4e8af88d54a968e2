package io.docfed.planner.sql;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.SqlState;
import io.docfed.model.StatementException;
import io.docfed.model.Suggestions;
import io.docfed.model.expression.ComparisonOperator;
import io.docfed.model.expression.EvaluationContext;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Exists;
import io.docfed.model.expression.Expression.ItemAggregate;
import io.docfed.model.expression.Expression.Parameter;
import io.docfed.model.expression.Interpreter;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.expression.WorkMeter;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.DocumentData;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.Simplifier;
import io.docfed.planner.sql.grammar.SqlParser;
import io.docfed.planner.sql.grammar.SqlParser.ExpressionContext;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** The documents and fields that an access policy permits. Immutable. */
public final class DocumentAccess {
  private final Schema schema;
  private final Set<Field> hiddenFields = new HashSet<>();
  private final Expression rowFilter;
  private final Set<Field> filterFields = new HashSet<>();

  /**
   * Throws INVALID_REQUEST or a {@link SqlException} if the policy does not fit the schema.
   *
   * @param rowFilter a predicate over the identity and the header fields, or null for all documents
   * @param hiddenNames names of header fields, collections and {@code collection.field}. Hiding a
   *     key hides its collection
   */
  public DocumentAccess(Schema schema, @Nullable String rowFilter, Set<String> hiddenNames) {
    this.schema = schema;
    Map<String, Field> fieldsByName = new HashMap<>();
    schema.getHeader().getDeclaredFields().forEach(field -> fieldsByName.put(field.name(), field));
    for (Fragment collection : schema.getCollections()) {
      fieldsByName.put(collection.name(), collection.getKeyField());
      collection.fields().forEach(field -> fieldsByName.put(collection + "." + field, field));
    }
    for (String name : hiddenNames) {
      Field field = fieldsByName.get(name);
      if (field == null) {
        throw new DocfedException(
            ErrorCode.INVALID_REQUEST,
            "the hidden field "
                + SqlValues.quote(name)
                + " is not a header field, a collection or a collection's field"
                + Suggestions.suggestName(name, fieldsByName.keySet()));
      }
      hiddenFields.add(field);
    }
    this.rowFilter = rowFilter == null ? Expression.TRUE : analyzeRowFilter(schema, rowFilter);
    for (Expression node : Expressions.flatten(this.rowFilter)) {
      if (node instanceof Expression.HeaderField(Field field)) {
        filterFields.add(field);
      }
    }
  }

  public static DocumentAccess createUnrestricted(Schema schema) {
    return new DocumentAccess(schema, null, Set.of());
  }

  public Schema getSchema() {
    return schema;
  }

  /** Returns a condition without parameters that reads only the identity and header fields. */
  public Expression getRowFilter() {
    return rowFilter;
  }

  /** Returns the header fields that the row filter reads. */
  public Set<Field> getFilterFields() {
    return Collections.unmodifiableSet(filterFields);
  }

  public boolean restrictsRows() {
    return !rowFilter.equals(Expression.TRUE);
  }

  /** A document on which the row filter fails is hidden, since the error could quote its values. */
  public boolean permits(DocumentData document) {
    if (!restrictsRows()) {
      return true;
    }
    // Neither a failed read nor the request's memory limit may count as the filter's failure.
    filterFields.forEach(document::getHeaderValue);
    try {
      return new WorkMeter(null, () -> {}, _ -> {})
          .runMetered(
              () -> {
                EvaluationContext context = new EvaluationContext(new Object[0]);
                context.setDocument(document);
                return Interpreter.isTrue(rowFilter, context);
              });
    } catch (DocfedException e) {
      if (isEvaluationError(e)) {
        return false;
      }
      throw e;
    }
  }

  /**
   * Returns the error of a running query as the user may see it. Sources, views and the mediator
   * all evaluate the row filter as a part of the query's own, so either may have caused the error.
   */
  public DocfedException redactFailure(DocfedException failure) {
    SqlState state = StatementException.findSqlState(failure);
    if (failure.getCode() != ErrorCode.INVALID_QUERY
        || failure instanceof SqlException
        || state == SqlState.DIVISION_BY_ZERO
        || !SecurityBarrier.canFailOnValues(rowFilter)) {
      return failure;
    }
    return new StatementException(
        failure.getCode(),
        state,
        "the statement or your row filter has failed on a value, which is not shown because it may be hidden from you");
  }

  /** Returns whether a document's values have caused the failure of an expression. */
  public static boolean isEvaluationError(DocfedException failure) {
    return switch (failure.getCode()) {
      case INVALID_QUERY, INVALID_REQUEST, UNSUPPORTED_QUERY, LIMIT_EXCEEDED -> true;
      default -> false;
    };
  }

  public boolean isVisible(Fragment fragment) {
    return fragment.isHeader() || !hiddenFields.contains(fragment.getKeyField());
  }

  public boolean isVisible(Field field) {
    return !hiddenFields.contains(field) && isVisible(schema.getFragment(field.fragmentIndex()));
  }

  /** Returns whether one of the fields is hidden in rows that are visible. */
  public boolean hidesAnyField(Set<Field> fields) {
    return hiddenFields.stream()
        .anyMatch(
            field ->
                fields.contains(field) && isVisible(schema.getFragment(field.fragmentIndex())));
  }

  /**
   * Throws if a hidden field decides which source holds a visible row. An outage, an overload or a
   * refusal of that source would disclose the value.
   *
   * @param partitioningFields the fields that the sources' views test
   */
  public void checkPlacementVisible(Set<Field> partitioningFields, ErrorCode errorCode) {
    for (Field field : hiddenFields) {
      Fragment fragment = schema.getFragment(field.fragmentIndex());
      if (partitioningFields.contains(field) && isVisible(fragment) && !isFixedByRowFilter(field)) {
        throw new DocfedException(
            errorCode,
            "the policy cannot be enforced: it hides %s, which decides the source that holds a row, so an outage or a refusal would disclose it; %s"
                .formatted(
                    fragment.isHeader() ? field : fragment + "." + field,
                    fragment.isHeader()
                        ? "do not hide it, or add %s = VALUE to the row filter".formatted(field)
                        : "do not hide it, or hide all of " + fragment));
      }
    }
  }

  /**
   * Returns whether all visible documents have one value, which the user can read in the filter.
   */
  private boolean isFixedByRowFilter(Field field) {
    Expression input = new Expression.HeaderField(field);
    return Expressions.getConjuncts(rowFilter).stream()
        .anyMatch(
            conjunct ->
                conjunct instanceof Expression.Comparison comparison
                    && comparison.operator() == ComparisonOperator.EQUAL
                    && conjunct.children().contains(input)
                    && conjunct.children().stream().anyMatch(Expression.Literal.class::isInstance));
  }

  public List<Field> getVisibleFields(Fragment fragment) {
    return fragment.fields().stream().filter(this::isVisible).toList();
  }

  public List<Fragment> getVisibleCollections() {
    return schema.getCollections().stream().filter(this::isVisible).toList();
  }

  /** Adds the row filter to a query's filter. */
  Expression restrictFilter(Expression filter) {
    return restrictsRows() ? SecurityBarrier.restrict(filter, rowFilter) : filter;
  }

  static SqlException createRowFilterError(ParserRuleContext node) {
    return SqlException.createInvalid(
        node, "a row filter may read only the identity and header fields");
  }

  private static Expression analyzeRowFilter(Schema schema, String text) {
    ExpressionContext node =
        StatementParser.parse(text, SqlParser::standaloneExpression).expression();
    AnalysisContext context = new AnalysisContext(createUnrestricted(schema), List.of(), null);
    Scope scope = new Scope(context).createChild();
    scope.add(Relation.createStored(schema.name(), null, context.getAccess()), node);
    Expression filter = new ExpressionAnalyzer(scope, null).analyzeCondition(node);
    if (Expressions.contains(
        filter,
        part ->
            part instanceof Parameter || part instanceof Exists || part instanceof ItemAggregate)) {
      throw createRowFilterError(node);
    }
    return Simplifier.simplifyFilter(filter);
  }
}
