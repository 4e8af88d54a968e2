package io.docfed.store.mongodb;

import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.IndexOptions;
import com.mongodb.client.model.Indexes;
import com.mongodb.client.model.Updates;
import io.docfed.source.mapping.Remapping;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonString;
import org.jspecify.annotations.Nullable;

/** Prepares a database for managed use. Every step can be repeated. */
final class ManagedSetup {
  /** Fails every insert and update. The engine's own writes bypass validation. */
  static final BsonDocument GUARD =
      BsonDocument.parse(
          "{$jsonSchema: {description: 'managed by docfed: write through an amendment', not: {}}}");

  private static final String PRE_IMAGES = "changeStreamPreAndPostImages";

  private ManagedSetup() {}

  /**
   * Returns the state record. On the first use of a collection or a field, checks that every
   * existing document fits the view.
   */
  static BsonDocument prepare(
      Database database,
      List<MappedFragment> fragments,
      SideCollections side,
      Remapping remapping) {
    checkDeployment(database, fragments);
    database.abortEarlierTransactions();
    MongoCollection<BsonDocument> states = database.getCollection(side.getStateName());
    BsonDocument state = states.find(Filters.eq(SideCollections.STATE_ID)).first();
    SideCollectionReset.checkFinished(database, state);
    if (state != null
        && SideCollections.readNumber(state, SideCollections.FORMAT)
            != SideCollections.FORMAT_VERSION) {
      throw database.createError(
          side.getStateName()
              + " has format "
              + SideCollections.readNumber(state, SideCollections.FORMAT)
              + ", but this version reads "
              + SideCollections.FORMAT_VERSION);
    }
    WriteMonitor.addCollectionNames(database, remapping.earlierMappings(), side);
    WriteMonitor.checkReplacedCollections(database, fragments, side);
    PropertyCheck properties = PropertyCheck.fromState(state);
    List<MappedFragment> newFragments =
        fragments.stream().filter(fragment -> isNew(fragment, state)).toList();
    for (MappedFragment fragment : fragments) {
      if (isNew(fragment, state)) {
        createIfAbsent(database, fragment.collectionName());
      }
      if (newFragments.contains(fragment) || hasNewField(fragment, state)) {
        // Before the guard, so that the owner can still correct what this finds.
        SourceCheck.checkDocuments(database, fragment, 0);
      }

      MongoScanner.checkExists(database, fragment);
      properties.checkFields(
          database.getCollectionWithoutTimeout(fragment.collectionName()),
          fragment,
          fragment.fields());
      createKeyIndex(database, fragment);
    }
    List<BsonString> names =
        fragments.stream().map(fragment -> new BsonString(fragment.collectionName())).toList();
    List<BsonString> earlierNames =
        remapping.earlierMappings().stream()
            .map(mapping -> new BsonString(mapping.name()))
            .toList();
    BsonDocument guardTimes = new BsonDocument();
    if (state != null) {
      // An earlier release guarded the collections of its mapping, and did not list them.
      BsonArray guarded =
          state.getArray(
              SideCollections.GUARDED_COLLECTIONS,
              new BsonArray(earlierNames.isEmpty() ? names : earlierNames));
      for (BsonString name : names) {
        if (!guarded.contains(name)) {
          guardTimes.put(
              SideCollections.getGuardTimeProperty(name.getValue()),
              WriteMonitor.readClusterTime(database, side));
        }
      }
      state.putAll(guardTimes);
    }
    // Before the guard, which must be removed even if a later step refuses the edit.
    states.updateOne(
        Filters.empty(),
        Updates.combine(
            Updates.addEachToSet(SideCollections.GUARDED_COLLECTIONS, names),
            new BsonDocument("$set", guardTimes)));
    fragments.forEach(fragment -> installGuard(database, fragment.collectionName()));
    BsonDocument values =
        new BsonDocument(SideCollections.CHECKED_PATHS, PropertyCheck.listPaths(fragments));
    for (MappedFragment fragment : newFragments) {
      if (state != null) {
        values.put(
            SideCollections.getAdoptionTimeProperty(fragment),
            WriteMonitor.readClusterTime(database, side));
      }
      // Again, for what the owner wrote before the guard.
      SourceCheck.checkDocuments(database, fragment, 0);
      values.put(
          RowCounts.getProperty(fragment),
          new BsonInt64(RowCounts.countExactly(database, fragment)));
    }
    fragments.forEach(
        fragment ->
            values.put(
                SideCollections.getFieldCountProperty(fragment),
                new BsonInt32(fragment.fields().size())));
    if (state == null) {
      // A transaction with snapshot read concern cannot create a collection.
      Stream.of(side.getJournalName(), side.getVersionsName(), side.getLoadsName())
          .forEach(name -> createIfAbsent(database, name));
      states.insertOne(
          values
              .append(SideCollections.ID, new BsonString(SideCollections.STATE_ID))
              .append(SideCollections.FORMAT, new BsonInt32(SideCollections.FORMAT_VERSION))
              .append(SideCollections.GUARDED_COLLECTIONS, new BsonArray(names))
              .append(SideCollections.WRITE_COUNT, new BsonInt32(0)));
      return values;
    }
    states.updateOne(Filters.empty(), new BsonDocument("$set", values));
    state.putAll(values);
    return state;
  }

