package io.docfed.source.node.transfer;

import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.ShardLineage;
import io.docfed.model.value.Document;
import io.docfed.source.store.BulkLoad;
import io.docfed.source.store.Store;

/** Omits the documents that an ancestor's import, copy or backup has for other shards. */
public record OwnIdLoad(Shard shard, BulkLoad target) implements BulkLoad {
  public static BulkLoad begin(Store store, Shard shard, String importId) {
    return wrapLoad(store.beginLoad(importId), shard);
  }

  public static BulkLoad wrapLoad(BulkLoad load, Shard shard) {
    return ShardLineage.isRoot(shard.number()) ? load : new OwnIdLoad(shard, load);
  }

  @Override
  public void add(Document document) {
    if (shard.inheritsId(document.id())) {
      target.add(document);
    }
  }

  @Override
  public void finish() {
    target.finish();
  }

  @Override
  public void close() {
    target.close();
  }
}
