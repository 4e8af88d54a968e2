package io.docfed.store.mongodb;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.mongodb.MongoNamespace;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.changestream.ChangeStreamDocument;
import com.mongodb.client.model.changestream.OperationType;
import com.mongodb.client.model.changestream.UpdateDescription;
import io.docfed.model.DocfedException;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;
import org.bson.conversions.Bson;
import org.jspecify.annotations.Nullable;

/**
 * Distinguishes the engine's writes in a change stream from those of other clients.
 *
 * <p>A transaction of the engine begins with an update of the state, and all its events have one
 * cluster time. Only an import writes outside a transaction, between two such updates.
 */
final class WriteClassifier {
  /**
   * A point of the change stream up to which only the engine has written.
   *
   * @param pendingImport the position of the import that is being copied at that time, or 0
   */
  record Checkpoint(BsonTimestamp time, long pendingImport) {}

  private final Database database;
  private final SideCollections side;
  private final Map<String, MappedFragment> fragmentsByCollection;

  private final Map<String, BsonTimestamp> adoptionTimesByCollection = new HashMap<>();

  WriteClassifier(
      Database database, List<MappedFragment> fragments, SideCollections side, BsonDocument state) {
    this.database = database;
    this.side = side;
    fragmentsByCollection = Maps.uniqueIndex(fragments, MappedFragment::collectionName);
    for (MappedFragment fragment : fragments) {
      String name = fragment.collectionName();
      for (String property :
          List.of(
              SideCollections.getAdoptionTimeProperty(fragment),
              SideCollections.getGuardTimeProperty(name))) {
        if (state.get(property) instanceof BsonTimestamp time) {
          adoptionTimesByCollection.merge(name, time, Comparators::max);
        }
      }
    }
  }

  /** Returns the collections on which answers depend. */
  List<String> listCollectionNames() {
    return listCollectionNames(side, fragmentsByCollection.keySet());
  }

  static List<String> listCollectionNames(SideCollections side, Collection<String> mappedNames) {
    return Stream.concat(
            Stream.of(side.getStateName(), side.getJournalName(), side.getVersionsName()),
            mappedNames.stream())
        .toList();
  }

  /** Returns the paths of an event that {@link #verifyBatch} reads. */
  List<String> listEventPaths() {
    return Stream.concat(
            Stream.of(SideCollections.POSITION, SideCollections.IMPORT_POSITION)
                .map(name -> "updateDescription.updatedFields." + name),
            fragmentsByCollection.values().stream()
                .map(
                    fragment ->
                        "fullDocument." + fragment.identity().getPath().replaceFirst("\\..*", "")))
        .distinct()
        .toList();
  }

  /** Returns the checkpoint after the batch, or throws SOURCE_ERROR if another client wrote. */
  Checkpoint verifyBatch(Checkpoint start, ChangeFeed.Batch batch) {
    return verifyBatch(start, batch, _ -> false);
  }

  /** Accepts another client's delete of a row outside an import if acceptsDelete does. */
  Checkpoint verifyBatch(
      Checkpoint start,
      ChangeFeed.Batch batch,
      Predicate<ChangeStreamDocument<BsonDocument>> acceptsDelete) {
    Checkpoint current = start;
    Set<BsonValue> importedKeys = new HashSet<>();
    for (ChangeStreamDocument<BsonDocument> event : batch.events()) {
      BsonTimestamp time = Objects.requireNonNull(event.getClusterTime());
      String name = getCollectionName(event);
      if (time.compareTo(current.time()) <= 0
          || time.compareTo(adoptionTimesByCollection.getOrDefault(name, current.time())) <= 0) {
        continue;
      }
      OperationType type = event.getOperationType();
      MappedFragment fragment = fragmentsByCollection.get(name);
      boolean isImporting = current.pendingImport() != 0;
      if (type == OperationType.UPDATE && name.equals(side.getStateName())) {
        verifyImported(importedKeys, current);
        importedKeys.clear();
        current = new Checkpoint(time, readPendingImport(event, current.pendingImport()));
      } else if (fragment != null && type == OperationType.INSERT && isImporting) {
        Object id =
            fragment.identity().readExternalValue(Objects.requireNonNull(event.getFullDocument()));
        importedKeys.add(SideCollections.toKey(fragment.mapping().toDocumentId(id)));
      } else if (isImporting
          ? !(name.equals(side.getVersionsName()) && isUpsert(type))
          : !(fragment != null && type == OperationType.DELETE && acceptsDelete.test(event))) {
        throw createError(
            "%s in the collection %s at %s"
                .formatted(
                    event.getOperationTypeString(),
                    name,
                    Instant.ofEpochSecond(Integer.toUnsignedLong(time.getTime()))));
      }
    }
    verifyImported(importedKeys, current);
    return new Checkpoint(
        Comparators.max(current.time(), batch.endTime()), current.pendingImport());
  }

  private static boolean isUpsert(@Nullable OperationType type) {
    return type == OperationType.INSERT
        || type == OperationType.REPLACE
        || type == OperationType.UPDATE;
  }

  /** An event that renames an unwatched collection concerns the one that it replaces. */
  private String getCollectionName(ChangeStreamDocument<BsonDocument> event) {
    MongoNamespace namespace = event.getNamespace();
    MongoNamespace destination = event.getDestinationNamespace();
    String name = namespace == null ? "" : namespace.getCollectionName();
    return destination == null || listCollectionNames().contains(name)
        ? name
        : destination.getCollectionName();
  }

  private static long readPendingImport(ChangeStreamDocument<BsonDocument> event, long previous) {
    BsonDocument state = new BsonDocument(SideCollections.IMPORT_POSITION, new BsonInt64(previous));
    UpdateDescription update = event.getUpdateDescription();
    if (update != null && update.getUpdatedFields() != null) {
      state.putAll(update.getUpdatedFields());
    }
    return SideCollections.readPendingImport(state);
  }

  /** An import writes the version records of its documents before their rows. */
  private void verifyImported(Set<BsonValue> keys, Checkpoint checkpoint) {
    Bson isImported =
        Filters.and(
            Filters.in(SideCollections.ID, keys),
            Filters.eq(SideCollections.IMPORT_POSITION, checkpoint.pendingImport()));
    if (!keys.isEmpty()
        && database.getCollection(side.getVersionsName()).countDocuments(isImported)
            < keys.size()) {
      throw createError("insert during the import of commit " + checkpoint.pendingImport());
    }
  }

  private DocfedException createError(String operation) {
    return database.createError(
        "another client wrote to its database (%s); restore the database, or undo the write and drop the collection %s"
            .formatted(operation, side.getCheckpointName()));
  }
}
