package io.docfed.source.version;

import io.docfed.model.change.DocumentChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive parts of one commit that change distinct documents, in ascending id order. Their
 * before-images are only in the journal, so a commit of a million documents keeps little more than
 * their ids on the heap.
 */
final class RevisionGroup {
  static final int MAX_SIZE = 1024;

  /** A larger change keeps a revision of its own, whose key spans let a read skip it. */
  static final int MAX_MEMBER_ROW_COUNT = 256;

  private final IdList ids;
  private final int firstPartIndex;

  /** Null once the changes are in the journal. */
  private volatile @Nullable List<DocumentChange> unwrittenChanges;

  RevisionGroup(IdList ids, int firstPartIndex, @Nullable List<DocumentChange> unwrittenChanges) {
    this.ids = ids;
    this.firstPartIndex = firstPartIndex;
    this.unwrittenChanges = unwrittenChanges;
  }

  /** Returns whether a change may follow the members, which are empty or end with lastId. */
  static boolean canAppend(int memberCount, @Nullable DocumentId lastId, DocumentChange change) {
    return memberCount < MAX_SIZE
        && change.rows().size() <= MAX_MEMBER_ROW_COUNT
        && (lastId == null || lastId.compareTo(change.id()) < 0);
  }

  IdList getIds() {
    return ids;
  }

  int getFirstPartIndex() {
    return firstPartIndex;
  }

  void markWritten() {
    unwrittenChanges = null;
  }

  /** Passes a temporary revision for each selected member to the consumer, the last one first. */
  void forEachMember(
      Revision owner, IdRange range, @Nullable IdList selectedIds, Consumer<Revision> consumer) {
    List<DocumentChange> changes = unwrittenChanges;
    IdList members =
        selectedIds == null ? ids.within(range) : ids.within(range).intersect(selectedIds);
    for (int i = members.size() - 1; i >= 0; i--) {
      int index = ids.indexOf(members.get(i));
      Revision member =
          new Revision(
              owner.position,
              firstPartIndex + index,
              owner.importPosition,
              members.get(i),
              null,
              null);
      member.change = changes == null ? null : changes.get(index);
      member.written = changes == null;
      member.sequenceNumber = owner.sequenceNumber;
      consumer.accept(member);
    }
  }
}
