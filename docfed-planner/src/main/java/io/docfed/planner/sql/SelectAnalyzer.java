package io.docfed.planner.sql;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import io.docfed.model.SqlState;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Call;
import io.docfed.model.expression.Expression.Literal;
import io.docfed.model.expression.Expression.Parameter;
import io.docfed.model.expression.ScalarFunction;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.schema.DataType;
import io.docfed.planner.logical.DocumentGrouping;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.Grouping;
import io.docfed.planner.logical.OutputColumn;
import io.docfed.planner.logical.QueryBlock;
import io.docfed.planner.logical.SortKey;
import io.docfed.planner.logical.WindowCall;
import io.docfed.planner.sql.grammar.SqlParser.AllColumnsContext;
import io.docfed.planner.sql.grammar.SqlParser.ColumnContext;
import io.docfed.planner.sql.grammar.SqlParser.ExpressionContext;
import io.docfed.planner.sql.grammar.SqlParser.LimitContext;
import io.docfed.planner.sql.grammar.SqlParser.QualifierContext;
import io.docfed.planner.sql.grammar.SqlParser.QueryTailContext;
import io.docfed.planner.sql.grammar.SqlParser.RowContext;
import io.docfed.planner.sql.grammar.SqlParser.SelectContext;
import io.docfed.planner.sql.grammar.SqlParser.SelectItemContext;
import io.docfed.planner.sql.grammar.SqlParser.SingleColumnContext;
import io.docfed.planner.sql.grammar.SqlParser.SortItemContext;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/**
 * Analyzes the clauses of one SELECT. An uncorrelated one then becomes a {@link QueryBlock}, and
 * {@link CorrelatedSubquery} reads the clauses of any other. For one use.
 */
final class SelectAnalyzer {
  private final AnalysisContext context;
  private final Scope scope;
  private final FromClause from;
  private final ParserRuleContext node;
  private final GroupingBuilder groupBy;
  private final ExpressionAnalyzer analyzer;
  private final List<OutputColumn> columns = new ArrayList<>();
  private final List<ParserRuleContext> columnNodes = new ArrayList<>();
  private final List<SortKey> sortKeys = new ArrayList<>();
  private final List<ParserRuleContext> sortNodes = new ArrayList<>();
  private final List<Grouping> groupings = new ArrayList<>();
  private final Map<Expression, Expression> constantsByColumn = new LinkedHashMap<>();
  private Expression having = Expression.TRUE;
  private @Nullable ParserRuleContext havingNode;
  private Expression limit = QueryBlock.NO_ROW_COUNT;
  private Expression offset = QueryBlock.NO_ROW_COUNT;
  private boolean isDocument;
  private boolean isDistinct;
  private boolean hasGroupBy;
  private @Nullable GroupingSets groupingSets;

  /** With DISTINCT ON, the number of a row among those with its keys. */
  private @Nullable Expression distinctRank;

  /** The relation whose collections are columns, if one's are. */
  private @Nullable Relation shownRelation;

  /** Whether a clause has a construct that cannot be evaluated within an enclosing document. */
  private boolean needsOperators;

  /** Whether the columns stay as they are, because each row's document is fetched last. */
  private boolean keepsColumns;

  /** How the latest stage provides the identity, or null if it does not. */
  private @Nullable Expression identity;

  private SelectAnalyzer(Scope scope, FromClause from, ParserRuleContext node) {
    this.context = scope.getContext();
    this.scope = scope;
    this.from = from;
    this.node = node;
    this.groupBy = new GroupingBuilder(context);
    this.analyzer = new ExpressionAnalyzer(scope, (call, _) -> groupBy.addAggregate(call));
  }

  /** The tail gives ORDER BY, LIMIT and OFFSET. */
  static SelectAnalyzer create(
      Scope enclosing, SelectContext select, @Nullable QueryTailContext tail) {
    Scope scope = enclosing.createChild();
    boolean isProjection =
        select.where == null
            && select.groupBy.isEmpty()
            && select.having == null
            && select.DISTINCT() == null
            && keepsOrder(tail)
            && select.selectItem().stream().noneMatch(AggregateAnalyzer::combinesRows);
    int callCount = scope.getContext().getOperatorCalls().getCallCount();
    SelectAnalyzer result =
        new SelectAnalyzer(scope, new FromClause(scope, select, isProjection), select);
    result.analyzeClauses(select, tail);
    result.needsOperators |= scope.getContext().getOperatorCalls().getCallCount() > callCount;
    return result;
  }

