package io.docfed.model.id;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.value.Values;
import org.jspecify.annotations.Nullable;

/** A document's identity. All ids of one federation are of one kind. */
public sealed interface DocumentId extends Comparable<DocumentId> {
  static DocumentId of(long value) {
    return new Numeric(value);
  }

  static DocumentId of(String value) {
    return new Text(value);
  }

  static DocumentId fromStoredValue(Object value) {
    return switch (value) {
      case Long number -> new Numeric(number);
      case String text -> new Text(text);
      default -> throw new IllegalArgumentException("not a document id: " + value);
    };
  }

  static DocumentId read(ByteReader input) {
    Object value = Values.read(input);
    if (value == null) {
      throw new IllegalArgumentException("a document id is null");
    }
    return fromStoredValue(value);
  }

  /** Returns the Long or String. */
  Object getStoredValue();

  /** Returns the smallest id above this one, or null if there is none. */
  @Nullable DocumentId getSuccessor();

  default void write(ByteWriter output) {
    Values.write(output, getStoredValue());
  }

  @Override
  default int compareTo(DocumentId other) {
    return this instanceof Numeric number
        ? Long.compare(number.value(), ((Numeric) other).value())
        : Values.compare(getStoredValue(), other.getStoredValue());
  }

  /** A BIGINT identity in 0..2^63-1. */
  record Numeric(long value) implements DocumentId {
    @Override
    public Object getStoredValue() {
      return value;
    }

    @Override
    public @Nullable DocumentId getSuccessor() {
      return value == Long.MAX_VALUE ? null : new Numeric(value + 1);
    }

    @Override
    public String toString() {
      return Long.toString(value);
    }
  }

  /** A VARCHAR identity, in code point order. */
  record Text(String value) implements DocumentId {
    @Override
    public Object getStoredValue() {
      return value;
    }

    /** Strings never contain U+0000, so U+0001 is the smallest suffix. */
    @Override
    public DocumentId getSuccessor() {
      return new Text(value + (char) 1);
    }

    @Override
    public String toString() {
      return value;
    }
  }
}
