package io.docfed.store.mongodb;

import io.docfed.model.catalog.Shard;
import io.docfed.source.scan.RowScanner;
import io.docfed.source.scan.ScanningStore;
import io.docfed.source.store.ReadOptions;
import java.util.List;
import java.util.function.Supplier;

/** A read-only store over collections that their owner writes to. */
class MongoStore extends ScanningStore {
  final Database database;
  final List<MappedFragment> fragments;
  private final boolean readsSnapshots;
  private final PropertyCheck properties = new PropertyCheck();

  MongoStore(
      Shard shard, Database database, List<MappedFragment> fragments, boolean readsSnapshots) {
    super(shard);
    this.readsSnapshots = readsSnapshots;
    this.database = database;
    this.fragments = fragments;
  }

  @Override
  protected RowScanner openScanner(ReadOptions options) {
    return new ReadOnlyScanner(database, fragments, properties, options.deadline(), readsSnapshots);
  }

  @Override
  protected final <T> T runSubquery(ReadOptions options, Supplier<T> subquery) {
    return database.getGate().call(options.deadline(), subquery);
  }

  @Override
  protected final RuntimeException translateFailure(RuntimeException failure) {
    return database.translateFailure(failure);
  }

  @Override
  public void close() {
    database.close();
  }
}
