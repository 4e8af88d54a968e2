package io.docfed.mediator.amendment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.common.collect.Streams;
import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.ShardChange;
import io.docfed.commitlog.capture.MirrorHeads;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.MemoryReservation;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.change.Snapshot;
import io.docfed.model.change.UnmappedData;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.expression.WorkMeter;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.json.JsonInput;
import io.docfed.model.json.JsonValues;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Writes one user's view of past or proposed changes as JSON. */
final class ChangeReport {
  /** A commit with fewer rows is joined as a whole, and a preview lists no more. */
  private static final int WINDOW_SIZE = 10_000;

  /** The heap size of the rows of a preview or a larger commit that are joined at a time. */
  private static final int WINDOW_BYTES = 256 << 10;

  private static final int RESERVATION_STEP_BYTES = 64 << 10;
  private static final int BYTES_PER_COMMIT = 512;
  private static final int WORK_PER_ROW = 1024;

  private static final int MIN_SCANNED_COMMITS = 100;

  private final CoordinatorContext context;
  private final Schema schema;
  private final PolicyGuard guard;
  private final ChangeFormat format;
  private final Map<String, Source> sourcesByShardName;
  private final ByteWriter scratch = new ByteWriter();

  private final String userName;
  private final WorkMeter meter;
  private final MemoryReservation memory;
  private long pageBytes;
  private long partBytes;
  private long sorterBytes;
  private long peakBytes;

