package io.docfed.server.postgres.catalog;

import static io.docfed.server.postgres.PostgresType.BOOL;
import static io.docfed.server.postgres.PostgresType.INT4;
import static io.docfed.server.postgres.PostgresType.INT8;
import static io.docfed.server.postgres.PostgresType.TEXT;
import static io.docfed.server.postgres.PostgresType.UNKNOWN;

import io.docfed.model.expression.Expression;
import io.docfed.model.expression.ScalarFunction;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.schema.DataType;
import io.docfed.server.postgres.PostgresException;
import io.docfed.server.postgres.PostgresType;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongBinaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The binary operators of catalog queries. Each is null if an operand is. */
final class Operators {
  /** An operator whose operand types are resolved. */
  record Signature(
      PostgresType operandType,
      PostgresType resultType,
      BiFunction<Object, Object, Object> function) {
    @Nullable Object apply(@Nullable Object left, @Nullable Object right) {
      return left == null || right == null ? null : function.apply(left, right);
    }
  }

  private final Compilation compilation;

  Operators(Compilation compilation) {
    this.compilation = compilation;
  }

  Operand compileBinary(String symbol, Operand left, Operand right) {
    if (symbol.equals("||")) {
      return compileConcatenation(left, right);
    }
    Signature signature = resolveSignature(symbol, left.type(), right.type());
    Operand first = compilation.casts.coerce(left, signature.operandType());
    Operand second = compilation.casts.coerce(right, signature.operandType());
    return compilation.createOperand(
        signature.resultType(), () -> signature.apply(first.evaluate(), second.evaluate()));
  }

  /** Compiles {@code left symbol ANY (candidates)}, or ALL. The candidates are a List. */
  Operand compileQuantified(
      String symbol, Operand left, PostgresType candidateType, Operand candidates, boolean isAny) {
    Signature signature = resolveSignature(symbol, left.type(), candidateType);
    PostgresType type = signature.operandType();
    if (signature.resultType() == INT4 || signature.resultType() == INT8) {
      throw Compilation.createInvalid("ANY and ALL need an operator that yields a boolean");
    }
    Operand first = compilation.casts.coerce(left, type);
    return compilation.mapOperand(
        BOOL,
        candidates,
        elements -> {
          Object value = first.evaluate();
          boolean hasUnknown = false;
          for (Object element : Casts.getElements(elements)) {
            Object result =
                signature.apply(
                    value,
                    element != null && candidateType == UNKNOWN
                        ? compilation.casts.convertValue(element, UNKNOWN, type)
                        : element);
            if (result != null && result.equals(isAny)) {
              return isAny;
            }
            hasUnknown |= result == null;
          }
          return hasUnknown ? null : !isAny;
        });
  }

  private Signature resolveSignature(String symbol, PostgresType left, PostgresType right) {
    return switch (symbol) {
      case "=" -> createComparison(left, right, order -> order == 0);
      case "<>", "!=" -> createComparison(left, right, order -> order != 0);
      case "<" -> createComparison(left, right, order -> order < 0);
      case "<=" -> createComparison(left, right, order -> order <= 0);
      case ">" -> createComparison(left, right, order -> order > 0);
      case ">=" -> createComparison(left, right, order -> order >= 0);
      case "+" -> createArithmetic(left, right, Math::addExact);
      case "-" -> createArithmetic(left, right, Math::subtractExact);
      case "*" -> createArithmetic(left, right, Math::multiplyExact);
      case "/" ->
          createArithmetic(
              left,
              right,
              (dividend, divisor) -> Math.divideExact(dividend, checkDivisor(divisor)));
      case "%" ->
          createArithmetic(left, right, (dividend, divisor) -> dividend % checkDivisor(divisor));
      case "&" -> createArithmetic(left, right, (first, second) -> first & second);
      case "|" -> createArithmetic(left, right, (first, second) -> first | second);
      case ">>" ->
          createArithmetic(
              left, right, (bits, count) -> bits >> (count & (left == INT8 ? 63 : 31)));
      case "~~", "~~*", "!~~", "!~~*", "~", "~*", "!~", "!~*" -> createMatch(symbol, left, right);
      default -> {
        PostgresType common = Casts.getCommonType(left, right);
        yield new Signature(
            common,
            UNKNOWN,
            (_, _) -> {
              throw Compilation.createUnsupported("the operator " + SqlValues.quote(symbol));
            });
      }
    };
  }

