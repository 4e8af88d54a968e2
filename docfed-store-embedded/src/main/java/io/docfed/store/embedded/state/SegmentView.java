package io.docfed.store.embedded.state;

import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.store.embedded.segment.IdIndex;
import io.docfed.store.embedded.segment.Segment;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * A segment in one state of the store.
 *
 * @param shadowed the segment's documents that were dropped, or have a newer version elsewhere
 */
public record SegmentView(Segment segment, PagedBitSet shadowed) implements DocumentSource {
  public static final Comparator<SegmentView> BY_FIRST_ID =
      Comparator.comparing(view -> Objects.requireNonNull(view.getIdRange().start()));

  public static SegmentView of(Segment segment) {
    return new SegmentView(segment, PagedBitSet.of(segment.getDocumentCount(), Map.of()));
  }

  public double getLiveFraction() {
    return 1 - (double) shadowed.getCardinality() / getDocumentCount();
  }

  public SegmentView shadow(int... ordinals) {
    return ordinals.length == 0 ? this : new SegmentView(segment, shadowed.with(ordinals));
  }

  /** Shadows those of the ids that are live here. */
  public SegmentView shadow(IdList ids) {
    IdList candidates = ids.within(getIdRange());
    return shadow(
        IntStream.range(0, candidates.size())
            .map(i -> findOrdinal(candidates, i))
            .filter(ordinal -> ordinal >= 0 && isLive(ordinal))
            .toArray());
  }

  /** Returns the ids that were shadowed since this view was derived from ancestor. */
  public List<DocumentId> listIdsShadowedSince(SegmentView ancestor) {
    return shadowed.streamAdded(ancestor.shadowed).mapToObj(this::getId).toList();
  }

  /** Returns the ordinals of the documents here whose ids are live in other. */
  public IntStream streamCommonOrdinals(SegmentView other) {
    int start = findStart(other.getIdRange());
    int end = findEnd(other.getIdRange());
    int otherStart = other.findStart(getIdRange());
    int otherEnd = other.findEnd(getIdRange());
    if (otherEnd - otherStart < end - start) {
      return IntStream.range(otherStart, otherEnd)
          .filter(other::isLive)
          .map(ordinal -> findOrdinal(other, ordinal))
          .filter(ordinal -> ordinal >= 0);
    }
    return IntStream.range(start, end)
        .filter(
            ordinal -> {
              int otherOrdinal = other.findOrdinal(this, ordinal);
              return otherOrdinal >= 0 && other.isLive(otherOrdinal);
            });
  }

  private int findOrdinal(SegmentView other, int otherOrdinal) {
    IdList.Builder id = new IdList.Builder(1);
    other.addIdTo(id, otherOrdinal);
    return findOrdinal(id.build(), 0);
  }

  @Override
  public int findOrdinal(IdList ids, int index) {
    return segment.getIds().find(ids, index);
  }

  @Override
  public int findOrdinals(IdList ids, int from, int to, int[] ordinals, int count) {
    return segment.getIds() instanceof IdIndex.Numeric numbers && numbers.hasBitmap()
        ? numbers.findAll(ids, from, to, ordinals, count)
        : DocumentSource.super.findOrdinals(ids, from, to, ordinals, count);
  }

  @Override
  public IdList getIds(int[] ordinals, int count) {
    return segment.getIds() instanceof IdIndex.Numeric numbers
        ? numbers.getAll(ordinals, count)
        : DocumentSource.super.getIds(ordinals, count);
  }

  @Override
  public long getMaxImportPosition() {
    return segment.getMaxImportPosition();
  }

  @Override
  public int getDocumentCount() {
    return segment.getDocumentCount();
  }

  @Override
  public IdRange getIdRange() {
    return segment.getIdRange();
  }

  @Override
  public DocumentId getId(int ordinal) {
    return segment.getIds().get(ordinal);
  }

  @Override
  public void addIdTo(IdList.Builder builder, int ordinal) {
    segment.getIds().addTo(builder, ordinal);
  }

  @Override
  public int findLowerBound(DocumentId id) {
    return segment.getIds().findLowerBound(id);
  }

  @Override
  public boolean isLive(int ordinal) {
    return shadowed.getCardinality() == 0 || !shadowed.contains(ordinal);
  }

  @Override
  public long getImportPosition(int ordinal) {
    return segment.getImportPosition(ordinal);
  }

  @Override
  public RowSet getRows(int ordinal, int fragmentIndex) {
    return RowSet.of(segment.findTable(fragmentIndex), ordinal);
  }
}