  /** Analyzes {@code SELECT * FROM block} with the tail. */
  static SelectAnalyzer wrap(
      Scope enclosing, QueryBlock block, @Nullable QueryTailContext tail, ParserRuleContext node) {
    Scope scope = enclosing.createChild();
    FromClause from = new FromClause(scope, block, tail != null && keepsOrder(tail), node);
    SelectAnalyzer result = new SelectAnalyzer(scope, from, node);
    result.addAllColumns(null, true, node);
    result.analyzeTail(tail);
    return result;
  }

  static SqlException createUngroupedError(ParserRuleContext node) {
    return SqlException.createInvalid(
        SqlState.GROUPING_ERROR,
        node,
        SqlValues.quote(Syntax.getSourceText(node))
            + " reads a column that must appear in GROUP BY or in an aggregate");
  }

  /** The analyzed clauses, in which each aggregate is a slot of the grouping. */
  record Clauses(
      Scope scope,
      FromClause from,
      @Nullable Grouping grouping,
      boolean isDistinct,
      boolean needsOperators,
      QueryBlock.Output output) {}

  Clauses getClauses() {
    return new Clauses(
        scope,
        from,
        isGrouped() ? groupBy.build(having, null) : null,
        isDistinct,
        needsOperators,
        new QueryBlock.Output(columns, isDocument, sortKeys, limit, offset));
  }

  QueryBlock toDistinctBlock() {
    isDistinct = true;
    return toBlock(false);
  }

  /** The outermost query's whole documents are planned as such, and not as their columns. */
  QueryBlock toBlock(boolean isOutermost) {
    from.getLinks().check(false);
    QueryBlock input = from.toBlock();
    identity = from.isJoinTree() ? selectIdentity() : input.identity();
    keepsColumns = isDocument && isOutermost;
    groupings.addAll(input.groupings());
    QueryBlock.Source source = isGrouped() ? addGrouping(input) : input.source();
    if (isDistinct) {
      addDistinct();
    }
    if (identity == null && columns.stream().anyMatch(OutputColumn.Items.class::isInstance)) {
      throw SqlException.createUnsupported(
          node,
          "a collection in a grouped or DISTINCT row without "
              + context.getSchema().identityName());
    }
    QueryBlock.Output inner = input.output();
    boolean keepsInnerOrder = sortKeys.isEmpty() && !isGrouped() && !isDistinct;
    QueryBlock block =
        new QueryBlock(
            source,
            List.copyOf(groupings),
            identity,
            new QueryBlock.Output(
                keepsColumns ? List.of() : List.copyOf(columns),
                isDocument,
                keepsInnerOrder ? inner.sortKeys() : List.copyOf(sortKeys),
                input.hasLimit()
                    ? new Call(ScalarFunction.LEAST, List.of(inner.limit(), limit), DataType.BIGINT)
                    : limit,
                input.hasLimit() ? inner.offset() : offset));
    if (groupBy.hasKeyThatReadsAggregate()) {
      block = inlineGrouping(block);
    }
    OperatorPlacer placer = new OperatorPlacer(context);
    block =
        distinctRank == null ? placer.placeAll(block) : placer.keepFirstRows(block, distinctRank);
    return keepsColumns
        ? block.withColumns(Relation.createStored("", null, context.getAccess()).getColumns(), true)
        : block;
  }

  /**
   * Returns the identity that gives a join its order: that of the shown document, or else the first
   * one in ORDER BY or the select list.
   */
  private @Nullable Expression selectIdentity() {
    if (shownRelation != null) {
      return shownRelation.findIdentity();
    }
    List<@Nullable Expression> identities =
        scope.getRelations().stream()
            .filter(relation -> !relation.isPadded())
            .<@Nullable Expression>map(Relation::findIdentity)
            .toList();
    return Stream.concat(
            sortKeys.stream().map(SortKey::expression), OutputColumn.listValues(columns).stream())
        .filter(identities::contains)
        .findFirst()
        .orElse(null);
  }

