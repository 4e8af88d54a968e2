package io.docfed.model.schema;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The header or one collection. Field 0 is the system field {@code _version} in the header, and the
 * key in a collection. The identity is not a field.
 *
 * @param name the collection's name, or the document type's name for the header
 */
public record Fragment(int index, String name, List<Field> fields) {
  public Fragment {
    fields = List.copyOf(fields);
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
