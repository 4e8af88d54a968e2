package io.docfed.view.storage;

import java.util.AbstractList;
import java.util.List;
import java.util.Objects;

/**
 * An immutable list to which one thread appends in constant time, because successive lists share
 * their array. Only the newest of those may be appended to.
 */
final class GapList extends AbstractList<SliceState.Gap> {
  private final SliceState.Gap[] gaps;
  private final int size;

  private GapList(SliceState.Gap[] gaps, int size) {
    this.gaps = gaps;
    this.size = size;
  }

  static GapList append(List<SliceState.Gap> list, SliceState.Gap gap) {
    SliceState.Gap[] gaps =
        list instanceof GapList shared && shared.size < shared.gaps.length
            ? shared.gaps
            : list.toArray(new SliceState.Gap[2 * list.size() + 1]);
    gaps[list.size()] = gap;
    return new GapList(gaps, list.size() + 1);
  }

  @Override
  public SliceState.Gap get(int index) {
    return gaps[Objects.checkIndex(index, size)];
  }

  @Override
  public int size() {
    return size;
  }
}