  /** An aggregate within a correlated subquery must be computed from the document's items. */
  private QueryBlock inlineGrouping(QueryBlock block) {
    QueryBlock inlined = DocumentGrouping.inline(block);
    if (inlined.groupings().size() == block.groupings().size() || needsOperators) {
      throw context.requireJoinOperators(node);
    }
    return inlined;
  }

  static boolean keepsOrder(@Nullable QueryTailContext tail) {
    return tail == null || (tail.sortItem().isEmpty() && tail.offset() == null);
  }

  private boolean isGrouped() {
    return hasGroupBy || !groupBy.isEmpty() || havingNode != null;
  }

  private void analyzeClauses(SelectContext select, @Nullable QueryTailContext tail) {
    isDistinct = select.DISTINCT() != null && select.distinctOn == null;
    hasGroupBy = !select.groupBy.isEmpty();
    scope.setWindows(select.namedWindow());
    boolean hasSetList = select.groupBy.stream().anyMatch(GroupingSets::isSetList);
    if (hasSetList) {
      scope.markGroupingSets();
      needsOperators = true;
    }
    for (SelectItemContext item : select.selectItem()) {
      if (item instanceof SingleColumnContext column) {
        addSingleColumn(column);
      } else {
        addAllColumns(
            ((AllColumnsContext) item).qualifier(), select.selectItem().size() == 1, item);
      }
    }
    if (hasSetList) {
      hideConstantColumns();
    }
    context.addParameterUses(from.getWhereParameterUses());
    havingNode = select.having;
    having = select.having == null ? Expression.TRUE : analyzer.analyzeCondition(select.having);
    WindowAnalyzer.checkRowWise(context, having, "HAVING", select);
    analyzeTail(tail);
    if (select.distinctOn != null) {
      distinctRank = analyzeDistinctOn(select.distinctOn);
    }
    AnalysisContext.checkKeyCount(select.groupBy.size(), select);
    groupingSets = new GroupingSets(context, select.groupBy, this::addGroupKey);
    // A window sees a derived table's order only if that table is a leaf of its own.
    if (!from.isJoinTree()
        && !scope.getInputOrder().isEmpty()
        && (distinctRank != null
            || OutputColumn.listValues(columns).stream()
                .anyMatch(
                    value ->
                        context
                            .getOperatorCalls()
                            .contains(value, OperatorCalls.WindowFunction.class)))) {
      throw context.requireJoinOperators(select);
    }
  }

  /** A constant column may be a key that a set omits. Its negative number is no input column's. */
  private void hideConstantColumns() {
    for (int i = 0; i < columns.size(); i++) {
      if (columns.get(i) instanceof OutputColumn.Scalar(String name, Literal value)) {
        Expression hidden = GroupingSets.hideDefinition(value, -1 - i);
        constantsByColumn.put(hidden, value);
        columns.set(i, new OutputColumn.Scalar(name, hidden));
      }
    }
  }

  private Parameter addGroupKey(ExpressionContext keyNode) {
    Expression key = findOutputReference(keyNode, false);
    if (key == null) {
      Expression value = new ExpressionAnalyzer(scope, null).analyzeTyped(keyNode);
      return groupBy.addKey(
          Iterables.getFirst(Maps.filterValues(constantsByColumn, value::equals).keySet(), value));
    }
    if (Expressions.contains(key, groupBy::isAggregateSlot)) {
      throw SqlException.createInvalid(
          SqlState.GROUPING_ERROR, keyNode, "aggregates are not allowed in GROUP BY");
    }
    WindowAnalyzer.checkNoWindow(context, key, "GROUP BY", keyNode);
    return groupBy.addKey(key);
  }

  private Expression analyzeDistinctOn(RowContext keyList) {
    AnalysisContext.checkKeyCount(keyList.expression().size(), keyList);
    List<Expression> keys =
        keyList.expression().stream().map(this::analyzeSortKey).distinct().toList();
    if (!sortKeys.stream()
        .map(SortKey::expression)
        .distinct()
        .limit(keys.size())
        .allMatch(keys::contains)) {
      throw SqlException.createInvalid(
          SqlState.INVALID_COLUMN_REFERENCE,
          keyList,
          "the keys of DISTINCT ON must be the first keys of ORDER BY");
    }
    List<SortKey> order =
        sortKeys.stream().filter(key -> !keys.contains(key.expression())).toList();
    return context
        .getOperatorCalls()
        .createWindowCall(
            new WindowCall(
                WindowCall.Kind.ROW_NUMBER, null, List.of(), keys, order, WindowCall.Frame.DEFAULT),
            DataType.BIGINT,
            keyList);
  }

