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

  /**
   * If not null, this revision stands for all of its members, and has the last one's id and index.
   */
  final @Nullable RevisionGroup group;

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
    group = null;
  }

  /** Creates a revision whose rows are only in the journal, under the image's key if it has one. */
  Revision(
      long position,
      int partIndex,
      long importPosition,
      DocumentId id,
      @Nullable StagedImage image,
      @Nullable RevisionGroup group) {
    this.position = position;
    this.partIndex = partIndex;
    this.importPosition = importPosition;
    this.id = id;
    this.group = group;
    KeySpan keySpan = image == null ? null : image.getKeySpan();
    keySpans = keySpan == null ? null : List.of(keySpan);
    imageKey = image == null ? null : image.getKey();
    encodedSize = 0;
  }

  static Revision ofGroup(long position, long importPosition, RevisionGroup group) {
    int lastPartIndex = group.getFirstPartIndex() + group.getIds().size() - 1;
    return new Revision(
        position, lastPartIndex, importPosition, group.getIds().getLast(), null, group);
  }

  int getFirstPartIndex() {
    return group == null ? partIndex : group.getFirstPartIndex();
  }

  int getPartCount() {
    return partIndex - getFirstPartIndex() + 1;
  }
}
