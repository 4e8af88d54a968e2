package io.docfed.planner.sql;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.ErrorCode;
import io.docfed.model.SqlState;
import io.docfed.model.Suggestions;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Identity;
import io.docfed.model.expression.SqlValues;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.OutputColumn;
import io.docfed.planner.logical.QueryBlock;
import io.docfed.planner.logical.SortKey;
import io.docfed.planner.sql.grammar.SqlParser.ColumnContext;
import io.docfed.planner.sql.grammar.SqlParser.IdentifierContext;
import io.docfed.planner.sql.grammar.SqlParser.NamedWindowContext;
import io.docfed.planner.sql.grammar.SqlParser.QualifierContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Resolves names against the tables of one SELECT or WITH, and of those that enclose it. */
final class Scope {
  private final AnalysisContext context;
  private final @Nullable Scope parent;

  /** Not null if this scope separates a subplan from the query that runs it. */
  private final @Nullable Correlation correlation;

  private final List<Relation> relations = new ArrayList<>();
  private final Map<String, Supplier<QueryBlock>> commonTables = new HashMap<>();
  private final Map<String, Expression> subqueriesByText = new HashMap<>();
  private final Map<Expression, Expression> replacements = new HashMap<>();

  /** The tables and unqualified columns before the last comma of FROM, and the columns after it. */
  private final List<Relation> earlierRelations = new ArrayList<>();

  private final List<Reference> earlierColumns = new ArrayList<>();
  private final List<Reference> joinColumns = new ArrayList<>();
  private boolean isInJoinCondition;
  private List<SortKey> inputOrder = List.of();
  private int localReferenceCount;
  private int outerReferenceCount;
  private int uncapturedReferenceCount;
  private boolean hasGroupingSets;
  private final Map<Reference, Integer> columnNumbers = new HashMap<>();
  private List<NamedWindowContext> windows = List.of();

  /** A column of a relation. */
  record Reference(Relation relation, OutputColumn column) {
    boolean isIdentity() {
      return column instanceof OutputColumn.Scalar scalar && scalar.value() instanceof Identity;
    }
  }

  Scope(AnalysisContext context) {
    this(context, null, null);
  }

  private Scope(
      AnalysisContext context, @Nullable Scope parent, @Nullable Correlation correlation) {
    this.correlation = correlation;
    this.context = context;
    this.parent = parent;
  }

  Scope createChild() {
    return new Scope(context, this, null);
  }

  Scope createChild(Correlation subplan) {
    return new Scope(context, this, subplan);
  }

  /** Returns a child in which a name denotes a table of WITH. */
  Scope defineTable(String name, Supplier<QueryBlock> analysis) {
    Scope child = createChild();
    child.commonTables.put(name, analysis);
    return child;
  }

  Scope getParent() {
    return Objects.requireNonNull(parent);
  }

  AnalysisContext getContext() {
    return context;
  }

  List<Relation> getRelations() {
    return relations;
  }

  int getLocalReferenceCount() {
    return localReferenceCount;
  }

  /** Returns how many names within this scope have denoted a table of an enclosing one. */
  int getOuterReferenceCount() {
    return outerReferenceCount;
  }

  /** Returns how many of those names have no {@link Correlation} that supplies their values. */
  int getUncapturedReferenceCount() {
    return uncapturedReferenceCount;
  }

  /** Returns a slot for each enclosing subplan, whose value differs between its runs. */
  List<Expression> listRunSlots() {
    List<Expression> slots = new ArrayList<>();
    for (Scope scope = this; scope != null; scope = scope.parent) {
      if (scope.correlation != null) {
        slots.add(scope.correlation.getOrCreateRunSlot());
      }
    }
    return slots;
  }

  List<NamedWindowContext> getWindows() {
    return windows;
  }

  void setWindows(List<NamedWindowContext> windows) {
    this.windows = windows;
  }

  /** From now on no column is known not to be NULL, since a grouping set may omit it. */
  void markGroupingSets() {
    hasGroupingSets = true;
    subqueriesByText.clear();
  }

  void add(Relation relation, ParserRuleContext node) {
    if (relations.stream().anyMatch(other -> other.getAlias().equals(relation.getAlias()))) {
      throw SqlException.createInvalid(
          SqlState.DUPLICATE_ALIAS,
          node,
          "the table name "
              + SqlValues.quote(relation.getAlias())
              + " is specified more than once");
    }
    relations.add(relation);
    joinColumns.addAll(listColumns(relation));
    subqueriesByText.clear();
  }

  /** Records a comma of FROM, which binds weaker than JOIN. */
  void startJoinTree() {
    earlierRelations.clear();
    earlierRelations.addAll(relations);
    earlierColumns.addAll(joinColumns);
    joinColumns.clear();
  }

  /** Replaces the two sides of each USING column by one column at the start of the join. */
  void mergeColumns(List<Reference> sides, List<Reference> merged) {
    earlierColumns.removeAll(sides);
    joinColumns.removeAll(sides);
    joinColumns.addAll(0, merged);
  }