  private Expression analyzeSortKey(ExpressionContext keyNode) {
    Expression key = findOutputReference(keyNode, true);
    return key != null ? key : analyzer.analyzeTyped(keyNode);
  }

  private void analyzeTail(@Nullable QueryTailContext tail) {
    if (tail == null) {
      return;
    }
    AnalysisContext.checkKeyCount(tail.sortItem().size(), tail);
    for (SortItemContext item : tail.sortItem()) {
      sortKeys.add(Syntax.createSortKey(analyzeSortKey(item.expression()), item));
      sortNodes.add(item.expression());
    }
    LimitContext clause = tail.limit();
    if (clause != null && clause.ALL() == null) {
      ParserRuleContext count = clause.FETCH() == null ? clause.value() : clause.primary();
      limit = count == null ? new Literal(1L, DataType.BIGINT) : analyzeRowCount(count);
    }
    if (tail.offset() != null) {
      offset = analyzeRowCount(tail.offset().value());
    }
  }

  private void addSingleColumn(SingleColumnContext item) {
    String name = ColumnNames.getColumnName(item);
    Scope.Reference reference =
        Syntax.unwrap(item.expression()) instanceof ColumnContext column
            ? scope.findColumn(column)
            : null;
    addColumn(
        reference != null
            ? createColumn(name, reference, item)
            : new OutputColumn.Scalar(name, analyzer.analyzeTyped(item.expression())),
        item);
  }

  private void addAllColumns(
      @Nullable QualifierContext qualifier, boolean isOnlyItem, ParserRuleContext item) {
    List<Relation> relations =
        qualifier == null ? scope.getRelations() : List.of(scope.getRelation(qualifier));
    if (relations.isEmpty()) {
      throw SqlException.createInvalid(item, "SELECT * needs a FROM clause");
    }
    isDocument =
        isOnlyItem
            && relations.size() == 1
            && relations.getFirst().isDocument()
            && !relations.getFirst().isPadded();
    for (Scope.Reference reference :
        qualifier == null ? scope.listColumns() : Scope.listColumns(relations.getFirst())) {
      addColumn(createColumn(reference.column().name(), reference, item), item);
    }
  }

  private void addColumn(OutputColumn column, ParserRuleContext item) {
    columns.add(column);
    columnNodes.add(item);
    AnalysisContext.checkColumnCount(columns.size(), item);
  }

  private OutputColumn createColumn(
      String name, Scope.Reference reference, ParserRuleContext item) {
    if (!(reference.column() instanceof OutputColumn.Items items)) {
      return new OutputColumn.Scalar(name, scope.toExpression(reference, item));
    }
    // EXISTS (SELECT * ...) never reads its columns.
    Relation relation = reference.relation();
    if (relation.isPadded() && !Syntax.isInExists(node)) {
      throw SqlException.createUnsupported(
          item, "a document or collection from a side that an outer join pads");
    }
    if (!Syntax.isInExists(node)
        && (!scope.sharesDocument(relation)
            || (from.isJoinTree() && shownRelation != null && !shownRelation.equals(relation)))) {
      throw SqlException.createUnsupported(
          item,
          "collections of two different documents in one row; select the fields of one of them");
    }
    shownRelation = relation;
    return new OutputColumn.Items(name, items.collection());
  }

