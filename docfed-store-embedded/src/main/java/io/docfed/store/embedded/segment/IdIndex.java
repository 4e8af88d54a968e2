package io.docfed.store.embedded.segment;

import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A segment's ids in ascending order. A document's ordinal is its position here. */
public sealed interface IdIndex {
  DocumentId get(int ordinal);

  void addTo(IdList.Builder builder, int ordinal);

  /** Returns the first ordinal whose id is at least the given one, or the document count. */
  int findLowerBound(DocumentId id);

  /** Returns the ordinal of the id at index, or -1. */
  int find(IdList ids, int index);

  /**
   * BIGINT ids. Consecutive ids take no space; others are found through a table of their high bits.
   */
  final class Numeric implements IdIndex {
    private static final int IDS_PER_BUCKET = 2;

    /** Ordinals that lie this close together are decoded fastest from the file. */
    private static final int MAX_DENSE_GAP = 12;

    private final int count;
    private final long min;
    private final long max;
    private final boolean consecutive;
    private final int shift;
    private final PackedArray ids;
    private final PackedArray bucketEnds;

    /** A thread that still sees null reads the file. */
    private @Nullable RankedBitmap bitmap;

    Numeric(int count, SegmentLayout.Bounds bounds, SectionAllocator sections) {
      this.count = count;
      min = bounds.min();
      max = bounds.max();
      consecutive = max - min == count - 1;
      int requiredShift = 0;
      while ((max - min) >>> requiredShift > count / IDS_PER_BUCKET) {
        requiredShift++;
      }
      shift = requiredShift;
      ids = sections.allocateArray(consecutive ? 0 : count, min, max);
      bucketEnds = sections.allocateArray(consecutive ? 0 : getBucket(max) + 1L, count);
    }

    /** Ordinals must be set in ascending order. */
    void set(int ordinal, long id) {
      if (consecutive) {
        return;
      }
      ids.set(ordinal, id);
      for (int bucket = ordinal == 0 ? 0 : getBucket(ids.get(ordinal - 1));
          bucket < getBucket(id);
          bucket++) {
        bucketEnds.set(bucket, ordinal);
      }
      if (ordinal == count - 1) {
        bucketEnds.set(getBucket(id), count);
      }
    }

    @Override
    public DocumentId get(int ordinal) {
      return DocumentId.of(getLong(ordinal));
    }

    @Override
    public void addTo(IdList.Builder builder, int ordinal) {
      builder.add(getLong(ordinal));
    }

    @Override
    public int findLowerBound(DocumentId id) {
      return findLowerBound(((DocumentId.Numeric) id).value());
    }

    private int findLowerBound(long id) {
      if (id <= min || id > max) {
        return id <= min ? 0 : count;
      }
      if (consecutive) {
        return (int) (id - min);
      }
      RankedBitmap copy = bitmap;
      if (copy != null) {
        return copy.countBelow(id);
      }
      int bucket = getBucket(id);
      return ids.findLowerBound(
          bucket == 0 ? 0 : bucketEnds.getInt(bucket - 1), bucketEnds.getInt(bucket), id);
    }

    @Override
    public int find(IdList list, int index) {
      long id = list.getLong(index);
      RankedBitmap copy = bitmap;
      if (copy != null) {
        return id < min || id > max || copy.getBit(id) == 0 ? -1 : copy.countBelow(id);
      }
      int ordinal = findLowerBound(id);
      return ordinal < count && getLong(ordinal) == id ? ordinal : -1;
    }

    public boolean hasBitmap() {
      return bitmap != null;
    }

    /** Appends the ordinals of the list's ids from..to, which lie in this index's range. */
    public int findAll(IdList list, int from, int to, int[] ordinals, int count) {
      RankedBitmap copy = Objects.requireNonNull(bitmap);
      int newCount = count;
      for (int index = from; index < to; index++) {
        ordinals[newCount] = index;
        newCount += copy.getBit(list.getLong(index));
      }
      for (int i = count; i < newCount; i++) {
        ordinals[i] = copy.countBelow(list.getLong(ordinals[i]));
      }
      return newCount;
    }

    /** Returns the ids of the ascending ordinals. */
    public IdList getAll(int[] ordinals, int ordinalCount) {
      long[] values = new long[ordinalCount];
      RankedBitmap copy = bitmap;
      for (int start = 0; start < ordinalCount; start += BatchSink.BATCH_SIZE) {
        int end = Math.min(ordinalCount, start + BatchSink.BATCH_SIZE);
        if (!consecutive && ordinals[end - 1] - ordinals[start] < MAX_DENSE_GAP * (end - start)) {
          ids.verify(ordinals[start], ordinals[end - 1]);
          for (int i = start; i < end; i++) {
            values[i] = ids.getUnverified(ordinals[i]);
          }
        } else if (copy != null) {
          copy.getAll(ordinals, start, end, values);
        } else {
          for (int i = start; i < end; i++) {
            values[i] = getLong(ordinals[i]);
          }
        }
      }
      return IdList.wrap(values, 0, ordinalCount);
    }

    void buildBitmap(ReadValidator validator) {
      bitmap = consecutive ? null : RankedBitmap.tryCopy(validator, ids, count);
    }

    void releaseBitmap() {
      RankedBitmap.release(bitmap);
    }

    private long getLong(int ordinal) {
      RankedBitmap copy = bitmap;
      return consecutive ? min + ordinal : copy != null ? copy.get(ordinal) : ids.get(ordinal);
    }

    private int getBucket(long id) {
      return (int) ((id - min) >>> shift);
    }
  }

  /** VARCHAR ids. */
  final class Text implements IdIndex {
    private final StringTable ids;

    Text(SegmentLayout.Strings layout, SectionAllocator sections) {
      ids = new StringTable(layout, sections);
    }

    /** Ordinals must be set in ascending order. */
    void set(int ordinal, String id) {
      byte[] bytes = id.getBytes(StandardCharsets.UTF_8);
      ids.set(ordinal, bytes, 0, bytes.length);
    }

    @Override
    public DocumentId get(int ordinal) {
      return DocumentId.of(ids.getString(ordinal));
    }

    @Override
    public void addTo(IdList.Builder builder, int ordinal) {
      builder.add(ids.getString(ordinal));
    }

    @Override
    public int findLowerBound(DocumentId id) {
      return ids.findLowerBound(0, id.toString().getBytes(StandardCharsets.UTF_8));
    }

    @Override
    public int find(IdList list, int index) {
      return ids.find(Utf8Key.of(list.get(index).toString()));
    }
  }
}
