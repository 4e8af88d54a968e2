package io.docfed.model.id;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.DataType;
import io.docfed.model.value.Values;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The ids from start, inclusive, to end, exclusive. A null bound is open. */
public record IdRange(@Nullable DocumentId start, @Nullable DocumentId end) {
  public static final IdRange ALL = new IdRange(null, null);

  public static IdRange closed(DocumentId first, DocumentId last) {
    return new IdRange(first, last.getSuccessor());
  }

  public static IdRange atLeast(DocumentId id) {
    return new IdRange(id, null);
  }

  public static IdRange below(DocumentId id) {
    return new IdRange(null, id);
  }

  public static IdRange above(DocumentId id) {
    DocumentId successor = id.getSuccessor();
    return successor == null ? new IdRange(id, id) : atLeast(successor);
  }

  /** Returns a range without ids, for an identity of the given type. */
  public static IdRange empty(DataType identityType) {
    DocumentId bound = identityType.isText() ? DocumentId.of("") : DocumentId.of(0);
    return new IdRange(bound, bound);
  }

  public boolean isAll() {
    return start == null && end == null;
  }

  public boolean isEmpty() {
    return start != null && end != null && start.compareTo(end) >= 0;
  }

  public boolean contains(DocumentId id) {
    return (start == null || start.compareTo(id) <= 0) && (end == null || id.compareTo(end) < 0);
  }

  public IdRange intersect(IdRange other) {
    return new IdRange(
        start == null || (other.start != null && other.start.compareTo(start) > 0)
            ? other.start
            : start,
        end == null || (other.end != null && other.end.compareTo(end) < 0) ? other.end : end);
  }

  /** Returns the smallest range that contains both. */
  public IdRange span(IdRange other) {
    if (isEmpty() || other.isEmpty()) {
      return isEmpty() ? other : this;
    }
    return new IdRange(
        start == null || other.start == null
            ? null
            : start.compareTo(other.start) < 0 ? start : other.start,
        end == null || other.end == null ? null : end.compareTo(other.end) > 0 ? end : other.end);
  }

  public void write(ByteWriter output) {
    Values.write(output, start == null ? null : start.getStoredValue());
    Values.write(output, end == null ? null : end.getStoredValue());
  }

  public static IdRange read(ByteReader input) {
    return new IdRange(readBound(input), readBound(input));
  }

  private static @Nullable DocumentId readBound(ByteReader input) {
    Object value = Values.read(input);
    return value == null ? null : DocumentId.fromStoredValue(value);
  }

  @Override
  public String toString() {
    return "[" + Objects.toString(start, "") + ".." + Objects.toString(end, "") + ")";
  }
}
