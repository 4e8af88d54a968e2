package io.docfed.mediator.amendment;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import io.docfed.mediator.io.RecordSpool;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.change.RowChange;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.slf4j.LoggerFactory;

/** The items of a new document: in memory while they are few, and in a temporary file beyond. */
final class ItemSpool implements AutoCloseable {
  /** Bounds the set of keys, which stays in memory while the request is parsed. */
  static final int MAX_ITEM_COUNT = 2_000_000;

  private static final int MEMORY_THRESHOLD_BYTES = 256 << 10;
  private static final int ITEMS_PER_YIELD = 256;

  /** A set of keys while it doubles its capacity. */
  private static final long BYTES_PER_KEY = 24;

  private final Schema schema;
  private final RecordSpool items =
      new RecordSpool(Path.of(System.getProperty("java.io.tmpdir")), MEMORY_THRESHOLD_BYTES);
  private final ByteWriter encoded = new ByteWriter();

  /** Numeric keys, and 64-bit hashes of text keys. A collision refuses; it never corrupts. */
  private final Map<Fragment, LongOpenHashSet> keys = new HashMap<>();

  private final Set<Fragment> collections = new HashSet<>();
  private int itemCount;
  private long contentHash;

  ItemSpool(Schema schema) {
    this.schema = schema;
  }

  @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on the yield.
  void addItem(Fragment collection, Row item) {
    if (++itemCount > MAX_ITEM_COUNT) {
      throw new DocfedException(
          ErrorCode.LIMIT_EXCEEDED, "create has more than " + MAX_ITEM_COUNT + " items");
    }
    if (itemCount % ITEMS_PER_YIELD == 0) {
      // Virtual threads are not preempted, and a fast client never blocks the parser.
      Thread.yield();
    }
    long key =
        item.getKey() instanceof Long number
            ? number
            : Hashing.sipHash24().hashUnencodedChars((String) item.getKey()).asLong();
    if (!keys.computeIfAbsent(collection, _ -> new LongOpenHashSet()).add(key)) {
      throw Refusals.createInvalid(
          collection + " has two items with " + Refusals.describeKey(collection, item.getKey()));
    }
    collections.add(collection);
    encoded.setSize(0);
    encoded.writeVarLong(collection.index());
    RequestHash.writeSetFields(encoded, collection.fields(), item);
    contentHash += Hashing.sipHash24().hashBytes(encoded.getArray(), 0, encoded.size()).asLong();
    try {
      items.appendRecord(new RowChange(collection.index(), null, item)::write);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  int getItemCount() {
    return itemCount;
  }

  long getSpooledBytes() {
    return items.getByteCount();
  }

  /** Returns the heap size during the input, without the largest item. */
  long estimateBytes() {
    return BYTES_PER_KEY * itemCount + 2 * Math.min(getSpooledBytes(), MEMORY_THRESHOLD_BYTES);
  }

  /** Ends the input. */
  void finish() {
    keys.clear();
  }

  /** Returns the collections that have items. */
  Set<Fragment> getCollections() {
    return collections;
  }

  /** Returns a hash of the items that does not depend on their order. */
  long getContentHash() {
    return contentHash;
  }

  void forEachItem(BiConsumer<Fragment, Row> consumer) {
    RecordSpool.Reader reader = items.openReader();
    try {
      for (int i = 0; i < itemCount; i++) {
        RowChange insert = reader.readRecord(RowChange::read);
        consumer.accept(schema.getFragment(insert.fragmentIndex()), requireNonNull(insert.after()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    try {
      items.close();
    } catch (IOException e) {
      LoggerFactory.getLogger(ItemSpool.class).warn("Cannot delete a temporary file", e);
    }
  }
}