  /** The memory that the report reserves from the meter stays reserved until the request ends. */
  ChangeReport(
      CoordinatorContext context,
      String userName,
      PolicyGuard guard,
      ChangeFormat format,
      WorkMeter meter) {
    this.userName = userName;
    this.meter = meter;
    memory = new MemoryReservation(meter::changeMemory, RESERVATION_STEP_BYTES);
    this.context = context;
    schema = context.federation().getSchema();
    this.guard = guard;
    this.format = format;
    sourcesByShardName =
        context.federation().getShards().stream()
            .collect(Collectors.toMap(Shard::getName, Shard::source));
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

    JsonGenerator json = createGenerator(output);
    json.writeStartObject();
    json.writeNumberField("snapshot", snapshot.number());
    json.writeObjectField("version", version);
    PreviewSink sink = new PreviewSink(new ChangeArray(json));
    Map<Source, List<UnmappedData>> unmappedData;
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
    private final ChangeArray array;
    private final ChangeList changes = new ChangeList(schema);
    private long entryCount;

    PreviewSink(ChangeArray array) {
      this.array = array;
    }

    @Override
    public void accept(Source source, RowChange change) {
      countPart(List.of(change));
      // The two halves of a row that moves are consecutive.
      if (changes.estimateBytes() >= WINDOW_BYTES && !changes.contains(change)) {
        writeWindow();
      }
      if (entryCount <= WINDOW_SIZE && !array.isTruncated()) {
        changes.add(source.name(), source, change);
        changes.removeLastIfMoved();
        reserveMemory(changes.estimateBytes());
      }
    }

    void finishArray() throws IOException {
      writeWindow();
      array.writeEnd(entryCount > WINDOW_SIZE);
    }

    private void writeWindow() {
      try {
        for (ChangeList.Entry entry : changes.takeEntries()) {
          if (++entryCount <= WINDOW_SIZE) {
            array.addEntry(entry);
          }
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** The fields "changes" and "changes_truncated", with the entries that the format selects. */
  private final class ChangeArray {
    private final JsonGenerator json;
    private long shownCount = -format.changeOffset();

    ChangeArray(JsonGenerator json) throws IOException {
      this.json = json;
      json.writeArrayFieldStart("changes");
    }

    boolean isTruncated() {
      return shownCount > format.maxChangeCount();
    }

    void addEntry(ChangeList.Entry entry) throws IOException {
      if (isShown(entry) && ++shownCount > 0 && !isTruncated()) {
        writeEntry(json, entry);
      }
    }

    void writeEnd(boolean hasMore) throws IOException {
      json.writeEndArray();
      json.writeBooleanField("changes_truncated", hasMore || isTruncated());
    }
  }

  /** Accounts for decoded rows, which replace the previous ones. */
  private void countPart(List<RowChange> rows) {
    partBytes = 0;
    for (RowChange row : rows) {
      partBytes += row.estimateBytes();
    }
    reserveMemory(0);
    rows.forEach(row -> meter.addWork(WORK_PER_ROW + row.estimateBytes()));
  }

  /** The reservation never shrinks, so that an answer that has started rarely needs more. */
  private void reserveMemory(long windowBytes) {
    peakBytes = Math.max(peakBytes, pageBytes + partBytes + sorterBytes + windowBytes);
    memory.setByteCount(peakBytes);
  }

  /** A request holds at most one page while it reads another. */
  private List<Commit.Amendment> readCommits(DocumentId id, long beforeVersion, int limit) {
    List<Commit.Amendment> commits =
        context.log().readHistory(id, beforeVersion, limit, Deadline.createUnlimited());
    long byteCount = 0;
    for (Commit.Amendment commit : commits) {
      byteCount +=
          BYTES_PER_COMMIT
              + commit.inlineByteCount()
              + SqlValues.estimateBytes(commit.info().reason());
    }
    reserveMemory(byteCount);
    pageBytes = Math.max(pageBytes, byteCount);
    meter.addWork(byteCount);
    return commits;
  }

  private Iterable<ShardChange> readParts(Commit.Amendment commit) {
    return Iterables.transform(
        commit.changes(),
        part -> {
          countPart(part.change().rows());
          return part;
        });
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
            ? new VisibleHistory(id)
            : (before, count) -> readCommits(id, before, count);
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
    JsonGenerator json = createGenerator(output);
    json.writeStartObject();
    json.writeArrayFieldStart("amendments");
    long oldestVersion = 0;
    // The log returns fewer commits if they are large. One beyond the limit shows that more follow.
    for (int remaining = limit; remaining > 0 && !page.isEmpty(); ) {
      for (Commit.Amendment commit : page) {
        writeAmendment(json, commit);
      }
      remaining -= page.size();
      oldestVersion = page.getLast().getNumber();
      page = reader.readPage(oldestVersion, Math.max(1, remaining));
    }
    json.writeEndArray();
    json.writeObjectField("next_before", page.isEmpty() ? null : oldestVersion);
    if (mirrors != null) {
      long expiredVersion = readExpiredVersion(id);
      if (expiredVersion != 0) {
        json.writeNumberField("owner_changes_expired_through", expiredVersion);
      }
      FreshnessJson.writeFields(json, context.federation().listLiveSources(), mirrors);
    }
    json.writeEndObject();
    json.flush();
  }

  /** Call this after reading the commits, which may then lack none above the result. */
  private long readExpiredVersion(DocumentId id) {
    return context.federation().listLiveSources().isEmpty()
        ? 0
        : context.log().getExpiry().readExpiredVersion(id, Deadline.createUnlimited());
  }

  private interface PageReader {
    /** Returns at most limit amendments, newest first, and none only at the end of the history. */
    List<Commit.Amendment> readPage(long beforeVersion, int limit);
  }

  /**
   * The amendments before and after which the user could see the document. A commit holds only the
   * header parts that it changed, so the others are restored by undoing all later commits. Pages
   * must be read in descending order.
   */
  private final class VisibleHistory implements PageReader {
    private final DocumentId id;
    private Row header;

    /** The row filter's fields whose values no commit has supplied since {@link #resetHeader}. */
    private final Set<Field> unknownFields = new HashSet<>();

    /** The root's {@code _version} before the commit that was undone last, or 0 if unknown. */
    private long rootVersion;

    /** The commits from this number on have been undone in {@link #header}. */
    private long undoneVersion;

    VisibleHistory(DocumentId id) {
      this.id = id;
      Snapshot snapshot = context.log().readSnapshot(Deadline.createUnlimited());
      DocumentDraft draft = context.readDraft(context.createReader(id, snapshot), guard);
      draft.checkExists(guard);
      header = requireNonNull(draft.getHeader());
      guard.checkHistoryAccess(header);
      rootVersion = getVersion(header);
      undoneVersion = snapshot.number() + 1;
    }

    @Override
    public List<Commit.Amendment> readPage(long beforeVersion, int limit) {
      if (beforeVersion < undoneVersion && canSkipCommitsFrom(beforeVersion)) {
        undoneVersion = beforeVersion;
      }
      List<Commit.Amendment> page = new ArrayList<>();
      List<Commit.Amendment> commits;
      do {
        commits = readCommits(id, undoneVersion, Math.max(limit, MIN_SCANNED_COMMITS));
        long expiredVersion = readExpiredVersion(id);
        for (Commit.Amendment commit : commits) {
          if (page.size() < limit && commit.getNumber() < expiredVersion) {
            // An owner's change of the header may be missing above this commit.
            resetHeader();
          }
          if (page.size() < limit && undoCommit(commit) && commit.getNumber() < beforeVersion) {
            page.add(commit);
          }
        }
      } while (page.isEmpty() && !commits.isEmpty());
      return page;
    }

    /** Returns whether the last commit below beforeVersion, if any, holds the whole header. */
    private boolean canSkipCommitsFrom(long beforeVersion) {
      return context.router().getHeaderGroups().size() == 1
          && readCommits(id, beforeVersion, 1).stream()
              .allMatch(
                  commit -> hasRoot(readHeaderChange(commit)) && listLaterFields(commit).isEmpty());
    }

    /**
     * Returns the row filter's fields that were added after the commit, with a database's values.
     * The commit's NULL in such a field says nothing.
     */
    private List<Field> listLaterFields(Commit.Amendment commit) {
      Federation earlier = context.earlierFederations().findAt(commit.getNumber());
      if (earlier == null) {
        return List.of();
      }
      List<Field> earlierFields = earlier.getSchema().getHeader().fields();
      return guard.getFilterFields().stream()
          .filter(field -> earlierFields.stream().noneMatch(old -> old.index() == field.index()))
          .filter(
              field ->
                  context.federation().getGroup(field).sources().stream()
                      .anyMatch(Source::hasOwnerRows))
          .toList();
    }

    /** Returns whether the commit is visible. */
    private boolean undoCommit(Commit.Amendment commit) {
      ChangeList.Entry change = readHeaderChange(commit);
      AmendmentInfo.Kind kind = commit.info().kind();
      List<Field> laterFields = listLaterFields(commit);
      undoneVersion = commit.getNumber();
      if (kind == AmendmentInfo.Kind.DROP) {
        // A drop holds every part that had a row, so the other fields were null.
        resetHeader();
        unknownFields.retainAll(laterFields);
      } else if (!hasRoot(change) && rootVersion > commit.getNumber()) {
        // An import or a rebaseline has replaced the read-only root of that time.
        resetHeader();
      }
      rootVersion = change == null ? 0 : getVersion(change.before);
      if (change == null) {
        return isHeaderVisible();
      }
      laterFields.forEach(change.knownFields::remove);
      boolean isVisible = true;
      if (kind != AmendmentInfo.Kind.DROP) {
        patchHeader(change.knownFields, change.after);
        isVisible = isHeaderVisible();
      }
      if (kind == AmendmentInfo.Kind.CREATE) {
        resetHeader();
        return isVisible;
      }
      patchHeader(change.knownFields, change.before);
      return isVisible && isHeaderVisible();
    }

    /** Discards the header's values, because the earlier commits are another document's. */
    private void resetHeader() {
      patchHeader(guard.getFilterFields(), null);
      unknownFields.addAll(guard.getFilterFields());
    }

    /** The row is null if the sources of the fields had none, so that their values were null. */
    private void patchHeader(Collection<Field> fields, @Nullable Row row) {
      header =
          new AmendmentRequest.Patch(List.copyOf(fields), Objects.requireNonNullElse(row, Row.of()))
              .applyTo(header);
      unknownFields.removeAll(fields);
    }

    private boolean isHeaderVisible() {
      return unknownFields.isEmpty() && guard.permits(id, header);
    }
  }

  private ChangeList.@Nullable Entry readHeaderChange(Commit.Amendment commit) {
    ChangeList changes = new ChangeList(schema);
    fillWindow(
        changes,
        Iterators.peekingIterator(readParts(commit).iterator()),
        getWindowBytes(commit.isChunked()));
    return changes.findHeader();
  }

  /** A commit holds the root, which stores {@code _version}, unless the root was read-only. */
  private static boolean hasRoot(ChangeList.@Nullable Entry headerChange) {
    return headerChange != null
        && (getVersion(headerChange.before) > 0 || getVersion(headerChange.after) > 0);
  }

  /** Returns 0 if the header is null or has no {@code _version}. */
  private static long getVersion(@Nullable Row header) {
    return header != null && header.get(Schema.VERSION_FIELD) instanceof Long version ? version : 0;
  }

  private static JsonGenerator createGenerator(OutputStream output) throws IOException {
    return JsonInput.MAPPER
        .createGenerator(output)
        .disable(JsonGenerator.Feature.FLUSH_PASSED_TO_STREAM);
  }

  private void writeAmendment(JsonGenerator json, Commit.Amendment commit) throws IOException {
    boolean isLarge = commit.isChunked() || countRows(commit) >= WINDOW_SIZE;
    try (ChangeSorter sorter =
        new ChangeSorter(
            commit.documentId(),
            this::setSorterBytes,
            context.diskBudget().createReservation(userName))) {
      Iterator<ShardChange> parts = readParts(commit).iterator();
      if (isLarge) {
        // Only an update moves rows. A commit holds the two halves in the parts of different
        // sources.
        parts =
            commit.info().kind() == AmendmentInfo.Kind.UPDATE
                ? sorter.sortRows(readParts(commit))
                : Iterators.concat(Iterators.transform(parts, ChangeReport::splitItems));
      }
      writeParts(json, commit, Iterators.peekingIterator(parts), getWindowBytes(isLarge));
    }
    sorterBytes = 0;
  }

  private static long getWindowBytes(boolean isLargeCommit) {
    return isLargeCommit ? WINDOW_BYTES : Long.MAX_VALUE;
  }

  private void setSorterBytes(long byteCount) {
    sorterBytes = byteCount;
    reserveMemory(0);
  }

  /** Returns one part for each row, unless the part has a header row. */
  private static Iterator<ShardChange> splitItems(ShardChange part) {
    return hasHeaderRow(part)
        ? Iterators.singletonIterator(part)
        : Iterators.transform(
            part.change().rows().iterator(),
            row ->
                new ShardChange(
                    part.shardName(), new DocumentChange(part.change().id(), List.of(row))));
  }

  private long countRows(Commit.Amendment commit) {
    return Streams.stream(readParts(commit)).mapToLong(part -> part.change().rows().size()).sum();
  }

  private void writeParts(
      JsonGenerator json,
      Commit.Amendment commit,
      PeekingIterator<ShardChange> parts,
      long windowBytes)
      throws IOException {
    AmendmentInfo info = commit.info();
    json.writeStartObject();
    json.writeNumberField("version", commit.getNumber());
    json.writeStringField("amendment_id", info.amendmentId());
    json.writeStringField("user", info.user());
    json.writeStringField("time", commit.time().toString());
    json.writeStringField("reason", info.reason());
    json.writeStringField("operation", info.kind().name().toLowerCase(Locale.ROOT));
    ChangeArray array = new ChangeArray(json);
    ChangeList changes = new ChangeList(schema);
    while (!array.isTruncated() && parts.hasNext()) {
      fillWindow(changes, parts, windowBytes);
      for (ChangeList.Entry entry : changes.takeEntries()) {
        array.addEntry(entry);
      }
    }
    array.writeEnd(false);
    json.writeEndObject();
  }

  /** The parts with header rows come first in a commit, and always share the first window. */
  private void fillWindow(
      ChangeList changes, PeekingIterator<ShardChange> parts, long windowBytes) {
    while (parts.hasNext()
        && (changes.estimateBytes() < windowBytes
            || hasHeaderRow(parts.peek())
            || changes.contains(parts.peek().change().rows().getFirst()))) {
      ShardChange part = parts.next();
      Source source = sourcesByShardName.get(part.shardName());
      String sourceName = source == null ? part.shardName() : source.name();
      part.change().rows().forEach(row -> changes.add(sourceName, source, row));
      reserveMemory(changes.estimateBytes());
    }
  }

  private static boolean hasHeaderRow(ShardChange part) {
    return part.change().rows().getFirst().fragmentIndex() == Schema.HEADER_INDEX;
  }

  /** Omits a row in which the user can see no difference, such as a header's new version. */
  private boolean isShown(ChangeList.Entry entry) {
    if (!guard.isVisible(entry.fragment)) {
      return false;
    }
    List<Field> fields = listShownFields(entry);
    return entry.before == null
        || entry.after == null
        || !entry.before.project(fields).equals(entry.after.project(fields));
  }

  private List<Field> listShownFields(ChangeList.Entry entry) {
    return entry.fragment.getDeclaredFields().stream()
        .filter(field -> entry.knownFields.contains(field) && guard.isVisible(field))
        .toList();
  }

  private void writeEntry(JsonGenerator json, ChangeList.Entry entry) throws IOException {
    Fragment fragment = entry.fragment;
    json.writeStartObject();
    json.writeStringField("collection", fragment.isHeader() ? null : fragment.name());
    Field keyField = fragment.getKeyField();
    writeValue(json, "key", keyField.type(), guard.isVisible(keyField) ? entry.key : null);
    json.writeObjectField("sources", entry.sourceNames);
    List<Field> fields = listShownFields(entry);
    writeRow(json, "before", entry.before, fields);
    writeRow(json, "after", entry.after, fields);
    json.writeEndObject();
  }

  private void writeRow(JsonGenerator json, String name, @Nullable Row row, List<Field> fields)
      throws IOException {
    if (row == null) {
      json.writeNullField(name);
      return;
    }
    json.writeObjectFieldStart(name);
    for (Field field : fields) {
      writeValue(json, field.name(), field.type(), row.get(field));
    }
    json.writeEndObject();
  }

  private void writeValue(JsonGenerator json, String name, DataType type, @Nullable Object value)
      throws IOException {
    scratch.setSize(0);
    JsonValues.writeStoredValue(scratch, type, value, format.numbersAsStrings());
    json.writeFieldName(name);
    json.writeRawValue(new String(scratch.getArray(), 0, scratch.size(), UTF_8));
  }
}