  /** Returns whether the database has not adopted the fragment's collection yet. */
  private static boolean isNew(MappedFragment fragment, @Nullable BsonDocument state) {
    return state == null || !state.containsKey(RowCounts.getProperty(fragment));
  }

  private static boolean hasNewField(MappedFragment fragment, @Nullable BsonDocument state) {
    return state != null
        && state.get(SideCollections.getFieldCountProperty(fragment)) instanceof BsonInt32 count
        && count.getValue() != fragment.fields().size();
  }

  private static void createIfAbsent(Database database, String name) {
    if (database.findCollectionInfo(name) == null) {
      database.getDatabase().createCollection(name);
    }
  }

  /**
   * Refuses a server, collection or mapping with which a committed change could fail or be lost.
   */
  static void checkDeployment(Database database, List<MappedFragment> fragments) {
    Set<String> names = new HashSet<>();
    for (MappedFragment fragment : fragments) {
      if (!names.add(fragment.collectionName())) {
        throw database.createError(
            "two fragments are mapped to the collection " + fragment.collectionName());
      }
      checkCollection(database, fragment.collectionName());
      checkPaths(fragment);
    }
    if (database.getSource().getShardCount() > 1 || database.getSource().replicaCount() > 1) {
      throw database.createError(
          "a managed MongoDB source has one shard and one replica; replicate it in MongoDB instead");
    }
    if (!database.describeServer().containsKey("setName")) {
      throw database.createError(
          "a managed source needs transactions, so its MongoDB server must be a replica set member; one member is enough");
    }
  }

  /** Returns whether the index is unique, and can have one entry for rows with different keys. */
  static boolean equatesOtherKeys(MappedFragment fragment, BsonDocument index) {
    List<String> keyPaths = fragment.listSortPaths();
    Set<String> paths = index.getDocument("key").keySet();
    boolean constrainsKey =
        isUnique(index)
            || isEnabled(index, "prepareUnique")
            || (paths.equals(Set.of(SideCollections.ID)) && keyPaths.contains(SideCollections.ID));
    return constrainsKey && (index.containsKey("collation") || !paths.containsAll(keyPaths));
  }

  /** Refuses an index that could reject a change after it has committed, or delete a row. */
  static void checkIndex(Database database, MappedFragment fragment, BsonDocument index) {
    if (equatesOtherKeys(fragment, index) || index.containsKey("expireAfterSeconds")) {

      throw database.createError(
          "the index %s of %s could refuse or delete a committed change; a managed collection allows no TTL index, and indexes with unique or prepareUnique only with %s and without a collation"
              .formatted(
                  index.getString("name").getValue(),
                  fragment.collectionName(),
                  fragment.listSortPaths()));
    }
  }

  private static void checkCollection(Database database, String name) {
    BsonDocument info = database.findCollectionInfo(name);
    if (info != null
        && (!info.getString("type").getValue().equals("collection")
            || Stream.of("capped", "expireAfterSeconds")
                .anyMatch(info.getDocument("options")::containsKey))) {
      throw database.createError(
          name
              + " is a view, or a capped, expiring or time series collection, which cannot be managed");
    }
  }

