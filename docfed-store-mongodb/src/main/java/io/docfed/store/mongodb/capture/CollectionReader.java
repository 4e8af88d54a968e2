package io.docfed.store.mongodb.capture;

import com.mongodb.ReadConcern;
import com.mongodb.client.ClientSession;
import com.mongodb.client.FindIterable;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoCursor;
import com.mongodb.client.model.Aggregates;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Projections;
import com.mongodb.client.model.Sorts;
import io.docfed.model.change.RowKey;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.source.capture.CapturedRow;
import io.docfed.source.capture.TableScan;
import io.docfed.store.mongodb.Database;
import io.docfed.store.mongodb.MalformedString;
import io.docfed.store.mongodb.MappedFragment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonMaxKey;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.bson.codecs.BsonDocumentCodec;
import org.bson.conversions.Bson;
import org.bson.json.JsonMode;
import org.bson.json.JsonWriterSettings;
import org.jspecify.annotations.Nullable;

/**
 * Reads a collection's majority-committed documents, no older than a cluster time (M1). It holds no
 * lock, snapshot or cursor between two calls.
 */
record CollectionReader(
    Database database, CapturedCollection collection, Supplier<BsonTimestamp> minTime)
    implements TableScan.Table<Database> {
  private static final BsonDocumentCodec CODEC = new BsonDocumentCodec(MalformedString.CODECS);
  private static final BsonDocument ID_INDEX = new BsonDocument("_id", new BsonInt32(1));
  private static final JsonWriterSettings LOSSLESS_JSON =
      JsonWriterSettings.builder().outputMode(JsonMode.EXTENDED).build();

  /** The server also ends a batch at 16 MiB. */
  private static final int DOCUMENTS_PER_RANGE = 10_000;

  /** Below a twentieth of a collection, $sample reads random documents instead of all. */
  private static final int SAMPLES_PER_PART = 100;

  /** All parts share the pool of one client. */
  static TableScan<Database> createScan(
      Database database, List<CapturedCollection> collections, Supplier<BsonTimestamp> minTime) {
    return new TableScan<>(
        database,
        () -> database,
        _ -> {},
        collections.stream()
            .map(collection -> new CollectionReader(database, collection, minTime))
            .toList());
  }

  /** Unlike a table's, a bound belongs to the part above it. */
  @Override
  public List<String> sampleBounds(Database connection, int maxCount) {
    MongoCollection<BsonDocument> documents = database.getCollection(collection.name());
    int partCount =
        Math.clamp(
            database.call(documents::estimatedDocumentCount) / DOCUMENTS_PER_RANGE, 1, maxCount);
    if (partCount == 1) {
      return List.of();
    }
    List<Bson> pipeline =
        List.of(
            Aggregates.sample(partCount * SAMPLES_PER_PART),
            Aggregates.project(Projections.include("_id")),
            Aggregates.sort(Sorts.ascending("_id")));
    List<BsonDocument> ids =
        database.call(() -> documents.aggregate(pipeline).into(new ArrayList<>()));
    return IntStream.range(1, Math.min(partCount, ids.size()))
        .mapToObj(index -> ids.get(index * ids.size() / partCount))
        .filter(
            id ->
                !(id.get("_id") instanceof MalformedString || id.get("_id") instanceof BsonMaxKey))
        .map(id -> id.toJson(LOSSLESS_JSON))
        .distinct()
        .toList();
  }

  @Override
  public TableScan.Part<Database> createPart(
      @Nullable String lowerBound, @Nullable String upperBound) {
    return new IndexRange(
        lowerBound == null ? null : BsonDocument.parse(lowerBound),
        upperBound == null ? null : BsonDocument.parse(upperBound));
  }

  /** Uses bounds of the index on {@code _id}, because a comparison matches only one BSON type. */
  private final class IndexRange implements TableScan.Part<Database> {
    private final @Nullable BsonDocument end;
    private @Nullable BsonDocument start;
    private Bson filter = Filters.empty();
    private boolean isFinished;

    IndexRange(@Nullable BsonDocument start, @Nullable BsonDocument end) {
      this.start = start;
      this.end = end;
    }

    @Override
    public boolean readNextRange(Database connection, BiConsumer<RowKey, CapturedRow> consumer) {
      if (isFinished) {
        return true;
      }
      List<RawBsonDocument> documents = findDocuments(filter, this::readFirstBatch);
      documents.forEach(document -> collection.decodeRows(document.decode(CODEC), consumer));
      BsonValue lastId = documents.isEmpty() ? null : documents.getLast().decode(CODEC).get("_id");
      // The server refuses a range that starts at the largest value.
      isFinished = lastId == null || lastId instanceof BsonMaxKey;
      if (lastId == null && start != null && end == null) {
        // A range with a lower bound ends before the largest value.
        findDocuments(Filters.eq("_id", new BsonMaxKey()), query -> query.into(new ArrayList<>()))
            .forEach(document -> collection.decodeRows(document.decode(CODEC), consumer));
      } else if (!isFinished) {
        // The driver would encode a command's values without CODEC.
        start = new RawBsonDocument(new BsonDocument("_id", lastId), CODEC);
        filter =
            new RawBsonDocument(new BsonDocument("_id", new BsonDocument("$ne", lastId)), CODEC);
      }
      return isFinished;
    }

    private List<RawBsonDocument> readFirstBatch(FindIterable<RawBsonDocument> query) {
      query.hint(ID_INDEX).min(start).max(end);
      try (MongoCursor<RawBsonDocument> cursor =
          query.limit(DOCUMENTS_PER_RANGE).batchSize(DOCUMENTS_PER_RANGE).cursor()) {
        List<RawBsonDocument> documents = new ArrayList<>();
        while (cursor.available() > 0 || (documents.isEmpty() && cursor.hasNext())) {
          documents.add(cursor.next());
        }
        return documents;
      }
    }
  }

  /** Reads one fragment's rows of some documents. */
  void readRows(FragmentDecoder decoder, IdList ids, BiConsumer<RowKey, CapturedRow> consumer) {
    MappedFragment fragment = decoder.getFragment();
    List<BsonValue> values = new ArrayList<>();
    for (DocumentId id : ids) {
      DocumentId externalId = fragment.mapping().ids().findExternalId(id);
      BsonValue value =
          switch (externalId) {
            case null -> null;
            case DocumentId.Numeric number -> new BsonInt64(number.value());
            default -> fragment.identity().findBsonValue(externalId.getStoredValue());
          };
      if (value != null) {
        values.add(value);
      }
    }
    // The collection's collation may match further ids.
    BiConsumer<RowKey, CapturedRow> filter =
        (key, row) -> {
          if (key.id() != null && ids.contains(key.id())) {
            consumer.accept(key, row);
          }
        };
    var _ =
        findDocuments(
            Filters.in(fragment.mapping().identity().getName(), values),
            query -> {
              query.forEach(document -> decoder.decodeRows(document.decode(CODEC), filter));
              return true;
            });
  }

  private <T> T findDocuments(Bson filter, Function<FindIterable<RawBsonDocument>, T> reader) {
    BsonTimestamp time = minTime.get();
    return database.call(
        () -> {
          // A session is causally consistent by default, so the read has afterClusterTime.
          try (ClientSession session = database.getClient().startSession()) {
            session.advanceOperationTime(time);
            return reader.apply(
                database
                    .getCollectionWithoutTimeout(collection.name())
                    .withReadConcern(ReadConcern.MAJORITY)
                    .find(session, filter, RawBsonDocument.class)
                    .projection(MappedFragment.projectPaths(collection.listReadPaths())));
          }
        });
  }
}
