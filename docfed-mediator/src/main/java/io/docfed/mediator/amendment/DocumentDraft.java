package io.docfed.mediator.amendment;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.commitlog.ShardChange;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.json.DocumentValidator;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import io.docfed.source.wire.OwnerCall;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One document at a snapshot, with the amendments of one batch applied sequentially. It holds the
 * header and the items that they name, and streams whole collections.
 */
final class DocumentDraft {
  private final Schema schema;
  private final ChangeRouter router;
  private final SourceReader reader;
  private final DocumentId id;
  private final long versionFloor;
  private final Map<PolicyGuard, List<AmendmentRequest.Patch>> filterValuesByGuard =
      new HashMap<>();
  private @Nullable StoredHeader stored;
  private boolean hasInvalidRow;
  private Map<Fragment, ListMultimap<Object, Row>> items = Map.of();

  /** The header is null if the document does not exist. */
  DocumentDraft(
      Schema schema,
      ChangeRouter router,
      SourceReader reader,
      @Nullable StoredHeader stored,
      long versionFloor) {
    this.versionFloor = versionFloor;
    this.schema = schema;
    this.router = router;
    this.reader = reader;
    id = reader.getId();
    this.stored = stored;
  }

  @Nullable Row getHeader() {
    return stored == null ? null : stored.row();
  }

  /** Locks what the amendments may change in live sources, and continues from the locked values. */
  void lockLiveRows(LiveAttempt attempt, List<PendingAmendment> amendments) {
    if (stored != null) {
      stored = attempt.lockRows(stored, amendments);
      reader.getItemReader().useLockedRows(attempt);
    }
  }

  /** Returns the version that queries report. The header keeps the stored one, for its changes. */
  long getVersion() {
    return Math.max(
        versionFloor, (Long) requireNonNull(requireNonNull(getHeader()).get(Schema.VERSION_FIELD)));
  }

  /**
   * Returns whether the request can share a batch: it leaves each item that it does not name where
   * it is, so nothing has to be read from a state that exists only in this draft.
   */
  boolean isInPlace(AmendmentRequest request) {
    Row header = getHeader();
    if (header == null || !(request.operation() instanceof AmendmentRequest.Update update)) {
      return false;
    }
    // A database computes values from its own rows, which lack the batch's earlier amendments.
    if (router.hasComputingHolder(header)) {
      return false;
    }
    Row after = update.header().applyTo(header);
    for (Fragment collection : schema.getCollections()) {
      if (!router.listHolders(collection, header).equals(router.listHolders(collection, after))) {
        return false;
      }
    }
    return true;
  }

  /** Reads the items that the requests name, in one round of calls. Comes before {@link #apply}. */
  void readItems(List<AmendmentRequest> requests) {
    Row header = getHeader();
    if (header != null) {
      items = reader.getItemReader().readItems(header, requests);
    }
  }

  /** Returns whether {@link #readItems} needs one of the named sources for the request. */
  boolean needsAnySource(AmendmentRequest request, Collection<String> sourceNames) {
    Row current = getHeader();
    return current != null
        && request.operation() instanceof AmendmentRequest.Update update
        && update.edits().keySet().stream()
            .flatMap(collection -> router.listHolders(collection, current).stream())
            .anyMatch(source -> sourceNames.contains(source.name()));
  }

  /** Returns the managed sources that the request makes the document enter or leave. */
  Set<Source> listTargets(AmendmentRequest request) {
    Set<Source> targets = new LinkedHashSet<>();
    switch (request.operation()) {
      case AmendmentRequest.Create create -> {
        RowChange header = new RowChange(Schema.HEADER_INDEX, null, create.header());
        targets.addAll(router.listHolders(schema.getHeader(), create.header()));
        create
            .items()
            .forEachItem(
                (collection, item) ->
                    router.routeItem(
                        header,
                        new RowChange(collection.index(), null, item),
                        (source, _) -> targets.add(source)));
      }
      case AmendmentRequest.Update update -> {
        Row before = requireNonNull(getHeader());
        Row after = update.header().applyTo(before);
        router.getHeaderSources().stream()
            .filter(
                source ->
                    ChangeRouter.holdsDocument(source, before)
                        != ChangeRouter.holdsDocument(source, after))
            .forEach(targets::add);
      }
      case AmendmentRequest.Drop _ ->
          schema
              .fragments()
              .forEach(
                  fragment ->
                      targets.addAll(router.listHolders(fragment, requireNonNull(getHeader()))));
    }
    targets.removeIf(source -> !source.isManaged());
    return targets;
  }

