package io.docfed.storage;

import com.google.common.collect.Iterators;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A store on the heap, for data that need not outlive the process. */
public class MemoryKeyValueStore implements KeyValueStore {
  private final NavigableMap<byte[], byte[]> values = new TreeMap<>(Arrays::compareUnsigned);

  @Override
  public synchronized byte @Nullable [] get(byte[] key) {
    return values.get(key);
  }

  @Override
  public synchronized List<byte[]> scanKeys(byte[] from, byte[] to, boolean descending, int limit) {
    NavigableSet<byte[]> keys = values.subMap(from, true, to, false).navigableKeySet();
    List<byte[]> result = new ArrayList<>();
    Iterators.addAll(
        result, Iterators.limit(descending ? keys.descendingIterator() : keys.iterator(), limit));
    return result;
  }

  @Override
  public void scanEntries(byte[] from, byte[] to, BiConsumer<byte[], byte[]> consumer) {
    NavigableMap<byte[], byte[]> range;
    synchronized (this) {
      range = new TreeMap<>(values.subMap(from, to));
    }
    range.forEach(consumer);
  }

  @Override
  public synchronized void write(List<Entry> entries) {
    for (Entry entry : entries) {
      if (entry.value() == null) {
        values.remove(entry.key());
      } else {
        values.put(entry.key(), entry.value());
      }
    }
  }

  @Override
  public void sync() {}

  @Override
  public void createCheckpoint(Path target) {
    throw new UnsupportedOperationException(
        "a store on the heap has no files to link into " + target);
  }

  @Override
  public synchronized void close() {
    values.clear();
  }
}
