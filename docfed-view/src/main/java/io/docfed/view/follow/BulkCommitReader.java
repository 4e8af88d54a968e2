package io.docfed.view.follow;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.ImportedIds;
import io.docfed.commitlog.ShardChange;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.view.build.BuildSettings;
import io.docfed.view.storage.IdRanges;
import io.docfed.view.storage.Slice;
import io.docfed.view.storage.SliceImports;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Turns the commits that do not list their documents into updates of slices, with work that follows
 * the size of the commit. Where that would take longer than a build, a slice drops the range
 * instead.
 */
final class BulkCommitReader {
  /** A capture's rows get this part of the budget of one document's. */
  private static final int CAPTURE_ROW_DIVISOR = 4;

  /** A list that a log which serves commits cannot supply must not stop the follower for ever. */
  private static final int MAX_LIST_FAILURE_COUNT = 5;

  private final Multiset<String> listFailuresByImport = ConcurrentHashMultiset.create();
  private final CommitLog log;
  private final DocumentUpdates documentUpdates;
  private final BuildSettings settings;

  BulkCommitReader(CommitLog log, DocumentUpdates documentUpdates, BuildSettings settings) {
    this.log = log;
    this.documentUpdates = documentUpdates;
    this.settings = settings;
  }

  /** The imported ids in the ranges of one slice that were not staged. */
  private final class UnstagedIds {
    final SliceImports.@Nullable Staged staged;
    final List<IdRange> ranges;
    final IdList.Builder ids = new IdList.Builder(0);
    @Nullable IdRange bounds;

    UnstagedIds(Slice slice, Commit.Import imported) {
      staged = slice.getImports().findStaged(imported.importId());
      ranges =
          IdRanges.subtract(
              slice.getRange().intersect(imported.idBounds()),
              staged == null ? List.of() : List.of(staged.range()));
    }

    void addIds(IdList importedIds) {
      for (IdRange range : ranges) {
        IdList own = importedIds.within(range);
        if (!own.isEmpty()) {
          bounds = bounds == null ? own.getRange() : bounds.span(own.getRange());
          own.limit(Math.max(0, settings.getMaxGapCount() + 1 - ids.size()), false)
              .forEach(ids::add);
        }
      }
    }
  }

  Map<SliceWriter, SliceUpdate> readImport(
      List<SliceWriter> writers, Commit.Import imported, Deadline deadline) {
    Map<SliceWriter, UnstagedIds> unstaged =
        Maps.toMap(writers, writer -> new UnstagedIds(writer.getSlice(), imported));
    boolean knowsIds =
        unstaged.values().stream().allMatch(own -> own.ranges.isEmpty())
            || tryReadIds(imported, deadline, unstaged.values());

    Map<SliceWriter, SliceUpdate> updates = new HashMap<>();
    unstaged.forEach(
        (writer, own) -> {
          IdList ids = own.ids.build();
          if (!knowsIds) {
            own.ranges.forEach(range -> dropRange(writer, range, imported));
          } else if (ids.size() > settings.getMaxGapCount()) {
            dropRange(writer, requireNonNull(own.bounds), imported);
            ids = IdList.EMPTY;
          }
          if (own.staged != null || !ids.isEmpty()) {
            updates.put(writer, new SliceUpdate.Import(imported.position(), own.staged, ids));
          }
        });
    return updates;
  }

  private boolean tryReadIds(
      Commit.Import imported, Deadline deadline, Collection<UnstagedIds> receivers) {
    try {
      return listFailuresByImport.count(imported.importId()) < MAX_LIST_FAILURE_COUNT
          && ImportedIds.tryReadIds(
              log, imported, deadline, ids -> receivers.forEach(own -> own.addIds(ids)));
    } catch (DocfedException e) {
      listFailuresByImport.add(imported.importId());
      throw e;
    }
  }

  /** Applies the captured changes like those of a small capture, so no source is read for most. */
  Map<SliceWriter, SliceUpdate> readCapture(List<SliceWriter> writers, Commit.BulkCapture capture) {
    Map<SliceWriter, Map<DocumentId, DocumentUpdate>> updatesByWriter = new HashMap<>();
    RowBudget budget = new RowBudget(settings.maxRowCount() / CAPTURE_ROW_DIVISOR);
    for (ShardChange change : writers.isEmpty() ? List.<ShardChange>of() : capture.changes()) {
      DocumentId id = change.change().id();
      for (SliceWriter writer : writers) {
        Slice slice = writer.getSlice();
        if (!slice.getRange().contains(id)) {
          continue;
        }
        if (!change.change().rows().stream()
            .allMatch(
                row ->
                    budget.tryAddRow(
                        requireNonNull(row.after() != null ? row.after() : row.before())))) {
          writers.forEach(any -> dropRange(any, capture.idBounds(), capture));
          return Map.of();
        }
        documentUpdates.addChange(
            updatesByWriter
                .computeIfAbsent(writer, _ -> new LinkedHashMap<>())
                .computeIfAbsent(
                    id,
                    _ ->
                        documentUpdates.createUpdate(
                            slice.getView(), id, capture, DocumentUpdate.Kind.BULK_PART)),
            change);
      }
    }
    Map<SliceWriter, SliceUpdate> updates = new HashMap<>();
    updatesByWriter.forEach(
        (writer, updatesById) -> {
          if (updatesById.values().stream().filter(DocumentUpdate::needsFetch).count()
              > settings.getMaxGapCount()) {
            dropRange(writer, IdList.copyOf(updatesById.keySet()).getRange(), capture);
          } else {
            updates.put(
                writer, new SliceUpdate.Documents(capture.position(), updatesById.values()));
          }
        });
    return updates;
  }

  static void dropRange(SliceWriter writer, IdRange ids, Commit commit) {
    Slice slice = writer.getSlice();
    slice.runOrDiscard(
        () ->
            slice.dropRange(
                ids,
                "commit " + commit.getNumber() + " changed too many or unlisted ids in " + ids));
  }
}
