package io.docfed.store.postgresql.table;

import com.google.common.math.LongMath;
import io.docfed.source.mapping.FieldMapping;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A column of the type money. It is read as numeric, but only a money operand uses its index. */
final class MoneyColumn extends NumberColumn {
  MoneyColumn(FieldMapping mapping, CatalogColumn column) {
    super(mapping, column);
  }

  @Override
  @Nullable String findLiteral(Object storedValue) {
    String literal = super.findLiteral(storedValue);
    if (literal == null || !isInRange(new BigDecimal(literal))) {
      return null;
    }
    return column.hasDecimalComma() ? literal.replace('.', ',') : literal;
  }

  private boolean isInRange(BigDecimal amount) {
    return amount.abs().compareTo(BigDecimal.valueOf(Long.MAX_VALUE, column.getScale())) <= 0;
  }

  @Override
  Sql matchOperand(String alias, Function<String, Sql> operand) {
    return Sql.of("{} = {}", getReference(alias), operand.apply("money"));
  }

  @Override
  public Sql matchRange(String alias, @Nullable Object start, @Nullable Object end) {
    Sql indexed =
        compareBounds(
            getReference(alias),
            ">=",
            start == null ? null : bindAmount(LongMath.saturatedSubtract((Long) start, 1)),
            "<=",
            end == null ? null : bindAmount((Long) end));
    return Sql.and(indexed, super.matchRange(alias, start, end));
  }

  /** The cast rounds, which keeps an inclusive bound a superset. Returns null if it would fail. */
  private @Nullable Sql bindAmount(long storedValue) {
    BigDecimal amount = mapping.toExternalBound(storedValue, RoundingMode.HALF_EVEN);
    return isInRange(amount)
        ? Sql.of("{}::money", Sql.bind(amount.toPlainString(), "numeric"))
        : null;
  }

  @Override
  public Sql matchUnorderedValue(String alias) {
    return Sql.FALSE;
  }
}
