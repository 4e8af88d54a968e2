package io.docfed.store.mongodb;

import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Projections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.bson.conversions.Bson;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a mapped name that no document of its collection has. An absent property reads as NULL or
 * as no items, so a misspelled name would otherwise cause no error. Thread-safe.
 */
public final class PropertyCheck {
  /** The properties that need no further query, as returned by {@link #qualifyPath}. */
  private final Set<String> confirmedPaths = ConcurrentHashMap.newKeySet();

  /**
   * By property: the {@code _id} of a document that had it. The owner may rename a property at any
   * time, so each check looks that document up again.
   */
  private final Map<String, BsonValue> sampleIds = new ConcurrentHashMap<>();

  /** Returns a check that skips the properties that a managed database's state lists. */
  static PropertyCheck fromState(@Nullable BsonDocument state) {
    PropertyCheck check = new PropertyCheck();
    if (state != null) {
      state
          .getArray(SideCollections.CHECKED_PATHS, new BsonArray())
          .forEach(path -> check.confirmedPaths.add(path.asString().getValue()));
    }
    return check;
  }

  /** Returns the value of {@link SideCollections#CHECKED_PATHS} for all mapped properties. */
  static BsonArray listPaths(List<MappedFragment> fragments) {
    BsonArray paths = new BsonArray();
    for (MappedFragment fragment : fragments) {
      fragment.fields().stream()
          .filter(field -> field.mapping().needsPresenceCheck())
          .forEach(
              field -> paths.add(new BsonString(qualifyPath(fragment, fragment.getPath(field)))));
    }
    return paths;
  }

  /** Throws SOURCE_ERROR if the collection has rows, and none has the property of a field. */
  public void checkFields(
      MongoCollection<BsonDocument> collection, MappedFragment fragment, List<BsonField> fields) {
    String arrayPath = fragment.arrayPath();
    if (arrayPath != null
        && !fragment.mapping().mayBeAbsent()
        && isAbsent(collection, fragment, arrayPath, Filters.empty())) {
      throw fragment
          .mapping()
          .identity()
          .createError(
              "no document of %s has the array %s; correct its name in the mapping, or set may_be_absent: true on the fragment"
                  .formatted(fragment.collectionName(), arrayPath));
    }
    Bson hasRow = arrayPath == null ? Filters.empty() : Filters.exists(arrayPath + ".0");
    for (BsonField field : fields) {
      String path = fragment.getPath(field);
      if (field.mapping().needsPresenceCheck() && isAbsent(collection, fragment, path, hasRow)) {
        throw field
            .mapping()
            .createAbsenceError(
                "no document of %s has the property %s".formatted(fragment.collectionName(), path));
      }
    }
  }

  private boolean isAbsent(
      MongoCollection<BsonDocument> collection, MappedFragment fragment, String path, Bson hasRow) {
    String key = qualifyPath(fragment, path);
    Bson hasPath = Filters.exists(path);
    BsonValue sampleId = sampleIds.get(key);
    if (confirmedPaths.contains(key)
        || (sampleId != null
            && findMatch(collection, Filters.and(Filters.eq(sampleId), hasPath)) != null)) {
      return false;
    }
    // Rows must exist before and after the search, since the owner may insert or delete all of
    // them.
    if (findMatch(collection, hasRow) == null) {
      return false;
    }
    BsonDocument sample = findMatch(collection, hasPath);
    if (sample == null) {
      return findMatch(collection, hasRow) != null;
    }
    // A view's documents may lack an _id.
    if (sample.containsKey(SideCollections.ID)) {
      sampleIds.put(key, sample.get(SideCollections.ID));
    }
    return false;
  }

  private static @Nullable BsonDocument findMatch(
      MongoCollection<BsonDocument> collection, Bson filter) {
    return collection.find(filter).projection(Projections.include(SideCollections.ID)).first();
  }

  /** A collection's name cannot contain the separator. */
  private static String qualifyPath(MappedFragment fragment, String path) {
    return fragment.collectionName() + "$" + path;
  }
}
