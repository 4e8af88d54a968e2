package io.docfed.planner.sql;

import io.docfed.model.SqlState;
import io.docfed.model.expression.Expression;
import io.docfed.model.schema.DataType;
import io.docfed.planner.sql.grammar.SqlParser.CallContext;
import io.docfed.planner.sql.grammar.SqlParser.ExpressionContext;
import java.util.List;

/** The arguments of one function call. Each must be analyzed at most once. */
record CallArguments(ExpressionAnalyzer analyzer, CallContext call) {
  String getName() {
    return Syntax.getName(call.functionName());
  }

  List<ExpressionContext> getNodes() {
    return call.arguments() == null ? List.of() : call.arguments().expression();
  }

  int size() {
    return getNodes().size();
  }

  boolean hasToken(int tokenType) {
    return call.arguments() != null && call.arguments().getToken(tokenType, 0) != null;
  }

  /** The result may be untyped. */
  Expression analyze(int index) {
    return analyzer.analyze(getNodes().get(index));
  }

  /** Returns the argument with its own type or, if it is untyped, with the given one. */
  Expression resolve(int index, DataType defaultType) {
    return analyzer.getTypes().resolve(analyze(index), defaultType, getNodes().get(index));
  }

  Expression convert(int index, DataType type) {
    return convert(index, analyze(index), type);
  }

  /** Converts an argument that is already analyzed. */
  Expression convert(int index, Expression value, DataType type) {
    String usage = "argument " + (index + 1) + " of " + getName();
    return analyzer.getTypes().convert(value, type, usage, getNodes().get(index));
  }

  /** An untyped argument is DOUBLE, which is PostgreSQL's preferred numeric type. */
  Expression analyzeNumber(int index) {
    return checkNumber(resolve(index, DataType.DOUBLE));
  }

  Expression checkNumber(Expression value) {
    if (!value.type().isNumeric()) {
      throw SqlException.createInvalid(
          SqlState.UNDEFINED_FUNCTION, call, getName() + " needs a number, not " + value.type());
    }
    return value;
  }

  void checkCount(int minimum, int maximum) {
    if (size() < minimum || size() > maximum) {
      String expected =
          minimum == maximum
              ? "" + minimum
              : maximum == Integer.MAX_VALUE
                  ? "at least " + minimum
                  : minimum + (maximum == minimum + 1 ? " or " : " to ") + maximum;
      throw SqlException.createInvalid(
          SqlState.UNDEFINED_FUNCTION,
          call,
          getName() + " takes " + expected + " argument(s), not " + size());
    }
  }
}
