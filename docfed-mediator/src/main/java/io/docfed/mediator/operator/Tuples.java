package io.docfed.mediator.operator;

import com.google.common.collect.Iterators;
import io.docfed.model.expression.SqlValues;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Operations on tuples and their iterators. */
final class Tuples {
  private Tuples() {}

  /** Returns the values of first, followed by the first secondCount of second. */
  static @Nullable Object[] concatenate(
      @Nullable Object[] first, @Nullable Object[] second, int secondCount) {
    @Nullable Object[] tuple = Arrays.copyOf(first, first.length + secondCount);
    System.arraycopy(second, 0, tuple, first.length, secondCount);
    return tuple;
  }

  static @Nullable Object[] append(@Nullable Object[] first, @Nullable Object value) {
    @Nullable Object[] tuple = Arrays.copyOf(first, first.length + 1);
    tuple[first.length] = value;
    return tuple;
  }

  static long getLong(@Nullable Object[] tuple, int index) {
    return (Long) Objects.requireNonNull(tuple[index]);
  }

  /** Returns an object that equals that of another tuple if their values compare equal. */
  static List<@Nullable Object> toHashKey(@Nullable Object[] tuple, int valueCount) {
    @Nullable Object[] key = new Object[valueCount];
    for (int i = 0; i < valueCount; i++) {
      key[i] = SqlValues.toHashKey(tuple[i]);
    }
    return Arrays.asList(key);
  }

  /** Concatenates the function's results lazily. */
  static <T> Iterator<@Nullable Object[]> flatMap(
      Iterator<T> items, Function<T, Iterator<@Nullable Object[]>> function) {
    return Iterators.concat(Iterators.transform(items, function::apply));
  }

  /** Returns the tuples, then those of a supplier that is called after the last of them. */
  static Iterator<@Nullable Object[]> concatenateLazily(
      Iterator<@Nullable Object[]> tuples, Supplier<Iterator<@Nullable Object[]>> remainder) {
    return flatMap(
        List.<Supplier<Iterator<@Nullable Object[]>>>of(() -> tuples, remainder).iterator(),
        Supplier::get);
  }

  /** Runs the action once the tuples are exhausted. */
  static Iterator<@Nullable Object[]> runAtEnd(
      Iterator<@Nullable Object[]> tuples, Runnable action) {
    return concatenateLazily(
        tuples,
        () -> {
          action.run();
          return Collections.emptyIterator();
        });
  }
}
