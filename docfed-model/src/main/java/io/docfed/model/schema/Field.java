package io.docfed.model.schema;

import com.google.common.collect.Streams;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A field of a fragment. The index is its position in that fragment's rows.
 *
 * @param nullable whether a stored row may hold NULL
 */
public record Field(
    int fragmentIndex, int index, String name, DataType type, boolean nullable, Presence presence) {
  /** What the sources ensure of a field that is not nullable. */
  public enum Presence {
    ENSURED,
    /** The owner of a read-only source may store NULL, which is an error once it is read. */
    UNCHECKED,
    /** The part of the header that holds the field may have no row, which reads as NULL. */
    OPTIONAL_ROW
  }

  public Field(int fragmentIndex, int index, String name, DataType type, boolean nullable) {
    this(fragmentIndex, index, name, type, nullable, Presence.ENSURED);
  }

  /** Returns whether the lists are equal, and their fields have equal types and constraints. */
  public static boolean haveSameDefinitions(List<Field> left, List<Field> right) {
    return left.equals(right)
        && Streams.zip(left.stream(), right.stream(), Field::hasSameValues).allMatch(same -> same);
  }

  private boolean hasSameValues(Field other) {
    return type.equals(other.type) && nullable == other.nullable && presence == other.presence;
  }

  /** Returns whether a query may see NULL as the field's value. */
  public boolean mayReadAsNull() {
    return nullable || presence == Presence.OPTIONAL_ROW;
  }

  /** Returns whether a test for NULL is false without reading the field. */
  public boolean isNeverNull() {
    return !nullable && presence == Presence.ENSURED;
  }

  public boolean isHeaderField() {
    return fragmentIndex == Schema.HEADER_INDEX;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Field field
        && fragmentIndex == field.fragmentIndex
        && index == field.index
        && name.equals(field.name);
  }

  @Override
  public int hashCode() {
    return fragmentIndex * 1021 + index;
  }

  @Override
  public String toString() {
    return name;
  }
}
