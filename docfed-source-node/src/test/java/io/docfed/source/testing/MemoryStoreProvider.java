package io.docfed.source.testing;

import io.docfed.model.catalog.Shard;
import io.docfed.model.schema.Schema;
import io.docfed.source.store.Store;
import io.docfed.source.store.StoreProvider;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/** Opens the {@link MemoryStore} that a file in the directory names, so that it outlives a node. */
public final class MemoryStoreProvider implements StoreProvider {
  static final String TYPE = "memory";
  private static final String NAME_FILE = "name";
  private static final Map<String, MemoryStore> STORES = new ConcurrentHashMap<>();

  @Override
  public String type() {
    return TYPE;
  }

  @Override
  public Store open(Schema schema, Shard shard, Path directory, boolean durable) {
    if (!Files.exists(directory.resolve(NAME_FILE))) {
      setStore(directory, new MemoryStore());
    }
    return getStore(directory);
  }

  public static MemoryStore getStore(Path directory) {
    try {
      return STORES.get(Files.readString(directory.resolve(NAME_FILE)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static void setStore(Path directory, MemoryStore store) {
    String name = UUID.randomUUID().toString();
    STORES.put(name, store);
    try {
      Files.writeString(directory.resolve(NAME_FILE), name);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
