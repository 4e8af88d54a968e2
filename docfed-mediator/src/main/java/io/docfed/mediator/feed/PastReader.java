package io.docfed.mediator.feed;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.capture.MirrorHead;
import io.docfed.mediator.read.Projection;
import io.docfed.mediator.read.QueryContext;
import io.docfed.mediator.read.ReaderOptions;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.Snapshot;
import io.docfed.model.expression.Expression;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads documents at any snapshot, for one request and without a policy. It reads a retained
 * snapshot from the sources, and any other by undoing the later commits. A failure that a retry may
 * overcome is thrown, and any other makes only its document {@linkplain DocumentState.Unknown
 * unknown}.
 */
public final class PastReader {
  /** The most documents that are fetched together. Only the visited one is decoded. */
  private static final int BATCH_SIZE = 256;

  /** Receives one document before and after one commit. Both are valid only during the call. */
  public interface Visitor {
    /** The amendment is null for a bulk commit. */
    void visitChange(
        DocumentId id,
        Commit.@Nullable Amendment amendment,
        DocumentState before,
        DocumentState after);
  }

  private final FeedContext feed;
  private final Projection projection;
  private final Set<Field> fields = new HashSet<>();
  private final QueryContext context;

  /** Reserved for the rewound versions of the document that is being visited. */
  private long overlayBytes;

  /** The documents also have their version and the header fields that select their sources. */
  public PastReader(FeedContext feed, Set<Field> readFields, QueryContext context) {
    this.feed = feed;
    this.context = context;
    fields.addAll(readFields);
    fields.add(Schema.VERSION_FIELD);
    feed.federation().getPartitioningFields().stream()
        .filter(Field::isHeaderField)
        .forEach(fields::add);
    projection = Projection.of(feed.federation().getSchema(), fields);
  }

  /** Visits amendments of the batch. They must include all that change the fields of their ids. */
  public void visitAmendments(
      CommitBatch batch, List<Commit.Amendment> amendments, Visitor visitor) {
    ListMultimap<DocumentId, Commit.Amendment> amendmentsById =
        Multimaps.index(amendments, Commit.Amendment::documentId);
    Predicate<DocumentId> wasUnknown =
        amendments.isEmpty() ? _ -> false : findEverUnknownDocuments(batch);
    for (List<DocumentId> ids : Iterables.partition(amendmentsById.keySet(), BATCH_SIZE)) {
      States lastStates = new States(ids, batch.endNumber());

      // The owner's delete holds only that source's rows, and a chunked amendment may hold
      // millions.
      Map<Long, States> earlierStates = new HashMap<>();
      ids.stream()
          .flatMap(id -> amendmentsById.get(id).stream())
          .filter(commit -> commit.isChunked() || Rewinder.isCapturedDrop(commit))
          .collect(Collectors.groupingBy(Commit.Amendment::getNumber))
          .forEach(
              (number, commits) ->
                  earlierStates.put(
                      number,
                      new States(
                          Lists.transform(commits, Commit.Amendment::documentId),
                          batch.getNumberBefore(number))));
      for (DocumentId id : ids) {
        DocumentState after = lastStates.takeState(id);
        for (Commit.Amendment commit : amendmentsById.get(id).reversed()) {
          DocumentState before;
          if (commit.isChunked() || Rewinder.isCapturedDrop(commit)) {
            before = requireNonNull(earlierStates.get(commit.getNumber())).takeState(id);
          } else if (after instanceof DocumentState.Unknown || wasUnknown.test(id)) {
            before = readState(id, batch.getNumberBefore(commit.getNumber()));
          } else {
            before =
                Rewinder.undoCommit(
                    feed.federation(),
                    after instanceof PastDocument document ? document.copy() : after,
                    commit,
                    fields);
          }
          visitor.visitChange(id, commit, before, after);
          after = before;
        }
        releaseOverlays();
      }
    }
  }

  /** Visits the documents of a batch's bulk commit. */
  public void visitBulkCommit(CommitBatch batch, List<DocumentId> allIds, Visitor visitor) {
    for (List<DocumentId> ids : Lists.partition(allIds, BATCH_SIZE)) {
      States earlierStates =
          batch.findBulkCommit() instanceof Commit.Import
              ? null
              : new States(ids, batch.startNumber());
      States laterStates = new States(ids, batch.endNumber());
      for (DocumentId id : ids) {
        DocumentState before =
            earlierStates == null ? DocumentState.ABSENT : earlierStates.takeState(id);
        visitor.visitChange(id, null, before, laterStates.takeState(id));
        releaseOverlays();
      }
    }
  }

  /**
   * Visits each document as it is at the snapshot or, if it has been dropped, as it was before
   * that. It is absent if the log lacks that version. A document may be visited twice.
   */
  void visitLastVersions(
      List<DocumentId> allIds, long number, BiConsumer<DocumentId, DocumentState> visitor) {
    DroppedVersions dropped = new DroppedVersions(feed, fields, context.getDeadline(), visitor);
    List<DocumentId> absentIds;
    try {
      absentIds = visitExisting(allIds, number, visitor);
    } catch (DocfedException e) {
      if (e.getCode() != ErrorCode.SOURCE_UNREACHABLE) {
        throw e;
      }
      // Only all partitions together prove an id absent, but the log alone shows a drop.
      absentIds = visitExisting(dropped.visitAll(allIds, number), number, visitor);
    }
    dropped.visitAll(absentIds, number).forEach(id -> visitor.accept(id, DocumentState.ABSENT));
  }

