package io.docfed.systemtests.differential;

import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** An aggregate function call as SQL text and as its meaning. */
record Aggregate(String sql, ValueType type, Function<List<Bindings>, Object> evaluator) {
  static final Aggregate COUNT_ALL =
      new Aggregate("count(*)", ValueType.SMALL_INTEGER, rows -> BigDecimal.valueOf(rows.size()));

  static Aggregate draw(RandomChoices draws, Term argument) {
    ValueType type = argument.type();
    int choice = draws.drawInt(0, 9);
    if (choice < 2) {
      return COUNT_ALL;
    }
    if (choice < 7 && type.isNumeric()) {
      return of(
          "sum(%s)",
          type,
          argument,
          values -> values.map(BigDecimal.class::cast).reduce(BigDecimal::add).orElse(null));
    }
    if (choice < 9 && type != ValueType.BOOLEAN) {
      return draws.drawBernoulli(50)
          ? of("min(%s)", type, argument, values -> values.min(ValueType.ORDER).orElse(null))
          : of("max(%s)", type, argument, values -> values.max(ValueType.ORDER).orElse(null));
    }
    return draws.drawBernoulli(50)
        ? of(
            "count(%s)",
            ValueType.SMALL_INTEGER, argument, values -> BigDecimal.valueOf(values.count()))
        : of(
            "count(DISTINCT %s)",
            ValueType.SMALL_INTEGER,
            argument,
            values ->
                BigDecimal.valueOf(
                    values
                        .collect(Collectors.toCollection(() -> new TreeSet<>(ValueType.ORDER)))
                        .size()));
  }

  private static Aggregate of(
      String format, ValueType type, Term argument, Function<Stream<Object>, Object> reducer) {
    return new Aggregate(
        format.replace("%s", argument.sql()),
        type,
        rows -> reducer.apply(rows.stream().map(argument::evaluate).filter(Objects::nonNull)));
  }
}
