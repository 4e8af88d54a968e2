package io.docfed.mediator.cache;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A lossy map from hashes to bytes, outside the heap so that no collection copies it. New values
 * overwrite the oldest, and a value that is read in the older half moves to the front. Memory is
 * allocated as it fills. Thread-safe.
 */
public final class RingStore {
  /** Holds nothing. */
  public static final RingStore NONE = new RingStore(0);

  private static final int STRIPE_BITS = 3;
  private static final int MAX_SEGMENT_BYTES = 512 << 10;
  private static final int MIN_SEGMENT_COUNT = 4;
  private static final int BYTES_PER_SLOT = 512;
  private static final int SLOTS_PER_BUCKET = 4;

  /** A slot is a position in the ring, followed by this many bits of the hash. */
  private static final int TAG_BITS = 12;

  private static final int TAG_MASK = (1 << TAG_BITS) - 1;

  private final long capacityBytes;
  private final int segmentBytes;
  private final int segmentCount;
  private final List<Stripe> stripes =
      Stream.generate(Stripe::new).limit(1 << STRIPE_BITS).toList();
  private final LongAdder hitCount = new LongAdder();
  private final LongAdder missCount = new LongAdder();

  public RingStore(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    long stripeBytes = capacityBytes >> STRIPE_BITS;
    segmentBytes = Math.clamp(stripeBytes / MIN_SEGMENT_COUNT, 1, MAX_SEGMENT_BYTES);
    segmentCount = Math.toIntExact(stripeBytes / segmentBytes);
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  /** A larger value is not stored. */
  public int getMaxValueBytes() {
    return segmentBytes / 8;
  }

  /** Returns the last value of this hash or, rarely, of another. The caller compares its key. */
  public byte @Nullable [] findValue(long hash) {
    return getStripe(hash).findValue(hash);
  }

  public void putValue(long hash, byte[] value) {
    if (value.length < getMaxValueBytes()) {
      getStripe(hash).putValue(hash, value);
    }
  }

  /** Counts lookups, for which only the caller knows whether the value was usable. */
  public void recordLookups(int hits, int misses) {
    hitCount.add(hits);
    missCount.add(misses);
  }

  public long getHitCount() {
    return hitCount.sum();
  }

  public long getMissCount() {
    return missCount.sum();
  }

  private Stripe getStripe(long hash) {
    return stripes.get((int) (hash >>> (Long.SIZE - STRIPE_BITS)));
  }

  /** Positions only grow, so one that is a whole ring behind the end has been overwritten. */
  private final class Stripe {
    private @Nullable ByteBuffer[] segments = {};
    private long[] slots = {};
    private long endPosition;

    synchronized byte @Nullable [] findValue(long hash) {
      long slot = slots.length == 0 ? 0 : slots[findSlotIndex(hash)];
      long position = slot >>> TAG_BITS;
      long ageBytes = endPosition - position;
      if (slot == 0 || !hasTag(slot, hash) || ageBytes > getRingBytes()) {
        return null;
      }
      ByteBuffer segment = requireNonNull(segments[getSegmentIndex(position)]);
      int offset = (int) (position % segmentBytes);
      byte[] value = new byte[segment.getInt(offset)];
      segment.get(offset + Integer.BYTES, value);
      if (ageBytes > getRingBytes() / 2) {
        putValue(hash, value);
      }
      return value;
    }

    synchronized void putValue(long hash, byte[] value) {
      if (slots.length == 0) {
        segments = new ByteBuffer[segmentCount];
        int bucketCount = (int) Math.ceilDiv(getRingBytes(), BYTES_PER_SLOT * SLOTS_PER_BUCKET);
        slots = new long[bucketCount * SLOTS_PER_BUCKET];
        // An empty slot is 0, so no value has that position.
        endPosition = 1;
      }
      int offset = (int) (endPosition % segmentBytes);
      if (offset + Integer.BYTES + value.length > segmentBytes) {
        endPosition += segmentBytes - offset;
        offset = 0;
      }
      ByteBuffer segment = segments[getSegmentIndex(endPosition)];
      if (segment == null) {
        segment = ByteBuffer.allocateDirect(segmentBytes);
        segments[getSegmentIndex(endPosition)] = segment;
      }
      segment.putInt(offset, value.length).put(offset + Integer.BYTES, value);
      slots[findSlotIndex(hash)] = endPosition << TAG_BITS | (hash & TAG_MASK);
      endPosition += Integer.BYTES + value.length;
    }

    /** Returns the bucket's slot with the hash's tag, or else its oldest. */
    private int findSlotIndex(long hash) {
      int start =
          (int) ((hash >>> TAG_BITS) % (slots.length / SLOTS_PER_BUCKET)) * SLOTS_PER_BUCKET;
      int oldestIndex = start;
      for (int index = start; index < start + SLOTS_PER_BUCKET; index++) {
        if (slots[index] != 0 && hasTag(slots[index], hash)) {
          return index;
        }
        oldestIndex = slots[index] < slots[oldestIndex] ? index : oldestIndex;
      }
      return oldestIndex;
    }

    private static boolean hasTag(long slot, long hash) {
      return ((slot ^ hash) & TAG_MASK) == 0;
    }

    private long getRingBytes() {
      return (long) segmentBytes * segmentCount;
    }

    private int getSegmentIndex(long position) {
      return (int) (position / segmentBytes % segmentCount);
    }
  }
}
