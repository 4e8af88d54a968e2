package io.docfed.store.embedded;

import java.nio.file.Path;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The small transactional part of a store: its manifest, change log and the wrapper's journal.
 * Thread-safe.
 */
interface KeyValueStore extends AutoCloseable {
  /**
   * Applies all entries atomically. A null value deletes its key. Durable after the next {@link
   * #sync}.
   */
  void write(Map<String, byte @Nullable []> entries);

  void sync();

  /** Creates a directory with the current entries, for a store that has files. */
  default void linkFiles(Path target) {
    throw new UnsupportedOperationException("the records are not in files");
  }

  /** Visits the entries whose key has the prefix, in key order. */
  void scan(String keyPrefix, BiConsumer<String, byte[]> consumer);

  @Override
  void close();
}
