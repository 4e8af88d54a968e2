package io.docfed.mediator.amendment;

import io.docfed.mediator.live.InvalidRowException;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.value.Row;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a header may enter sources that already have rows of its id. Such rows were
 * adopted, belong to an owner, or have outlived a read-only header. A new header joins them, unless
 * the amendment would overwrite them, mix them with its own, or leave them in another partition.
 */
final class OrphanRowCheck {
  private final Federation federation;
  private final ChangeRouter router;
  private final PageFetcher fetcher;
  private final DocumentId id;
  private final Snapshot snapshot;

  /**
   * What one source stores of one fragment of the id.
   *
   * @param headerRow null for a collection
   * @param isSelected whether the view's filters select all the rows
   */
  private record StoredRows(
      Source source, Fragment fragment, @Nullable Row headerRow, boolean isSelected) {}

  OrphanRowCheck(
      Federation federation,
      ChangeRouter router,
      PageFetcher fetcher,
      DocumentId id,
      Snapshot snapshot) {
    this.federation = federation;
    this.router = router;
    this.fetcher = fetcher;
    this.id = id;
    this.snapshot = snapshot;
  }

  /** Returns whether a source that may hold rows without a header has any row of the id. */
  boolean hasAnyRows() {
    try {
      return !readRows((_, _) -> true).isEmpty();
    } catch (InvalidRowException _) {
      return true;
    }
  }

  /**
   * Throws ALREADY_EXISTS unless the new header may join the stored rows. Reads only the sources
   * that the create concerns.
   *
   * @param collections those of which the create has items
   * @return the sources whose stored part of the header has every value that the create gives it
   */
  Set<Source> checkCreate(Row header, Set<Fragment> collections) {
    Set<Source> joinedSources = new HashSet<>();
    for (StoredRows rows :
        readRows((source, fragment) -> isNeeded(source, fragment, header, collections))) {
      Source source = rows.source();
      Row headerRow = rows.headerRow();
      if (!rows.isSelected()) {
        throw createRefusal(rows, "they are outside its view");
      } else if (!ChangeRouter.holdsDocument(source, header)) {
        throw createRefusal(rows, "it would not hold the new document");
      } else if (collections.contains(rows.fragment())) {
        throw createRefusal(
            rows,
            "create has items of their collection; create the document without %s, and then amend it"
                .formatted(rows.fragment()));
      } else if (headerRow != null) {
        if (source.readOnly() || !hasSuppliedValues(source, headerRow, header)) {
          throw createRefusal(rows, "create has other values for them");
        }
        joinedSources.add(source);
      }
    }
    return joinedSources;
  }

  private boolean isNeeded(
      Source source, Fragment fragment, Row header, Set<Fragment> collections) {
    boolean isHeaderSource = router.getHeaderSources().contains(source);
    if (!source.readOnly()) {
      return isHeaderSource
          || source.views().stream().anyMatch(view -> collections.contains(view.fragment()));
    }
    // The header's read has asked the root, and a create writes nothing to a read-only group.
    return fragment.isHeader()
        ? isHeaderSource && !federation.getRootGroup().sources().contains(source)
        : collections.contains(fragment)
            && ChangeRouter.holdsDocument(source, header)
            && ChangeRouter.isWritable(federation.getGroup(fragment));
  }

  private static boolean hasSuppliedValues(Source source, Row stored, Row supplied) {
    return source.views().getFirst().fields().stream()
        .allMatch(
            field ->
                !field.equals(Schema.VERSION_FIELD)
                    && (supplied.get(field) == null
                        || Objects.equals(supplied.get(field), stored.get(field))));
  }

  /** Throws ALREADY_EXISTS if a partition that the document enters has rows of its id. */
  void checkMove(Row before, Row after) {
    List<StoredRows> found =
        readRows(
            (source, _) ->
                !source.readOnly()
                    && source.hasOwnerRows()
                    && !ChangeRouter.holdsDocument(source, before)
                    && ChangeRouter.holdsDocument(source, after));
    if (!found.isEmpty()) {
      throw createRefusal(found.getFirst(), "the document would move there");
    }
  }

  /** Asks all sources in parallel, and returns the fragments that have rows. */
  private List<StoredRows> readRows(BiPredicate<Source, Fragment> isNeeded) {
    SourceCalls<List<StoredRows>> calls = new SourceCalls<>();
    for (Source source : federation.getSources()) {
      List<FragmentView> views =
          source.views().stream().filter(view -> isNeeded.test(source, view.fragment())).toList();
      if (!views.isEmpty() && federation.mayHoldOrphanRows(source)) {
        calls.add(source, fetchRows(source, views));
      }
    }
    return calls.awaitAll().stream().flatMap(List::stream).toList();
  }

  /** Fetches each view's first row, and for an adopted database counts the selected rows too. */
  private CompletableFuture<List<StoredRows>> fetchRows(Source source, List<FragmentView> views) {
    List<RowProjection> projections = new ArrayList<>();
    for (FragmentView view : views) {
      List<Field> fields = view.fragment().isHeader() ? view.fields() : view.fields().subList(0, 1);
      projections.add(new RowProjection(Atom.of(view.fragment()), fields, 1));
    }
    Map<FragmentView, Integer> selectedIndexes = new HashMap<>();
    for (FragmentView view : views) {
      if (!source.readOnly() && source.hasOwnerRows() && !view.selection().isEmpty()) {
        selectedIndexes.put(view, projections.size());
        projections.add(
            new RowProjection(
                new Atom(view.fragment(), view.selection()), view.fields().subList(0, 1), 1));
      }
    }
    return fetcher
        .fetchStoredRows(id, snapshot, source, projections)
        .thenApply(
            result -> {
              List<StoredRows> found = new ArrayList<>();
              for (int i = 0; i < views.size() && !result.getIds().isEmpty(); i++) {
                FragmentView view = views.get(i);
                int count = result.getTotalCount(0, i);
                if (count > 0) {
                  found.add(
                      new StoredRows(
                          source,
                          view.fragment(),
                          view.fragment().isHeader()
                              ? result.readRows(0, i, projections.get(i)).getFirst()
                              : null,
                          result.getTotalCount(0, selectedIndexes.getOrDefault(view, i)) == count));
                }
              }
              return found;
            });
  }

  private DocfedException createRefusal(StoredRows rows, String reason) {
    return new DocfedException(
        ErrorCode.ALREADY_EXISTS,
        "source %s already has rows with %s %s, and %s"
            .formatted(rows.source(), federation.getSchema().identityName(), id, reason));
  }
}