  private static void checkPaths(MappedFragment fragment) {
    List<BsonField> fields =
        Stream.concat(Stream.of(fragment.identity()), fragment.fields().stream())
            .filter(field -> !field.mapping().isConstant())
            .toList();
    for (BsonField field : fields) {
      if (fields.stream()
              .filter(other -> (other.getPath() + ".").startsWith(field.getPath() + "."))
              .count()
          > 1) {
        throw field.mapping().createError(field.getPath() + " overlaps the path of another field");
      }
      if ((field.getPath() + ".").startsWith("_id.")
          && !fragment.listSortPaths().equals(List.of(field.getPath()))) {
        throw field
            .mapping()
            .createError(
                "_id cannot change and is unique, so only a header's identity can be stored in it");
      }
    }
  }

  private static boolean isUnique(BsonDocument index) {
    return isEnabled(index, "unique");
  }

  /** The indexes of old servers may have a number instead of a boolean. */
  private static boolean isEnabled(BsonDocument index, String option) {
    return index.isNumber(option)
        ? index.getNumber(option).doubleValue() != 0
        : BsonBoolean.TRUE.equals(index.get(option));
  }

  private static void createKeyIndex(Database database, MappedFragment fragment) {
    MongoCollection<BsonDocument> collection =
        database.getCollectionWithoutTimeout(fragment.collectionName());
    List<String> keyPaths = fragment.listSortPaths();
    boolean hasKeyIndex = keyPaths.equals(List.of(SideCollections.ID));
    for (BsonDocument index : collection.listIndexes(BsonDocument.class)) {
      checkIndex(database, fragment, index);
      hasKeyIndex |=
          isUnique(index)
              && !index.containsKey("partialFilterExpression")
              && !index.containsKey("sparse")
              && List.copyOf(index.getDocument("key").keySet()).equals(keyPaths);
    }
    if (!hasKeyIndex) {
      collection.createIndex(
          Indexes.ascending(keyPaths),
          new IndexOptions().name("docfed_key").unique(true).collation(Database.BINARY_COLLATION));
    }
  }

  /**
   * The new validator holds the owner's as its second conjunct, and the owner's changed settings in
   * its $comment. {@link #removeGuard} restores them from there.
   */
  private static void installGuard(Database database, String name) {
    BsonDocument options =
        Objects.requireNonNull(database.findCollectionInfo(name)).getDocument("options");
    BsonDocument validator = options.getDocument("validator", new BsonDocument());
    boolean enablesPreImages =
        DeleteReversal.isSupported(database)
            && !isEnabled(options.getDocument(PRE_IMAGES, new BsonDocument()), "enabled");
    if (hasGuard(validator) && !enablesPreImages) {
      return;
    }
    if (!hasGuard(validator)) {
      BsonDocument originalSettings = options.clone();
      originalSettings.keySet().retainAll(Set.of("validationLevel", "validationAction"));
      validator =
          new BsonDocument("$and", new BsonArray(List.of(GUARD, validator)))
              .append("$comment", originalSettings);
    }
    BsonDocument command =
        new BsonDocument("collMod", new BsonString(name))
            .append("validator", validator)
            .append("validationLevel", new BsonString("strict"))
            .append("validationAction", new BsonString("error"));
    if (enablesPreImages) {
      command.append(PRE_IMAGES, new BsonDocument("enabled", BsonBoolean.TRUE));
      validator
          .computeIfAbsent("$comment", _ -> new BsonDocument())
          .asDocument()
          .append(PRE_IMAGES, new BsonDocument("enabled", BsonBoolean.FALSE));
    }
    database.getDatabase().runCommand(command);
  }

  /** Restores the owner's validator, unless the collection is missing or has no guard. */
  static void removeGuard(Database database, String name) {
    BsonDocument info = database.findCollectionInfo(name);
    if (info == null) {
      return;
    }
    BsonDocument validator =
        info.getDocument("options").getDocument("validator", new BsonDocument());
    if (hasGuard(validator)) {
      BsonDocument command =
          new BsonDocument("collMod", new BsonString(name))
              .append("validator", validator.getArray("$and").getLast());
      command.putAll(validator.getDocument("$comment", new BsonDocument()));
      database.getDatabase().runCommand(command);
    }
  }

  private static boolean hasGuard(BsonDocument validator) {
    return validator.getArray("$and", new BsonArray()).contains(GUARD);
  }
}
