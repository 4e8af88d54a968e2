package io.docfed.storage;

import java.nio.file.Path;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Values by key, in unsigned byte order. Thread-safe. An I/O error is an UncheckedIOException. */
public interface KeyValueStore extends AutoCloseable {
  /** A key with its value. In a write, a null value deletes the key. */
  record Entry(byte[] key, byte @Nullable [] value) {}

  byte @Nullable [] get(byte[] key);

  /** Returns the first limit keys in [from, to), in ascending or descending order. */
  List<byte[]> scanKeys(byte[] from, byte[] to, boolean descending, int limit);

  /** Gives the consumer each key in [from, to) and its value, in ascending order. */
  void scanEntries(byte[] from, byte[] to, BiConsumer<byte[], byte[]> consumer);

  /** Applies the entries atomically. After a crash, the store holds a prefix of its writes. */
  void write(List<Entry> entries);

  /** Makes all earlier writes durable, if the store has a write-ahead log. */
  void sync();

  /** Reads all table files, if the store has any, and throws if one is damaged. */
  default void verifyChecksums() {}

  /** Creates the directory target with the current entries, if the store has files. */
  void createCheckpoint(Path target);

  @Override
  void close();
}
