package io.docfed.store.mongodb;

import com.mongodb.ExplainVerbosity;
import com.mongodb.MongoCommandException;
import com.mongodb.MongoServerException;
import com.mongodb.client.FindIterable;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoCursor;
import com.mongodb.client.model.Filters;
import io.docfed.model.UnprovenReadException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.bson.conversions.Bson;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the index of a read without a snapshot. An update can move a document's index entry from
 * ahead of a cursor to behind it. That cannot happen if no key of the index changes while the
 * document matches, nor in the collection's natural order.
 */
final class StableIndexes {
  private static final int BAD_VALUE = 2;
  static final int UNAUTHORIZED = 13;
  private static final BsonDocument NATURAL_ORDER = new BsonDocument("$natural", new BsonInt32(1));

  /** The stages whose output document depends on one input document only. */
  private static final Set<String> SINGLE_DOCUMENT_STAGES =
      Set.of(
          "$match",
          "$project",
          "$set",
          "$addFields",
          "$unset",
          "$replaceRoot",
          "$replaceWith",
          "$unwind",
          "$redact",
          "$sort");

  /** Starts the values that no view's own pipeline compares with. */
  private static final String PROBE_PREFIX = "7391046285";

  private final List<BsonDocument> indexes;

  /** Throws {@link UnprovenReadException} for a view that no choice of index makes stable. */
  StableIndexes(
      Database database, MongoCollection<BsonDocument> collection, MappedFragment fragment) {
    BsonDocument info = database.findCollectionInfo(fragment.collectionName());
    if (Database.isView(info)) {
      checkPipeline(database, fragment, info);
      indexes = findViewIndexes(collection, fragment);
    } else {
      indexes = readIndexes(collection, fragment);
    }
  }

  /** A stage that combines documents reads each of them at another time. */
  private static void checkPipeline(
      Database database, MappedFragment fragment, @Nullable BsonDocument info) {
    while (info != null && Database.isView(info)) {
      BsonDocument options = info.getDocument("options");
      for (BsonValue stage : options.getArray("pipeline", new BsonArray())) {
        String name = stage.asDocument().getFirstKey();
        if (!SINGLE_DOCUMENT_STAGES.contains(name)) {
          throw UnprovenReadException.create(
              database.getSource().name(),
              "the view %s has the stage %s, which reads several documents without a snapshot; %s"
                  .formatted(fragment.collectionName(), name, Database.SNAPSHOT_REMEDY));
        }
      }
      info = database.findCollectionInfo(options.getString("viewOn").getValue());
    }
  }

  /**
   * Returns the indexes of a view's collection, with their keys named as in the view. A pipeline
   * can rename any property, so the server plans a query for a distinct value of the identity and
   * of the key: an index key whose bounds have that value is that property.
   */
  private static List<BsonDocument> findViewIndexes(
      MongoCollection<BsonDocument> view, MappedFragment fragment) {
    List<String> paths = fragment.listSortPaths();
    List<Bson> filters = new ArrayList<>();
    for (int i = 0; i < paths.size(); i++) {
      // A single value can get a plan that reports no bounds.
      List<String> texts = List.of(PROBE_PREFIX + i + "0", PROBE_PREFIX + i + "1");
      // Under a view's collation, strings have other bounds or use no index.
      filters.add(
          fragment.listSortFields().get(i).type() == BsonField.Type.STRING
              ? Filters.in(paths.get(i), texts)
              : Filters.in(paths.get(i), texts.stream().map(Long::valueOf).toList()));
    }
    BsonDocument plan =
        view.find(Filters.and(filters)).explain(BsonDocument.class, ExplainVerbosity.QUERY_PLANNER);
    List<BsonDocument> indexes = new ArrayList<>();
    for (BsonDocument scan : listCompleteIndexScans(plan).toList()) {
      BsonDocument keys = new BsonDocument();
      BsonDocument bounds = scan.getDocument("indexBounds", new BsonDocument());
      scan.getDocument("keyPattern")
          .forEach(
              (key, type) -> {
                String keyBounds = String.valueOf(bounds.get(key));
                keys.put(
                    IntStream.range(0, paths.size())
                        .filter(index -> keyBounds.contains(PROBE_PREFIX + index))
                        .mapToObj(paths::get)
                        .findFirst()
                        // No property of the view has such a name.
                        .orElse("$" + key),
                    type);
              });
      indexes.add(describeIndex(scan).append("key", keys));
    }
    return indexes;
  }

  private static List<BsonDocument> readIndexes(
      MongoCollection<BsonDocument> collection, MappedFragment fragment) {
    try {
      List<BsonDocument> indexes =
          collection.listIndexes(BsonDocument.class).into(new ArrayList<>());
      // An index with a collation bounds no text, and one with more keys may spare a sort.
      indexes.sort(
          Comparator.comparing((BsonDocument index) -> index.containsKey("collation"))
              .thenComparing(index -> -index.getDocument("key").size()));
      return indexes;
    } catch (MongoCommandException e) {
      if (e.getCode() != UNAUTHORIZED) {
        throw e;
      }
      return findPlannedIndexes(collection, fragment);
    }
  }

