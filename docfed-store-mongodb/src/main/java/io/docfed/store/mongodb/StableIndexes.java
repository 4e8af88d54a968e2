package io.docfed.store.mongodb;

import com.mongodb.ExplainVerbosity;
import com.mongodb.MongoCommandException;
import com.mongodb.MongoServerException;
import com.mongodb.client.FindIterable;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoCursor;
import com.mongodb.client.model.Filters;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the index of a read without a snapshot. An update can move a document's index entry from
 * ahead of a cursor to behind it. That cannot happen if no key of the index changes while the
 * document matches, nor in the collection's natural order.
 */
final class StableIndexes {
  private static final int BAD_VALUE = 2;
  static final int UNAUTHORIZED = 13;
  private static final int NOT_SUPPORTED_ON_VIEW = 166;

  /** Null for a view, whose pipeline decides what its properties are. */
  private final @Nullable List<BsonDocument> indexes;

  StableIndexes(
      Database database, MongoCollection<BsonDocument> collection, MappedFragment fragment) {
    indexes = readIndexes(database, collection, fragment);
  }

  private static @Nullable List<BsonDocument> readIndexes(
      Database database, MongoCollection<BsonDocument> collection, MappedFragment fragment) {
    try {
      List<BsonDocument> indexes =
          collection.listIndexes(BsonDocument.class).into(new ArrayList<>());
      // An index with a collation bounds no text, and one with more keys may spare a sort.
      indexes.sort(
          Comparator.comparing((BsonDocument index) -> index.containsKey("collation"))
              .thenComparing(index -> -index.getDocument("key").size()));
      return indexes;
    } catch (MongoCommandException e) {
      return switch (e.getCode()) {
        case NOT_SUPPORTED_ON_VIEW -> null;
        case UNAUTHORIZED ->
            database.isView(fragment.collectionName())
                ? null
                : findPlannedIndexes(collection, fragment);
        default -> throw e;
      };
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
        .flatMap(StableIndexes::listIndexScans)
        .filter(scan -> BsonBoolean.FALSE.equals(scan.get("isPartial")))
        .map(
            scan ->
                new BsonDocument("name", scan.get("indexName"))
                    .append("key", scan.get("keyPattern"))
                    .append("sparse", scan.get("isSparse", BsonBoolean.TRUE)))
        .distinct()
        .toList();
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
    return indexes != null && listIdentityIndexes(fragment, Set.of()).isEmpty();
  }

  /**
   * Runs the query with a stable index, or returns null if there is none.
   *
   * @param fixedPaths the properties that have one value in all documents that the reader needs
   */
  @Nullable MongoCursor<BsonDocument> openCursor(
      Supplier<FindIterable<BsonDocument>> query,
      MappedFragment fragment,
      Set<String> fixedPaths,
      boolean hasIds) {
    if (indexes == null) {
      return query.get().cursor();
    }
    List<String> equalityIndexes = listIndexes(fragment, fixedPaths, fixedPaths);
    List<String> names = new ArrayList<>(listIdentityIndexes(fragment, fixedPaths));
    names.addAll(hasIds ? names.size() : 0, equalityIndexes);
    if (!hasIds && !equalityIndexes.isEmpty() && names.size() > 1) {
      BsonDocument plan = query.get().explain(BsonDocument.class, ExplainVerbosity.QUERY_PLANNER);
      names.sort(Comparator.comparing(name -> !usesIndex(plan, name)));
    }
    return openWithAnyIndex(names, name -> query.get().hintString(name).cursor());
  }

  /**
   * Returns the indexes that start with the identity, stable or not, if {@code _id} has one too.
   */
  List<String> listLookupIndexes(MappedFragment fragment) {
    if (listIndexes(fragment, Set.of(), Set.of(SideCollections.ID)).isEmpty()) {
      return List.of();
    }
    return Objects.requireNonNull(indexes).stream()
        .filter(
            index ->
                index.getDocument("key").getFirstKey().equals(fragment.identity().getPath())
                    && hasAllRows(index, fragment))
        .map(index -> index.getString("name").getValue())
        .toList();
  }

  /** Returns the opener's result for the first index that accepts a hint, or null if none does. */
  static @Nullable MongoCursor<BsonDocument> openWithAnyIndex(
      List<String> names, Function<String, @Nullable MongoCursor<BsonDocument>> opener) {
    for (String name : names) {
      try {
        return opener.apply(name);
      } catch (MongoServerException e) {
        // The index is hidden, was dropped, or is still being built.
        if (e.getCode() != BAD_VALUE) {
          throw e;
        }
      }
    }
    return null;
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
    for (BsonDocument index : Objects.requireNonNull(indexes)) {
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
