package io.docfed.mediator.amendment;

import static java.util.Objects.requireNonNull;

import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Adds the values that managed databases compute to one amendment's changes, so that its commit
 * holds them. It holds back the changes of such sources until {@link #finish}. See
 * journal/computed-columns.md.
 */
final class ComputedValues implements ChangeRouter.Sink {
  /** The changes of one source travel in one message, in both directions. */
  private static final int MAX_BYTES = 16 << 20;

  private final CoordinatorContext context;
  private final DocumentId id;
  private final Snapshot snapshot;
  private final AmendmentRequest request;
  private final ChangeRouter.Sink output;
  private final Map<Source, List<RowChange>> rowsBySource = new LinkedHashMap<>();

  /** The sources that lose the header, and with it every row that they could compute. */
  private final Set<Source> leftSources = new HashSet<>();

  private long byteCount;

  ComputedValues(
      CoordinatorContext context,
      DocumentId id,
      Snapshot snapshot,
      AmendmentRequest request,
      ChangeRouter.Sink output) {
    this.context = context;
    this.id = id;
    this.snapshot = snapshot;
    this.request = request;
    this.output = output;
  }

  @Override
  public void accept(Source source, RowChange change) {
    if (!source.getDatabase().computedFields().isEmpty()) {
      checkIsNotSet(source, change);
    }
    if (change.fragmentIndex() == Schema.HEADER_INDEX && change.after() == null) {
      leftSources.add(source);
    }
    if (!source.needsComputation()
        || leftSources.contains(source)
        || request.operation() instanceof AmendmentRequest.Drop) {
      output.accept(source, change);
      return;
    }
    byteCount += change.estimateBytes();
    if (byteCount > MAX_BYTES) {
      throw new DocfedException(
          ErrorCode.LIMIT_EXCEEDED,
          "source %s has computed fields, so an amendment's rows there may take at most %d bytes of memory; split the amendment"
              .formatted(source, MAX_BYTES));
    }
    rowsBySource.computeIfAbsent(source, _ -> new ArrayList<>()).add(change);
  }

  /** A row that moves here keeps its values, unless the database replaces them. */
  private void checkIsNotSet(Source source, RowChange change) {
    for (Field field : source.listComputedFields(change.fragmentIndex())) {
      Row after = change.after();
      if (after != null
          && change.setsField(field)
          && (change.before() != null || after.get(field) != null)
          && isInRequest(field, after)) {
        throw Refusals.createInvalid(
            "an amendment cannot set %s, which the database of source %s computes"
                .formatted(field, source));
      }
    }
  }

  private boolean isInRequest(Field field, Row row) {
    if (!(request.operation() instanceof AmendmentRequest.Update update)) {
      return true;
    }
    if (field.isHeaderField()) {
      return update.header().fields().contains(field);
    }
    Map<Object, AmendmentRequest.ItemEdit> edits =
        update.edits().get(context.federation().getSchema().getFragment(field.fragmentIndex()));
    AmendmentRequest.ItemEdit edit = edits == null ? null : edits.get(row.getKey());
    return edit != null && edit.patch() != null && edit.patch().fields().contains(field);
  }

  /** Passes on the changes that were held back, as they are. */
  void finishWithoutValues() {
    rowsBySource.forEach((source, rows) -> rows.forEach(row -> output.accept(source, row)));
  }

  /** Passes on the changes that were held back. Returns the header with its computed values. */
  @Nullable Row finish(@Nullable Row header) {
    List<Source> sources =
        rowsBySource.entrySet().stream()
            .filter(entry -> writesRows(entry.getKey(), entry.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    SourceCalls<DocumentChange> calls = new SourceCalls<>();
    Set<Source> sourcesWithAddedPart = new HashSet<>();
    for (Source source : sources) {
      if (header != null && tryAddHeaderPart(source, header)) {
        sourcesWithAddedPart.add(source);
      }
      calls.add(
          source,
          context
              .writer()
              .computeValues(
                  context.federation().getShard(source, id),
                  new DocumentChange(id, requireNonNull(rowsBySource.get(source))),
                  snapshot,
                  Deadline.after(PageFetcher.CALL_TIMEOUT)));
    }
    Iterator<DocumentChange> results = calls.awaitWrites().iterator();
    Row completed = header;
    for (Source source : sources) {
      List<RowChange> rows = results.next().rows();
      Row part = rows.getFirst().after();
      boolean isPartUnchanged =
          sourcesWithAddedPart.contains(source) && Objects.equals(rows.getFirst().before(), part);
      rowsBySource.put(source, isPartUnchanged ? rows.subList(1, rows.size()) : rows);
      if (completed != null
          && part != null
          && rows.getFirst().fragmentIndex() == Schema.HEADER_INDEX) {
        completed =
            new AmendmentRequest.Patch(source.listComputedFields(Schema.HEADER_INDEX), part)
                .applyTo(completed);
      }
    }
    finishWithoutValues();
    return completed;
  }

  /** An item's trigger may update a part of the header that the request leaves as it is. */
  private boolean tryAddHeaderPart(Source source, Row header) {
    List<RowChange> rows = requireNonNull(rowsBySource.get(source));
    if (rows.getFirst().fragmentIndex() == Schema.HEADER_INDEX
        || source.listComputedFields(Schema.HEADER_INDEX).isEmpty()
        || !(request.operation() instanceof AmendmentRequest.Update)) {
      return false;
    }
    Row part =
        header.project(source.getView(context.federation().getSchema().getHeader()).fields());
    rows.addFirst(new RowChange(Schema.HEADER_INDEX, part, part));
    return true;
  }

  /** The header's source takes part in every amendment, but often stores only the version. */
  private boolean writesRows(Source source, List<RowChange> rows) {
    RowChange first = rows.getFirst();
    return rows.size() > 1
        || first.fragmentIndex() != Schema.HEADER_INDEX
        || source.getView(context.federation().getSchema().getHeader()).fields().stream()
            .anyMatch(field -> !field.equals(Schema.VERSION_FIELD) && first.setsField(field));
  }
}
