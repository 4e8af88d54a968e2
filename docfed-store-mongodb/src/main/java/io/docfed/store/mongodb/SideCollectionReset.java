package io.docfed.store.mongodb;

import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.ReplaceOptions;
import com.mongodb.client.model.Updates;
import io.docfed.source.store.StoreProvider;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * Deletes a managed database's side state, and leaves its mapped collections guarded. A transaction
 * cannot drop collections, so the state is marked first and dropped last.
 */
final class SideCollectionReset {
  private static final String RESETTING = "resetting";

  private SideCollectionReset() {}

  static void run(
      Database database, List<MappedFragment> fragments, Map<String, byte[]> journalRecords) {
    var _ = SourceCheck.check(database, fragments, true);
    deleteState(database, fragments, journalRecords);
  }

  /** Also removes the guards and the journal. */
  static void release(Database database, List<MappedFragment> fragments) {
    SideCollections side = new SideCollections(database.getSource());
    deleteState(database, List.of(), Map.of());
    // The state of an earlier release does not list its guarded collections.
    fragments.forEach(
        fragment ->
            UnmappedCollections.releaseCollection(database, side, fragment.collectionName()));
    database.getCollection(side.getJournalName()).drop();
  }

  private static void deleteState(
      Database database, List<MappedFragment> fragments, Map<String, byte[]> journalRecords) {
    database.abortEarlierTransactions();
    SideCollections side = new SideCollections(database.getSource());
    MongoCollection<BsonDocument> states = database.getCollection(side.getStateName());
    BsonDocument state = states.findOneAndUpdate(Filters.empty(), Updates.set(RESETTING, true));
    if (state != null) {
      UnmappedCollections.releaseAll(database, fragments, side, state);
    }
    MongoCollection<BsonDocument> journal =
        database.getCollectionWithoutTimeout(side.getJournalName());
    journalRecords.forEach(
        (key, value) ->
            journal.replaceOne(
                Filters.eq(key),
                new BsonDocument(SideCollections.VALUE, new BsonBinary(value)),
                new ReplaceOptions().upsert(true)));
    journal.deleteMany(
        Filters.nor(
            Filters.in(SideCollections.ID, journalRecords.keySet()),
            FilterTranslator.matchPrefix(
                SideCollections.ID, StoreProvider.RETAINED_JOURNAL_PREFIX)));
    for (String name : database.getDatabase().listCollectionNames().into(new ArrayList<>())) {
      if (side.isStagedName(name)
          || List.of(side.getVersionsName(), side.getLoadsName(), side.getCheckpointName())
              .contains(name)) {
        database.getCollection(name).drop();
      }
    }
    states.drop();
  }

  static void checkFinished(Database database, @Nullable BsonDocument state) {
    if (state != null && state.containsKey(RESETTING)) {
      throw database.createUnreachableException(
          "a rebaseline of its database was interrupted; run `docfed source rebaseline` again");
    }
  }
}