  boolean isVisible(PolicyGuard guard) {
    // Read for an absent document too, so that an outage does not distinguish it from a hidden one.
    List<AmendmentRequest.Patch> filterValues = listFilterValues(guard);
    return stored != null
        && Stream.concat(Stream.of(stored.row()), stored.conflictingRows().stream())
            .map(header -> header.with(Schema.VERSION_FIELD, getVersion()))
            .anyMatch(
                header ->
                    filterValues.stream()
                        .anyMatch(values -> guard.permits(id, values.applyTo(header))));
  }

  /** Makes a draft without a header stand for a hidden document that has an invalid row. */
  @CanIgnoreReturnValue
  DocumentDraft markHiddenAndInvalid(PolicyGuard guard) {
    hasInvalidRow = true;
    filterValuesByGuard.put(guard, List.of());
    return this;
  }

  /** Throws unless exactly one document has the id. A hidden one counts as absent. */
  void checkExists(PolicyGuard guard) {
    if (!isVisible(guard)) {
      throw Refusals.createNotFound(schema, id);
    }
    if (!requireNonNull(stored).conflictingRows().isEmpty()) {
      throw new DocfedException(
          ErrorCode.SOURCE_ERROR,
          "two read-only sources hold a document with %s %s".formatted(schema.identityName(), id));
    }
    if (listFilterValues(guard).size() > 1) {
      throw new DocfedException(
          ErrorCode.SOURCE_ERROR,
          "two read-only sources hold a field of the row filter for one document");
    }
    reader.checkIdConflicts();
  }

  /**
   * After {@link #checkExists}, returns the values that the row filter needs from read-only parts
   * of the header.
   */
  AmendmentRequest.Patch readFilterValues(PolicyGuard guard) {
    return Iterables.getOnlyElement(listFilterValues(guard));
  }

  private List<AmendmentRequest.Patch> listFilterValues(PolicyGuard guard) {
    return filterValuesByGuard.computeIfAbsent(
        guard, _ -> reader.readOmittedFields(guard.getFilterFields()));
  }

  /** Refuses the request for the reasons that the header gives. A hidden one counts as absent. */
  void checkPreconditions(AmendmentRequest request, PolicyGuard guard) {
    if (request.operation() instanceof AmendmentRequest.Create create) {
      guard.checkResult(id, createHeader(create.header()));
      if (isVisible(guard)) {
        throw Refusals.createAlreadyExists(schema, id);
      }
      return;
    }
    checkExists(guard);
    if (request.expectedVersion() != null && request.expectedVersion() != getVersion()) {
      throw new DocfedException(
          ErrorCode.VERSION_CONFLICT,
          "expected_version is %d, but the document's version is %s"
              .formatted(request.expectedVersion(), getVersion()));
    }
  }

  /**
   * Passes the request's changes to the sink, header first. A refusal leaves the draft as it was.
   */
  void apply(AmendmentRequest request, PolicyGuard guard, ChangeRouter.Sink sink) {
    UnmappedDataCheck unmappedData = reader.createUnmappedDataCheck(request);
    if (request.operation() instanceof AmendmentRequest.Create && guard.hasRowFilter()) {
      // Only a create that would otherwise commit may reveal that its id is taken.
      computeChanges(request, guard, unmappedData, /* mayCollide= */ true, (_, _) -> {});
      // Rows without a header are hidden, and the new header would expose them.
      if (hasInvalidRow || reader.createOrphanRowCheck().hasAnyRows() || stored != null) {
        throw Refusals.createAlreadyExists(schema, id);
      }
    }
    stored = computeChanges(request, guard, unmappedData, /* mayCollide= */ false, sink);
  }

  /**
   * Like {@link #apply}, but a create collides with nothing that is hidden. Never commit these.
   * Throws if a source would refuse them, and returns the unmapped data that they would affect.
   */
  UnmappedDataJson.Listing previewChanges(
      AmendmentRequest request, PolicyGuard guard, ChangeRouter.Sink sink) {
    PreviewDryRun dryRun = reader.createPreviewDryRun(guard, sink);
    UnmappedDataCheck unmappedData = reader.createUnmappedDataCheck(request);
    boolean mayCollide =
        guard.hasRowFilter() && request.operation() instanceof AmendmentRequest.Create;
    StoredHeader result = computeChanges(request, guard, unmappedData, mayCollide, dryRun);
    // A source would try such a create on the rows of a hidden document with its id.
    Map<Source, OwnerCall.StoredChanges> liveResults =
        mayCollide ? Map.of() : dryRun.checkAtSources();
    if (!mayCollide) {
      checkLiveResults(request, guard, result == null ? null : result.row(), liveResults);
    }
    boolean isTried =
        !mayCollide
            && !dryRun.isTooLarge()
            && liveResults.values().stream().allMatch(OwnerCall.StoredChanges::isTried);
    dryRun.releaseChanges();
    return new UnmappedDataJson.Listing(
        mayCollide ? Map.of() : unmappedData.listAffectedData(dryRun.getTriedChanges()),
        dryRun.writesDatabase() && !isTried);
  }