  /** Resolves a position in the select list, or a bare name of an output column. */
  private @Nullable Expression findOutputReference(ExpressionContext key, boolean prefersOutput) {
    List<OutputColumn> matches = List.of();
    ParserRuleContext inner = Syntax.unwrap(key);
    String constant = Syntax.findConstantText(key);
    if (constant != null) {
      Integer position = Ints.tryParse(constant);
      if (position == null || position < 1 || position > columns.size()) {
        throw SqlException.createInvalid(
            SqlState.INVALID_COLUMN_REFERENCE,
            key,
            "a constant key must be a column position in 1.." + columns.size());
      }
      matches = List.of(columns.get(position - 1));
    } else if (inner instanceof ColumnContext column && column.qualifier() == null) {
      String name = Syntax.getName(column.name);
      if (prefersOutput || !scope.hasColumn(name)) {
        matches = columns.stream().filter(output -> output.name().equals(name)).distinct().toList();
      }
    }
    if (matches.size() > 1) {
      throw SqlException.createInvalid(
          SqlState.AMBIGUOUS_COLUMN,
          key,
          "the output column " + SqlValues.quote(key.getText()) + " is ambiguous");
    }
    if (matches.isEmpty()) {
      return null;
    }
    if (!(matches.getFirst() instanceof OutputColumn.Scalar scalar)) {
      throw SqlException.createUnsupported(key, "a collection as a key");
    }
    context.countCopies(scalar.value(), 1, key);
    return scalar.value();
  }

  /** Returns the source of the block, which is another one only for several grouping sets. */
  private QueryBlock.Source addGrouping(QueryBlock input) {
    GroupingSets sets = Objects.requireNonNull(groupingSets);
    if (sets.hasSeveralSets()) {
      groupBy.stopInferringKeys();
      identity = null;
    }
    BiFunction<Expression, ParserRuleContext, Expression> rewriter =
        (expression, item) -> {
          Expression grouped = groupBy.rewrite(expression, from.getJoins(), item);
          return sets.resolveTests(constantsByColumn.getOrDefault(grouped, grouped));
        };
    rewriteOutputs(rewriter);
    distinctRank = distinctRank == null ? null : rewriter.apply(distinctRank, node);
    Grouping grouping =
        groupBy.build(havingNode == null ? having : rewriter.apply(having, havingNode), identity);
    identity = identity == null ? null : groupBy.findKey(identity);
    if (keepsColumns && (identity == null || (from.continuesPipeline() && !from.isJoinTree()))) {
      throw createUngroupedError(columnNodes.getFirst());
    }
    if (sets.hasSeveralSets()) {
      groupings.clear();
      return sets.createSource(input, grouping, node);
    }
    groupings.add(grouping);
    return input.source();
  }

  private void addDistinct() {
    GroupingBuilder distinct = new GroupingBuilder(context);
    Set<Expression> outputs = new HashSet<>(OutputColumn.listValues(columns));
    if (keepsColumns && identity != null) {
      distinct.addKey(identity);
      // A grouping of whole documents has keys that their columns, which are not rewritten, lack.
      groupings.stream()
          .flatMap(grouping -> grouping.keys().stream())
          .filter(key -> outputs.contains(key.expression()))
          .forEach(key -> outputs.add(key.slot()));
    }
    rewriteOutputs(
        (expression, item) -> {
          if (!outputs.contains(expression)) {
            throw SqlException.createInvalid(
                SqlState.INVALID_COLUMN_REFERENCE,
                item,
                "with SELECT DISTINCT, an ORDER BY key must be in the select list");
          }
          return distinct.addKey(expression);
        });
    groupings.add(distinct.build(Expression.TRUE, identity));
    identity = identity == null ? null : distinct.findKey(identity);
  }

  private void rewriteOutputs(BiFunction<Expression, ParserRuleContext, Expression> rewriter) {
    for (int i = 0; i < columns.size() && !keepsColumns; i++) {
      if (columns.get(i) instanceof OutputColumn.Scalar(String name, Expression value)) {
        columns.set(i, new OutputColumn.Scalar(name, rewriter.apply(value, columnNodes.get(i))));
      }
    }
    for (int i = 0; i < sortKeys.size(); i++) {
      ParserRuleContext item = sortNodes.get(i);
      sortKeys.set(i, sortKeys.get(i).mapExpression(key -> rewriter.apply(key, item)));
    }
  }

  private Expression analyzeRowCount(ParserRuleContext item) {
    ExpressionAnalyzer constants = new ExpressionAnalyzer(new Scope(context), null);
    Expression count = constants.getTypes().resolve(constants.analyze(item), DataType.BIGINT, item);
    if (!count.type().isNumeric()) {
      throw SqlException.createInvalid(
          SqlState.DATATYPE_MISMATCH, item, "LIMIT and OFFSET need a number, not " + count.type());
    }
    return constants.getTypes().cast(count, DataType.BIGINT, item);
  }
}
