package io.docfed.store.mongodb;

import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.bson.conversions.Bson;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Releases the collections that the source has guarded and no longer maps. */
final class UnmappedCollections {
  private static final Logger LOG = LoggerFactory.getLogger(UnmappedCollections.class);

  private UnmappedCollections() {}

  /**
   * Deletes their properties from the state, so that a later edit adopts them with the rows that
   * they have then, and restores their validators. Can be repeated after a failure.
   */
  static void releaseAll(
      Database database, List<MappedFragment> fragments, SideCollections side, BsonDocument state) {
    MongoCollection<BsonDocument> states = database.getCollection(side.getStateName());
    List<Bson> deletions =
        state.keySet().stream()
            .filter(property -> SideCollections.belongsToOtherFragment(property, fragments))
            .map(Updates::unset)
            .toList();
    if (!deletions.isEmpty()) {
      states.updateOne(Filters.empty(), Updates.combine(deletions));
    }
    Set<String> mappedNames =
        fragments.stream().map(MappedFragment::collectionName).collect(Collectors.toSet());
    for (BsonValue value : state.getArray(SideCollections.GUARDED_COLLECTIONS, new BsonArray())) {
      String name = value.asString().getValue();
      if (!mappedNames.contains(name)) {
        releaseCollection(database, side, name);
        states.updateOne(
            Filters.empty(),
            Updates.combine(
                Updates.pull(SideCollections.GUARDED_COLLECTIONS, name),
                Updates.unset(SideCollections.getGuardTimeProperty(name))));
      }
    }
  }

  static void releaseCollection(Database database, SideCollections side, String name) {
    if (!isGuardedByOtherSource(database, side, name)) {
      LOG.info("Source {} releases the collection {}", side.source(), name);
      ManagedSetup.removeGuard(database, name);
    }
  }

  /** The validator does not name its source, and an edit may have moved the collection. */
  private static boolean isGuardedByOtherSource(
      Database database, SideCollections side, String collectionName) {
    Bson isGuarded = Filters.eq(SideCollections.GUARDED_COLLECTIONS, collectionName);
    return database.getDatabase().listCollectionNames().into(new ArrayList<>()).stream()
        .filter(side::isOtherStateName)
        .anyMatch(name -> database.getCollection(name).countDocuments(isGuarded) > 0);
  }
}
