package io.docfed.source.node.rebaseline;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Joiner;
import com.google.common.collect.Iterables;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.LogPosition;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Shard;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.source.node.apply.ShardCommits;
import io.docfed.source.node.baseline.StoredRows;
import io.docfed.source.store.BulkLoad;
import io.docfed.source.store.StoreReader;
import io.docfed.source.wire.DocumentDecoder;
import io.docfed.source.wire.LoggedImport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;

/** One comparison of a shard's database with all its commits. It only reads. For one thread. */
final class LogComparison {
  private static final int BATCH_DOCUMENT_COUNT = 512;
  private static final int HISTORY_PAGE_SIZE = 256;
  private static final int MAX_DESCRIBED_ROW_COUNT = 3;

  private final Federation federation;
  private final Shard shard;
  private final CommitLog log;
  private final StoreReader store;
  private final long lostCommit;
  private final Rebaseline.RequestSink requestSink;
  private final Deadline deadline = Deadline.createUnlimited();

  private final Set<Long> decidedFingerprints = new HashSet<>();
  private final Map<Long, String> importIdsByNumber = new HashMap<>();
  private final List<Long> uncomparedImports = new ArrayList<>();

  /** Each of these has created every id within its bounds. */
  private final List<Commit.Import> generatedImports = new ArrayList<>();

  private final SortedMap<Long, RebaselineReport.MissingCommit> missingByNumber = new TreeMap<>();
  private final List<Long> fingerprints = new ArrayList<>();
  private final RowCountComparison rowCounts;
  private long lastCommit;

  /** The commits up to lostCommit, see {@link RebaselineReport}, count as applied. */
  LogComparison(
      Federation federation,
      Shard shard,
      CommitLog log,
      StoreReader store,
      long lostCommit,
      Rebaseline.RequestSink requestSink) {
    this.federation = federation;
    this.shard = shard;
    this.log = log;
    this.store = store;
    this.lostCommit = lostCommit;
    this.requestSink = requestSink;
    rowCounts = new RowCountComparison(federation.getSchema(), shard, log.readMetadata(deadline));
  }

  RebaselineReport createReport() throws IOException {
    return createReport(log.readSnapshot(deadline).getLastCommit(shard));
  }

  /** Compares the shard's commits up to lastCommit, which is one of them or 0. */
  RebaselineReport createReport(long lastCommit) throws IOException {
    this.lastCommit = lastCommit;
    try (ChangeSpool spool = new ChangeSpool()) {
      for (Commit commit : new ShardCommits(log, shard, LogPosition.START, lastCommit, deadline)) {
        addCommit(commit, spool);
      }
      for (int partition = 0; partition < ChangeSpool.PARTITION_COUNT; partition++) {
        Map<DocumentId, List<byte[]>> entriesById = spool.readPartition(partition);
        for (IdList ids : IdList.copyOf(entriesById.keySet()).partition(BATCH_DOCUMENT_COUNT)) {
          compareDocuments(ids, entriesById);
        }
      }
    }
    return new RebaselineReport(
        lastCommit,
        lostCommit,
        List.copyOf(missingByNumber.values()),
        fingerprints,
        uncomparedImports,
        // The log lacks the deletes that a newer database has applied.
        lostCommit == 0 ? rowCounts.describeMissingRows(store, deadline) : List.of());
  }

  private void addCommit(Commit commit, ChangeSpool spool) {
    if (commit instanceof Commit.Baseline baseline) {
      rowCounts.addBaseline(baseline);
    }
    RebaselineManifest manifest = RebaselineManifest.find(commit);
    if (manifest != null) {
      decidedFingerprints.addAll(manifest.decidedFingerprints());
    } else if (commit instanceof Commit.Import imported) {
      addImport(imported, spool);
    }
    for (Commit.Amendment amendment : commit.amendments()) {
      amendment.changes().forEach(part -> spool.addChange(commit.getNumber(), part.change()));
    }
  }

  private void addImport(Commit.Import imported, ChangeSpool spool) {
    byte[] manifest = imported.manifestsByShard().getOrDefault(shard.getName(), new byte[0]);
    LoggedImport logged = LoggedImport.tryDecode(manifest);
    if (logged == null) {
      uncomparedImports.add(imported.getNumber());
      if (manifest.length > 0 && !imported.idBounds().isAll()) {
        generatedImports.add(imported);
        rowCounts.addGeneratedImport(imported);
      }
      return;
    }
    importIdsByNumber.put(imported.getNumber(), imported.importId());
    BulkLoad load =
        new BulkLoad() {
          @Override
          public void add(Document document) {
            spool.addChange(imported.getNumber(), toInserts(document));
          }

          @Override
          public void finish() {}

          @Override
          public void close() {}
        };
    DocumentDecoder decoder = new DocumentDecoder(federation.getSchema(), shard.source(), load);
    logged.readLoad(
        log,
        imported.importId(),
        shard.getName(),
        deadline,
        chunk -> decoder.readChunk(chunk.documents()));
    var _ = decoder.finish();
  }

