package io.docfed.mediator.amendment;

import io.docfed.model.Deadline;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Has the sources try the changes of a preview, as they would try those of its amendment. */
final class PreviewDryRun implements ChangeRouter.Sink {
  /** Larger changes reach a source only through the commit log, which a preview must not write. */
  private static final int MAX_BYTES = 1 << 20;

  private final CoordinatorContext context;
  private final DocumentId id;
  private final Snapshot snapshot;
  private final Map<Source, List<RowChange>> rowsBySource = new LinkedHashMap<>();
  private final ByteWriter encodedRows = new ByteWriter();

  PreviewDryRun(CoordinatorContext context, DocumentId id, Snapshot snapshot) {
    this.context = context;
    this.id = id;
    this.snapshot = snapshot;
  }

  @Override
  public void accept(Source source, RowChange change) {
    if (encodedRows.size() <= MAX_BYTES) {
      change.write(encodedRows);
      rowsBySource.computeIfAbsent(source, _ -> new ArrayList<>()).add(change);
    }
  }

  /** Returns the changes, or an empty map if they exceed MAX_BYTES. */
  Map<Source, List<RowChange>> getTriedChanges() {
    return encodedRows.size() > MAX_BYTES ? Map.of() : rowsBySource;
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
