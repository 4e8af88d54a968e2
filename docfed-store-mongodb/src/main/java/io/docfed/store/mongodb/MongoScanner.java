package io.docfed.store.mongodb;

import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import com.mongodb.ClientSessionOptions;
import com.mongodb.client.ClientSession;
import com.mongodb.client.FindIterable;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoCursor;
import com.mongodb.client.model.Aggregates;
import com.mongodb.client.model.CountOptions;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Sorts;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.RowSample;
import io.docfed.model.subquery.StatisticsResult;
import io.docfed.model.value.Row;
import io.docfed.source.scan.RowScan;
import io.docfed.source.scan.RowScanner;
import io.docfed.source.scan.ScannedRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.conversions.Bson;
import org.jspecify.annotations.Nullable;

/**
 * One subquery's reads. Each has the time left until the deadline, and a cancellation kills the one
 * that is running.
 */
abstract class MongoScanner implements RowScanner {

  /** MongoDB's limit on an operation's timeout is about 24 days. */
  private static final long MAX_TIMEOUT_MILLIS = TimeUnit.DAYS.toMillis(1);

  private final Database database;
  final List<MappedFragment> fragments;
  private final Deadline deadline;
  private final String comment = "docfed-" + UUID.randomUUID();
  private final Runnable canceller;
  private final @Nullable ClientSession session;

  /** If readsSnapshot is true, all scans and counts read the snapshot of the first. */
  MongoScanner(
      Database database, List<MappedFragment> fragments, Deadline deadline, boolean readsSnapshot) {
    session =
        readsSnapshot
            ? database
                .getClient()
                .startSession(ClientSessionOptions.builder().snapshot(true).build())
            : null;
    this.database = database;
    this.fragments = fragments;
    this.deadline = deadline;
    canceller = () -> Thread.startVirtualThread(() -> database.killOperations(comment));
    deadline.addCancelListener(canceller);
  }

  @Override
  public Stream<ScannedRow> scanRows(RowScan scan) {
    MappedFragment fragment = getFragment(scan.atom().fragment());

    List<BsonField> fields = fragment.selectFields(scan.fields());
    Stream<BsonDocument> documents = readDocuments(List.of(scan));
    ScanBatches.LengthRecorder lengths = database.scanBatches.new LengthRecorder(scan);
    return Streams.stream(
            Iterators.concat(
                Iterators.transform(
                    documents.iterator(),
                    document -> {
                      List<ScannedRow> rows = fragment.readRows(document, fields);
                      lengths.addDocument(rows);
                      return rows.iterator();
                    })))
        .onClose(lengths::publishLengths)
        .onClose(documents::close);
  }

  /** Returns the documents that any of the scans needs, in their order. The caller closes it. */
  final Stream<BsonDocument> readDocuments(List<RowScan> scans) {
    MappedFragment fragment = getFragment(scans.getFirst().atom().fragment());
    return fragment.hasCollatedKeys()
        ? Streams.stream(new CollatedViewCursor(fragment, scans, this::streamCursor))
        : streamCursor(scans);
  }

  private Stream<BsonDocument> streamCursor(List<RowScan> scans) {
    MongoCursor<BsonDocument> cursor = openCursor(scans);
    return Streams.stream(cursor).onClose(cursor::close);
  }

  MongoCursor<BsonDocument> openCursor(List<RowScan> scans) {
    return createQuery(scans).cursor();
  }

  /**
   * Returns the query for the documents that any of the scans needs. They share a collection and an
   * order.
   */
  final FindIterable<BsonDocument> createQuery(List<RowScan> scans) {
    List<Bson> filters = new ArrayList<>();
    List<String> paths = new ArrayList<>();
    int batchSize = Integer.MAX_VALUE;
    for (RowScan scan : scans) {
      MappedFragment fragment = getFragment(scan.atom().fragment());
      filters.add(FilterTranslator.translate(fragment, scan, database.getSource().readOnly()));
      paths.addAll(fragment.listReadPaths(fragment.selectFields(scan.fields())));
      batchSize = Math.min(batchSize, database.scanBatches.chooseBatchSize(scan));
    }
    RowScan first = scans.getFirst();
    MappedFragment fragment = getFragment(first.atom().fragment());
    List<String> sortPaths = fragment.hasCollatedKeys() ? List.of() : fragment.listSortPaths();
    return find(fragment, FilterTranslator.matchAny(fragment, first, filters))
        .projection(MappedFragment.projectPaths(paths))
        .sort(first.descending() ? Sorts.descending(sortPaths) : Sorts.ascending(sortPaths))
        .batchSize(batchSize);
  }

  @Override
  public OptionalLong countItems(Fragment collection, DocumentId id) {
    MappedFragment fragment = getFragment(collection);
    if (fragment.arrayPath() != null || fragment.hasCollatedKeys()) {
      return OptionalLong.empty();
    }
    MongoCollection<BsonDocument> rows = getCollection(fragment.collectionName());
    Bson filter =
        Filters.eq(
            fragment.identity().getPath(),
            FilterTranslator.toIdValue(fragment.identity(), fragment.mapping().toExternalId(id)));
    CountOptions options =
        new CountOptions().collation(fragment.chooseCollation()).comment(comment);
    return OptionalLong.of(
        session == null
            ? rows.countDocuments(filter, options)
            : rows.countDocuments(session, filter, options));
  }

