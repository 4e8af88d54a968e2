package io.docfed.server.postgres;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.expression.SqlValues;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A session's prepared statements or portals, bounded in number and total size, and reserved from
 * the memory budget.
 */
final class NamedObjects<T> {
  private static final int MAX_TOTAL_BYTES = 4 << 20;

  private static final int ENTRY_BYTES = 64;

  private record Entry<T>(T value, int sizeBytes, long heapBytes) {}

  private final String kind;
  private final int maxCount;
  private final String unknownState;
  private final String duplicateState;
  private final Consumer<T> closer;
  private final ConnectionMemory memory;
  private final Map<String, Entry<T>> entries = new HashMap<>();
  private int totalBytes;

  NamedObjects(
      String kind,
      int maxCount,
      String unknownState,
      String duplicateState,
      Consumer<T> closer,
      ConnectionMemory memory) {
    this.kind = kind;
    this.maxCount = maxCount;
    this.unknownState = unknownState;
    this.duplicateState = duplicateState;
    this.closer = closer;
    this.memory = memory;
  }

  /**
   * Adds an object. Only the unnamed one, whose name is empty, may be replaced.
   *
   * @param valueBytes counts toward the session's limit
   * @param valueHeapBytes is reserved from the memory budget
   */
  void add(String name, T value, int valueBytes, long valueHeapBytes) {
    if (name.isEmpty()) {
      remove(name);
    } else if (entries.containsKey(name)) {
      throw new PostgresException(
          duplicateState, kind + " " + SqlValues.quote(name) + " already exists");
    }
    int sizeBytes = valueBytes + name.length();
    if (entries.size() >= maxCount || totalBytes + sizeBytes > MAX_TOTAL_BYTES) {
      throw new DocfedException(
          ErrorCode.LIMIT_EXCEEDED,
          "a connection holds at most %d %ss of %d bytes in total"
              .formatted(maxCount, kind, MAX_TOTAL_BYTES));
    }
    long heapBytes = ENTRY_BYTES + SqlValues.estimateBytes(name) + valueHeapBytes;
    memory.changeBytes(heapBytes);
    entries.put(name, new Entry<>(value, sizeBytes, heapBytes));
    totalBytes += sizeBytes;
  }

  T get(String name) {
    Entry<T> entry = entries.get(name);
    if (entry == null) {
      throw new PostgresException(
          unknownState, kind + " " + SqlValues.quote(name) + " does not exist");
    }
    return entry.value();
  }

  /** Closes the object if it exists, or all objects if the name is null. */
  void remove(@Nullable String name) {
    if (name == null) {
      removeIf(_ -> true);
      return;
    }
    Entry<T> entry = entries.remove(name);
    if (entry != null) {
      totalBytes -= entry.sizeBytes();
      memory.changeBytes(-entry.heapBytes());
      closer.accept(entry.value());
    }
  }

  void removeIf(Predicate<T> selector) {
    entries.entrySet().stream()
        .filter(entry -> selector.test(entry.getValue().value()))
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::remove);
  }
}