  /**
   * Refuses a request whose header leaves the row filter through a live database's triggers.
   *
   * @param header after the request, without their values
   */
  void checkLiveResults(
      AmendmentRequest request,
      PolicyGuard guard,
      @Nullable Row header,
      Map<Source, OwnerCall.StoredChanges> results) {
    if (header == null || !guard.hasRowFilter()) {
      return;
    }
    Row completed = LiveChanges.applyStoredValues(header, results);
    if (!completed.equals(header)) {
      guard.checkResult(
          id,
          request.operation() instanceof AmendmentRequest.Create
              ? completed
              : readFilterValues(guard).applyTo(completed));
    }
  }

  /**
   * Returns the header after the request.
   *
   * @param mayCollide whether a hidden document may have the id, from whose rows no database may
   *     compute values
   */
  @CanIgnoreReturnValue
  private @Nullable StoredHeader computeChanges(
      AmendmentRequest request,
      PolicyGuard guard,
      UnmappedDataCheck unmappedData,
      boolean mayCollide,
      ChangeRouter.Sink output) {
    checkPreconditions(request, guard);
    ComputedValues computed = reader.createComputedValues(request, output);
    WriteRuleCheck ruleCheck = reader.createWriteRuleCheck(guard);
    ChangeRouter.Sink sink = ruleCheck.guardSink(computed);
    StoredHeader previous = request.operation() instanceof AmendmentRequest.Create ? null : stored;
    Row before = previous == null ? null : previous.row();
    Row after =
        switch (request.operation()) {
          case AmendmentRequest.Update update -> patchHeader(update.header());
          case AmendmentRequest.Create create -> createHeader(create.header());
          case AmendmentRequest.Drop _ -> null;
        };
    if (before != null && after != null) {
      guard.checkResult(id, readFilterValues(guard).applyTo(after));
      ruleCheck.checkHeaderMove(before, after);
    }
    guard.checkRowSize(schema.getHeader(), before, after);
    Set<Source> joinedSources = checkOrphanRows(request, guard, before, after);
    StoredHeader result =
        router.routeHeader(
            previous,
            after,
            (source, change) -> {
              if (!joinedSources.contains(source)) {
                sink.accept(source, change);
              }
            });
    RowChange headerChange = new RowChange(Schema.HEADER_INDEX, before, after);
    switch (request.operation()) {
      case AmendmentRequest.Update update ->
          applyEdits(update, guard, headerChange, unmappedData, sink);
      case AmendmentRequest.Create create ->
          create
              .items()
              .forEachItem(
                  (collection, item) -> {
                    guard.checkRowSize(collection, null, item);
                    router.routeItem(
                        headerChange, new RowChange(collection.index(), null, item), sink);
                  });
      case AmendmentRequest.Drop _ -> {
        unmappedData.checkRemovals(headerChange, List.of());
        evictItems(headerChange, Map.of(), sink);
      }
    }
    if (mayCollide) {
      computed.finishWithoutValues();
      return result;
    }
    Row completed = computed.finish(after);
    if (completed != null && !completed.equals(after)) {
      guard.checkResult(
          id, before == null ? completed : readFilterValues(guard).applyTo(completed));
    }
    return result;
  }

  /** Returns the sources that already hold their part of a new header. */
  private Set<Source> checkOrphanRows(
      AmendmentRequest request, PolicyGuard guard, @Nullable Row before, @Nullable Row after) {
    if (before != null && after != null) {
      reader.createOrphanRowCheck().checkMove(before, after);
    }
    return request.operation() instanceof AmendmentRequest.Create create && !guard.hasRowFilter()
        ? reader
            .createOrphanRowCheck()
            .checkCreate(create.header(), create.items().getCollections())
        : Set.of();
  }

  private Row patchHeader(AmendmentRequest.Patch patch) {
    patch.fields().forEach(router::checkWritable);
    return patch
        .applyTo(requireNonNull(getHeader()))
        .with(Schema.VERSION_FIELD, ShardChange.UNASSIGNED_VERSION);
  }

  private Row createHeader(Row values) {
    schema.getHeader().fields().stream()
        .filter(field -> values.get(field) != null)
        .forEach(router::checkWritable);
    return values.with(Schema.VERSION_FIELD, ShardChange.UNASSIGNED_VERSION);
  }

