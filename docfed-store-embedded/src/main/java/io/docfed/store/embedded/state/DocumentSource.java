package io.docfed.store.embedded.state;

import io.docfed.model.catalog.FragmentView;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.store.embedded.segment.SegmentRead;
import io.docfed.store.embedded.segment.SegmentWriter;
import io.docfed.store.embedded.segment.StoreSchema;
import java.io.IOException;

/**
 * Documents by ordinal, in identity order. Each document of a store is live in exactly one of its
 * sources.
 */
public sealed interface DocumentSource permits SegmentView, Delta {
  int getDocumentCount();

  /** Returns the range of a non-empty source's ids. */
  IdRange getIdRange();

  DocumentId getId(int ordinal);

  void addIdTo(IdList.Builder builder, int ordinal);

  /** Returns the first ordinal whose id is at least the given one, or the size. */
  int findLowerBound(DocumentId id);

  /** Returns the ordinal of the id at index, live or not, or a negative number. */
  int findOrdinal(IdList ids, int index);

  /**
   * Writes to ordinals those of the ids from..to that this source has, live or not, and returns the
   * new count. The ids lie within {@link #getIdRange}.
   *
   * @param count how many elements of ordinals are in use; to - from more must fit
   */
  default int findOrdinals(IdList ids, int from, int to, int[] ordinals, int count) {
    int newCount = count;
    for (int index = from; index < to; index++) {
      ordinals[newCount] = findOrdinal(ids, index);
      newCount += ordinals[newCount] >= 0 ? 1 : 0;
    }
    return newCount;
  }

  /** Returns the ids of the ascending ordinals. */
  default IdList getIds(int[] ordinals, int count) {
    IdList.Builder ids = new IdList.Builder(count);
    for (int i = 0; i < count; i++) {
      addIdTo(ids, ordinals[i]);
    }
    return ids.build();
  }

  boolean isLive(int ordinal);

  /** Returns the position of the import that brought the document, or 0 if a change created it. */
  long getImportPosition(int ordinal);

  RowSet getRows(int ordinal, int fragmentIndex);

  /** Returns an upper bound of {@link #getImportPosition}. */
  default long getMaxImportPosition() {
    return Long.MAX_VALUE;
  }

  /** Returns the first ordinal in the range. */
  default int findStart(IdRange range) {
    return range.start() == null ? 0 : findLowerBound(range.start());
  }

  /** Returns the ordinal after the last one in the range. */
  default int findEnd(IdRange range) {
    return range.end() == null ? getDocumentCount() : findLowerBound(range.end());
  }

  /** Appends a document to the segments being written. */
  default void copyDocument(int ordinal, StoreSchema schema, SegmentWriter writer)
      throws IOException {
    writer.beginDocument(getId(ordinal), getImportPosition(ordinal));
    for (int viewNumber = 0; viewNumber < schema.getViews().size(); viewNumber++) {
      FragmentView view = schema.getViews().get(viewNumber);
      RowCursor cursor = getRows(ordinal, view.fragment().index()).openCursor();
      while (cursor.advance()) {
        cursor.encode(view.fields(), writer.beginRow(viewNumber));
        SegmentRead.getCurrent().validateIfLarge();
      }
    }
    writer.endDocument();
  }
}