  /**
   * Returns the indexes that the server's planner considers for the identity and for {@code _id}.
   * That needs only the privilege {@code find}.
   */
  private static List<BsonDocument> findPlannedIndexes(
      MongoCollection<BsonDocument> collection, MappedFragment fragment) {
    return Stream.of(fragment.identity().getPath(), SideCollections.ID)
        .distinct()
        .map(
            path ->
                collection
                    .find(Filters.gte(path, 0))
                    .collation(Database.BINARY_COLLATION)
                    .explain(BsonDocument.class, ExplainVerbosity.QUERY_PLANNER))
        .flatMap(StableIndexes::listCompleteIndexScans)
        .map(StableIndexes::describeIndex)
        .distinct()
        .toList();
  }

  /** Returns the index of a plan's scan in the form of listIndexes. */
  private static BsonDocument describeIndex(BsonDocument scan) {
    return new BsonDocument("name", scan.get("indexName"))
        .append("key", scan.get("keyPattern"))
        .append("sparse", scan.get("isSparse", BsonBoolean.TRUE));
  }

  private static Stream<BsonDocument> listCompleteIndexScans(BsonDocument plan) {
    return listIndexScans(plan).filter(scan -> BsonBoolean.FALSE.equals(scan.get("isPartial")));
  }

  private static Stream<BsonDocument> listIndexScans(BsonValue plan) {
    return switch (plan) {
      case BsonArray stages -> stages.stream().flatMap(StableIndexes::listIndexScans);
      case BsonDocument stage when stage.isString("indexName") && stage.isDocument("keyPattern") ->
          Stream.of(stage);
      case BsonDocument stage -> stage.values().stream().flatMap(StableIndexes::listIndexScans);
      default -> Stream.empty();
    };
  }

  /** Returns whether no stable index serves a lookup by id. */
  boolean lacksIdentityIndex(MappedFragment fragment) {
    return listIdentityIndexes(fragment, Set.of()).isEmpty();
  }

  /**
   * Runs the query with a stable index, or in the natural order if there is none.
   *
   * @param fixedPaths the properties that have one value in all documents that the reader needs
   */
  MongoCursor<BsonDocument> openCursor(
      Supplier<FindIterable<BsonDocument>> query,
      MappedFragment fragment,
      Set<String> fixedPaths,
      boolean hasIds) {
    List<String> equalityIndexes = listIndexes(fragment, fixedPaths, fixedPaths);
    List<String> names = new ArrayList<>(listIdentityIndexes(fragment, fixedPaths));
    names.addAll(hasIds ? names.size() : 0, equalityIndexes);
    if (!hasIds && !equalityIndexes.isEmpty() && names.size() > 1) {
      BsonDocument plan = query.get().explain(BsonDocument.class, ExplainVerbosity.QUERY_PLANNER);
      names.sort(Comparator.comparing(name -> !usesIndex(plan, name)));
    }
    for (String name : names) {
      try {
        return query.get().hintString(name).cursor();
      } catch (MongoServerException e) {
        // The index is hidden, was dropped, or is still being built.
        if (e.getCode() != BAD_VALUE) {
          throw e;
        }
      }
    }
    return query.get().hint(NATURAL_ORDER).cursor();
  }

  private List<String> listIdentityIndexes(MappedFragment fragment, Set<String> fixedPaths) {
    return listIndexes(fragment, fixedPaths, Set.of(fragment.identity().getPath()));
  }

  /** Returns the names of the stable indexes whose first key is one of leadingPaths. */
  private List<String> listIndexes(
      MappedFragment fragment, Set<String> fixedPaths, Set<String> leadingPaths) {
    Set<String> stablePaths = new HashSet<>(fixedPaths);
    stablePaths.addAll(fragment.listSortPaths());
    stablePaths.add(SideCollections.ID);
    List<String> names = new ArrayList<>();
    for (BsonDocument index : indexes) {
      BsonDocument keys = index.getDocument("key");
      if (leadingPaths.contains(keys.getFirstKey())
          && stablePaths.containsAll(keys.keySet())
          && hasAllRows(index, fragment)) {
        names.add(index.getString("name").getValue());
      }
    }
    return names;
  }

  /** MongoDB obeys a hint even if the index omits matching documents. */
  private static boolean hasAllRows(BsonDocument index, MappedFragment fragment) {
    BsonDocument keys = index.getDocument("key");
    return !index.containsKey("partialFilterExpression")
        && (index.get("sparse", BsonBoolean.FALSE).equals(BsonBoolean.FALSE)
            || keys.containsKey(fragment.identity().getPath()))
        && keys.values().stream()
            .allMatch(type -> type.isNumber() || type.equals(new BsonString("hashed")));
  }

  private static boolean usesIndex(BsonValue plan, String name) {
    return switch (plan) {
      case BsonArray stages -> stages.stream().anyMatch(stage -> usesIndex(stage, name));
      case BsonDocument stage ->
          new BsonString(name).equals(stage.get("indexName"))
              || stage.entrySet().stream()
                  .anyMatch(
                      entry ->
                          !entry.getKey().equals("rejectedPlans")
                              && usesIndex(entry.getValue(), name));
      default -> false;
    };
  }
}
