package io.docfed.mediator.feed;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.collect.Maps;
import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.Commit;
import io.docfed.mediator.amendment.ChangeWriter;
import io.docfed.mediator.read.QueryContext;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Field;
import io.docfed.planner.sql.DocumentAccess;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The part of a batch of commits that one user may see. As in a history, a version shows only if
 * the row filter passes both then and now. A dropped document is tested in its last version.
 */
final class FeedPage {
  /** A bulk commit of more documents asks the reader to resynchronize. */
  private static final int MAX_LISTED_IDS = 10_000;

  private enum Visibility {
    /** The user sees the commit's row changes. */
    CHANGES,
    /** The user must read the document, which may no longer exist. */
    RELOAD,
    /** The document has left the user's row filter. */
    HIDE
  }

  private record Entry(
      Commit.@Nullable Amendment amendment, Visibility visibility, boolean removesDocument) {}

  /** The last version of a document, up to and including a commit. */
  private record LastVersion(long number, boolean isVisible) {}

  private final FeedContext feed;
  private final DocumentAccess access;
  private final CommitBatch batch;
  private final Map<Long, SortedMap<DocumentId, Entry>> entriesByNumber = new HashMap<>();
  private final Set<Long> resynchronizedNumbers = new HashSet<>();
  private final Map<DocumentId, LastVersion> lastVersionsById = new HashMap<>();

  /** Makes all reads of the sources, so that writing the page needs only the log. */
  FeedPage(
      FeedContext feed,
      DocumentAccess access,
      CommitBatch batch,
      long headNumber,
      QueryContext context) {
    this.feed = feed;
    this.access = access;
    this.batch = batch;
    Set<Field> filterFields = FeedContext.listFilterFields(access);
    PastReader reader = new PastReader(feed, filterFields, context);
    long firstSnapshot =
        feed.pastVisibility().getFirstSnapshot(access.getFilterFields(), context.getDeadline());
    for (Commit commit : batch.commits()) {
      if (commit.getNumber() == firstSnapshot
          || (commit instanceof Commit.DefinitionChange change && feed.changesDocuments(change))) {
        resynchronizedNumbers.add(commit.getNumber());
      }
    }
    if (batch.findBulkCommit() == null) {
      addAmendments(reader, filterFields, firstSnapshot);
    } else if (batch.endNumber() > firstSnapshot) {
      addBulkCommit(reader, context.getDeadline());
    }
    if (access.restrictsRows()) {
      omitHiddenDocuments(reader, headNumber);
    }
  }

  private void addAmendments(PastReader reader, Set<Field> filterFields, long firstSnapshot) {
    List<Commit.Amendment> amendments =
        batch.listAmendments().stream()
            .filter(amendment -> amendment.getNumber() > firstSnapshot)
            .toList();
    Set<DocumentId> undecidedIds = new HashSet<>();
    for (Commit.Amendment amendment : amendments) {
      if (!access.restrictsRows()) {
        putEntry(amendment.documentId(), new Entry(amendment, Visibility.CHANGES, false));
      } else if (!tryDecideFromHeaders(amendment, filterFields)) {
        undecidedIds.add(amendment.documentId());
      }
    }
    reader.visitAmendments(
        batch,
        amendments.stream()
            .filter(amendment -> undecidedIds.contains(amendment.documentId()))
            .toList(),
        this::addChange);
  }

  private void addBulkCommit(PastReader reader, Deadline deadline) {
    List<DocumentId> ids = batch.listBulkIds(feed.log(), MAX_LISTED_IDS, deadline);
    if (ids == null) {
      resynchronizedNumbers.add(batch.endNumber());
    } else if (access.restrictsRows()) {
      reader.visitBulkCommit(batch, ids, this::addChange);
    } else {
      ids.forEach(id -> putEntry(id, new Entry(null, Visibility.RELOAD, false)));
    }
  }

  /** Most commits hold all that a row filter tests, so that no source is asked. */
  private boolean tryDecideFromHeaders(Commit.Amendment amendment, Set<Field> filterFields) {
    PastDocument before = PastDocument.readHeader(feed.federation(), amendment, false);
    PastDocument after = PastDocument.readHeader(feed.federation(), amendment, true);
    if (!before.hasOverlaidFields(filterFields) || !after.hasOverlaidFields(filterFields)) {
      return false;
    }
    AmendmentInfo.Kind kind = amendment.info().kind();
    addChange(
        amendment.documentId(),
        amendment,
        kind == AmendmentInfo.Kind.CREATE ? DocumentState.ABSENT : before,
        kind == AmendmentInfo.Kind.DROP ? DocumentState.ABSENT : after);
    return true;
  }

  private void addChange(
      DocumentId id,
      Commit.@Nullable Amendment amendment,
      DocumentState before,
      DocumentState after) {
    boolean wasVisible = DocumentState.findVisible(before, access) != null;
    boolean isVisible = DocumentState.findVisible(after, access) != null;
    boolean isRemoved = after instanceof DocumentState.Absent;
    if (!(isRemoved && before instanceof DocumentState.Absent)) {
      lastVersionsById.merge(
          id,
          new LastVersion(getNumber(amendment), isRemoved ? wasVisible : isVisible),
          BinaryOperator.maxBy(Comparator.comparingLong(LastVersion::number)));
    }
    if (before instanceof DocumentState.Unknown || after instanceof DocumentState.Unknown) {
      resynchronizedNumbers.add(getNumber(amendment));
    } else if (wasVisible && !isVisible && !isRemoved) {
      putEntry(id, new Entry(amendment, Visibility.HIDE, true));
    } else if (wasVisible || isVisible) {
      boolean needsReload = amendment == null || (!wasVisible && before instanceof PastDocument);
      putEntry(
          id,
          new Entry(amendment, needsReload ? Visibility.RELOAD : Visibility.CHANGES, isRemoved));
    }
  }

