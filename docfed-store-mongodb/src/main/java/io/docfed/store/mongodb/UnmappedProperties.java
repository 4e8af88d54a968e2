package io.docfed.store.mongodb;

import com.mongodb.client.MongoCursor;
import io.docfed.model.Deadline;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.bson.BsonDocument;

/** Finds the properties of one collection that no field maps, so that a copy lacks them. */
final class UnmappedProperties {
  private static final int MAX_PATH_COUNT = 20;

  private final Set<String> mappedPaths = new HashSet<>();
  private final Set<String> unmappedPaths = new TreeSet<>();

  private UnmappedProperties(MappedFragment fragment) {
    mappedPaths.add(fragment.identity().getPath());
    fragment.fields().stream()
        .filter(field -> field.mapping().constant() == null)
        .forEach(field -> mappedPaths.add(field.getPath()));
  }

  /** Scans the collection, and returns the first few as {@code collection.path}. */
  static List<String> listNames(Database database, MappedFragment fragment, Deadline deadline) {
    UnmappedProperties properties = new UnmappedProperties(fragment);
    try (MongoCursor<BsonDocument> cursor =
        database.getCollectionWithoutTimeout(fragment.collectionName()).find().cursor()) {
      while (properties.unmappedPaths.size() < MAX_PATH_COUNT && cursor.hasNext()) {
        deadline.check();
        properties.addPaths("", cursor.next());
      }
    }
    return properties.unmappedPaths.stream()
        .limit(MAX_PATH_COUNT)
        .map(path -> fragment.collectionName() + "." + path)
        .toList();
  }

  private void addPaths(String prefix, BsonDocument document) {
    document.forEach(
        (name, value) -> {
          String path = prefix + name;
          // Every insert without an _id generates one, including the engine's own.
          boolean isGenerated = path.equals("_id") && value.isObjectId();
          if (mappedPaths.contains(path) || value.isNull() || isGenerated) {
            return;
          }
          if (value.isDocument()) {
            addPaths(path + ".", value.asDocument());
          } else {
            unmappedPaths.add(path);
          }
        });
  }
}