  @Override
  public OptionalLong estimateValueAtRank(RowScan scan, Order order, int rank) {
    MappedFragment fragment = getFragment(scan.atom().fragment());
    List<BsonField> fields = fragment.selectFields(List.of(Objects.requireNonNull(order.field())));
    if (fields.isEmpty() || !fields.getFirst().preservesOrder()) {
      return OptionalLong.empty();
    }
    String path = fields.getFirst().getPath();
    BsonDocument document =
        find(fragment, FilterTranslator.translate(fragment, scan, false))
            .projection(fragment.createProjection(fields))
            .sort(order.descending() ? Sorts.descending(path) : Sorts.ascending(path))
            .skip(rank)
            .first();
    return document != null && fields.getFirst().readStoredValue(document) instanceof Long value
        ? OptionalLong.of(value)
        : OptionalLong.empty();
  }

  @Override
  public StatisticsResult.FragmentSample sampleRows(FragmentView view, int sampleSize) {
    MappedFragment fragment = getFragment(view.fragment());
    MongoCollection<BsonDocument> collection = getCollection(fragment.collectionName());
    long documentCount = collection.estimatedDocumentCount();
    List<Row> rows = new ArrayList<>();
    long sampledCount = 0;
    long rowCount = 0;
    try (MongoCursor<BsonDocument> cursor =
        collection
            .aggregate(List.of(Aggregates.sample(Math.max(1, sampleSize))))
            .comment(comment)
            .cursor()) {
      for (; cursor.hasNext(); sampledCount++) {
        for (ScannedRow row : readValidRows(fragment, cursor.next())) {
          // Reservoir sampling, since an array gives any number of rows.
          long slot =
              rowCount < sampleSize ? rowCount : ThreadLocalRandom.current().nextLong(rowCount + 1);
          if (rowCount++ < sampleSize) {
            rows.add(row.row().truncateTexts(RowSample.MAX_TEXT_LENGTH));
          } else if (slot < sampleSize) {
            rows.set((int) slot, row.row().truncateTexts(RowSample.MAX_TEXT_LENGTH));
          }
        }
      }
    }
    return new StatisticsResult.FragmentSample(
        view.fragment().index(),
        sampledCount == 0 ? 0 : documentCount * rowCount / sampledCount,
        rows);
  }

  /** A document that does not fit the view is an error only for the queries that read it. */
  private static List<ScannedRow> readValidRows(MappedFragment fragment, BsonDocument document) {
    try {
      return fragment.readRows(document, fragment.fields());
    } catch (DocfedException e) {
      return List.of();
    }
  }

  @Override
  public IdRange estimateIdRange() {
    if (fragments.getFirst().hasCollatedKeys()) {
      return IdRange.ALL;
    }
    DocumentId first = findEdgeId(false);
    DocumentId last = findEdgeId(true);
    return first == null || last == null ? IdRange.ALL : IdRange.closed(first, last);
  }

  static void checkExists(Database database, MappedFragment fragment) {
    if (database.findCollectionInfo(fragment.collectionName()) == null) {
      throw database.createError(
          "the MongoDB collection "
              + fragment.collectionName()
              + " of "
              + fragment.getFragment()
              + " does not exist");
    }
  }

  @Override
  public void close() {
    deadline.removeCancelListener(canceller);
    if (session != null) {
      session.close();
    }
  }

  final FindIterable<BsonDocument> find(MappedFragment fragment, Bson filter) {
    return find(fragment.collectionName(), filter).collation(fragment.chooseCollation());
  }

  final FindIterable<BsonDocument> find(String collectionName, Bson filter) {
    MongoCollection<BsonDocument> collection = getCollection(collectionName);
    return (session == null ? collection.find(filter) : collection.find(session, filter))
        .collation(Database.BINARY_COLLATION)
        .comment(comment);
  }

  final MongoCollection<BsonDocument> getCollection(String name) {
    deadline.check();
    // The driver subtracts a round trip for the server's limit, and must not end before the
    // deadline does.
    return database
        .getCollection(name)
        .withTimeout(
            Math.min(
                MAX_TIMEOUT_MILLIS,
                TimeUnit.NANOSECONDS.toMillis(deadline.getRemainingNanos()) + 100),
            TimeUnit.MILLISECONDS);
  }

  private @Nullable DocumentId findEdgeId(boolean descending) {
    MappedFragment fragment = fragments.getFirst();
    String path = fragment.identity().getPath();
    BsonDocument document =
        find(fragment, FilterTranslator.matchValidId(fragment.identity()))
            .projection(fragment.createProjection(List.of()))
            .sort(descending ? Sorts.descending(path) : Sorts.ascending(path))
            .first();
    return document == null ? null : fragment.readId(document);
  }

  final MappedFragment getFragment(Fragment fragment) {
    return fragments.stream()
        .filter(mapped -> mapped.getFragment().equals(fragment))
        .findFirst()
        .orElseThrow();
  }
}