  /** Keeps only the entries that remove such a document from a copy, without their values. */
  private void omitHiddenDocuments(PastReader reader, long headNumber) {
    Set<DocumentId> ids = new TreeSet<>();
    entriesByNumber
        .values()
        .forEach(
            entries ->
                ids.addAll(
                    Maps.filterValues(entries, entry -> entry.visibility() != Visibility.HIDE)
                        .keySet()));
    Set<DocumentId> hiddenIds = new HashSet<>();
    Set<DocumentId> unknownIds = new HashSet<>();
    if (batch.endNumber() >= headNumber) {
      ids.stream()
          .filter(id -> !requireNonNull(lastVersionsById.get(id)).isVisible())
          .forEach(hiddenIds::add);
    } else {
      reader.visitLastVersions(
          List.copyOf(ids),
          headNumber,
          (id, state) -> {
            if (DocumentState.findVisible(state, access) == null) {
              hiddenIds.add(id);
            }
            if (state instanceof DocumentState.Unknown) {
              unknownIds.add(id);
            }
          });
    }
    entriesByNumber.forEach(
        (number, entries) -> {
          if (!Collections.disjoint(unknownIds, entries.keySet())) {
            resynchronizedNumbers.add(number);
          }
          entries
              .entrySet()
              .removeIf(
                  entry ->
                      hiddenIds.contains(entry.getKey()) && !entry.getValue().removesDocument());
          entries.replaceAll(
              (id, entry) ->
                  hiddenIds.contains(id)
                      ? new Entry(entry.amendment(), Visibility.HIDE, true)
                      : entry);
        });
    entriesByNumber.values().removeIf(Map::isEmpty);
  }

  private void putEntry(DocumentId id, Entry entry) {
    entriesByNumber
        .computeIfAbsent(getNumber(entry.amendment()), _ -> new TreeMap<>())
        .put(id, entry);
  }

  private long getNumber(Commit.@Nullable Amendment amendment) {
    return amendment == null ? batch.endNumber() : amendment.getNumber();
  }

  boolean isEmpty() {
    return entriesByNumber.isEmpty() && resynchronizedNumbers.isEmpty();
  }

  /** Writes one object for each commit that has something to show. */
  void writeCommits(JsonGenerator json, ChangeWriter writer) throws IOException {
    writer.countPage(batch.listAmendments());
    for (Commit commit : batch.commits()) {
      SortedMap<DocumentId, Entry> entries =
          entriesByNumber.getOrDefault(commit.getNumber(), Collections.emptySortedMap());
      boolean needsResynchronization = resynchronizedNumbers.contains(commit.getNumber());
      if (entries.isEmpty() && !needsResynchronization) {
        continue;
      }
      json.writeStartObject();
      json.writeNumberField("snapshot", commit.getNumber());
      json.writeStringField("time", commit.time().toString());
      json.writeStringField("type", getTypeName(commit));
      json.writeBooleanField("resynchronize", needsResynchronization);
      json.writeArrayFieldStart("documents");
      for (Map.Entry<DocumentId, Entry> entry : entries.entrySet()) {
        writeDocument(json, writer, commit, entry.getKey(), entry.getValue());
      }
      json.writeEndArray();
      json.writeEndObject();
    }
  }

  private void writeDocument(
      JsonGenerator json, ChangeWriter writer, Commit commit, DocumentId id, Entry entry)
      throws IOException {
    json.writeStartObject();
    json.writeFieldName("id");
    writer.writeValue(json, access.getSchema().identityType(), id.getStoredValue());
    // An owner's header lists none of the rows that other owners have written for its id.
    boolean isPartialCreate =
        entry.visibility() == Visibility.CHANGES
            && commit instanceof Commit.Capture
            && requireNonNull(entry.amendment()).info().kind() == AmendmentInfo.Kind.CREATE
            && needsReload(AmendmentInfo.Kind.CREATE, commit);
    switch (isPartialCreate ? Visibility.RELOAD : entry.visibility()) {
      case CHANGES -> {
        writer.writeAmendmentFields(json, requireNonNull(entry.amendment()));
        if (needsReload(entry.amendment().info().kind(), commit)) {
          json.writeBooleanField("needs_reload", true);
        }
      }
      case RELOAD -> json.writeStringField("operation", "reload");
      case HIDE -> json.writeStringField("operation", "hide");
    }
    json.writeEndObject();
  }

  /**
   * A new header joins the rows that its id already has. An owner's delete may follow the insert of
   * the same header in another partition.
   */
  private boolean needsReload(AmendmentInfo.Kind kind, Commit commit) {
    Federation federation = feed.federation();
    return kind == AmendmentInfo.Kind.CREATE
        ? federation.getSources().stream().anyMatch(federation::mayHoldOrphanRows)
        : kind == AmendmentInfo.Kind.DROP
            && commit instanceof Commit.Capture
            && federation.getRootGroup().sources().size() > 1;
  }

  private static String getTypeName(Commit commit) {
    return switch (commit) {
      case Commit.Transaction _ -> "transaction";
      case Commit.Capture _, Commit.BulkCapture _ -> "capture";
      case Commit.Import _ -> "import";
      case Commit.Baseline _ -> "baseline";
      case Commit.DefinitionChange _ -> "definition";
      case Commit.Fence _ -> "fence";
    };
  }
}
