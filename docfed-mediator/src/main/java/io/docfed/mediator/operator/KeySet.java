package io.docfed.mediator.operator;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The distinct keys from which a dynamic filter is built. Its memory covers that filter too. */
final class KeySet {
  private static final int BYTES_PER_KEY = 200;

  private final OperatorContext context;
  private final Map<List<@Nullable Object>, @Nullable Object[]> keys = new LinkedHashMap<>();
  private long valueBytes;

  KeySet(OperatorContext context) {
    this.context = context;
  }

  void add(@Nullable Object[] key) {
    if (keys.putIfAbsent(Tuples.toHashKey(key, key.length), key) == null) {
      long keyBytes = context.countTuple(key);
      valueBytes += keyBytes;
      context.changeMemory(BYTES_PER_KEY + keyBytes);
    }
  }

  boolean contains(@Nullable Object[] key) {
    return keys.containsKey(Tuples.toHashKey(key, key.length));
  }

  Collection<@Nullable Object[]> getKeys() {
    return keys.values();
  }

  int size() {
    return keys.size();
  }

  long getValueBytes() {
    return valueBytes;
  }

  void clear() {
    context.changeMemory(-valueBytes - (long) BYTES_PER_KEY * keys.size());
    keys.clear();
    valueBytes = 0;
  }
}
