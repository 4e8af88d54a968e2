package io.docfed.model.expression;

import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import java.util.List;
import java.util.Locale;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Renders expressions as SQL, for plans. */
public final class ExpressionFormatter {
  private static final int MAX_LIST_SIZE = 20;
  private static final int MAX_TEXT_LENGTH = 200;

  private final String identityName;
  private final IntFunction<String> parameterFormatter;

  /** The function returns the text of the parameter with a given index. */
  public ExpressionFormatter(Schema schema, IntFunction<String> parameterFormatter) {
    this.identityName = schema.identityName();
    this.parameterFormatter = parameterFormatter;
  }

  /** Renders the expression with the parameters' SQL values as literals. */
  public static String format(Expression expression, Schema schema, @Nullable Object[] parameters) {
    return new ExpressionFormatter(schema, index -> formatValue(parameters[index]))
        .format(expression);
  }

  /** Abbreviates a long text, because a plan repeats a value for each of its uses. */
  public static String formatValue(@Nullable Object value) {
    return SqlValues.formatLiteral(
        value instanceof String text && text.length() > MAX_TEXT_LENGTH
            ? text.substring(0, text.offsetByCodePoints(MAX_TEXT_LENGTH + 1, -1)) + "..."
            : value);
  }

  public String format(Expression expression) {
    return switch (expression) {
      case Expression.Literal literal -> formatValue(literal.value());
      case Expression.Parameter parameter -> parameterFormatter.apply(parameter.index());
      case Expression.Identity _ -> identityName;
      case Expression.HeaderField(Field field) -> field.name();
      case Expression.ItemField(Variable variable, Field field) ->
          variable.collection().name() + "." + field.name();
      case Expression.And and -> joinOperands(and.children(), " AND ");
      case Expression.Or or -> joinOperands(or.children(), " OR ");
      case Expression.Not not -> "NOT " + formatOperand(not.operand());
      case Expression.Comparison comparison ->
          joinOperands(comparison.children(), " " + comparison.operator().getSymbol() + " ");
      case Expression.InList list ->
          formatOperand(list.operand()) + " IN (" + formatList(list.values()) + ")";
      case Expression.Like like ->
          joinOperands(like.children(), like.ignoreCase() ? " ILIKE " : " LIKE ");
      case Expression.IsNull test -> formatOperand(test.operand()) + " IS NULL";
      case Expression.Exists exists ->
          "EXISTS " + formatSubquery("1", exists.variable(), exists.condition());
      case Expression.ItemAggregate aggregate ->
          formatSubquery(
              formatAggregate(aggregate.function(), aggregate.distinct(), aggregate.argument()),
              aggregate.variable(),
              aggregate.condition());
      case Expression.Call call -> formatCall(call);
    };
  }

  public String formatAggregate(AggregateFunction function, boolean distinct, Expression argument) {
    return function.name().toLowerCase(Locale.ROOT)
        + (distinct ? "(DISTINCT " : "(")
        + (argument.equals(Expression.TRUE) ? "*" : format(argument))
        + ")";
  }

  public String formatList(List<? extends Expression> expressions) {
    int omittedCount = expressions.size() - MAX_LIST_SIZE;
    return expressions.stream()
        .limit(MAX_LIST_SIZE)
        .map(this::format)
        .collect(
            Collectors.joining(", ", "", omittedCount > 0 ? ", " + omittedCount + " more" : ""));
  }

  private String formatSubquery(String selectItem, Variable variable, Expression condition) {
    String where = condition.equals(Expression.TRUE) ? "" : " WHERE " + format(condition);
    return "(SELECT " + selectItem + " FROM " + variable.collection().name() + where + ")";
  }

  private String formatCall(Expression.Call call) {
    List<Expression> arguments = call.children();
    return switch (call.function()) {
      case ADD -> joinOperands(arguments, " + ");
      case SUBTRACT -> joinOperands(arguments, " - ");
      case MULTIPLY -> joinOperands(arguments, " * ");
      case DIVIDE -> joinOperands(arguments, " / ");
      case MODULO -> joinOperands(arguments, " % ");
      case CONCATENATE -> joinOperands(arguments, " || ");
      case ADD_INTERVAL -> "(" + joinOperands(arguments.subList(0, 2), " + ") + ")";
      case MATCH_REGEX ->
          "("
              + joinOperands(
                  arguments.subList(0, 2),
                  arguments.getLast().equals(Expression.TRUE) ? " ~* " : " ~ ")
              + ")";
      case ROW -> "(" + formatList(arguments.subList(1, arguments.size())) + ")";
      case DEFER_ERROR -> format(arguments.getFirst());
      case NEGATE -> "-(" + format(arguments.getFirst()) + ")";
      case CAST -> "CAST(" + format(arguments.getFirst()) + " AS " + call.type() + ")";
      case CASE -> {
        StringBuilder text = new StringBuilder("CASE");
        for (int i = 0; i + 1 < arguments.size(); i += 2) {
          text.append(" WHEN ").append(format(arguments.get(i)));
          text.append(" THEN ").append(format(arguments.get(i + 1)));
        }
        yield text + " ELSE " + format(arguments.getLast()) + " END";
      }
      default ->
          call.function().name().toLowerCase(Locale.ROOT) + "(" + formatList(arguments) + ")";
    };
  }

  private String joinOperands(List<Expression> operands, String operator) {
    boolean isConnective = operator.equals(" AND ") || operator.equals(" OR ");
    return operands.stream()
        .map(
            operand ->
                isConnective
                        && !(operand instanceof Expression.And || operand instanceof Expression.Or)
                    ? format(operand)
                    : formatOperand(operand))
        .collect(Collectors.joining(operator));
  }

  private String formatOperand(Expression operand) {
    boolean isInfix =
        switch (operand) {
          case Expression.Exists _ -> false;
          case Expression.Condition _ -> true;
          case Expression.Call call ->
              switch (call.function()) {
                case ADD, SUBTRACT, MULTIPLY, DIVIDE, MODULO, CONCATENATE -> true;
                default -> false;
              };
          default -> false;
        };
    return isInfix ? "(" + format(operand) + ")" : format(operand);
  }
}
