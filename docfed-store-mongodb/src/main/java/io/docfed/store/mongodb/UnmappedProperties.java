package io.docfed.store.mongodb;

import com.mongodb.client.MongoCursor;
import io.docfed.model.Deadline;
import io.docfed.source.scan.ScannedRow;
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
        .filter(field -> !field.mapping().isConstant())
        .forEach(field -> mappedPaths.add(field.getPath()));
  }

  /** Scans the collection, and returns the first few as {@code collection.path}. */
  static List<String> listNames(Database database, MappedFragment fragment, Deadline deadline) {
    UnmappedProperties properties = new UnmappedProperties(fragment);
    try (MongoCursor<BsonDocument> cursor =
        database.getCollectionWithoutTimeout(fragment.collectionName()).find().cursor()) {
      while (properties.unmappedPaths.size() < MAX_PATH_COUNT && cursor.hasNext()) {
        deadline.check();
        BsonDocument document = cursor.next();
        ScannedRow row =
            fragment
                .readRows(
                    document, fragment.fields().subList(0, fragment.listSortFields().size() - 1))
                .getFirst();
        document.remove("_id", fragment.deriveObjectId(row.id(), row.row()));
        properties.addPaths("", document);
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
          if (mappedPaths.contains(path) || value.isNull()) {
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
