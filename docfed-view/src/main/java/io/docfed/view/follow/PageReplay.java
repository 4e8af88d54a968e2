package io.docfed.view.follow;

import com.google.common.collect.Maps;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.CommitPage;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.ShardChange;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdRange;
import io.docfed.view.build.BuildSettings;
import io.docfed.view.build.ViewEnvironment;
import io.docfed.view.storage.IdRanges;
import io.docfed.view.storage.Slice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Reads pages of the commit log, and applies them to slices. Each commit is decoded once. */
final class PageReplay {
  private final Federation federation;
  private final CommitLog log;
  private final BuildSettings settings;
  private final DocumentUpdates documentUpdates;
  private final BulkCommitReader bulkCommits;
  private final OrphanProbe orphanProbe;

  PageReplay(ViewEnvironment environment, BuildSettings settings) {
    federation = environment.federation();
    log = environment.log();
    orphanProbe = new OrphanProbe(environment);
    this.settings = settings;
    documentUpdates = new DocumentUpdates(federation);
    bulkCommits = new BulkCommitReader(log, documentUpdates, settings);
  }

  SliceWriter createWriter(Slice slice) {
    return new SliceWriter(federation, slice, settings);
  }

  /**
   * Reads the next page, and applies it to the slices that {@code writers} returns by then, except
   * any for which the page may lack commits.
   */
  CommitPage replayPage(
      Supplier<List<SliceWriter>> writers, IdRange range, LogPosition after, Deadline deadline) {
    CommitPage page = log.readRangeCommits(range, after, deadline);
    List<SliceWriter> receivers =
        writers.get().stream()
            .filter(
                writer ->
                    writer.getSlice().getState().position().number() >= after.number()
                        && IdRanges.contains(range, writer.getSlice().getRange()))
            .toList();
    Map<SliceWriter, List<SliceUpdate>> updates = new HashMap<>();
    Map<DocumentId, Long> completeCreations =
        receivers.isEmpty() ? Map.of() : orphanProbe.findCompleteCreations(page, after.number());
    for (Commit commit : page.commits()) {
      readUpdates(receivers, commit, completeCreations, deadline)
          .forEach(
              (writer, update) ->
                  updates.computeIfAbsent(writer, _ -> new ArrayList<>()).add(update));
    }
    for (SliceWriter writer : receivers) {
      writer
          .getSlice()
          .runOrDiscard(
              () -> writer.applyUpdates(updates.getOrDefault(writer, List.of()), page.position()));
    }
    return page;
  }

  private Map<SliceWriter, SliceUpdate> readUpdates(
      List<SliceWriter> writers,
      Commit commit,
      Map<DocumentId, Long> completeCreations,
      Deadline deadline) {
    return switch (commit) {
      // A slice outside the bounds may have staged that it gets no document.
      case Commit.Import imported ->
          bulkCommits.readImport(listAffected(writers, IdRange.ALL, commit), imported, deadline);
      case Commit.BulkCapture capture ->
          bulkCommits.readCapture(listAffected(writers, capture.idBounds(), commit), capture);
      case Commit.Baseline baseline -> {
        listAffected(writers, baseline.idBounds(), commit)
            .forEach(writer -> BulkCommitReader.dropRange(writer, baseline.idBounds(), commit));
        yield Map.of();
      }
      case Commit.DocumentChanges _ -> readAmendments(writers, commit, completeCreations);
      case Commit.Fence _, Commit.DefinitionChange _ -> Map.of();
    };
  }

  private Map<SliceWriter, SliceUpdate> readAmendments(
      List<SliceWriter> writers, Commit commit, Map<DocumentId, Long> completeCreations) {
    Map<SliceWriter, List<DocumentUpdate>> updates = new HashMap<>();
    for (Commit.Amendment amendment : commit.amendments()) {
      DocumentId id = amendment.documentId();
      DocumentUpdate.Kind kind =
          completeCreations.getOrDefault(id, 0L) == commit.getNumber()
              ? DocumentUpdate.Kind.COMPLETE_CREATION
              : DocumentUpdate.Kind.of(amendment);
      List<DocumentUpdate> collected = new ArrayList<>();
      for (SliceWriter writer : writers) {
        Slice slice = writer.getSlice();
        if (slice.getRange().contains(id) && lacksCommit(slice, commit)) {
          collected.add(documentUpdates.createUpdate(slice.getView(), id, commit, kind));
          updates.computeIfAbsent(writer, _ -> new ArrayList<>()).add(collected.getLast());
        }
      }
      if (!collected.isEmpty() && !amendment.isChunked()) {
        for (ShardChange change : amendment.changes()) {
          collected.forEach(update -> documentUpdates.addChange(update, change));
        }
      }
    }
    return Maps.transformValues(updates, own -> new SliceUpdate.Documents(commit.position(), own));
  }

  private static List<SliceWriter> listAffected(
      List<SliceWriter> writers, IdRange ids, Commit commit) {
    return writers.stream()
        .filter(
            writer ->
                lacksCommit(writer.getSlice(), commit)
                    && IdRanges.overlap(writer.getSlice().getRange(), ids))
        .toList();
  }

  private static boolean lacksCommit(Slice slice, Commit commit) {
    return slice.getState().position().number() < commit.getNumber();
  }
}
