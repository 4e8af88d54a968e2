package io.docfed.mediator.amendment;

import io.docfed.model.Deadline;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.change.RowKey;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import io.docfed.source.wire.OwnerCall;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Has the sources try the changes of a preview, as they would try those of its amendment. It holds
 * them back from the output until the databases of live sources have said what they would store.
 */
final class PreviewDryRun implements ChangeRouter.Sink {
  /** Larger changes reach a source only through the commit log, which a preview must not write. */
  private static final int MAX_BYTES = 1 << 20;

  /** Each may have 1 MiB, and move. A limit on their length would disclose it. */
  private static final int MAX_HIDDEN_TEXT_COUNT = 12;

  private final CoordinatorContext context;
  private final DocumentId id;
  private final Snapshot snapshot;
  private final PolicyGuard guard;
  private final Map<Source, List<RowChange>> rowsBySource = new LinkedHashMap<>();
  private final ByteWriter encodedRows = new ByteWriter();
  private final List<Map.Entry<Source, RowChange>> heldChanges = new ArrayList<>();
  private final ChangeRouter.Sink output;
  private final boolean hasLiveWrites;
  private long hiddenTextCount;
  private boolean writesDatabase;

  PreviewDryRun(
      CoordinatorContext context,
      DocumentId id,
      Snapshot snapshot,
      PolicyGuard guard,
      ChangeRouter.Sink output) {
    this.output = output;
    this.guard = guard;
    this.context = context;
    this.id = id;
    this.snapshot = snapshot;
    hasLiveWrites =
        context.federation().listLiveSources().stream().anyMatch(Source::hasPreparedWrites);
  }

  @Override
  public void accept(Source source, RowChange change) {
    writesDatabase |= source.hasOwnerRows() && change.after() != null;
    if (!isTooLarge()) {
      measureChange(source, change);
      rowsBySource.computeIfAbsent(source, _ -> new ArrayList<>()).add(change);
    }
    heldChanges.add(Map.entry(source, change));
    if (isTooLarge() || !hasLiveWrites) {
      releaseChanges();
    }
  }

  /** Passes on the changes that were held back. */
  void releaseChanges() {
    heldChanges.forEach(held -> output.accept(held.getKey(), held.getValue()));
    heldChanges.clear();
  }

  private void measureChange(Source source, RowChange change) {
    Fragment fragment = context.federation().getSchema().getFragment(change.fragmentIndex());
    List<Field> fields = source.getView(fragment).fields();
    List<Field> visibleFields = fields.stream().filter(guard::isVisible).toList();
    Row before = change.before();
    Row after = change.after();
    new RowChange(
            fragment.index(),
            before == null ? null : before.project(visibleFields),
            after == null ? null : after.project(visibleFields))
        .write(encodedRows);
    // A new row has no hidden values, unless it moves, and then its old copy is counted.
    if (before != null) {
      hiddenTextCount +=
          fields.stream()
              .filter(field -> field.type().isStoredAsText() && !guard.isVisible(field))
              .count();
    }
  }

  /** Returns whether a change inserts or updates a row of an external database. */
  boolean writesDatabase() {
    return writesDatabase;
  }

  boolean isTooLarge() {
    return encodedRows.size() > MAX_BYTES || hiddenTextCount > MAX_HIDDEN_TEXT_COUNT;
  }

  /** Returns the changes, or an empty map if they are too large. */
  Map<Source, List<RowChange>> getTriedChanges() {
    return isTooLarge() ? Map.of() : rowsBySource;
  }

  /**
   * Throws a source's refusal of {@link #getTriedChanges}, and returns what live ones would store.
   */
  Map<Source, OwnerCall.StoredChanges> checkAtSources() {
    SourceCalls<Void> calls = new SourceCalls<>();
    Map<Source, OwnerCall.StoredChanges> liveResults = new ConcurrentHashMap<>();
    getTriedChanges()
        .forEach(
            (source, rows) -> {
              List<DocumentChange> changes = List.of(new DocumentChange(id, rows));
              Deadline deadline = Deadline.after(PageFetcher.CALL_TIMEOUT);
              calls.add(
                  source,
                  source.hasPreparedWrites()
                      ? context
                          .writer()
                          .callOwnerDatabase(source, new OwnerCall.CheckChanges(changes), deadline)
                          .thenAccept(stored -> liveResults.put(source, stored))
                      : context
                          .writer()
                          .checkChanges(
                              context.federation().getShard(source, id),
                              changes,
                              snapshot,
                              deadline));
            });
    calls.awaitWrites();
    for (Source source : getTriedChanges().keySet()) {
      OwnerCall.StoredChanges stored = liveResults.get(source);
      if (stored != null && stored.hasOtherValues()) {
        replaceChanges(source, stored.changes().getFirst().rows());
      }
    }
    return liveResults;
  }

  /** Keeps the order, in which the header is first and the halves of a moved row are adjacent. */
  private void replaceChanges(Source source, List<RowChange> storedRows) {
    Map<RowKey, RowChange> storedByKey = new LinkedHashMap<>();
    storedRows.forEach(row -> storedByKey.put(RowKey.ofChange(id, row), row));
    heldChanges.replaceAll(
        held ->
            held.getKey().equals(source)
                ? Map.entry(
                    source,
                    Objects.requireNonNullElse(
                        storedByKey.remove(RowKey.ofChange(id, held.getValue())), held.getValue()))
                : held);
    for (RowChange row : storedByKey.values()) {
      int index = row.fragmentIndex() == Schema.HEADER_INDEX ? 0 : heldChanges.size();
      heldChanges.add(index, Map.entry(source, row));
    }
  }
}
