package io.docfed.store.mongodb;

import com.mongodb.client.MongoCollection;
import io.docfed.model.catalog.Source;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/** Tests a configuration against a live database, and changes nothing there. */
final class SourceCheck {
  private static final int SAMPLE_SIZE = 100;

  private SourceCheck() {}

  /** Returns warnings. Without scansValues only the first documents are converted. */
  static List<String> check(
      Database database, List<MappedFragment> fragments, boolean scansValues) {
    Source source = database.source();
    if (!source.readOnly()) {
      ManagedSetup.checkDeployment(database, fragments);
    }
    PropertyCheck properties =
        PropertyCheck.fromState(
            source.readOnly()
                ? null
                : database
                    .getCollection(new SideCollections(source).getStateName())
                    .find()
                    .first());
    List<String> warnings = new ArrayList<>();
    if (source.readOnly() && !database.supportsSnapshots(fragments)) {
      warnings.add(
          "a subquery may see part of its owner's writes: snapshot reads need a replica set of MongoDB 5.0 or later, and no capped collection");
    }
    for (MappedFragment fragment : fragments) {
      if (!source.readOnly() && database.findCollectionInfo(fragment.collectionName()) == null) {
        warnings.add(
            "the collection " + fragment.collectionName() + " does not exist, and will be created");
        continue;
      }
      MongoScanner.checkExists(database, fragment);
      checkDocuments(database, fragment, scansValues ? 0 : SAMPLE_SIZE);
      MongoCollection<BsonDocument> collection = database.getCollection(fragment.collectionName());
      properties.checkFields(
          database.getCollectionWithoutTimeout(fragment.collectionName()),
          fragment,
          fragment.fields());
      List<BsonDocument> indexes =
          collection.listIndexes(BsonDocument.class).into(new ArrayList<>());
      if (!source.readOnly()) {
        indexes.forEach(index -> ManagedSetup.checkIndex(database, fragment, index));
      }
      Stream<String> filteredPaths =
          fragment.fields().stream()
              .filter(
                  field ->
                      field.mapping().constant() == null
                          && source.capabilities().filters().containsKey(field.getField()))
              .map(fragment::getPath);
      Stream.concat(
              source.readOnly() ? Stream.of(fragment.identity().getPath()) : Stream.empty(),
              filteredPaths)
          .filter(
              path ->
                  indexes.stream()
                      .noneMatch(
                          index ->
                              index.getDocument("key").getFirstKey().equals(path)
                                  && !index.containsKey("collation")))
          .forEach(
              path ->
                  warnings.add(
                      "no index of "
                          + fragment.collectionName()
                          + " with the simple collation starts with "
                          + path));
    }
    return warnings;
  }

  /** Throws SOURCE_ERROR if a document does not fit the view. A limit of 0 reads all. */
  static void checkDocuments(Database database, MappedFragment fragment, int limit) {
    database
        .getCollectionWithoutTimeout(fragment.collectionName())
        .find()
        .limit(limit)
        .forEach(document -> fragment.readRows(document, fragment.fields()));
  }
}
