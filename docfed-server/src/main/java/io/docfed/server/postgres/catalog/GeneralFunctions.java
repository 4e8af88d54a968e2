package io.docfed.server.postgres.catalog;

import static io.docfed.server.postgres.PostgresType.INT4;
import static io.docfed.server.postgres.PostgresType.TEXT;
import static io.docfed.server.postgres.PostgresType.TEXT_ARRAY;
import static io.docfed.server.postgres.PostgresType.UNKNOWN;

import com.google.common.base.Splitter;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.ScalarFunction;
import io.docfed.server.postgres.PostgresType;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The functions of text, arrays and null that catalog queries use. */
final class GeneralFunctions {
  private final Compilation compilation;
  private final Casts casts;

  GeneralFunctions(Compilation compilation) {
    this.compilation = compilation;
    casts = compilation.casts;
  }

  @Nullable Operand compileIfKnown(String name, List<Operand> arguments) {
    if (name.equals("coalesce") && !arguments.isEmpty()) {
      List<Operand> choices = casts.unify(arguments);
      return compilation.createOperand(
          choices.getFirst().type(),
          () ->
              choices.stream()
                  .map(Operand::evaluate)
                  .filter(Objects::nonNull)
                  .findFirst()
                  .orElse(null));
    }
    String signature = name + "/" + arguments.size();
    return switch (signature) {
      case "nullif/2" -> {
        List<Operand> pair = casts.unify(arguments);
        yield compilation.mapOperand(
            pair.getFirst().type(),
            pair.getFirst(),
            value -> value.equals(pair.getLast().evaluate()) ? null : value);
      }
      case "lower/1" -> callEngine(ScalarFunction.LOWER, TEXT, arguments, List.of(TEXT));
      case "upper/1" -> callEngine(ScalarFunction.UPPER, TEXT, arguments, List.of(TEXT));
      case "length/1", "char_length/1" ->
          callEngine(ScalarFunction.LENGTH, INT4, arguments, List.of(TEXT));
      // With a text argument, substring takes a regular expression.
      case "substring/2", "substring/3", "substr/2", "substr/3" ->
          Casts.isInteger(arguments.get(1).type())
              ? callEngine(ScalarFunction.SUBSTRING, TEXT, arguments, List.of(TEXT, INT4, INT4))
              : null;
      case "replace/3" ->
          callEngine(ScalarFunction.REPLACE, TEXT, arguments, List.of(TEXT, TEXT, TEXT));
      case "trim/1", "btrim/1", "btrim/2" ->
          callEngine(ScalarFunction.TRIM, TEXT, arguments, List.of(TEXT, TEXT));
      case "string_to_array/2" -> {
        Operand separator = casts.coerce(arguments.getLast(), TEXT);
        yield compilation.mapOperand(
            TEXT_ARRAY,
            casts.coerce(arguments.getFirst(), TEXT),
            text -> splitText((String) text, (String) separator.evaluate()));
      }
      case "strpos/2" -> callEngine(ScalarFunction.STRPOS, INT4, arguments, List.of(TEXT, TEXT));
      case "split_part/3" ->
          callEngine(ScalarFunction.SPLIT_PART, TEXT, arguments, List.of(TEXT, TEXT, INT4));
      case "array_length/2", "array_upper/2", "array_lower/2" ->
          compilation.createStrictCall(
              INT4,
              arguments,
              List.of(UNKNOWN, INT4),
              values -> {
                long size = Casts.getElements(values.getFirst()).size();
                return size == 0 || !values.getLast().equals(1L)
                    ? null
                    : (Object) (signature.equals("array_lower/2") ? 1L : size);
              });
      case "array_to_string/2" ->
          compilation.createStrictCall(TEXT, arguments, List.of(UNKNOWN, TEXT), this::joinElements);
      default -> null;
    };
  }

  private Operand callEngine(
      ScalarFunction function,
      PostgresType resultType,
      List<Operand> arguments,
      List<PostgresType> parameterTypes) {
    return compilation.createStrictCall(
        resultType,
        arguments,
        parameterTypes,
        compilation.createEngineFunction(
            parameterTypes.subList(0, arguments.size()),
            operands -> new Expression.Call(function, operands, resultType.getDataType())));
  }

  private List<String> splitText(String text, @Nullable String separator) {
    if (separator == null) {
      return text.codePoints().mapToObj(Character::toString).toList();
    }
    compilation.countSteps((long) text.length() * separator.length());
    if (text.isEmpty()) {
      return List.of();
    }
    return separator.isEmpty() ? List.of(text) : Splitter.on(separator).splitToList(text);
  }

  private String joinElements(List<?> arguments) {
    List<?> elements = Casts.getElements(arguments.getFirst());
    String separator = (String) arguments.getLast();
    compilation.countSteps((long) elements.size() * separator.length());
    return elements.stream()
        .filter(Objects::nonNull)
        .map(Casts::formatOutput)
        .collect(Collectors.joining(separator));
  }
}
