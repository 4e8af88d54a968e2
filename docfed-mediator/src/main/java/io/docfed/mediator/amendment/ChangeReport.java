package io.docfed.mediator.amendment;

import com.fasterxml.jackson.core.JsonGenerator;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.capture.MirrorHeads;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.RowChange;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Schema;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;

/** Writes one user's preview of an amendment, or history of a document. */
final class ChangeReport {
  private final CoordinatorContext context;
  private final Schema schema;
  private final PolicyGuard guard;
  private final ChangeWriter writer;

  ChangeReport(CoordinatorContext context, PolicyGuard guard, ChangeWriter writer) {
    this.context = context;
    schema = context.federation().getSchema();
    this.guard = guard;
    this.writer = writer;
  }

  /** May refuse the request after it has written part of the output. */
  void writePreview(AmendmentRequest request, OutputStream output) throws IOException {
    guard.checkOperation(request.operation());
    Snapshot snapshot = context.log().readSnapshot(Deadline.createUnlimited());
    DocumentDraft draft = context.readDraft(context.createReader(request.id(), snapshot), guard);
    draft.checkPreconditions(request, guard);
    Long version =
        request.operation() instanceof AmendmentRequest.Create ? null : draft.getVersion();
    draft.readItems(List.of(request));

    JsonGenerator json = ChangeWriter.createGenerator(output);
    json.writeStartObject();
    json.writeNumberField("snapshot", snapshot.number());
    json.writeObjectField("version", version);
    PreviewSink sink = new PreviewSink(writer.startArray(json));
    UnmappedDataJson.Listing unmappedData;
    try {
      unmappedData = draft.previewChanges(request, guard, sink);
    } catch (DocfedException e) {
      throw guard.redactRefusal(request.id(), e);
    }
    sink.finishArray();
    UnmappedDataJson.writeField(json, unmappedData);
    json.writeEndObject();
    json.flush();
  }

  /** Writes the first changes of a preview, a window at a time. */
  private final class PreviewSink implements ChangeRouter.Sink {
    private final ChangeWriter.ChangeArray array;
    private final ChangeList changes = new ChangeList(schema);
    private long entryCount;

    PreviewSink(ChangeWriter.ChangeArray array) {
      this.array = array;
    }

    @Override
    public void accept(Source source, RowChange change) {
      writer.countPart(List.of(change));
      // The two halves of a row that moves are consecutive.
      if (changes.estimateBytes() >= ChangeWriter.WINDOW_BYTES && !changes.contains(change)) {
        writeWindow();
      }
      if (entryCount <= ChangeWriter.WINDOW_SIZE && !array.isTruncated()) {
        changes.add(source.name(), source, change);
        changes.removeLastIfMoved();
        writer.reserveMemory(changes.estimateBytes());
      }
    }

    void finishArray() throws IOException {
      writeWindow();
      array.writeEnd(entryCount > ChangeWriter.WINDOW_SIZE);
    }

    private void writeWindow() {
      try {
        for (ChangeList.Entry entry : changes.takeEntries()) {
          if (++entryCount <= ChangeWriter.WINDOW_SIZE) {
            array.addEntry(entry);
          }
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  void writeHistory(DocumentId id, long beforeVersion, int limit, OutputStream output)
      throws IOException {
    // The commits that are read later include all that these heads cover.
    MirrorHeads mirrors =
        context.federation().listLiveSources().isEmpty()
            ? null
            : context.log().readHead(Deadline.createUnlimited()).mirrors();
    PageReader reader =
        guard.hasRowFilter()
            ? new VisibleHistory(context, guard, writer, id)::readPage
            : (before, count) -> writer.readHistory(context.log(), id, before, count);
    List<Commit.Amendment> page = reader.readPage(beforeVersion, limit);
    // The log alone answers an unrestricted user, so history stays readable when a source is down.
    if (page.isEmpty() && beforeVersion == Long.MAX_VALUE && !guard.hasRowFilter()) {
      Snapshot snapshot = context.log().readSnapshot(Deadline.createUnlimited());
      // The document may have been created or dropped between the two reads.
      page = reader.readPage(snapshot.number() + 1, limit);
      if (page.isEmpty() && context.createReader(id, snapshot).readHeader() == null) {
        throw Refusals.createNotFound(schema, id);
      }
    }
    JsonGenerator json = ChangeWriter.createGenerator(output);
    json.writeStartObject();
    json.writeArrayFieldStart("amendments");
    long oldestVersion = 0;
    // The log returns fewer commits if they are large. One beyond the limit shows that more follow.
    for (int remaining = limit; remaining > 0 && !page.isEmpty(); ) {
      for (Commit.Amendment commit : page) {
        json.writeStartObject();
        writer.writeAmendmentFields(json, commit);
        json.writeEndObject();
      }
      remaining -= page.size();
      oldestVersion = page.getLast().getNumber();
      page = reader.readPage(oldestVersion, Math.max(1, remaining));
    }
    json.writeEndArray();
    json.writeObjectField("next_before", page.isEmpty() ? null : oldestVersion);
    if (mirrors != null) {
      long expiredVersion = context.readExpiredVersion(id);
      if (expiredVersion != 0) {
        json.writeNumberField("owner_changes_expired_through", expiredVersion);
      }
      FreshnessJson.writeFields(json, context.federation().listLiveSources(), mirrors);
    }
    json.writeEndObject();
    json.flush();
  }

  private interface PageReader {
    /** Returns at most limit amendments, newest first, and none only at the end of the history. */
    List<Commit.Amendment> readPage(long beforeVersion, int limit);
  }
}
