package io.docfed.mediator.amendment;

import io.docfed.model.Deadline;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.value.Row;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Has the sources try the changes of a preview, as they would try those of its amendment. */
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
  private long hiddenTextCount;

  PreviewDryRun(CoordinatorContext context, DocumentId id, Snapshot snapshot, PolicyGuard guard) {
    this.guard = guard;
    this.context = context;
    this.id = id;
    this.snapshot = snapshot;
  }

  @Override
  public void accept(Source source, RowChange change) {
    if (!isTooLarge()) {
      measureChange(source, change);
      rowsBySource.computeIfAbsent(source, _ -> new ArrayList<>()).add(change);
    }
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

  private boolean isTooLarge() {
    return encodedRows.size() > MAX_BYTES || hiddenTextCount > MAX_HIDDEN_TEXT_COUNT;
  }

  /** Returns the changes, or an empty map if they are too large. */
  Map<Source, List<RowChange>> getTriedChanges() {
    return isTooLarge() ? Map.of() : rowsBySource;
  }

  /** Throws a source's refusal of {@link #getTriedChanges}. */
  void checkAtSources() {
    SourceCalls<Void> calls = new SourceCalls<>();
    getTriedChanges()
        .forEach(
            (source, rows) ->
                calls.add(
                    source,
                    context
                        .writer()
                        .checkChanges(
                            context.federation().getShard(source, id),
                            List.of(new DocumentChange(id, rows)),
                            snapshot,
                            Deadline.after(PageFetcher.CALL_TIMEOUT))));
    calls.awaitWrites();
  }
}