  private void applyEdits(
      AmendmentRequest.Update update,
      PolicyGuard guard,
      RowChange headerChange,
      UnmappedDataCheck unmappedData,
      ChangeRouter.Sink sink) {
    List<RowChange> changes = new ArrayList<>();
    update
        .edits()
        .forEach(
            (collection, edits) -> {
              router.checkWritable(collection.getKeyField());
              edits.forEach((key, edit) -> changes.addAll(editItem(collection, key, edit)));
            });
    changes.forEach(
        change ->
            guard.checkRowSize(
                schema.getFragment(change.fragmentIndex()), change.before(), change.after()));
    unmappedData.checkRemovals(headerChange, changes);
    changes.forEach(change -> router.routeItem(headerChange, change, sink));
    evictItems(headerChange, update.edits(), sink);
    for (RowChange change : changes) {
      getItems(schema.getFragment(change.fragmentIndex()))
          .replaceValues(change.getKey(), Stream.ofNullable(change.after()).toList());
    }
  }

  /** A delete removes every writable item with the key, which repairs a duplicate. */
  private List<RowChange> editItem(
      Fragment collection, Object key, AmendmentRequest.ItemEdit edit) {
    List<Row> copies = getItems(collection).get(key);
    if (copies.size() < 2 || edit.kind() == AmendmentRequest.EditKind.INSERT) {
      return List.of(
          editSingleItem(collection, key, edit, copies.isEmpty() ? null : copies.getFirst()));
    }
    List<Source> holders = router.listHolders(collection, requireNonNull(getHeader()));
    List<RowChange> deletes =
        copies.stream()
            .filter(
                copy ->
                    holders.stream()
                        .anyMatch(
                            source ->
                                source.isAmendable() && source.getView(collection).selects(copy)))
            .map(copy -> new RowChange(collection.index(), copy, null))
            .toList();
    if (edit.patch() != null || deletes.isEmpty()) {
      throw new DocfedException(
          ErrorCode.SOURCE_ERROR,
          "two of the sources %s hold an item of %s with %s; delete it first"
              .formatted(holders, collection, Refusals.describeKey(collection, key)));
    }
    return deletes;
  }

  private static RowChange editSingleItem(
      Fragment collection, Object key, AmendmentRequest.ItemEdit edit, @Nullable Row before) {
    if (before != null && edit.kind() == AmendmentRequest.EditKind.INSERT) {
      throw new DocfedException(
          ErrorCode.ALREADY_EXISTS,
          "insert: %s already has an item with %s"
              .formatted(collection, Refusals.describeKey(collection, key)));
    }
    if (edit.patch() != null) {
      Row after = before == null ? edit.patch().values() : edit.patch().applyTo(before);
      try {
        DocumentValidator.checkRequiredFields(collection, after);
      } catch (DocfedException e) {
        throw Refusals.createInvalid(
            "the item with %s is new: %s"
                .formatted(Refusals.describeKey(collection, key), e.getMessage()));
      }
      return new RowChange(collection.index(), before, after);
    }
    if (before == null) {
      throw Refusals.createInvalid(
          "delete: " + collection + " has no item with " + Refusals.describeKey(collection, key));
    }
    return new RowChange(collection.index(), before, null);
  }

  /**
   * Moves, or for a drop deletes, the unedited items at each source that the document leaves. The
   * rows of a read-only source belong to its owner, and a drop leaves them there.
   */
  private void evictItems(
      RowChange headerChange,
      Map<Fragment, NavigableMap<Object, AmendmentRequest.ItemEdit>> edits,
      ChangeRouter.Sink sink) {
    Row after = headerChange.after();
    for (Fragment collection : schema.getCollections()) {
      Map<Object, AmendmentRequest.ItemEdit> edited =
          Objects.requireNonNullElse(edits.get(collection), Map.of());
      for (Source source : router.listHolders(collection, requireNonNull(headerChange.before()))) {
        if (after == null ? source.readOnly() : ChangeRouter.holdsDocument(source, after)) {
          continue;
        }
        Consumer<Row> mover =
            item -> {
              if (!edited.containsKey(item.getKey())) {
                Row moved = after == null ? null : item;
                router.routeItem(
                    headerChange, new RowChange(collection.index(), item, moved), sink);
              }
            };
        reader.getItemReader().scanItems(source, collection, mover);
      }
    }
  }

  private ListMultimap<Object, Row> getItems(Fragment collection) {
    return requireNonNull(items.get(collection), collection.name());
  }
}
