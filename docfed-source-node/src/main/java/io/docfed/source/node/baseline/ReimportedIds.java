package io.docfed.source.node.baseline;

import com.google.common.collect.Iterables;
import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.CommitPage;
import io.docfed.commitlog.LogPosition;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Shard;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Document;
import io.docfed.source.store.BulkLoad;
import io.docfed.source.wire.DocumentDecoder;
import io.docfed.source.wire.LoggedImport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the ids that a shard has imported after an amendment, or the owner, had deleted rows of
 * them.
 */
final class ReimportedIds {
  private static final int EXPECTED_AMENDED_ID_COUNT = 4_000_000;

  private final Schema schema;
  private final Shard shard;
  private final CommitLog log;
  private final Deadline deadline;
  private final Set<DocumentId> deletedIds = new HashSet<>();
  private final Map<DocumentId, Long> importNumbersById = new HashMap<>();

  /** Each of these has created every id within its bounds. */
  private final List<Commit.Import> generatedImports = new ArrayList<>();

  /** The log lacks the owner's deletes. A false positive has no earlier amendment to skip. */
  private final BloomFilter<Integer> amendedIdHashes =
      BloomFilter.create(Funnels.integerFunnel(), EXPECTED_AMENDED_ID_COUNT);

  private boolean hasAmendment;
  private boolean mayHaveOwnerDeletes;

  private ReimportedIds(Schema schema, Shard shard, CommitLog log, Deadline deadline) {
    this.schema = schema;
    this.shard = shard;
    this.log = log;
    this.deadline = deadline;
  }

  /** Reads the shard's commits up to snapshot. */
  static ReimportedIds collect(
      Schema schema, Shard shard, CommitLog log, long snapshot, Deadline deadline) {
    ReimportedIds ids = new ReimportedIds(schema, shard, log, deadline);
    for (LogPosition position = LogPosition.START; position.number() < snapshot; ) {
      CommitPage page = log.readCommits(shard.getName(), position, deadline);
      page.commits().stream()
          .filter(commit -> commit.getNumber() <= snapshot)
          .forEach(ids::addCommit);
      position = page.position();
    }
    ids.deletedIds.clear();
    return ids;
  }

  /** Returns whether amendment concerns an earlier document with its id. */
  boolean precedesReuse(Commit.Amendment amendment) {
    DocumentId id = amendment.documentId();
    return amendment.getNumber() < importNumbersById.getOrDefault(id, 0L)
        || generatedImports.stream()
            .anyMatch(
                imported ->
                    amendment.getNumber() < imported.getNumber()
                        && imported.idBounds().contains(id));
  }

  /** Records that the id was reused, without an import, after precedingAmendment. */
  void recordReuse(Commit.Amendment precedingAmendment) {
    importNumbersById.put(precedingAmendment.documentId(), precedingAmendment.getNumber() + 1);
  }

  private void addCommit(Commit commit) {
    for (Commit.Amendment amendment : commit.amendments()) {
      amendedIdHashes.put(amendment.documentId().hashCode());
      hasAmendment = true;
      if (onlyDeletesRows(amendment)) {
        deletedIds.add(amendment.documentId());
      } else {
        deletedIds.remove(amendment.documentId());
      }
    }
    if (commit instanceof Commit.Baseline baseline && AdoptionCommits.isAdoption(baseline)) {
      mayHaveOwnerDeletes = hasAmendment;
    } else if (commit instanceof Commit.Import imported
        && (mayHaveOwnerDeletes || !deletedIds.isEmpty())) {
      addImport(imported);
    }
  }

  private static boolean onlyDeletesRows(Commit.Amendment amendment) {
    return Iterables.all(
        amendment.changes(),
        part -> part.change().rows().stream().allMatch(row -> row.after() == null));
  }

  /** The shard's commits lack the drop of a document that had no row at the shard. */
  private boolean isDroppedBefore(DocumentId id, Commit.Import imported) {
    return log.readHistory(id, imported.getNumber(), 1, deadline).stream()
        .anyMatch(amendment -> amendment.info().kind() == AmendmentInfo.Kind.DROP);
  }

  private void addImport(Commit.Import imported) {
    byte[] manifest = imported.manifestsByShard().get(shard.getName());
    if (manifest == null) {
      return;
    }
    LoggedImport logged = LoggedImport.tryDecode(manifest);
    // The first release logged no bounds, which reads as all ids.
    if (logged == null && manifest.length > 0 && !imported.idBounds().isAll()) {
      generatedImports.add(imported);
      return;
    }
    if (logged == null) {
      // The log has only the bounds of the ids, so any dropped id within them may be imported.
      deletedIds.stream()
          .filter(imported.idBounds()::contains)
          .filter(id -> isDroppedBefore(id, imported))
          .forEach(id -> importNumbersById.put(id, imported.getNumber()));
      return;
    }
    BulkLoad collector =
        new BulkLoad() {
          @Override
          public void add(Document document) {
            if (deletedIds.remove(document.id())
                || (mayHaveOwnerDeletes
                    && amendedIdHashes.mightContain(document.id().hashCode()))) {
              importNumbersById.put(document.id(), imported.getNumber());
            }
          }

          @Override
          public void finish() {}

          @Override
          public void close() {}
        };
    DocumentDecoder decoder = new DocumentDecoder(schema, shard.source(), collector);
    logged.readLoad(
        log,
        imported.importId(),
        shard.getName(),
        deadline,
        chunk -> decoder.readChunk(chunk.documents()));
    var _ = decoder.finish();
  }
}
