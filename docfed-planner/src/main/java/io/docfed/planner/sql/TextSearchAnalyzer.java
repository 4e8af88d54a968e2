package io.docfed.planner.sql;

import com.google.common.collect.Sets;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Call;
import io.docfed.model.expression.Expression.Literal;
import io.docfed.model.expression.ScalarFunction;
import io.docfed.model.schema.DataType;
import io.docfed.planner.logical.Predicates;
import io.docfed.planner.sql.grammar.SqlParser.BinaryContext;
import io.docfed.planner.sql.grammar.SqlParser.CallContext;
import io.docfed.planner.sql.grammar.SqlParser.PostfixCastContext;
import io.docfed.planner.sql.grammar.SqlParser.ValueContext;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;

/** Types the operators of word search and fuzzy search. */
final class TextSearchAnalyzer {
  private static final String VECTOR_FUNCTION = "to_tsvector";
  private static final Set<String> QUERY_FUNCTIONS =
      Set.of("websearch_to_tsquery", "plainto_tsquery", "phraseto_tsquery");
  static final Set<String> FUNCTION_NAMES =
      Sets.union(Set.of(VECTOR_FUNCTION), QUERY_FUNCTIONS).immutableCopy();

  /** The default of pg_trgm.similarity_threshold. */
  private static final Expression SIMILARITY_THRESHOLD = new Literal(0.3, DataType.DOUBLE);

  private TextSearchAnalyzer() {}

  /** Analyzes the operator {@code @@}. */
  static Expression analyzeMatch(ExpressionAnalyzer analyzer, BinaryContext node) {
    CallArguments vector = findCall(analyzer, node, Set.of(VECTOR_FUNCTION));
    CallArguments query = findCall(analyzer, node, QUERY_FUNCTIONS);
    return new Call(
        ScalarFunction.MATCH_WORDS,
        List.of(
            analyzeText(vector),
            analyzeText(query),
            new Literal(query.getName(), DataType.VARCHAR)),
        DataType.BOOLEAN);
  }

  /** Analyzes the operator % of two texts. */
  static Expression analyzeSimilarityTest(
      TypeRules types, Expression left, Expression right, ParserRuleContext node) {
    List<Expression> texts =
        Stream.of(left, right)
            .map(text -> types.convert(text, DataType.VARCHAR, "each operand of % with text", node))
            .toList();
    return Predicates.create(
        ">=", new Call(ScalarFunction.SIMILARITY, texts, DataType.REAL), SIMILARITY_THRESHOLD);
  }

  private static CallArguments findCall(
      ExpressionAnalyzer analyzer, BinaryContext node, Set<String> names) {
    for (ValueContext operand : node.value()) {
      // The last test excludes every clause but the arguments and their commas.
      if (Syntax.unwrap(operand) instanceof CallContext call
          && names.contains(Syntax.getName(call.functionName()))
          && call.arguments() != null
          && call.getChild(call.getChildCount() - 2).equals(call.arguments())
          && call.arguments().getChildCount() == 3
          && call.arguments().FROM() == null) {
        Syntax.checkCatalogSchema(call.qualifier());
        return new CallArguments(analyzer, call);
      }
    }
    throw createFormError(node);
  }

  private static Expression analyzeText(CallArguments arguments) {
    ParserRuleContext configuration = Syntax.unwrap(arguments.getNodes().getFirst());
    if (configuration instanceof PostfixCastContext cast
        && Syntax.getName(cast.type().name).equals("regconfig")) {
      configuration = cast.value();
    }
    if (!Set.of("'simple'", "'pg_catalog.simple'").contains(configuration.getText())) {
      throw createFormError(configuration);
    }
    return arguments.convert(1, DataType.VARCHAR);
  }

  /** A vector and a query exist only as the operands of their match. */
  static SqlException createFormError(ParserRuleContext node) {
    return SqlException.createUnsupported(
        node,
        "text search other than to_tsvector('simple', text) @@ websearch_to_tsquery('simple', query), or the same with plainto_tsquery or phraseto_tsquery");
  }
}