  private DocumentChange toInserts(Document document) {
    List<RowChange> inserts = new ArrayList<>();
    for (FragmentView view : shard.source().views()) {
      for (Row row : document.getRows(view.fragment())) {
        inserts.add(new RowChange(view.fragment().index(), null, row));
      }
    }
    return new DocumentChange(document.id(), inserts);
  }

  private void compareDocuments(IdList ids, Map<DocumentId, List<byte[]>> entriesById)
      throws IOException {
    Map<DocumentId, LoggedDocument> documentsById = new LinkedHashMap<>();
    for (DocumentId id : ids) {
      LoggedDocument document = new LoggedDocument(shard.source(), id, rowCounts.getBaseNumber());
      for (byte[] encoded : requireNonNull(entriesById.get(id))) {
        ChangeSpool.Entry entry = ChangeSpool.Entry.decode(encoded);
        document.addChange(entry.commitNumber(), entry.change());
      }
      documentsById.put(id, document);
    }
    for (FragmentView view : shard.source().views()) {
      Fragment fragment = view.fragment();
      RowProjection projection =
          new RowProjection(
              new Atom(fragment, view.selection()),
              LoggedDocument.listComparedFields(view),
              Integer.MAX_VALUE);
      new StoredRows(store, projection, deadline)
          .forEachRow(
              ids, (id, row) -> requireNonNull(documentsById.get(id)).addStoredRow(fragment, row));
    }
    for (Map.Entry<DocumentId, LoggedDocument> entry : documentsById.entrySet()) {
      DocumentId id = entry.getKey();
      rowCounts.addDocument(id, entry.getValue(), number -> isIgnored(number, id));
      List<RowDifference> differences =
          entry.getValue().listDifferences(number -> isIgnored(number, id), decidedFingerprints);
      if (!differences.isEmpty()) {
        reportDocument(id, entry.getValue(), differences);
      }
    }
  }

  private boolean isIgnored(long commitNumber, DocumentId id) {
    return commitNumber <= lostCommit
        || generatedImports.stream()
            .anyMatch(
                imported ->
                    imported.getNumber() > commitNumber && imported.idBounds().contains(id));
  }

  private void reportDocument(
      DocumentId id, LoggedDocument document, List<RowDifference> differences) throws IOException {
    SortedMap<Long, List<RowDifference>> rowsByCommit = new TreeMap<>();
    for (RowDifference difference : differences) {
      for (long number : difference.commitNumbers()) {
        rowsByCommit.computeIfAbsent(number, _ -> new ArrayList<>()).add(difference);
      }
    }
    RepairRequests repair = new RepairRequests(federation, shard, id, document, differences);
    Map<Long, String> originsByNumber = new HashMap<>();
    for (long before = Long.MAX_VALUE; before > 0; ) {
      List<Commit.Amendment> page = log.readHistory(id, before, HISTORY_PAGE_SIZE, deadline);
      for (Commit.Amendment amendment : page) {
        if (amendment.getNumber() > lastCommit && changesShard(amendment)) {
          // A running node may have applied it. No baseline can commit after such a comparison.
          return;
        }
        repair.addEarlierAmendment(amendment);
        if (rowsByCommit.containsKey(amendment.getNumber())) {
          originsByNumber.put(amendment.getNumber(), describeAmendment(amendment));
        }
      }
      before = page.isEmpty() ? 0 : page.getLast().getNumber();
    }
    List<ObjectNode> requests = repair.createRequests();
    String reason =
        "Restores what the database of %s lacked of commit %s"
            .formatted(shard, Joiner.on(", ").join(Iterables.limit(rowsByCommit.keySet(), 100)));
    for (ObjectNode request : requests) {
      request.put("amendment_id", "rebaseline-" + UUID.randomUUID()).put("reason", reason);
      requestSink.accept(rowsByCommit.lastKey(), request.toString());
    }
    rowsByCommit.forEach(
        (number, rows) -> {
          String origin =
              originsByNumber.getOrDefault(number, "import " + importIdsByNumber.get(number));
          missingByNumber.merge(
              number,
              new RebaselineReport.MissingCommit(
                  number, origin, id, describeRows(rows), 1, !requests.isEmpty()),
              RebaselineReport.MissingCommit::merge);
        });
    differences.stream()
        .flatMap(difference -> difference.fingerprints().stream())
        .limit(RebaselineManifest.MAX_FINGERPRINT_COUNT - fingerprints.size())
        .forEach(fingerprints::add);
  }

  private boolean changesShard(Commit.Amendment amendment) {
    return Iterables.any(amendment.changes(), part -> part.shardName().equals(shard.getName()));
  }

  private static String describeAmendment(Commit.Amendment amendment) {
    return "amendment %s by %s at %s"
        .formatted(amendment.info().amendmentId(), amendment.info().user(), amendment.time());
  }

  private static String describeRows(List<RowDifference> rows) {
    int omittedCount = rows.size() - MAX_DESCRIBED_ROW_COUNT;
    return rows.stream()
            .limit(MAX_DESCRIBED_ROW_COUNT)
            .map(RowDifference::describe)
            .collect(Collectors.joining("; "))
        + (omittedCount > 0 ? "; %d more rows differ".formatted(omittedCount) : "");
  }
}
