package io.docfed.capture;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.docfed.capture.amendment.AttemptRegistry;
import io.docfed.capture.amendment.OwnerAmendments;
import io.docfed.capture.batch.Batch;
import io.docfed.capture.mirror.BatchComparison;
import io.docfed.capture.mirror.MirrorReader;
import io.docfed.commitlog.capture.InvalidRow;
import io.docfed.commitlog.capture.MirrorCondition;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.change.RowKey;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.source.capture.CapturedRow;
import io.docfed.source.capture.TableReader;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the mirror with a database whose rows can change without an event, and makes the
 * streaming session resynchronize if they differ. It runs beside the session, on a connection of
 * its own. See journal/mysql-capture.md. For one thread.
 */
final class MirrorVerifier {
  private static final int DOCUMENTS_PER_COMPARISON = 1024;

  /** How the verifier waits. Either method may throw a DocfedException to interrupt a pass. */
  interface Pacer {
    /** Follows each bounded read of the database. */
    void pauseAfterRead();

    void awaitBarrier(CompletableFuture<Boolean> barrier);
  }

  private final CaptureEnvironment environment;
  private final OwnerAmendments amendments;
  private final Pacer pacer;

  /** The mirror's documents that the present pass has not compared, also after a failure. */
  private IdRange remainingIds = IdRange.ALL;

  MirrorVerifier(CaptureEnvironment environment, OwnerAmendments amendments, Pacer pacer) {
    this.environment = environment;
    this.amendments = amendments;
    this.pacer = pacer;
  }

  /** Compares every document once, up to the first difference. */
  void runPass(TableReader database) {
    IdList invalidIds = listIds(listInvalidKeys(requireSession().getCondition()));
    if (compareMirroredDocuments(database) && verifyDocuments(database, invalidIds)) {
      compareOtherDocuments(database);
    }
    remainingIds = IdRange.ALL;
  }

  private AttemptRegistry requireSession() {
    AttemptRegistry session = amendments.findStreamingRegistry();
    if (session == null) {
      throw DocfedException.createSourceUnreachable(
          List.of(environment.source().name()), "this node does not stream it");
    }
    return session;
  }

  private static Set<RowKey> listInvalidKeys(MirrorCondition condition) {
    return condition.invalidRows().stream().map(InvalidRow::key).collect(Collectors.toSet());
  }

  private static IdList listIds(Set<RowKey> keys) {
    return IdList.copyOf(keys.stream().map(RowKey::id).filter(Objects::nonNull).toList());
  }

  /** Returns false after a difference. */
  private boolean compareMirroredDocuments(TableReader database) {
    while (true) {
      IdList page = new MirrorReader(environment).readIdPage(remainingIds);
      if (page.isEmpty()) {
        return true;
      }
      for (IdList ids : page.partition(DOCUMENTS_PER_COMPARISON)) {
        if (!verifyDocuments(database, ids)) {
          return false;
        }
        remainingIds = IdRange.above(ids.getLast());
      }
    }
  }

  /** A source that lists all of its documents holds no item without a header. */
  private void compareOtherDocuments(TableReader database) {
    boolean needsItems = !environment.source().views().getFirst().listsAllDocuments();
    Set<Integer> scannedFragments = new HashSet<>();
    AttemptRegistry session = requireSession();
    long eventCount = session.countEventsWithoutId();
    Map<RowKey, CapturedRow> headersWithoutId = new HashMap<>();
    boolean hasNext = true;
    while (hasNext && (needsItems || scannedFragments.stream().allMatch(index -> index == 0))) {
      Set<DocumentId> scannedIds = new HashSet<>();
      hasNext =
          database.scanNextRange(
              (key, row) -> {
                scannedFragments.add(key.fragmentIndex());
                if (key.id() != null && (needsItems || key.isHeader()) && isSelected(key, row)) {
                  scannedIds.add(key.id());
                } else if (key.id() == null
                    && key.isHeader()
                    && isSelected(key, row)
                    && headersWithoutId.size() <= MirrorCondition.MAX_INVALID_ROWS) {
                  headersWithoutId.put(key, row);
                }
              });
      pacer.pauseAfterRead();
      for (IdList ids : IdList.copyOf(scannedIds).partition(DOCUMENTS_PER_COMPARISON)) {
        IdList absentIds = new MirrorReader(environment).findAbsentIds(ids);
        if (!verifyDocuments(database, absentIds)) {
          return;
        }
      }
    }
    if (!listsExactly(session.getCondition(), headersWithoutId)) {
      pacer.awaitBarrier(session.requestBarrier(null));
      if (session.countEventsWithoutId() == eventCount
          && !listsExactly(session.getCondition(), headersWithoutId)) {
        requestResynchronization(session);
      }
    }
  }

