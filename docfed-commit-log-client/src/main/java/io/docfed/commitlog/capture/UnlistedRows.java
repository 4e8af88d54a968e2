package io.docfed.commitlog.capture;

import io.docfed.model.change.RowKey;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The bounds of one fragment's invalid rows that a {@link MirrorCondition} has no room for.
 *
 * @param ids null if none of the rows has a valid id
 * @param hasInvalidIds whether one of them has none
 * @param hasSharedIds see {@link InvalidRow#hasSharedId}
 */
public record UnlistedRows(
    int fragmentIndex, @Nullable IdRange ids, boolean hasInvalidIds, boolean hasSharedIds) {
  private static final int ALL_FRAGMENTS = -1;

  /** All that a condition of data format 3 says. */
  public static final UnlistedRows ANY = new UnlistedRows(ALL_FRAGMENTS, IdRange.ALL, true, true);

  public static UnlistedRows of(RowKey key, boolean hasSharedId) {
    DocumentId id = key.id();
    return new UnlistedRows(
        key.fragmentIndex(), id == null ? null : IdRange.closed(id, id), id == null, hasSharedId);
  }

  /** The other rows have the same fragment. */
  public UnlistedRows union(UnlistedRows other) {
    return new UnlistedRows(
        fragmentIndex,
        ids == null ? other.ids : other.ids == null ? ids : ids.span(other.ids),
        hasInvalidIds || other.hasInvalidIds,
        hasSharedIds || other.hasSharedIds);
  }

  public boolean includesFragment(int index) {
    return fragmentIndex == ALL_FRAGMENTS || fragmentIndex == index;
  }

  public boolean mayHaveId(DocumentId id) {
    return ids != null && ids.contains(id);
  }

  void write(ByteWriter output) {
    output.writeSignedVarLong(fragmentIndex);
    output.writeBoolean(ids != null);
    if (ids != null) {
      ids.write(output);
    }
    output.writeBoolean(hasInvalidIds);
    output.writeBoolean(hasSharedIds);
  }

  static UnlistedRows read(ByteReader input) {
    return new UnlistedRows(
        (int) input.readSignedVarLong(),
        input.readBoolean() ? IdRange.read(input) : null,
        input.readBoolean(),
        input.readBoolean());
  }
}