  /** In ON and USING, a table before a comma has only the names that nothing else has. */
  <T> T analyzeJoinCondition(Supplier<T> analysis) {
    isInJoinCondition = true;
    subqueriesByText.clear();
    T result = analysis.get();
    isInJoinCondition = false;
    subqueriesByText.clear();
    return result;
  }

  /** Returns the columns that {@code *} represents. */
  List<Reference> listColumns() {
    return Stream.concat(earlierColumns.stream(), joinColumns.stream()).toList();
  }

  static List<Reference> listColumns(Relation relation) {
    return relation.getColumns().stream().map(column -> new Reference(relation, column)).toList();
  }

  /** Returns the order in which a sorted derived table gives this scope its rows. */
  List<SortKey> getInputOrder() {
    return inputOrder;
  }

  void setInputOrder(List<SortKey> inputOrder) {
    this.inputOrder = inputOrder;
  }

  /** Replaces subexpressions in the values of this scope's columns from now on. */
  void addReplacements(Map<Expression, Expression> added) {
    replacements.putAll(added);
    subqueriesByText.clear();
  }

  Expression substitute(Expression expression) {
    Expression local =
        replacements.isEmpty() ? expression : Expressions.replace(expression, replacements);
    return parent == null || capturesColumns() ? local : parent.substitute(local);
  }

  private boolean capturesColumns() {
    return correlation != null && correlation.capturesColumns();
  }

  /** Returns whether this scope is evaluated within the same document as a visible relation. */
  boolean sharesDocument(Relation relation) {
    return relations.contains(relation)
        || (!capturesColumns() && getParent().sharesDocument(relation));
  }

  /** Returns how this scope reads a column of a visible relation. */
  Expression readValue(Relation relation, OutputColumn.Scalar column) {
    Scope scope = this;
    while (!scope.relations.contains(relation)) {
      if (scope.correlation != null && scope.capturesColumns()) {
        return scope.correlation.capture(scope.getParent().readValue(relation, column));
      }
      scope = scope.getParent();
    }
    Expression value = substitute(relation.getValue(column));
    return scope.hasGroupingSets
        ? GroupingSets.hideDefinition(value, scope.getColumnNumber(new Reference(relation, column)))
        : value;
  }

  private int getColumnNumber(Reference reference) {
    return columnNumbers.computeIfAbsent(reference, _ -> columnNumbers.size());
  }

  /**
   * Gives equal subqueries equal variables, so that GROUP BY and ORDER BY can match one with the
   * select list.
   */
  Expression memoizeSubquery(ParserRuleContext node, Supplier<Expression> analysis) {
    String text = Syntax.getSourceText(node);
    Expression known = subqueriesByText.get(text);
    if (known != null) {
      localReferenceCount++;
      context.countCopies(known, 1, node);
      return known;
    }
    Expression result = analysis.get();
    subqueriesByText.put(text, result);
    return result;
  }

  /** Drops the memoized subqueries, which may refer to a relation that is now padded. */
  void clearSubqueries() {
    subqueriesByText.clear();
  }

  /** Analyzes the table that WITH gives the name, or returns null if there is none. */
  @Nullable QueryBlock findCommonTable(String name) {
    Supplier<QueryBlock> analysis = commonTables.get(name);
    return analysis != null ? analysis.get() : parent == null ? null : parent.findCommonTable(name);
  }

  @Nullable Relation findRelation(String alias) {
    return getVisibleRelations()
        .filter(relation -> relation.getAlias().equals(alias))
        .findFirst()
        .orElse(null);
  }

  /** Returns the table that a qualifier such as {@code d.} or {@code public.d.} names. */
  Relation getRelation(QualifierContext qualifier) {
    List<IdentifierContext> names = qualifier.identifier();
    Syntax.checkSchema(names.subList(0, names.size() - 1));
    String alias = Syntax.getName(names.getLast());
    Relation relation = findRelation(alias);
    if (relation == null) {
      throw SqlException.createInvalid(
          SqlState.UNDEFINED_TABLE,
          names.getLast(),
          "the table "
              + SqlValues.quote(alias)
              + " is not in the FROM clause"
              + Suggestions.suggestName(
                  alias, getVisibleRelations().map(Relation::getAlias).toList()));
    }
    countReference(relation);
    return relation;
  }

  boolean hasColumn(String name) {
    return listColumnNames(relations.stream()).contains(name);
  }

  /** Returns null if no table has the column. */
  @Nullable Reference findColumn(ColumnContext node) {
    Relation qualifier = node.qualifier() == null ? null : getRelation(node.qualifier());
    Reference reference = findInScopes(qualifier, node, false);
    reference = reference != null ? reference : findInScopes(qualifier, node, true);
    if (reference != null) {
      countReference(reference.relation());
    }
    return reference;
  }

  private @Nullable Reference findInScopes(
      @Nullable Relation qualifier, ColumnContext node, boolean seesPastComma) {
    Reference reference =
        findLocalColumn(qualifier, Syntax.getName(node.name), node, seesPastComma);
    return reference != null || parent == null
        ? reference
        : parent.findInScopes(qualifier, node, seesPastComma);
  }