  private static Signature createComparison(
      PostgresType left, PostgresType right, IntPredicate test) {
    PostgresType common = Casts.getCommonType(left, right);
    return new Signature(
        common == UNKNOWN ? TEXT : common,
        BOOL,
        (first, second) -> test.test(Ordering.compareValues(first, second)));
  }

  private static Signature createArithmetic(
      PostgresType left, PostgresType right, LongBinaryOperator function) {
    PostgresType type =
        Casts.getCommonType(INT4, Casts.getCommonType(left, right)) == INT4 ? INT4 : INT8;
    return new Signature(
        type,
        type,
        (first, second) -> {
          try {
            return Casts.checkRange(function.applyAsLong((Long) first, (Long) second), type);
          } catch (ArithmeticException _) {
            throw Casts.createRangeError(type);
          }
        });
  }

  private static long checkDivisor(long divisor) {
    if (divisor == 0) {
      throw new PostgresException("22012", "division by zero");
    }
    return divisor;
  }

  private Signature createMatch(String symbol, PostgresType left, PostgresType right) {
    boolean ignoresCase = symbol.endsWith("*");
    Function<List<?>, @Nullable Object> matcher =
        symbol.contains("~~")
            ? compilation.createEngineFunction(
                List.of(TEXT, TEXT),
                arguments ->
                    new Expression.Like(arguments.getFirst(), arguments.getLast(), ignoresCase))
            : compilation.createEngineFunction(
                List.of(TEXT, TEXT, BOOL),
                arguments ->
                    new Expression.Call(ScalarFunction.MATCH_REGEX, arguments, DataType.BOOLEAN));
    return new Signature(
        Casts.getCommonType(TEXT, Casts.getCommonType(left, right)),
        BOOL,
        (text, pattern) ->
            Objects.equals(
                matcher.apply(List.of(text, pattern, ignoresCase)), !symbol.startsWith("!")));
  }

  private Operand compileConcatenation(Operand left, Operand right) {
    if (!left.type().isArray() && !right.type().isArray()) {
      Operand first = compilation.casts.cast(left, TEXT);
      Operand second = compilation.casts.cast(right, TEXT);
      return compilation.mapOperand(
          TEXT, first, text -> second.evaluate() instanceof String suffix ? text + suffix : null);
    }
    List<Operand> arrays = compilation.casts.unify(List.of(wrapElement(left), wrapElement(right)));
    return compilation.createOperand(
        arrays.getFirst().type(),
        () -> {
          List<?> parts = Operand.evaluateAll(arrays).stream().filter(Objects::nonNull).toList();
          return parts.isEmpty()
              ? null
              : parts.stream().flatMap(part -> ((List<?>) part).stream()).toList();
        });
  }

  private Operand wrapElement(Operand operand) {
    return operand.type().isArray() || operand.type() == UNKNOWN
        ? operand
        : compilation.createOperand(
            Casts.getArrayType(operand.type()), () -> Operand.evaluateAll(List.of(operand)));
  }

  /** Returns the pattern of LIKE with the backslash as its escape character. */
  static String replaceEscapeCharacter(String pattern, String escape) {
    if (escape.length() > 1) {
      throw Compilation.createInvalid("ESCAPE takes at most one character, not " + escape.length());
    }
    String escaped = escape.isEmpty() ? "(?!)(.)" : Pattern.quote(escape) + "(.?)";
    return Pattern.compile(escaped + "|\\\\", Pattern.DOTALL)
        .matcher(pattern)
        .replaceAll(match -> match.group(1) == null ? "\\\\$0" : "\\\\$1");
  }
}
