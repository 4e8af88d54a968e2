package io.docfed.mediator.fetch;

import io.docfed.mediator.cache.RingStore;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.json.JsonSink;
import io.docfed.model.subquery.FetchResult;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One query's copy of an entry of the {@link DocumentCache}: a layout's id, a snapshot, a fetch's
 * result and padding. The entry of a document that is shown often continues with the JSON of each
 * collection, which the store drops when it moves the entry. For one thread.
 */
final class CacheEntry {
  /** Lets the transcoder read the last row by words. */
  private static final byte[] PADDING = new byte[Long.BYTES + 1];

  /** JSON takes four times the space of rows, so a document gets it after about this many hits. */
  private static final int HITS_PER_JSON = 8;

  private final RingStore store;
  private final long hash;
  private final long layoutId;
  private final long snapshot;
  private final FetchResult rows;
  private final int jsonStart;
  private byte[] bytes;
  private boolean addsJson;

  private CacheEntry(RingStore store, long hash, byte[] bytes) {
    this.store = store;
    this.hash = hash;
    this.bytes = bytes;
    ByteReader input = new ByteReader(bytes);
    layoutId = input.readVarLong();
    snapshot = input.readVarLong();
    rows = FetchResult.read(input);
    jsonStart = input.getPosition() + PADDING.length;
    addsJson = bytes.length == jsonStart && ThreadLocalRandom.current().nextInt(HITS_PER_JSON) == 0;
  }

  /** The entry may be that of another key with the same hash. */
  static @Nullable CacheEntry find(RingStore store, long hash) {
    byte[] bytes = store.findValue(hash);
    return bytes == null ? null : new CacheEntry(store, hash, bytes);
  }

  static void put(RingStore store, long hash, long layoutId, long snapshot, FetchResult rows) {
    ByteWriter entry = new ByteWriter(rows.getByteCount() + 128);
    entry.writeVarLong(layoutId);
    entry.writeVarLong(snapshot);
    rows.write(entry);
    entry.writeBytes(PADDING);
    store.putValue(hash, entry.getArray(), entry.size(), entry.size());
  }

  long getLayoutId() {
    return layoutId;
  }

  long getSnapshot() {
    return snapshot;
  }

  FetchResult getRows() {
    return rows;
  }

  int getByteCount() {
    return bytes.length;
  }

  /**
   * Appends the collection's JSON to the output, or returns false if the entry has none.
   *
   * @param encoder writes the JSON of any collection of the plan from this entry's rows
   */
  boolean tryWriteJson(
      FetchPlan plan,
      FetchPlan.Part collection,
      ByteWriter output,
      BiConsumer<FetchPlan.Part, JsonSink> encoder) {
    if (addsJson) {
      addsJson = false;
      addJson(plan, encoder);
    }
    if (bytes.length == jsonStart) {
      return false;
    }
    ByteReader input = new ByteReader(bytes, jsonStart, bytes.length - jsonStart);
    for (int index = 0; index < collection.index(); index++) {
      input.skip(input.readVarInt());
    }
    int length = input.readLength();
    output.writeBytes(bytes, input.getPosition(), length);
    return true;
  }

  /** A part of the header gets an empty value. */
  private void addJson(FetchPlan plan, BiConsumer<FetchPlan.Part, JsonSink> encoder) {
    ByteWriter entry = new ByteWriter(5 * jsonStart);
    entry.writeBytes(bytes);
    BoundedSink json = new BoundedSink(new ByteWriter(4 * jsonStart), store.getMaxValueBytes());
    for (FetchPlan.Part part : plan.parts()) {
      json.buffer.setSize(0);
      if (!part.getFragment().isHeader()) {
        encoder.accept(part, json);
      }
      if (json.hasOverflowed || entry.size() + json.buffer.size() >= store.getMaxValueBytes()) {
        return;
      }
      entry.writeVarLong(json.buffer.size());
      entry.writeBytes(json.buffer.getArray(), 0, json.buffer.size());
    }
    bytes = entry.toByteArray();
    store.putValue(hash, bytes, bytes.length, jsonStart);
  }

  /** Discards what exceeds maxBytes, because short rows with long keys can expand a hundredfold. */
  private static final class BoundedSink implements JsonSink {
    final ByteWriter buffer;
    private final int maxBytes;
    boolean hasOverflowed;

    BoundedSink(ByteWriter buffer, int maxBytes) {
      this.buffer = buffer;
      this.maxBytes = maxBytes;
    }

    @Override
    public ByteWriter getBuffer() {
      return buffer;
    }

    @Override
    public void flushIfFull() {
      if (buffer.size() > maxBytes) {
        hasOverflowed = true;
        buffer.setSize(0);
      }
    }
  }
}
