package io.docfed.mediator.amendment;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import com.google.common.collect.PeekingIterator;
import com.google.common.collect.Streams;
import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.ShardChange;
import io.docfed.model.Deadline;
import io.docfed.model.MemoryReservation;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.expression.WorkMeter;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.json.JsonInput;
import io.docfed.model.json.JsonNulls;
import io.docfed.model.json.JsonValues;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import io.docfed.planner.sql.DocumentAccess;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writes row changes as JSON, in bounded memory and without the fields that a user cannot see. */
public final class ChangeWriter {
  /** A commit with fewer rows is joined as a whole, and a preview lists no more. */
  static final int WINDOW_SIZE = 10_000;

  /** The heap size of the rows of a preview or a larger commit that are joined at a time. */
  static final int WINDOW_BYTES = 256 << 10;

  private static final int RESERVATION_STEP_BYTES = 64 << 10;
  private static final int BYTES_PER_COMMIT = 512;
  private static final int WORK_PER_ROW = 1024;

  private final Federation federation;
  private final Schema schema;
  private final DocumentAccess access;
  private final ChangeFormat format;
  private final Supplier<MemoryReservation> diskSpace;
  private final ByteWriter scratch = new ByteWriter();
  private final WorkMeter meter;
  private final MemoryReservation memory;
  private long pageBytes;
  private long partBytes;
  private long sorterBytes;
  private long peakBytes;

  /** The memory that the writer reserves from the meter stays reserved until the request ends. */
  ChangeWriter(
      Federation federation,
      DocumentAccess access,
      ChangeFormat format,
      WorkMeter meter,
      Supplier<MemoryReservation> diskSpace) {
    this.federation = federation;
    schema = federation.getSchema();
    this.access = access;
    this.format = format;
    this.meter = meter;
    this.diskSpace = diskSpace;
    memory = new MemoryReservation(meter::changeMemory, RESERVATION_STEP_BYTES);
  }

  ChangeArray startArray(JsonGenerator json) throws IOException {
    return new ChangeArray(json);
  }

  /** The fields "changes" and "changes_truncated", with the entries that the format selects. */
  final class ChangeArray {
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
  void countPart(List<RowChange> rows) {
    partBytes = 0;
    for (RowChange row : rows) {
      partBytes += row.estimateBytes();
    }
    reserveMemory(0);
    rows.forEach(row -> meter.addWork(WORK_PER_ROW + row.estimateBytes()));
  }

  /** The reservation never shrinks, so that an answer that has started rarely needs more. */
  void reserveMemory(long windowBytes) {
    peakBytes = Math.max(peakBytes, pageBytes + partBytes + sorterBytes + windowBytes);
    memory.setByteCount(peakBytes);
  }

  /** Reads a page of a history. A request holds at most one page while it reads another. */
  List<Commit.Amendment> readHistory(CommitLog log, DocumentId id, long beforeVersion, int limit) {
    List<Commit.Amendment> commits =
        log.readHistory(id, beforeVersion, limit, Deadline.createUnlimited());
    countPage(commits);
    return commits;
  }

  /** Accounts for commits that the request holds, which replace the previous ones. */
  public void countPage(List<Commit.Amendment> commits) {
    long byteCount = 0;
    // The documents of a transaction share one reason.
    Set<@Nullable String> reasons = Collections.newSetFromMap(new IdentityHashMap<>());
    for (Commit.Amendment commit : commits) {
      String reason = commit.info().reason();
      byteCount +=
          BYTES_PER_COMMIT
              + commit.inlineByteCount()
              + (reasons.add(reason) ? SqlValues.estimateBytes(reason) : 0);
    }
    reserveMemory(byteCount);
    pageBytes = Math.max(pageBytes, byteCount);
    meter.addWork(byteCount);
  }

  /** Omits the parts whose collection the schema has dropped. */
  private Iterable<ShardChange> readParts(Commit.Amendment commit) {
    return Iterables.transform(
        Iterables.filter(commit.changes(), part -> !part.change().rows().isEmpty()),
        part -> {
          countPart(part.change().rows());
          return part;
        });
  }

  ChangeList.@Nullable Entry readHeaderChange(Commit.Amendment commit) {
    ChangeList changes = new ChangeList(schema);
    fillWindow(
        changes,
        Iterators.peekingIterator(readParts(commit).iterator()),
        getWindowBytes(commit.isChunked()));
    return changes.findHeader();
  }

  /** Returns a generator that neither flushes nor closes the output. */
  public static JsonGenerator createGenerator(OutputStream output) throws IOException {
    return JsonInput.MAPPER
        .createGenerator(output)
        .disable(JsonGenerator.Feature.FLUSH_PASSED_TO_STREAM);
  }

  /** Writes the fields of an entry of a history into the open object. */
  public void writeAmendmentFields(JsonGenerator json, Commit.Amendment commit) throws IOException {
    boolean isLarge = commit.isChunked() || countRows(commit) >= WINDOW_SIZE;
    try (ChangeSorter sorter =
        new ChangeSorter(commit.documentId(), this::setSorterBytes, diskSpace.get())) {
      Iterator<ShardChange> parts = readParts(commit).iterator();
      if (isLarge) {
        // Only an update moves rows. A commit holds the two halves in the parts of different
        // sources.
        parts =
            commit.info().kind() == AmendmentInfo.Kind.UPDATE
                ? sorter.sortRows(readParts(commit))
                : Iterators.concat(Iterators.transform(parts, ChangeWriter::splitItems));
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
  }

  /** The parts with header rows come first in a commit, and always share the first window. */
  private void fillWindow(
      ChangeList changes, PeekingIterator<ShardChange> parts, long windowBytes) {
    while (parts.hasNext()
        && (changes.estimateBytes() < windowBytes
            || hasHeaderRow(parts.peek())
            || changes.contains(parts.peek().change().rows().getFirst()))) {
      ShardChange part = parts.next();
      Source source = federation.findSourceOfShard(part.shardName());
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
    if (!access.isVisible(entry.fragment)) {
      return false;
    }
    List<Field> fields = listShownFields(entry);
    return entry.before == null
        || entry.after == null
        || !entry.before.project(fields).equals(entry.after.project(fields));
  }

  private List<Field> listShownFields(ChangeList.Entry entry) {
    return entry.fragment.getDeclaredFields().stream()
        .filter(field -> entry.knownFields.contains(field) && access.isVisible(field))
        .toList();
  }

  private void writeEntry(JsonGenerator json, ChangeList.Entry entry) throws IOException {
    Fragment fragment = entry.fragment;
    json.writeStartObject();
    json.writeStringField("collection", fragment.isHeader() ? null : fragment.name());
    Field keyField = fragment.getKeyField();
    writeValue(json, "key", keyField.type(), access.isVisible(keyField) ? entry.key : null);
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
    List<String> nullNames = JsonNulls.findNames(fields, row::get);
    if (nullNames != null) {
      json.writeObjectField(JsonNulls.KEY, Maps.toMap(nullNames, _ -> true));
    }
    json.writeEndObject();
  }

  private void writeValue(JsonGenerator json, String name, DataType type, @Nullable Object value)
      throws IOException {
    json.writeFieldName(name);
    writeValue(json, type, value);
  }

  public void writeValue(JsonGenerator json, DataType type, @Nullable Object value)
      throws IOException {
    scratch.setSize(0);
    JsonValues.writeStoredValue(scratch, type, value, format.numbersAsStrings());
    json.writeRawValue(new String(scratch.getArray(), 0, scratch.size(), UTF_8));
  }
}
