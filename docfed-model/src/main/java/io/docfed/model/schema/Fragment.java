package io.docfed.model.schema;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The header or one collection. Field 0 is the system field {@code _version} in the header, and the
 * key in a collection. The identity is not a field.
 *
 * @param index the collection's stable id. That of a dropped collection is never used again
 * @param name the collection's name, or the document type's name for the header
 * @param fields by ascending index, without the dropped ones
 * @param rowWidth the number of positions in a row. A dropped field keeps its position
 */
public record Fragment(int index, String name, List<Field> fields, int rowWidth) {
  public Fragment {
    fields = List.copyOf(fields);
  }

  /** Creates a fragment whose last position holds a field. */
  public Fragment(int index, String name, List<Field> fields) {
    this(index, name, fields, fields.getLast().index() + 1);
  }

  public boolean isHeader() {
    return index == Schema.HEADER_INDEX;
  }

  /** Returns the field that identifies an item within one document. Only for collections. */
  public Field getKeyField() {
    return fields.getFirst();
  }

  /** Returns the fields that the schema declares, which excludes {@code _version}. */
  public List<Field> getDeclaredFields() {
    return isHeader() ? fields.subList(1, fields.size()) : fields;
  }

  public @Nullable Field findField(String fieldName) {
    for (Field field : fields) {
      if (field.name().equals(fieldName)) {
        return field;
      }
    }
    return null;
  }

  /** Returns null if the field at that position was dropped, or does not exist yet. */
  public @Nullable Field findField(int fieldIndex) {
    // Only dropped fields move a field to the left of its position.
    for (int i = Math.min(fieldIndex, fields.size() - 1); i >= 0; i--) {
      if (fields.get(i).index() == fieldIndex) {
        return fields.get(i);
      }
    }
    return null;
  }

  public Field getField(int fieldIndex) {
    Field field = findField(fieldIndex);
    checkArgument(field != null, "%s has no field %s", name, fieldIndex);
    return field;
  }

  /** Returns whether some position holds no field. */
  public boolean hasDroppedFields() {
    return fields.size() < rowWidth;
  }

  public Field getField(String fieldName) {
    return Objects.requireNonNull(findField(fieldName), fieldName);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Fragment fragment
        && index == fragment.index
        && name.equals(fragment.name);
  }

  @Override
  public int hashCode() {
    return index;
  }

  @Override
  public String toString() {
    return name;
  }
}