  SqlException createColumnError(ColumnContext node) {
    String name = Syntax.getName(node.name);
    if (node.qualifier() == null && findRelation(name) != null) {
      return SqlException.createUnsupported(node, "a table as a value");
    }
    return createColumnError(
        node,
        name,
        node.qualifier() == null
            ? getVisibleRelations()
            : Stream.of(getRelation(node.qualifier())));
  }

  /** Resolves a column of the given relation or, if that is null, of any in this scope. */
  Reference resolveLocal(@Nullable Relation relation, IdentifierContext node) {
    Reference reference = findLocalColumn(relation, Syntax.getName(node), node, false);
    reference =
        reference != null ? reference : findLocalColumn(relation, Syntax.getName(node), node, true);
    if (reference == null) {
      throw createColumnError(
          node, Syntax.getName(node), relation == null ? relations.stream() : Stream.of(relation));
    }
    return reference;
  }

  /** Returns the relation whose identity column the expression is, or null for anything else. */
  @Nullable Relation findIdentityRelation(ParserRuleContext expression) {
    Reference reference =
        Syntax.unwrap(expression) instanceof ColumnContext column ? findColumn(column) : null;
    return reference != null && reference.isIdentity() && sharesDocument(reference.relation())
        ? reference.relation()
        : null;
  }

  Expression toExpression(Reference reference, ParserRuleContext node) {
    if (!(reference.column() instanceof OutputColumn.Scalar column)) {
      throw SqlException.createUnsupported(
          node,
          "the collection "
              + reference.column().name()
              + " as an operand; use EXISTS or an aggregate over it");
    }
    Expression value = readValue(reference.relation(), column);
    if (!(value instanceof Expression.Leaf)) {
      context.countCopies(value, 1, node);
    }
    return value;
  }

  static SqlException createForbiddenError(ParserRuleContext node, String name) {
    return new SqlException(
        ErrorCode.FORBIDDEN, node.getStart(), "the access policy hides " + SqlValues.quote(name));
  }

  private static SqlException createColumnError(
      ParserRuleContext node, String name, Stream<Relation> candidates) {
    return SqlException.createInvalid(
        SqlState.UNDEFINED_COLUMN,
        node,
        "the column "
            + SqlValues.quote(node.getText())
            + " does not exist"
            + Suggestions.suggestName(name, listColumnNames(candidates)));
  }

  private static List<String> listColumnNames(Stream<Relation> relations) {
    return relations
        .flatMap(relation -> relation.getColumns().stream())
        .map(OutputColumn::name)
        .toList();
  }

  /** Returns whether a correlation supplies the relation's values to this scope. */
  @CanIgnoreReturnValue
  private boolean countReference(Relation relation) {
    if (relations.contains(relation)) {
      localReferenceCount++;
      return false;
    }
    outerReferenceCount++;
    boolean isCaptured = getParent().countReference(relation) || capturesColumns();
    uncapturedReferenceCount += isCaptured ? 0 : 1;
    return isCaptured;
  }

  private @Nullable Reference findLocalColumn(
      @Nullable Relation qualifier, String name, ParserRuleContext node, boolean seesPastComma) {
    boolean seesAll = qualifier != null || seesPastComma || !isInJoinCondition;
    List<Reference> candidates =
        qualifier == null && seesAll ? listColumns() : qualifier == null ? joinColumns : List.of();
    for (Relation relation : relations) {
      if (qualifier == null ? !seesAll && isPastComma(relation) : !qualifier.equals(relation)) {
        continue;
      }
      if (relation.isHidden(name)) {
        throw createForbiddenError(node, name);
      }
      if (qualifier != null) {
        candidates = listColumns(relation);
      }
    }
    List<Reference> matches =
        candidates.stream().filter(reference -> reference.column().name().equals(name)).toList();
    if (matches.isEmpty() && qualifier == null) {
      matches =
          candidates.stream()
              .filter(reference -> reference.relation().isFunctionNamed(name))
              .toList();
    }
    if (matches.size() > 1) {
      throw SqlException.createInvalid(
          SqlState.AMBIGUOUS_COLUMN,
          node,
          "the column %s is ambiguous: both %s and %s have it"
              .formatted(
                  SqlValues.quote(name),
                  matches.get(0).relation().getAlias(),
                  matches.get(1).relation().getAlias()));
    }
    return matches.isEmpty() ? null : matches.getFirst();
  }

  private boolean isPastComma(Relation relation) {
    return isInJoinCondition && earlierRelations.contains(relation);
  }

  private Stream<Relation> getVisibleRelations() {
    List<Relation> visible = new ArrayList<>();
    List<Relation> pastComma = new ArrayList<>();
    for (Scope scope = this; scope != null; scope = scope.parent) {
      for (Relation relation : scope.relations) {
        (scope.isPastComma(relation) ? pastComma : visible).add(relation);
      }
    }
    return Stream.concat(visible.stream(), pastComma.stream());
  }
}
