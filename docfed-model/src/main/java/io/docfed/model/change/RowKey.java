package io.docfed.model.change;

import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Values;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a row of a live source. Keys are ordered by document, fragment and item.
 *
 * @param id null if the owner's value is not a valid identity
 * @param itemKey null for a header, and if the key is not valid
 * @param unmappedText null for a valid key, else the owner's spelling of it
 */
public record RowKey(
    @Nullable DocumentId id,
    int fragmentIndex,
    @Nullable Object itemKey,
    @Nullable String unmappedText)
    implements Comparable<RowKey> {

  public static RowKey of(DocumentId id, int fragmentIndex, @Nullable Object itemKey) {
    return new RowKey(id, fragmentIndex, itemKey, null);
  }

  public static RowKey ofHeader(DocumentId id) {
    return of(id, Schema.HEADER_INDEX, null);
  }

  public static RowKey ofChange(DocumentId id, RowChange change) {
    return change.fragmentIndex() == Schema.HEADER_INDEX
        ? ofHeader(id)
        : of(id, change.fragmentIndex(), change.getKey());
  }

  public boolean isValid() {
    return unmappedText == null;
  }

  public boolean isHeader() {
    return fragmentIndex == Schema.HEADER_INDEX;
  }

  @Override
  public int compareTo(RowKey other) {
    int comparison = compareNullsFirst(id, other.id, DocumentId::compareTo);
    if (comparison == 0) {
      comparison = Integer.compare(fragmentIndex, other.fragmentIndex);
    }
    if (comparison == 0) {
      comparison = compareNullsFirst(itemKey, other.itemKey, Values::compare);
    }
    return comparison != 0
        ? comparison
        : compareNullsFirst(unmappedText, other.unmappedText, String::compareTo);
  }

  private static <T> int compareNullsFirst(
      @Nullable T left, @Nullable T right, Comparator<T> order) {
    return left == null || right == null
        ? Boolean.compare(left != null, right != null)
        : order.compare(left, right);
  }

  public void write(ByteWriter output) {
    Values.write(output, id == null ? null : id.getStoredValue());
    output.writeVarLong(fragmentIndex);
    Values.write(output, itemKey);
    Values.write(output, unmappedText);
  }

  public static RowKey read(ByteReader input) {
    Object storedId = Values.read(input);
    return new RowKey(
        storedId == null ? null : DocumentId.fromStoredValue(storedId),
        input.readVarInt(),
        Values.read(input),
        (String) Values.read(input));
  }
}
