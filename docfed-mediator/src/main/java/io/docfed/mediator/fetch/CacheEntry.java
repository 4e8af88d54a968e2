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
 * result and padding. The entry of a document that is shown often continues with the length of each
 * part's JSON, and has that JSON as its suffix in the store. For one thread.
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
  private final RingStore.Value value;
  private final int rowsEnd;
  private boolean shouldAddJson;

  private CacheEntry(RingStore store, long hash, RingStore.Value value) {
    this.store = store;
    this.hash = hash;
    this.value = value;
    ByteReader input = new ByteReader(value.getBytes());
    layoutId = input.readVarLong();
    snapshot = input.readVarLong();
    rows = FetchResult.read(input);
    rowsEnd = input.getPosition() + PADDING.length;
    shouldAddJson =
        value.getSuffixLength() == 0 && ThreadLocalRandom.current().nextInt(HITS_PER_JSON) == 0;
  }

  /** The entry may be that of another key with the same hash. */
  static @Nullable CacheEntry find(RingStore store, long hash) {
    RingStore.Value value = store.findValue(hash);
    return value == null ? null : new CacheEntry(store, hash, value);
  }

  static void put(RingStore store, long hash, long layoutId, long snapshot, FetchResult rows) {
    ByteWriter entry = new ByteWriter(rows.getByteCount() + 128);
    entry.writeVarLong(layoutId);
    entry.writeVarLong(snapshot);
    rows.write(entry);
    entry.writeBytes(PADDING);
    store.putValue(hash, entry.getArray(), entry.size(), 0);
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
    return value.getBytes().length;
  }

  /** Appends the collection's JSON to the output, or returns false if the store has none. */
  boolean tryWriteJson(FetchPlan.Part collection, ByteWriter output) {
    if (value.getSuffixLength() == 0) {
      return false;
    }
    ByteReader lengths = new ByteReader(value.getBytes(), rowsEnd, getByteCount() - rowsEnd);
    int start = 0;
    for (int index = 0; index < collection.index(); index++) {
      start += lengths.readVarInt();
    }
    return value.tryCopySuffix(start, lengths.readVarInt(), output);
  }

  /**
   * Stores the entry again with its JSON, if this hit was chosen for that.
   *
   * @param encoder writes the JSON of a collection of the plan from this entry's rows
   */
  void addJsonIfChosen(FetchPlan plan, BiConsumer<FetchPlan.Part, JsonSink> encoder) {
    if (!shouldAddJson) {
      return;
    }
    shouldAddJson = false;
    ByteWriter entry = new ByteWriter(5 * rowsEnd);
    entry.writeBytes(value.getBytes(), 0, rowsEnd);
    BoundedSink json = new BoundedSink(new ByteWriter(4 * rowsEnd), store.getMaxValueBytes());
    for (FetchPlan.Part part : plan.parts()) {
      int start = json.buffer.size();
      if (!part.getFragment().isHeader()) {
        encoder.accept(part, json);
      }
      if (json.hasOverflowed) {
        return;
      }
      entry.writeVarLong(json.buffer.size() - start);
    }
    int length = entry.size();
    entry.writeBytes(json.buffer.getArray(), 0, json.buffer.size());
    store.putValue(hash, entry.getArray(), length, json.buffer.size());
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
