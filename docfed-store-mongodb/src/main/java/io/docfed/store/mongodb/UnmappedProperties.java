package io.docfed.store.mongodb;

import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import com.mongodb.client.MongoCursor;
import io.docfed.model.Deadline;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.change.UnmappedData;
import io.docfed.source.scan.ScannedRow;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.bson.BsonDocument;

/** Finds the properties of one collection that no field maps, so that a copy lacks them. */
final class UnmappedProperties {
  private static final int MAX_PATH_COUNT = 20;
  private static final int MAX_KEYS_PER_QUERY = 1000;

  private final MappedFragment fragment;
  private final Set<String> mappedPaths = new HashSet<>();

  /** Has each of the first MAX_PATH_COUNT paths once for each row with a value in it. */
  private final Multiset<String> unmappedPaths = TreeMultiset.create();

  private UnmappedProperties(MappedFragment fragment) {
    this.fragment = fragment;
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
      while (!properties.isFull() && cursor.hasNext()) {
        deadline.check();
        properties.addRow(cursor.next());
      }
    }
    return properties.unmappedPaths.elementSet().stream()
        .map(path -> fragment.collectionName() + "." + path)
        .toList();
  }

  /** Returns the first few that have values in the rows that the change deletes. */
  static List<UnmappedData> listDeleted(
      Database database, MappedFragment fragment, DocumentChange change, Deadline deadline) {
    UnmappedProperties properties = new UnmappedProperties(fragment);
    for (BsonDocument query : matchDeletedRows(fragment, change)) {
      database
          .getCollectionWithoutTimeout(fragment.collectionName())
          .find(query)
          .collation(Database.BINARY_COLLATION)
          .forEach(
              document -> {
                deadline.check();
                if (new UnselectedRows(database, fragment).isSelected(document)) {
                  properties.addRow(document);
                }
              });
    }
    return properties.unmappedPaths.entrySet().stream()
        .map(
            path ->
                new UnmappedData(
                    fragment.collectionName(),
                    path.getElement(),
                    UnmappedData.Action.DELETE,
                    path.getCount()))
        .toList();
  }

  private static List<BsonDocument> matchDeletedRows(
      MappedFragment fragment, DocumentChange change) {
    List<RowChange> deleted =
        change.rows().stream()
            .filter(row -> row.fragmentIndex() == fragment.getFragment().index())
            .filter(row -> row.after() == null)
            .toList();
    if (deleted.stream().anyMatch(RowChange::isDeleteAll)) {
      return List.of(fragment.matchDocument(change.id()));
    }
    return Lists.transform(
        Lists.partition(
            Lists.transform(deleted, row -> Objects.requireNonNull(row.before())),
            MAX_KEYS_PER_QUERY),
        rows -> fragment.matchRows(change.id(), rows));
  }

  private boolean isFull() {
    return unmappedPaths.elementSet().size() >= MAX_PATH_COUNT;
  }

  private void addRow(BsonDocument document) {
    List<BsonField> keyFields = fragment.fields().subList(0, fragment.listSortFields().size() - 1);
    ScannedRow row = fragment.readRows(document, keyFields).getFirst();
    document.remove("_id", fragment.deriveObjectId(row.id(), row.row()));
    addPaths("", document);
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
          } else if (!isFull() || unmappedPaths.contains(path)) {
            unmappedPaths.add(path);
          }
        });
  }
}
