package io.docfed.systemtests;

import com.google.common.reflect.Reflection;
import io.docfed.model.catalog.Shard;
import io.docfed.model.schema.Schema;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.Store;
import io.docfed.source.store.StoreProvider;
import io.docfed.store.embedded.EmbeddedStoreProvider;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The store type {@code blocking}: an embedded store whose finds wait until their deadline ends.
 */
public final class BlockingStoreProvider implements StoreProvider {
  static final AtomicInteger BLOCKED_FIND_COUNT = new AtomicInteger();

  /** False while the node starts, which runs a find of its own. */
  static final AtomicBoolean IS_BLOCKING = new AtomicBoolean();

  /** Only a find whose description has this text blocks, so that a view's build need not. */
  static volatile String blockedFilterText = "";

  @Override
  public String type() {
    return "blocking";
  }

  @Override
  public Store open(Schema schema, Shard shard, Path directory, boolean durable) {
    Store store = new EmbeddedStoreProvider().open(schema, shard, directory, durable);
    return Reflection.newProxy(
        Store.class,
        (_, method, arguments) -> {
          if (!IS_BLOCKING.get()
              || !method.getName().equals("find")
              || !arguments[0].toString().contains(blockedFilterText)) {
            return method.invoke(store, arguments);
          }
          BLOCKED_FIND_COUNT.incrementAndGet();
          try {
            return ((ReadOptions) arguments[1]).deadline().await(new CompletableFuture<>());
          } finally {
            BLOCKED_FIND_COUNT.decrementAndGet();
          }
        });
  }
}
