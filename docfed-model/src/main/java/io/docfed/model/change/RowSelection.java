package io.docfed.model.change;

import com.google.common.collect.Sets;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Some or all rows of one document at a live source, whether they exist or not.
 *
 * @param keys empty if isWholeDocument is true
 */
public record RowSelection(DocumentId id, boolean isWholeDocument, SortedSet<RowKey> keys) {
  /** An amendment locks and changes at most so many rows of one live source. */
  public static final int MAX_ROW_COUNT = 10_000;

  public static RowSelection ofDocument(DocumentId id) {
    return new RowSelection(id, true, new TreeSet<>());
  }

  public static RowSelection ofKeys(DocumentId id, Collection<RowKey> keys) {
    return new RowSelection(id, false, new TreeSet<>(keys));
  }

  public boolean contains(RowKey key) {
    return isWholeDocument || keys.contains(key);
  }

  public RowSelection union(RowSelection other) {
    return isWholeDocument || other.isWholeDocument
        ? ofDocument(id)
        : ofKeys(id, Sets.union(keys, other.keys));
  }

  /** Returns the listed item keys of one collection, in ascending order. */
  public List<Object> listItemKeys(int fragmentIndex) {
    return keys.stream()
        .filter(key -> key.fragmentIndex() == fragmentIndex)
        .map(RowKey::itemKey)
        .filter(Objects::nonNull)
        .toList();
  }

  public static DocfedException createLimitError() {
    return new DocfedException(
        ErrorCode.LIMIT_EXCEEDED,
        "an amendment may lock and change at most %d rows and 2 MB of live sources"
            .formatted(MAX_ROW_COUNT));
  }

  public void write(ByteWriter output) {
    id.write(output);
    output.writeBoolean(isWholeDocument);
    Codecs.writeList(output, keys, RowKey::write);
  }

  public static RowSelection read(ByteReader input) {
    return new RowSelection(
        DocumentId.read(input),
        input.readBoolean(),
        new TreeSet<>(Codecs.readList(input, RowKey::read)));
  }
}
