package io.docfed.server.postgres.catalog;

import io.docfed.server.postgres.PostgresType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A compiled expression. It reads the current rows of the {@link Binding}s in its scope.
 *
 * @param type UNKNOWN for a string literal, NULL or a parameter until its use gives it a type, and
 *     for an expression that the catalog cannot compute, which is null or throws
 * @param supplier returns a Boolean, Long, String, List or null
 * @param parameterIndex the index of the parameter if the expression is just that, or -1
 */
record Operand(PostgresType type, Supplier<@Nullable Object> supplier, int parameterIndex) {
  @Nullable Object evaluate() {
    return supplier.get();
  }

  boolean isTrue() {
    return evaluate() instanceof Boolean flag && flag;
  }

  static List<@Nullable Object> evaluateAll(List<Operand> operands) {
    List<@Nullable Object> values = new ArrayList<>(operands.size());
    operands.forEach(operand -> values.add(operand.evaluate()));
    return values;
  }
}
