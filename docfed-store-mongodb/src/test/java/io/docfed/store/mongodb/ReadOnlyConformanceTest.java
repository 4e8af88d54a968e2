package io.docfed.store.mongodb;

import com.mongodb.client.MongoDatabase;
import io.docfed.model.catalog.Source;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Document;
import io.docfed.source.store.Store;
import io.docfed.source.store.conformance.ReadOnlyConformanceSuite;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs the suite on one MongoDB collection for each fragment, and on one with arrays, with and
 * without snapshots.
 */
@ParameterizedClass
@CsvSource({"false, false", "true, false", "false, true", "true, true"})
class ReadOnlyConformanceTest extends ReadOnlyConformanceSuite {
  private final MongoServer server;
  private final MongoDatabase database;
  private final boolean nested;
  private final boolean isStandalone;

  ReadOnlyConformanceTest(boolean nested, boolean isStandalone) {
    this.nested = nested;
    this.isStandalone = isStandalone;
    server = isStandalone ? MongoServer.getStandalone() : MongoServer.getShared();
    database = server.createDatabase();
  }

  @Override
  protected Store openStore(Schema schema, Source source, List<Document> documents) {
    Map<String, Object> options = OwnerLayout.createCollections(database, source, nested);
    if (isStandalone && !nested) {
      options.put(
          "immutable",
          source.views().stream()
              .skip(1)
              .collect(Collectors.toMap(view -> view.fragment().name(), _ -> true)));
    }
    List<MappedFragment> fragments =
        MappedFragment.readAll(schema, server.createShard(source, database, options).source());
    Map<String, List<BsonDocument>> byCollection = new HashMap<>();
    for (Document document : documents) {
      BsonDocument whole =
          new BsonDocument(
              "no", fragments.getFirst().identity().toBsonValue(document.id().getStoredValue()));
      for (MappedFragment fragment : fragments) {
        List<BsonDocument> rows =
            document.getRows(fragment.getFragment()).reversed().stream()
                .map(
                    row ->
                        fragment.createDocument(
                            document.id(), row, BsonField::toBsonValue, _ -> false))
                .toList();
        if (!nested) {
          byCollection
              .computeIfAbsent(fragment.collectionName(), _ -> new ArrayList<>())
              .addAll(rows);
        } else if (fragment.arrayPath() == null) {
          whole.putAll(rows.getFirst());
        } else if (!rows.isEmpty()) {
          whole.put(fragment.arrayPath(), new BsonArray(rows));
        }
      }
      if (nested) {
        byCollection.computeIfAbsent("purchase", _ -> new ArrayList<>()).add(whole);
      }
    }
    byCollection.forEach(
        (name, rows) -> database.getCollection(name, BsonDocument.class).insertMany(rows));
    return server.openStore(schema, source, database, options);
  }
}
