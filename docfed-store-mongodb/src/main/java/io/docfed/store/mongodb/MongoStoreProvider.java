package io.docfed.store.mongodb;

import com.mongodb.client.model.Filters;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.schema.Schema;
import io.docfed.source.mapping.Remapping;
import io.docfed.source.store.Store;
import io.docfed.source.store.StoreProvider;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/** Opens stores of the type {@code mongodb}. They keep nothing in the node's directory. */
public final class MongoStoreProvider implements StoreProvider {
  private static final Duration DISCONNECT_TIMEOUT = Duration.ofSeconds(1);

  @Override
  public String type() {
    return "mongodb";
  }

  @Override
  public Store open(Schema schema, Shard shard, Path directory, boolean durable) {
    return openRemapped(schema, shard, directory, Remapping.NONE);
  }

  @Override
  public Store openRemapped(Schema schema, Shard shard, Path directory, Remapping remapping) {
    Source source = shard.source();
    List<MappedFragment> fragments = MappedFragment.readAll(schema, source);
    Database database = new Database(source);
    try {
      return database.call(
          () -> {
            if (!source.readOnly()) {
              return new ManagedMongoStore(shard, database, fragments, remapping);
            }
            fragments.forEach(fragment -> MongoScanner.checkExists(database, fragment));
            return new MongoStore(
                shard, database, fragments, database.supportsSnapshots(fragments));
          });
    } catch (RuntimeException e) {
      database.close();
      throw e;
    }
  }

  @Override
  public List<String> checkSource(Schema schema, Shard shard, boolean scansValues) {
    List<MappedFragment> fragments = MappedFragment.readAll(schema, shard.source());
    try (Database database = new Database(shard.source())) {
      return database.call(() -> SourceCheck.check(database, fragments, scansValues));
    }
  }

  @Override
  public boolean isDatabaseEmpty(Schema schema, Shard shard) {
    List<MappedFragment> fragments = MappedFragment.readAll(schema, shard.source());
    try (Database database = new Database(shard.source())) {
      return database.call(() -> isEmpty(database, fragments));
    }
  }

  private static boolean isEmpty(Database database, List<MappedFragment> fragments) {
    String stateName = new SideCollections(database.getSource()).getStateName();
    BsonDocument state =
        Objects.requireNonNullElseGet(
            database.getCollection(stateName).find().first(), BsonDocument::new);
    return SideCollections.readNumber(state, SideCollections.POSITION) == 0
        && fragments.stream()
            .allMatch(
                fragment ->
                    SideCollections.readNumber(state, RowCounts.getProperty(fragment)) == 0
                        && database.getCollection(fragment.collectionName()).find().first()
                            == null);
  }

  @Override
  public byte @Nullable [] readJournalRecord(Schema schema, Shard shard, String key) {
    String name = new SideCollections(shard.source()).getJournalName();
    try (Database database = new Database(shard.source())) {
      return database
          .call(
              () -> Optional.ofNullable(database.getCollection(name).find(Filters.eq(key)).first()))
          .map(record -> record.getBinary(SideCollections.VALUE).getData())
          .orElse(null);
    }
  }

  @Override
  public void resetSideState(Schema schema, Shard shard, Map<String, byte[]> journalRecords) {
    List<MappedFragment> fragments = MappedFragment.readAll(schema, shard.source());
    try (Database database = new Database(shard.source())) {
      database.run(() -> SideCollectionReset.run(database, fragments, journalRecords));
    }
  }

  @Override
  public void releaseDatabase(Schema schema, Shard shard) {
    List<MappedFragment> fragments = MappedFragment.readAll(schema, shard.source());
    try (Database database = new Database(shard.source())) {
      database.run(() -> SideCollectionReset.release(database, fragments));
    }
  }

  @Override
  public void releaseClosedDatabase(Schema schema, Shard shard) {
    try (Database database = Database.openObserver(shard.source())) {
      // The server notices a closed connection a moment later.
      Deadline.after(DISCONNECT_TIMEOUT)
          .pollUntil(() -> !database.call(database::hasClientOfSource));
      if (database.call(database::hasClientOfSource)) {
        throw database.createError("a node is still connected to its database; stop it first");
      }
    }
    releaseDatabase(schema, shard);
  }

  @Override
  public boolean canHoldUnmappedData(Schema schema, Shard shard) {
    return true;
  }
}
