package io.docfed.store.mongodb.capture;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Source;
import io.docfed.source.capture.ChangeStream;
import io.docfed.source.capture.ContinuityException;
import io.docfed.source.capture.LiveSources;
import io.docfed.source.capture.OwnerDatabase;
import io.docfed.source.capture.OwnerWriter;
import io.docfed.source.capture.TableReader;
import io.docfed.store.mongodb.BsonField;
import io.docfed.store.mongodb.Database;
import io.docfed.store.mongodb.MappedFragment;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;
import org.jspecify.annotations.Nullable;

/** Creates and resumes the streams of one source. Each has a client of its own. */
record MongoOwnerDatabase(Source source, List<CapturedCollection> collections)
    implements OwnerDatabase {
  private static final BsonTimestamp EARLIEST_TIME = new BsonTimestamp(1, 0);

  @Override
  public List<String> checkPrerequisites(boolean scansValues) {
    try (Database database = new Database(source)) {
      Prerequisites prerequisites = new Prerequisites(database, collections);
      prerequisites.checkServer();
      var _ = prerequisites.checkCollections();
      prerequisites.checkProperties();
      if (!scansValues) {
        return List.of();
      }
      return CollectionReader.createScan(database, collections, () -> EARLIEST_TIME)
          .listInvalidRows();
    }
  }

  @Override
  public ChangeStream createStream(long clusterId, Deadline lifetime) {
    return openStream(clusterId, null, lifetime);
  }

  @Override
  public ChangeStream resumeStream(long clusterId, byte[] position, Deadline lifetime) {
    return openStream(clusterId, StreamPosition.decode(position), lifetime);
  }

  private ChangeStream openStream(
      long clusterId, @Nullable StreamPosition position, Deadline lifetime) {
    Database database = new Database(source);
    Runnable closeAction = bindLifetime(database, lifetime);
    try {
      return startStream(new BarrierCollection(database, clusterId), position, closeAction);
    } catch (RuntimeException e) {
      closeAction.run();
      throw e;
    }
  }

  /** Returns the action that closes the database. */
  private static Runnable bindLifetime(Database database, Deadline lifetime) {
    Runnable canceller = database::interruptOperations;
    lifetime.addCancelListener(canceller);
    return () -> {
      lifetime.removeCancelListener(canceller);
      database.close();
    };
  }

  /** A member that runs without its replica set writes no oplog. */
  @Override
  public Optional<TableReader> openVerificationReader(Deadline lifetime) {
    Database database = new Database(source);
    return Optional.of(
        new MongoTableReader(
            database, collections, () -> EARLIEST_TIME, bindLifetime(database, lifetime)));
  }

  private ChangeStream startStream(
      BarrierCollection barriers, @Nullable StreamPosition position, Runnable closeAction) {
    Prerequisites prerequisites = new Prerequisites(barriers.database(), collections);
    prerequisites.checkServer();
    // Nothing is written to a database that capture cannot follow.
    long fingerprint = computeFingerprint(prerequisites.checkCollections());
    if (position == null) {
      prerequisites.checkProperties();
    }
    BsonTimestamp time = barriers.commitEmptyBarrier();
    // DDL after the time is in the stream, and this check sees the earlier.
    if (computeFingerprint(prerequisites.checkCollections())
        != (position == null ? fingerprint : position.fingerprint())) {
      throw new ContinuityException(
          "the source's mapping has changed, or a collection was replaced");
    }
    // The server would wait for the position's time before it looks for the event.
    if (position != null && time.compareTo(position.clusterTime()) <= 0) {
      throw new ContinuityException("the oplog ends before the last captured change");
    }
    return new MongoChangeStream(
        barriers,
        collections,
        new EventDecoder(
            collections,
            BarrierCollection.formatName(barriers.database()),
            position == null
                ? new StreamPosition(fingerprint, time, new BsonDocument())
                : position),
        position == null
            ? new BsonDocument("startAtOperationTime", time)
            : new BsonDocument("resumeAfter", position.resumeToken()),
        closeAction);
  }

  private long computeFingerprint(String collectionsDescription) {
    StringJoiner description = new StringJoiner(" ").add(collectionsDescription);
    for (CapturedCollection collection : collections) {
      for (MappedFragment fragment : collection.listFragments()) {
        description
            .add(LiveSources.describeMappings(List.of(fragment.mapping())))
            .add(fragment.collectionName() + "$" + fragment.arrayPath())
            .add(
                fragment.identity().type()
                    + ""
                    + Lists.transform(fragment.fields(), BsonField::type));
      }
    }
    return Hashing.sha256().hashString(description.toString(), UTF_8).asLong();
  }

  /** The federation file's reader refuses {@code amendments: true} for this store type. */
  @Override
  public OwnerWriter openWriter() {
    throw new UnsupportedOperationException("MongoDB has no prepared transactions for clients");
  }

  @Override
  public List<String> releaseResources() {
    try (Database database = new Database(source)) {
      String name = BarrierCollection.formatName(database);
      return database.call(
          () -> {
            if (database.findCollectionInfo(name) == null) {
              return List.of();
            }
            database.getCollection(name).drop();
            return List.of("dropped the collection " + name);
          });
    }
  }
}
