package io.docfed.source.version;

import com.google.common.collect.Lists;
import com.google.common.primitives.Shorts;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive old revisions of any commits, whose rows are only in the journal. Each takes about 16
 * bytes of the heap. Immutable.
 */
final class RevisionBlock {
  static final int MAX_SIZE = 1024;

  private final IdList ids;
  private final long firstPosition;

  /** By member, oldest first, as are the other arrays. */
  private final short[] idIndexes;

  private final int[] positionOffsets;
  private final short[] partIndexes;
  private final int[] changeMasks;

  /** Null if all are 0. */
  private final long @Nullable [] importPositions;

  /** Each of the revisions must have passed {@link #canAppend}. */
  RevisionBlock(List<Revision> members) {
    ids = IdList.copyOf(Lists.transform(members, member -> member.id));
    firstPosition = members.getFirst().position;
    idIndexes = new short[members.size()];
    positionOffsets = new int[members.size()];
    partIndexes = new short[members.size()];
    changeMasks = new int[members.size()];
    for (int index = 0; index < members.size(); index++) {
      Revision member = members.get(index);
      idIndexes[index] = Shorts.checkedCast(ids.indexOf(member.id));
      positionOffsets[index] = Math.toIntExact(member.position - firstPosition);
      partIndexes[index] = Shorts.checkedCast(member.partIndex);
      changeMasks[index] = member.changeMask;
    }
    importPositions =
        members.stream().allMatch(member -> member.importPosition == 0)
            ? null
            : members.stream().mapToLong(member -> member.importPosition).toArray();
  }

  /** A large change stays on its own, because its key spans let a read skip it. */
  static boolean canAppend(List<Revision> members, Revision next) {
    return members.size() < MAX_SIZE
        && next.written
        && next.keySpans == null
        && next.imageKey == null
        && next.group == null
        && next.partIndex <= Short.MAX_VALUE
        && (members.isEmpty() || next.position - members.getFirst().position <= Integer.MAX_VALUE);
  }

  int getSize() {
    return idIndexes.length;
  }

  /** Passes a temporary revision for each selected member to the consumer, the last one first. */
  void forEachMember(
      Revision owner, IdRange range, @Nullable IdList selectedIds, Consumer<Revision> consumer) {
    IdList selected =
        selectedIds == null ? ids.within(range) : ids.within(range).intersect(selectedIds);
    if (selected.isEmpty()) {
      return;
    }
    boolean[] isSelected = new boolean[ids.size()];
    for (int index = 0, idIndex = 0; index < selected.size(); index++) {
      idIndex = ids.advance(idIndex, selected, index);
      isSelected[idIndex] = true;
    }
    for (int index = getSize() - 1; index >= 0; index--) {
      if (isSelected[idIndexes[index]]) {
        Revision member =
            new Revision(
                firstPosition + positionOffsets[index],
                partIndexes[index],
                importPositions == null ? 0 : importPositions[index],
                ids.get(idIndexes[index]),
                null,
                null);
        member.changeMask = changeMasks[index];
        member.sequenceNumber = owner.sequenceNumber - (getSize() - 1 - index);
        member.written = true;
        consumer.accept(member);
      }
    }
  }
}
