package io.docfed.store.mongodb;

import io.docfed.model.Deadline;
import io.docfed.model.catalog.Shard;
import io.docfed.source.scan.RowScanner;
import io.docfed.source.scan.ScanningStore;
import io.docfed.source.store.ReadOptions;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;
import org.jspecify.annotations.Nullable;

/** A read-only store over collections that their owner writes to. */
class MongoStore extends ScanningStore {
  private static final String LAST_WRITE = "lastWrite";
  private static final String MAJORITY_TIME = "majorityOpTime";
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  final Database database;
  final List<MappedFragment> fragments;
  private final PropertyCheck properties = new PropertyCheck();
  private final List<String> collectionNames;
  private final MajorityWait majorityWait;
  private final List<ShardMajorityWait> shardWaits;

  /** Only true is cached, and only until a failure, since the owner can change the database. */
  private volatile boolean supportsSnapshots;

  /** The fragments with their views' collations, also cached until a failure. */
  private volatile @Nullable List<MappedFragment> resolvedFragments;

  MongoStore(
      Shard shard, Database database, List<MappedFragment> fragments, boolean supportsSnapshots) {
    super(shard);
    this.supportsSnapshots = supportsSnapshots;
    this.database = database;
    this.fragments = fragments;
    majorityWait = new MajorityWait(database);
    collectionNames = fragments.stream().map(MappedFragment::collectionName).distinct().toList();
    shardWaits =
        collectionNames.stream().map(name -> new ShardMajorityWait(database, name)).toList();
  }

  @Override
  protected RowScanner openScanner(ReadOptions options) {
    BsonDocument server = describePrimary();
    if (!supportsSnapshots) {
      if (!database.supportsSnapshots(server, fragments)) {
        PrimaryCheck.confirmPrimary(database, server, collectionNames);
        return new MongoRecordScanner(database, resolveFragments(), properties, options.deadline());
      }
      supportsSnapshots = true;
    }
    awaitCurrentState(server, options.deadline());
    PrimaryCheck.confirmPrimary(database, server, collectionNames);
    return new ReadOnlyScanner(database, resolveFragments(), properties, options.deadline(), true);
  }

  private List<MappedFragment> resolveFragments() {
    List<MappedFragment> resolved = resolvedFragments;
    if (resolved == null) {
      resolved =
          fragments.stream().map(fragment -> fragment.detectViewCollation(database)).toList();
      resolvedFragments = resolved;
    }
    return resolved;
  }

  /**
   * Waits until a read sees every write that the primary has acknowledged. A snapshot is taken at
   * the majority commit point. A router reports no such point, so its shards are asked.
   */
  private void awaitCurrentState(BsonDocument server, Deadline deadline) {
    if (!server.containsKey(LAST_WRITE)) {
      shardWaits.forEach(shardWait -> shardWait.awaitLatestWrite(deadline));
      return;
    }
    BsonTimestamp writeTime = readTime(server, "opTime");
    for (; readTime(server, MAJORITY_TIME).compareTo(writeTime) < 0; server = describePrimary()) {
      majorityWait.checkProgress(readTime(server, MAJORITY_TIME));
      deadline.check();
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    }
  }

  /** On a direct connection, the driver ignores the read preference. */
  private BsonDocument describePrimary() {
    BsonDocument server = database.describeServer();
    if (!server.getBoolean("isWritablePrimary", BsonBoolean.FALSE).getValue()) {
      throw database.createUnreachableException(
          "its MongoDB server is not the primary; to follow a failover, set replicaSet in the url");
    }
    return server;
  }

  /** A new primary may have no majority commit point yet. */
  private static BsonTimestamp readTime(BsonDocument server, String name) {
    return server
        .getDocument(LAST_WRITE)
        .getDocument(name, new BsonDocument())
        .getTimestamp("ts", new BsonTimestamp());
  }

  @Override
  protected final <T> T runSubquery(ReadOptions options, Supplier<T> subquery) {
    return database.getGate().call(options.deadline(), subquery);
  }

  @Override
  protected final RuntimeException translateFailure(RuntimeException failure) {
    supportsSnapshots = false;
    resolvedFragments = null;
    return database.translateFailure(failure);
  }

  @Override
  public void close() {
    database.close();
  }
}