  /** Returns the ids that are absent. */
  private List<DocumentId> visitExisting(
      List<DocumentId> allIds, long number, BiConsumer<DocumentId, DocumentState> visitor) {
    List<DocumentId> absentIds = new ArrayList<>();
    for (List<DocumentId> ids : Lists.partition(allIds, BATCH_SIZE)) {
      States states = new States(ids, number);
      for (DocumentId id : ids) {
        DocumentState state = states.takeState(id);
        if (state instanceof DocumentState.Absent) {
          absentIds.add(id);
        } else {
          visitor.accept(id, state);
        }
        releaseOverlays();
      }
    }
    return absentIds;
  }

  DocumentState readState(DocumentId id, long number) {
    return new States(List.of(id), number).takeState(id);
  }

  private void releaseOverlays() {
    context.getGovernor().releaseMemory(overlayBytes);
    overlayBytes = 0;
  }

  /**
   * Documents at one snapshot, which are fetched when the first is taken. A document keeps the rows
   * that have been read from it, so this holds only those that nobody has read.
   */
  private final class States {
    private final List<DocumentId> ids;
    private final long number;
    private final Map<DocumentId, DocumentState> statesById = new HashMap<>();
    private List<Source> unloadedSources = List.of();
    private Predicate<DocumentId> isUnknown = _ -> false;
    private @Nullable Rewinder rewinder;

    States(List<DocumentId> ids, long number) {
      this.ids = ids;
      this.number = number;
    }

    /** Each id can be taken once. */
    DocumentState takeState(DocumentId id) {
      if (statesById.isEmpty()) {
        fetchAll();
      }
      DocumentState state = requireNonNull(statesById.remove(id));
      if (isUnknown.test(id)) {
        return new DocumentState.Unknown(
            new DocfedException(ErrorCode.SOURCE_ERROR, "one of its rows was invalid"));
      }
      for (Source source : unloadedSources) {
        state = excludeUnloaded(state, source);
      }
      if (rewinder != null) {
        state = rewinder.rewindDocument(id, state);
      }
      if (state instanceof PastDocument document && document.getOverlayBytes() > 0) {
        context.getGovernor().reserveMemory(document.getOverlayBytes());
        overlayBytes += document.getOverlayBytes();
      }
      return state;
    }

    private void fetchAll() {
      Deadline deadline = context.getDeadline();
      try {
        fetchStates(ids, feed.log().resolveSnapshot(number, deadline), statesById);
        unloadedSources = listUnloadedSources(number);
      } catch (DocfedException e) {
        if (e.getCode() != ErrorCode.SNAPSHOT_EXPIRED) {
          throw e;
        }
        Snapshot head = feed.log().readSnapshot(deadline);
        fetchStates(ids, head, statesById);
        rewinder = new Rewinder(feed, number, head.number(), fields, deadline);
        if (rewinder.hasObstacle()) {
          return;
        }
      }
      isUnknown = findUnknownDocuments(number);
    }
  }

  /** Returns the sources of the fields whose mirrors lacked rows at the snapshot. */
  private List<Source> listUnloadedSources(long number) {
    return feed.live().findUnloadedSources(number, context.getDeadline()).stream()
        .filter(
            source ->
                source.views().stream()
                    .anyMatch(view -> !Collections.disjoint(view.fields(), fields)))
        .toList();
  }

  private DocumentState excludeUnloaded(DocumentState state, Source source) {
    boolean mayLackRows =
        state instanceof PastDocument document
            ? document.isSelectedBy(source)
            : feed.federation().getRootGroup().sources().contains(source);
    return mayLackRows
        ? DocumentState.Unknown.createExpired(
            "source " + source + " had not finished its first load")
        : state;
  }

  /**
   * Returns a test for the documents that were unknown at any snapshot of the batch. A commit that
   * withholds an invalid row looks like its delete, so their versions cannot be found by undoing.
   */
  private Predicate<DocumentId> findEverUnknownDocuments(CommitBatch batch) {
    if (feed.federation().listLiveSources().isEmpty()) {
      return _ -> false;
    }
    List<Predicate<DocumentId>> tests = new ArrayList<>();
    for (long number = batch.endNumber(); ; ) {
      tests.add(listUnloadedSources(number).isEmpty() ? findUnknownDocuments(number) : _ -> true);
      long conditionCommit =
          feed.log().getCaptureLog().readHeads(number, context.getDeadline()).values().stream()
              .mapToLong(MirrorHead::conditionCommit)
              .max()
              .orElse(0);
      if (conditionCommit <= batch.startNumber() || conditionCommit > number) {
        return id -> tests.stream().anyMatch(test -> test.test(id));
      }
      number = batch.getNumberBefore(conditionCommit);
    }
  }

  private Predicate<DocumentId> findUnknownDocuments(long number) {
    return feed.live().findUnknownDocuments(number, fields, context.getDeadline());
  }

  /** Bisects a batch that fails because of one document's data. */
  private void fetchStates(
      List<DocumentId> ids, Snapshot snapshot, Map<DocumentId, DocumentState> states) {
    try {
      ids.forEach(id -> states.put(id, DocumentState.ABSENT));
      feed.readers()
          .open(
              context,
              snapshot,
              new ReaderOptions(new Object[0], false, true, false, Expression.TRUE))
          .fetch(ids, projection, Expression.TRUE)
          .forEachRemaining(
              document ->
                  states.put(
                      document.id(),
                      new PastDocument(
                          feed.federation(), document.id(), new DecodedDocument(document))));
    } catch (DocfedException e) {
      if (e.getCode() != ErrorCode.SOURCE_ERROR) {
        throw e;
      }
      if (ids.size() == 1) {
        states.put(ids.getFirst(), new DocumentState.Unknown(e));
      } else {
        Lists.partition(ids, Math.ceilDiv(ids.size(), 2))
            .forEach(half -> fetchStates(half, snapshot, states));
      }
    }
  }
}
