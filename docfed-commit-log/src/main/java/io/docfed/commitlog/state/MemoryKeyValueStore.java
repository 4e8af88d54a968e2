package io.docfed.commitlog.state;

import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A store on the heap, for a log that runs inside one process. */
public final class MemoryKeyValueStore implements KeyValueStore {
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
  public synchronized void write(List<Entry> entries) {
    for (Entry entry : entries) {
      if (entry.value() == null) {
        values.remove(entry.key());
      } else {
        values.put(entry.key(), entry.value());
      }
    }
  }
}