  /** Returns true if that is unknown. */
  private static boolean listsExactly(
      MirrorCondition condition, Map<RowKey, CapturedRow> headersWithoutId) {
    List<InvalidRow> listed =
        condition.invalidRows().stream()
            .filter(row -> row.key().id() == null && row.key().isHeader())
            .toList();
    return condition.hasUnlistedRows()
        || (listed.size() == headersWithoutId.size()
            && listed.stream()
                .allMatch(row -> hasKnownValues(row, headersWithoutId.get(row.key()))));
  }

  /** Readers dismiss an invalid row by these values. */
  private static boolean hasKnownValues(InvalidRow listed, @Nullable CapturedRow row) {
    return row != null
        && IntStream.range(0, listed.values().size())
            .filter(index -> !listed.unknownFields().contains(index))
            .allMatch(
                index ->
                    !row.problemsByField().containsKey(index)
                        && Objects.equals(listed.values().get(index), row.values().get(index)));
  }

  private boolean isSelected(RowKey key, CapturedRow row) {
    return environment.source().views().stream()
        .anyMatch(
            view ->
                view.fragment().index() == key.fragmentIndex() && row.mayMatch(view.selection()));
  }

  /**
   * Most differences are changes that capture has not committed yet. A document that has no event
   * from before one barrier until after another must be equal between them.
   *
   * @return false after a request for a resynchronization
   */
  private boolean verifyDocuments(TableReader database, IdList ids) {
    AttemptRegistry session = requireSession();
    IdList suspectIds = ids.isEmpty() ? ids : findDifferentIds(database, ids, session);
    pacer.pauseAfterRead();
    if (suspectIds.isEmpty()) {
      return true;
    }
    session.watchDocuments(suspectIds);
    pacer.awaitBarrier(session.requestBarrier(null));
    IdList differentIds = findDifferentIds(database, suspectIds, session);
    if (!differentIds.isEmpty()) {
      pacer.awaitBarrier(session.requestBarrier(null));
      differentIds = differentIds.intersect(session.listSettledIds());
    }
    session.watchDocuments(IdList.EMPTY);
    if (differentIds.isEmpty()) {
      return true;
    }
    requestResynchronization(session);
    return false;
  }

  private void requestResynchronization(AttemptRegistry session) {
    amendments.requestResynchronization(
        session,
        "its database has rows that differ from its change log, as after a write with sql_log_bin = 0 or without --replSet");
  }

  private IdList findDifferentIds(TableReader database, IdList ids, AttemptRegistry session) {
    Set<DocumentId> differentIds = new HashSet<>();
    Set<DocumentId> outdatedIds = new HashSet<>();
    Map<RowKey, InvalidRow> invalidRowsByKey =
        Maps.uniqueIndex(session.getCondition().invalidRows(), InvalidRow::key);
    try (Batch batch = new Batch(environment.limits().batch(), false)) {
      for (FragmentView view : environment.source().views()) {
        int fragmentIndex = view.fragment().index();
        // For a collection, this key is that of a range tombstone.
        ids.forEach(id -> batch.deleteRow(RowKey.of(id, fragmentIndex, null)));
        database.readRows(
            fragmentIndex,
            ids,
            (key, row) -> {
              batch.addRereadRow(key, row);
              InvalidRow listed = invalidRowsByKey.get(key);
              if (listed != null && !hasKnownValues(listed, row)) {
                outdatedIds.add(requireNonNull(key.id()));
              }
            });
      }
      MirrorCondition condition = session.getCondition();
      BatchComparison.Result result =
          new BatchComparison(
                  environment,
                  batch,
                  IdRange.ALL,
                  new MirrorReader(environment),
                  (id, _, _) -> differentIds.add(id),
                  new BatchComparison.State(condition, null),
                  false,
                  IdList.EMPTY)
              .compareRows();
      Set<RowKey> differentInvalidKeys =
          Sets.symmetricDifference(
              listInvalidKeys(condition), listInvalidKeys(result.state().condition()));
      // A header whose id another partition holds is withheld, although it is valid.
      Set<DocumentId> withheldIds =
          condition.invalidRows().stream()
              .filter(row -> row.hasSharedId() && differentIds.contains(row.key().id()))
              .map(row -> requireNonNull(row.key().id()))
              .collect(Collectors.toSet());
      return IdList.copyOf(differentIds)
          .union(listIds(differentInvalidKeys))
          .subtract(IdList.copyOf(withheldIds))
          .union(IdList.copyOf(outdatedIds));
    }
  }
}
