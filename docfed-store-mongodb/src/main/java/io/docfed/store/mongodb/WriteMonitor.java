package io.docfed.store.mongodb;

import com.google.common.collect.Lists;
import com.mongodb.MongoException;
import com.mongodb.WriteConcern;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.ReplaceOptions;
import com.mongodb.client.model.Updates;
import io.docfed.model.Deadline;
import io.docfed.source.mapping.FragmentMapping;
import io.docfed.store.mongodb.WriteClassifier.Checkpoint;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import org.bson.BsonArray;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonObjectId;
import org.bson.BsonString;
import org.bson.BsonTimestamp;
import org.bson.conversions.Bson;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proves from the change stream that no other client has written up to a cluster time. A validator
 * cannot refuse a delete or a client that bypasses validation. The checkpoint is stored in the
 * database, so the proof also covers the time while the node was down. Thread-safe.
 */
final class WriteMonitor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WriteMonitor.class);
  private static final String CHECKPOINT_ID = "checkpoint";
  private static final String TIME = "time";
  private static final String COLLECTION_IDS = "collection_ids";
  private static final String COLLECTION_NAMES = "collection_names";

  /** The fragments whose collections end the ids and the names. */
  private static final String FRAGMENT_INDEXES = "fragment_indexes";

  private static final long POLL_INTERVAL_MILLIS = 500;
  private static final long SAVE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A cluster time may lack an oplog entry, or its entry a flush. A write ends both waits. */
  private static final long MAX_IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** How long the change stream may stand still after the primary has flushed a later write. */
  private static final Duration MAJORITY_TIMEOUT = Duration.ofSeconds(4);

  private final Database database;
  private final MongoCollection<BsonDocument> checkpoints;
  private final WriteClassifier classifier;
  private final ChangeFeed feed;
  private final BsonArray collectionIds = new BsonArray();
  private final BsonArray collectionNames = new BsonArray();
  private final BsonArray fragmentIndexes = new BsonArray();
  private final ReentrantLock feedLock = new ReentrantLock(true);
  private final ScheduledExecutorService poller;
  private volatile Checkpoint verified;
  private volatile long saveNanos = System.nanoTime();

  /** Continues from the stored checkpoint. A new or restored database starts at the present. */
  WriteMonitor(
      Database database, List<MappedFragment> fragments, SideCollections side, BsonDocument state) {
    this.database = database;
    checkpoints = database.getCollection(side.getCheckpointName());
    classifier = new WriteClassifier(database, fragments, side, state);
    feed =
        new ChangeFeed(
            database,
            ChangeFeed.matchCollections(classifier.listCollectionNames()),
            classifier.listEventPaths());
    for (String name : classifier.listCollectionNames()) {
      BsonDocument info = database.findCollectionInfo(name);
      if (info == null) {
        throw database.createUnreachableException("its database lacks the collection " + name);
      }
      collectionIds.add(getCollectionId(info));
      collectionNames.add(new BsonString(name));
    }
    fragments.forEach(
        fragment -> fragmentIndexes.add(new BsonInt32(fragment.getFragment().index())));
    try (ClientSession session = database.getClient().startSession()) {
      BsonDocument stored = checkpoints.find(session).first();
      // mongorestore gives each collection a new UUID. If only some have one, the stream has a
      // drop.
      if (stored == null || Collections.disjoint(stored.getArray(COLLECTION_IDS), collectionIds)) {
        verified =
            new Checkpoint(
                getClusterTime(database, session), SideCollections.readPendingImport(state));
        checkpoints.replaceOne(
            Filters.eq(CHECKPOINT_ID),
            formatCheckpoint(verified),
            new ReplaceOptions().upsert(true));
      } else {
        verified = parseCheckpoint(stored);
        if (!hasRecreatedCollection(stored)) {
          // An edit may have appended, withdrawn or replaced a collection.
          checkpoints.updateOne(
              Filters.eq(CHECKPOINT_ID),
              Updates.combine(
                  Updates.set(COLLECTION_IDS, collectionIds),
                  Updates.set(COLLECTION_NAMES, collectionNames),
                  Updates.set(FRAGMENT_INDEXES, fragmentIndexes)));
        }
      }
    }
    poller = Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());
    var _ =
        poller.scheduleWithFixedDelay(
            this::pollFeed, POLL_INTERVAL_MILLIS, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /**
   * Completes the checkpoint of an earlier release, which has only the UUIDs of earlierMappings.
   */
  static void addCollectionNames(
      Database database, List<FragmentMapping> earlierMappings, SideCollections side) {
    if (earlierMappings.isEmpty()) {
      return;
    }
    List<String> names =
        WriteClassifier.listCollectionNames(
            side, Lists.transform(earlierMappings, FragmentMapping::name));
    database
        .getCollection(side.getCheckpointName())
        .updateOne(
            Filters.and(
                Filters.exists(COLLECTION_NAMES, false),
                Filters.size(COLLECTION_IDS, names.size())),
            Updates.combine(
                Updates.set(COLLECTION_NAMES, names),
                Updates.set(
                    FRAGMENT_INDEXES,
                    earlierMappings.stream()
                        .map(mapping -> mapping.getFragment().index())
                        .toList())));
  }

  /**
   * Refuses a collection that replaces a missing one, unless it is that one under a new name. No
   * comparison of the mappings can read the missing collection's rows.
   */
  static void checkReplacedCollections(
      Database database, List<MappedFragment> fragments, SideCollections side) {
    BsonDocument stored = database.getCollection(side.getCheckpointName()).find().first();
    if (stored == null) {
      return;
    }
    BsonArray storedIds = stored.getArray(COLLECTION_IDS);
    BsonArray storedNames = stored.getArray(COLLECTION_NAMES, new BsonArray());
    BsonArray indexes = stored.getArray(FRAGMENT_INDEXES, new BsonArray());
    for (MappedFragment fragment : fragments) {
      int offset = indexes.indexOf(new BsonInt32(fragment.getFragment().index()));
      if (offset < 0) {
        continue;
      }
      int index = storedNames.size() - indexes.size() + offset;
      String storedName = storedNames.get(index).asString().getValue();
      BsonDocument info = database.findCollectionInfo(fragment.collectionName());
      if (info != null
          && !storedIds.get(index).equals(getCollectionId(info))
          && database.findCollectionInfo(storedName) == null
          && !(isRestored(database, side, stored)
              && RenameHistory.isRenamed(database, storedName, fragment.collectionName()))) {
        throw database.createError(
            "its collection %s is missing, and %s is not that collection under a new name; restore the database, or drop the collection %s if every document has its latest values"
                .formatted(storedName, fragment.collectionName(), side.getCheckpointName()));
      }
    }
  }

  /** Returns the stored checkpoint, or null if there is none or the database was restored. */
  static @Nullable Checkpoint findCheckpoint(Database database, SideCollections side) {
    BsonDocument stored = database.getCollection(side.getCheckpointName()).find().first();
    return stored == null || isRestored(database, side, stored) ? null : parseCheckpoint(stored);
  }

  /** Returns the update that moves the stored checkpoint. */
  static Bson createCheckpointUpdate(Checkpoint checkpoint) {
    return Updates.combine(
        Updates.set(TIME, checkpoint.time()),
        Updates.set(SideCollections.IMPORT_POSITION, checkpoint.pendingImport()));
  }

  private static Checkpoint parseCheckpoint(BsonDocument stored) {
    return new Checkpoint(
        stored.getTimestamp(TIME),
        SideCollections.readNumber(stored, SideCollections.IMPORT_POSITION));
  }

  /** A restore gives every collection a new UUID. */
  private static boolean isRestored(Database database, SideCollections side, BsonDocument stored) {
    BsonDocument info = database.findCollectionInfo(side.getStateName());
    return info == null || !stored.getArray(COLLECTION_IDS).contains(getCollectionId(info));
  }

  private static BsonBinary getCollectionId(BsonDocument info) {
    return info.getDocument("info").getBinary("uuid");
  }

  /** Returns whether a name has another UUID than in the checkpoint, as during a restore. */
  private boolean hasRecreatedCollection(BsonDocument stored) {
    BsonArray storedIds = stored.getArray(COLLECTION_IDS);
    BsonArray storedNames = stored.getArray(COLLECTION_NAMES, new BsonArray());
    if (storedNames.isEmpty()) {
      // An earlier release stored no names.
      return !collectionIds.containsAll(storedIds) && !storedIds.containsAll(collectionIds);
    }
    return IntStream.range(0, collectionNames.size())
        .anyMatch(
            index ->
                storedNames.contains(collectionNames.get(index))
                    && !storedIds.contains(collectionIds.get(index)));
  }

  /**
   * Throws SOURCE_ERROR if another client made a write that any operation up to the session's last
   * one could have seen. Sends nothing if the server has had no write since the last call.
   */
  void verifyWrites(ClientSession session, Deadline deadline) {
    BsonTimestamp time = getClusterTime(database, session);
    long startNanos = System.nanoTime();
    Deadline progressDeadline = null;
    while (verified.time().compareTo(time) < 0) {
      deadline.check();
      BsonTimestamp previous = verified.time();
      boolean hasEvents = verifyNextBatch(time, deadline);
      if (!verified.time().equals(previous)) {
        progressDeadline = null;
      } else if (progressDeadline != null && progressDeadline.isExpired()) {
        throw database.createUnreachableException(
            "its MongoDB writes do not reach a majority of the replica set");
      }
      long waitedNanos = System.nanoTime() - startNanos;
      if (!hasEvents
          && verified.time().compareTo(time) < 0
          && waitedNanos > MAX_IDLE_NANOS
          && System.nanoTime() - saveNanos > Math.max(MAX_IDLE_NANOS, waitedNanos / 2)) {
        saveCheckpoint();
        progressDeadline =
            Objects.requireNonNullElseGet(progressDeadline, () -> Deadline.after(MAJORITY_TIMEOUT));
      }
    }
  }

  /** Always makes an oplog entry, and never moves the stored checkpoint back. */
  synchronized void saveCheckpoint() {
    saveNanos = System.nanoTime();
    // An upsert, or a match of a restored record, would disturb a restore that is under way.
    // It awaits no majority: a checkpoint that is rolled back only repeats a verification.
    if (checkpoints
            .withWriteConcern(WriteConcern.W1.withJournal(true))
            .replaceOne(Filters.eq(COLLECTION_IDS, collectionIds), formatCheckpoint(verified))
            .getMatchedCount()
        == 0) {
      throw database.createUnreachableException("its checkpoint was dropped or restored");
    }
  }

  private BsonDocument formatCheckpoint(Checkpoint checkpoint) {
    return new BsonDocument(TIME, checkpoint.time())
        .append(SideCollections.IMPORT_POSITION, new BsonInt64(checkpoint.pendingImport()))
        .append(COLLECTION_IDS, collectionIds)
        .append(COLLECTION_NAMES, collectionNames)
        .append(FRAGMENT_INDEXES, fragmentIndexes)
        .append("nonce", new BsonObjectId());
  }

  /** Returns a time that no completed write exceeds. */
  static BsonTimestamp readClusterTime(Database database, SideCollections side) {
    try (ClientSession session = database.getClient().startSession()) {
      var _ = database.getCollection(side.getStateName()).find(session).first();
      return getClusterTime(database, session);
    }
  }

  /**
   * The cluster time advances before a write becomes visible, and the operation time only after.
   */
  private static BsonTimestamp getClusterTime(Database database, ClientSession session) {
    BsonDocument clusterTime = session.getClusterTime();
    return database.requireClusterTime(
        clusterTime == null ? session.getOperationTime() : clusterTime.getTimestamp("clusterTime"));
  }

  /** Returns whether it read an event. Reads nothing once endTime is verified. */
  private boolean verifyNextBatch(@Nullable BsonTimestamp endTime, Deadline deadline) {
    lockFeed(deadline);
    try {
      if (endTime != null && verified.time().compareTo(endTime) >= 0) {
        return false;
      }
      ChangeFeed.Batch batch = feed.readBatch(verified.time());
      verified = classifier.verifyBatch(verified, batch);
      return !batch.events().isEmpty();
    } catch (RuntimeException e) {
      // The next call reads the same events, so a write of another client fails it too.
      feed.closeCursor();
      if (e instanceof MongoException cause && cause.getCode() == ChangeFeed.HISTORY_LOST_CODE) {
        throw database.createError(
            "the oplog no longer reaches back to the node's checkpoint; restore the database, or drop the collection %s if no other client has written"
                .formatted(checkpoints.getNamespace().getCollectionName()));
      }
      throw e;
    } finally {
      feedLock.unlock();
    }
  }

  private void lockFeed(Deadline deadline) {
    try {
      if (!feedLock.tryLock(deadline.getRemainingNanos(), TimeUnit.NANOSECONDS)) {
        throw deadline.toException();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw database.createUnreachableException("its MongoDB server does not answer");
    }
  }

  /** Keeps the checkpoint within the oplog while no read arrives, as during a long import. */
  private void pollFeed() {
    try {
      boolean hasEvents;
      do {
        hasEvents = verifyNextBatch(null, Deadline.createUnlimited());
        if (System.nanoTime() - saveNanos > SAVE_INTERVAL_NANOS) {
          saveCheckpoint();
        }
      } while (hasEvents);
    } catch (RuntimeException e) {
      LOG.debug(
          "Cannot verify the change stream of source {}; the next read reports it",
          database.getSource(),
          e);
    }
  }

  @Override
  public void close() {
    poller.shutdownNow();
  }
}
