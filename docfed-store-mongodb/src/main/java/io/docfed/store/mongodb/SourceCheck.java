package io.docfed.store.mongodb;

import com.mongodb.MongoCommandException;
import com.mongodb.client.MongoCollection;
import io.docfed.model.catalog.Source;
import io.docfed.source.mapping.FieldMapping;
import io.docfed.source.mapping.IdLength;
import io.docfed.source.mapping.IndexRecommendation;
import io.docfed.source.scan.ScannedRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.bson.BsonDocument;

/** Tests a configuration against a live database, and changes nothing there. */
final class SourceCheck {
  private static final int SAMPLE_SIZE = 100;

  private SourceCheck() {}

  /** Returns warnings. Without scansValues only the first documents are converted. */
  static List<String> check(
      Database database, List<MappedFragment> fragments, boolean scansValues) {
    Source source = database.getSource();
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
    boolean lacksSnapshots = source.readOnly() && !database.supportsSnapshots(fragments);
    if (lacksSnapshots) {
      MongoRecordScanner.createLayout(source, fragments).findWarning().ifPresent(warnings::add);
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
      if (database.isView(fragment.collectionName())) {
        if (fragment.detectViewCollation(database).hasCollatedKeys()) {
          warnings.add(
              "the view %s has a collation, so each page of a search reads the ids of all its matches; create it without one"
                  .formatted(fragment.collectionName()));
        }
        if (lacksSnapshots) {
          findStableIndexWarning(database, fragment).ifPresent(warnings::add);
        }
        continue;
      }
      List<BsonDocument> indexes;
      try {
        indexes = collection.listIndexes(BsonDocument.class).into(new ArrayList<>());
      } catch (MongoCommandException e) {
        if (e.getCode() != StableIndexes.UNAUTHORIZED || !source.readOnly()) {
          throw e;
        }
        warnings.add(
            "the indexes of %s were not checked, because the user lacks the privilege listIndexes"
                .formatted(fragment.collectionName()));
        continue;
      }
      if (!source.readOnly()) {
        indexes.forEach(index -> ManagedSetup.checkIndex(database, fragment, index));
      }
      List<List<String>> indexedPaths =
          indexes.stream()
              .filter(
                  index ->
                      !index.containsKey("collation")
                          && !index.containsKey("partialFilterExpression"))
              .map(index -> List.copyOf(index.getDocument("key").keySet()))
              .toList();
      String identityPath = fragment.identity().getPath();
      if (source.readOnly()
          && indexedPaths.stream().noneMatch(paths -> paths.getFirst().equals(identityPath))) {
        warnings.add(
            "no index of %s with the simple collation starts with %s"
                .formatted(fragment.collectionName(), identityPath));
      } else if (lacksSnapshots) {
        findStableIndexWarning(database, fragment).ifPresent(warnings::add);
      }
      Function<FieldMapping, String> getPath =
          field -> fragment.getPath(fragment.getField(field.getField()));
      IndexRecommendation.formatWarning(
              fragment.collectionName(),
              IndexRecommendation.listMissing(source, fragment.mapping(), indexedPaths, getPath),
              getPath)
          .ifPresent(warnings::add);
    }
    return warnings;
  }

  private static Optional<String> findStableIndexWarning(
      Database database, MappedFragment fragment) {
    MongoCollection<BsonDocument> collection = database.getCollection(fragment.collectionName());
    return new StableIndexes(database, collection, fragment).lacksIdentityIndex(fragment)
        ? Optional.of(
            "without snapshot reads, a listing or a lookup scans all of %s unless an index has only the keys %s"
                .formatted(fragment.collectionName(), fragment.listSortPaths()))
        : Optional.empty();
  }

  /** Throws SOURCE_ERROR if a document does not fit the view. A limit of 0 reads all. */
  static void checkDocuments(Database database, MappedFragment fragment, int limit) {
    database
        .getCollectionWithoutTimeout(fragment.collectionName())
        .find()
        .limit(limit)
        .forEach(
            document -> {
              for (ScannedRow row : fragment.readRows(document, fragment.fields())) {
                fragment.fields().forEach(field -> field.checkYear(row.row()));
                if (!database.getSource().readOnly()) {
                  IdLength.checkId(fragment.mapping(), row.id());
                }
              }
            });
  }
}
