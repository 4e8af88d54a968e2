package io.docfed.view.follow;

import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.CommitPage;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.ShardChange;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.IdRange;
import io.docfed.view.storage.IdRanges;
import io.docfed.view.storage.Slice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Reads pages of the commit log, and applies them to slices. Each commit is decoded once. */
final class PageReplay {
  private final Federation federation;
  private final CommitLog log;
  private final int maxRowCount;
  private final boolean hasLiveSource;
  private final Map<String, Source> sourcesByShard;

  PageReplay(Federation federation, CommitLog log, int maxRowCount) {
    this.federation = federation;
    this.log = log;
    this.maxRowCount = maxRowCount;
    hasLiveSource = !federation.listLiveSources().isEmpty();
    sourcesByShard =
        federation.getShards().stream().collect(Collectors.toMap(Shard::getName, Shard::source));
  }

  SliceWriter createWriter(Slice slice) {
    return new SliceWriter(federation, slice, maxRowCount);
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
    Map<SliceWriter, List<DocumentUpdate>> updates = new HashMap<>();
    for (Commit commit : page.commits()) {
      switch (commit) {
        case Commit.Import imported -> discardSlices(receivers, imported.idBounds(), commit);
        case Commit.BulkCapture capture -> discardSlices(receivers, capture.idBounds(), commit);
        case Commit.Baseline baseline -> discardSlices(receivers, baseline.idBounds(), commit);
        case Commit.DocumentChanges changes ->
            changes
                .amendments()
                .forEach(amendment -> collectUpdates(receivers, amendment, updates));
        case Commit.Fence _, Commit.DefinitionChange _ -> {}
      }
    }
    for (SliceWriter writer : receivers) {
      writer
          .getSlice()
          .runOrDiscard(
              () -> writer.applyUpdates(updates.getOrDefault(writer, List.of()), page.position()));
    }
    return page;
  }

  private static void discardSlices(List<SliceWriter> writers, IdRange ids, Commit commit) {
    for (SliceWriter writer : listAffected(writers, ids, commit.getNumber())) {
      writer
          .getSlice()
          .discard("commit " + commit.getNumber() + " changed unlisted ids in its range");
    }
  }

  private void collectUpdates(
      List<SliceWriter> writers,
      Commit.Amendment commit,
      Map<SliceWriter, List<DocumentUpdate>> updates) {
    List<DocumentUpdate> collected = new ArrayList<>();
    for (SliceWriter writer :
        listAffected(
            writers,
            IdRange.closed(commit.documentId(), commit.documentId()),
            commit.getNumber())) {
      collected.add(
          new DocumentUpdate(federation, writer.getSlice().getView(), commit, hasLiveSource));
      updates.computeIfAbsent(writer, _ -> new ArrayList<>()).add(collected.getLast());
    }
    if (collected.isEmpty() || commit.isChunked()) {
      return;
    }
    for (ShardChange change : commit.changes()) {
      Source source = sourcesByShard.get(change.shardName());
      // A slice that replays the commits of a removed source is about to be discarded.
      if (source == null) {
        continue;
      }
      collected.forEach(update -> update.addChanges(source, change.change().rows()));
    }
  }

  private static List<SliceWriter> listAffected(
      List<SliceWriter> writers, IdRange ids, long commitNumber) {
    return writers.stream()
        .filter(
            writer ->
                writer.getSlice().getState().position().number() < commitNumber
                    && IdRanges.overlap(writer.getSlice().getRange(), ids))
        .toList();
  }
}
