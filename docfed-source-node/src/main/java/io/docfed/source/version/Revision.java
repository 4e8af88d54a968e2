package io.docfed.source.version;

import io.docfed.model.change.DocumentChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import java.lang.ref.SoftReference;
import java.util.List;
import java.util.function.Consumer;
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

  /** See {@link ChangeMask}. Set before the revision is published, as is the next field. */
  int changeMask = ChangeMask.ANY_CHANGE;

  /** Grows by one along {@link #previous}, and by its member count at a {@link #block}. */
  long sequenceNumber;

  /** If not null, this revision stands for all of its members, and has the last one's position. */
  @Nullable RevisionBlock block;

  /** Null if the change is encoded, or only in the journal. */
  volatile @Nullable DocumentChange change;

  /** The journal record, while the heap has room for it. */
  volatile byte @Nullable [] encoded;

  /** Set once a large record has been read. Guarded by this revision. */
  @Nullable SoftReference<SegmentedChange> segmented;

  volatile @Nullable Revision previous;

  /** False while the store may show a mixture of the old and the new rows. */
  volatile boolean written;

  /** The journal key of the change, if it was written ahead of the commit. */
  final @Nullable String imageKey;

  /**
   * If not null, this revision stands for all of its members, and has the last one's id and index.
   */
  final @Nullable RevisionGroup group;

  Revision(long position, int partIndex, long importPosition, DocumentChange change) {
    this.position = position;
    this.partIndex = partIndex;
    this.importPosition = importPosition;
    this.change = change;
    changeMask = ChangeMask.ofRows(change.rows());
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
  }

  static Revision ofGroup(long position, long importPosition, RevisionGroup group) {
    int lastPartIndex = group.getFirstPartIndex() + group.getIds().size() - 1;
    return new Revision(
        position, lastPartIndex, importPosition, group.getIds().getLast(), null, group);
  }

  /** Returns the revision that replaces the members in the history. */
  static Revision ofBlock(List<Revision> members) {
    Revision last = members.getLast();
    Revision revision = new Revision(last.position, last.partIndex, 0, last.id, null, null);
    revision.block = new RevisionBlock(members);
    revision.sequenceNumber = last.sequenceNumber;
    revision.previous = members.getFirst().previous;
    revision.written = true;
    return revision;
  }

  /** Passes on each selected revision that this one stands for, the last one first. */
  void forEachMember(IdRange range, @Nullable IdList ids, Consumer<Revision> consumer) {
    if (group != null) {
      group.forEachMember(this, range, ids, consumer);
    } else if (block != null) {
      block.forEachMember(this, range, ids, consumer);
    } else if (range.contains(id) && (ids == null || ids.contains(id))) {
      consumer.accept(this);
    }
  }

  int getPartCount() {
    return block != null ? block.getSize() : group != null ? group.getIds().size() : 1;
  }
}
