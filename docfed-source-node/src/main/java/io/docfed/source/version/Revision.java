package io.docfed.source.version;

import io.docfed.model.change.DocumentChange;
import io.docfed.model.id.DocumentId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One change to one document, linked to the revision that was applied before it. */
final class Revision {
  final long position;
  final int partIndex;
  final DocumentId id;

  /** The import that had added the changed document, or 0 if all snapshots include it. */
  final long importPosition;

  /** Together they cover each changed row. Null if any row may have changed. */
  final @Nullable List<KeySpan> keySpans;

  final int encodedSize;

  /** Null once the change is only in the journal. */
  volatile @Nullable DocumentChange change;

  volatile @Nullable Revision previous;

  /** False while the store may show a mixture of the old and the new rows. */
  volatile boolean written;

  /** The journal key of the change, if it was written ahead of the commit. */
  final @Nullable String imageKey;

  Revision(
      long position, int partIndex, long importPosition, DocumentChange change, int encodedSize) {
    this.position = position;
    this.partIndex = partIndex;
    this.importPosition = importPosition;
    this.change = change;
    this.encodedSize = encodedSize;
    id = change.id();
    keySpans = KeySpan.summarize(change.rows());
    imageKey = null;
  }

  Revision(long position, int partIndex, long importPosition, DocumentId id, StagedImage image) {
    this.position = position;
    this.partIndex = partIndex;
    this.importPosition = importPosition;
    this.id = id;
    KeySpan keySpan = image.getKeySpan();
    keySpans = keySpan == null ? null : List.of(keySpan);
    imageKey = image.getKey();
    encodedSize = 0;
  }
}
