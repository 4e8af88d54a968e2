package io.docfed.mediator.cache;

import static java.util.Objects.requireNonNull;

import io.docfed.model.io.ByteWriter;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A lossy map from hashes to bytes, outside the heap so that no collection copies it. New values
 * overwrite the oldest, and one that is read in the older half moves to the front. Readers take no
 * lock. Memory is allocated as it fills. Thread-safe.
 */
public final class RingStore {
  /** Holds nothing. */
  public static final RingStore NONE = new RingStore(0);

  private static final int STRIPE_BITS = 3;
  private static final int MAX_SEGMENT_BYTES = 512 << 10;
  private static final int MIN_SEGMENT_COUNT = 4;
  private static final int BYTES_PER_SLOT = 512;

  /** A value follows its length and that of its suffix. */
  private static final int PREFIX_BYTES = 2 * Integer.BYTES;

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
    return segmentBytes / 4;
  }

  /** Returns the last value of this hash or, rarely, of another. The caller compares its key. */
  public @Nullable Value findValue(long hash) {
    return getStripe(hash).findValue(hash);
  }

  /**
   * Stores the first length bytes of the array, and the next suffixLength bytes as their suffix. A
   * value loses its suffix when it moves to the front.
   */
  public void putValue(long hash, byte[] array, int length, int suffixLength) {
    if (length + suffixLength < getMaxValueBytes()) {
      getStripe(hash).putValue(hash, array, length, suffixLength);
    }
  }

  /**
   * Loads the slots of the hashes into the processor's cache, and then the starts of their values.
   * The loads of each pass overlap, whereas those of successive lookups would wait for each other.
   */
  public void prefetchValues(long[] hashes) {
    long sum = 0;
    for (long hash : hashes) {
      sum += getStripe(hash).loadBucket(hash);
    }
    for (long hash : hashes) {
      sum += getStripe(hash).loadLength(hash);
    }
    if (sum == Long.MIN_VALUE) {
      // A use of the sum keeps the compiler from removing the loads.
      Thread.onSpinWait();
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

  /** A copy of a value. Its suffix stays in the store, and may be overwritten at any time. */
  public static final class Value {
    private final Stripe stripe;
    private final long position;
    private final byte[] bytes;
    private final int suffixLength;

    private Value(Stripe stripe, long position, byte[] bytes, int suffixLength) {
      this.stripe = stripe;
      this.position = position;
      this.bytes = bytes;
      this.suffixLength = suffixLength;
    }

    public byte[] getBytes() {
      return bytes;
    }

    public int getSuffixLength() {
      return suffixLength;
    }

    /** Appends a part of the suffix to the output, or returns false if it has been overwritten. */
    public boolean tryCopySuffix(int start, int length, ByteWriter output) {
      Objects.checkFromIndexSize(start, length, suffixLength);
      if (!stripe.tryCopy(
          position, bytes.length + start, output.reserve(length), output.size(), length)) {
        return false;
      }
      output.setSize(output.size() + length);
      return true;
    }
  }

  /**
   * Positions only grow, so one that is a whole ring behind the end has been overwritten. A writer
   * advances the end before it overwrites anything, and a reader tests it after its copy.
   */
  private final class Stripe {
    /** An element is written before the first slot that refers to it. */
    private @Nullable ByteBuffer[] segments = {};

    private volatile AtomicLongArray slots = new AtomicLongArray(SLOTS_PER_BUCKET);
    private volatile long endPosition;

    long loadBucket(long hash) {
      AtomicLongArray current = slots;
      return current.getPlain(getBucketStart(current, hash));
    }

    int loadLength(long hash) {
      long position = findPosition(hash);
      return position == 0 ? 0 : getSegment(position).getInt(getOffset(position));
    }

    @Nullable Value findValue(long hash) {
      long position = findPosition(hash);
      if (position == 0) {
        return null;
      }
      ByteBuffer segment = getSegment(position);
      int offset = getOffset(position);
      int length = segment.getInt(offset);
      int suffixLength = segment.getInt(offset + Integer.BYTES);
      if (isOverwritten(position)) {
        return null;
      }
      byte[] value = new byte[length];
      if (!tryCopy(position, 0, value, 0, length)) {
        return null;
      }
      if (endPosition - position > getRingBytes() / 2) {
        moveValue(hash, position, value);
      }
      return new Value(this, position, value, suffixLength);
    }

    /** Copies bytes from start within the value at the position, and returns if they are valid. */
    boolean tryCopy(long position, int start, byte[] target, int targetStart, int length) {
      getSegment(position)
          .get(getOffset(position) + PREFIX_BYTES + start, target, targetStart, length);
      return !isOverwritten(position);
    }

    private boolean isOverwritten(long position) {
      VarHandle.loadLoadFence();
      return endPosition - position > getRingBytes();
    }

    /** Does nothing if another thread has moved or replaced the value. */
    private synchronized void moveValue(long hash, long position, byte[] value) {
      if (findPosition(hash) == position) {
        putValue(hash, value, value.length, 0);
      }
    }

    synchronized void putValue(long hash, byte[] array, int length, int suffixLength) {
      int totalLength = length + suffixLength;
      if (segments.length == 0) {
        segments = new ByteBuffer[segmentCount];
        int bucketCount = (int) Math.ceilDiv(getRingBytes(), BYTES_PER_SLOT * SLOTS_PER_BUCKET);
        slots = new AtomicLongArray(bucketCount * SLOTS_PER_BUCKET);
        // An empty slot is 0, so no value has that position.
        endPosition = 1;
      }
      long position = endPosition;
      if (getOffset(position) + PREFIX_BYTES + totalLength > segmentBytes) {
        position += segmentBytes - getOffset(position);
      }
      if (segments[getSegmentIndex(position)] == null) {
        segments[getSegmentIndex(position)] = ByteBuffer.allocateDirect(segmentBytes);
      }
      endPosition = position + PREFIX_BYTES + totalLength;
      VarHandle.storeStoreFence();
      int offset = getOffset(position);
      getSegment(position)
          .putInt(offset, length)
          .putInt(offset + Integer.BYTES, suffixLength)
          .put(offset + PREFIX_BYTES, array, 0, totalLength);
      slots.setRelease(findSlotIndex(slots, hash), position << TAG_BITS | (hash & TAG_MASK));
    }

    /** Returns 0 if the hash has no slot. */
    private long findPosition(long hash) {
      AtomicLongArray current = slots;
      long slot = current.getAcquire(findSlotIndex(current, hash));
      return hasTag(slot, hash) ? slot >>> TAG_BITS : 0;
    }

    /** Returns the bucket's slot with the hash's tag, or else its oldest. */
    private static int findSlotIndex(AtomicLongArray slots, long hash) {
      int start = getBucketStart(slots, hash);
      int oldestIndex = start;
      for (int index = start; index < start + SLOTS_PER_BUCKET; index++) {
        long slot = slots.getPlain(index);
        if (slot != 0 && hasTag(slot, hash)) {
          return index;
        }
        oldestIndex = slot < slots.getPlain(oldestIndex) ? index : oldestIndex;
      }
      return oldestIndex;
    }

    private static int getBucketStart(AtomicLongArray slots, long hash) {
      return (int) ((hash >>> TAG_BITS) % (slots.length() / SLOTS_PER_BUCKET)) * SLOTS_PER_BUCKET;
    }

    private ByteBuffer getSegment(long position) {
      return requireNonNull(segments[getSegmentIndex(position)]);
    }

    private int getOffset(long position) {
      return (int) (position % segmentBytes);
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
