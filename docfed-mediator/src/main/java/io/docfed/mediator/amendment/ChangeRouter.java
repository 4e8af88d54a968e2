package io.docfed.mediator.amendment;

import static java.util.Objects.requireNonNull;

import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.ViewGroup;
import io.docfed.model.change.RowChange;
import io.docfed.model.json.DocumentValidator;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.value.Row;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides, from the sources' views, which sources a changed row leaves, stays at or enters. */
final class ChangeRouter {
  /** Receives a row's change at one source. */
  interface Sink {
    void accept(Source source, RowChange change);
  }

  private final Federation federation;
  private final DocumentValidator validator;
  private final List<ViewGroup> headerGroups;
  private final List<Source> headerSources;
  private final List<Source> computingSources;

  ChangeRouter(Federation federation) {
    this.federation = federation;
    validator = new DocumentValidator(federation);
    computingSources = federation.getSources().stream().filter(Source::needsComputation).toList();
    headerGroups =
        federation.getGroups().stream()
            .filter(group -> group.fragment().isHeader() && isWritable(group))
            .toList();
    headerSources =
        headerGroups.stream().flatMap(group -> group.sources().stream()).distinct().toList();
  }

  static boolean isWritable(ViewGroup group) {
    return group.isRoot() || group.sources().stream().anyMatch(Source::isAmendable);
  }

  /** Returns the parts of the header that amendments read, the root first. */
  List<ViewGroup> getHeaderGroups() {
    return headerGroups;
  }

  /** Returns the sources of {@link #getHeaderGroups}. */
  List<Source> getHeaderSources() {
    return headerSources;
  }

  /** Returns the sources that can hold items of the document that has this header. */
  List<Source> listHolders(Fragment collection, Row header) {
    return federation.getGroup(collection).sources().stream()
        .filter(source -> holdsDocument(source, header))
        .toList();
  }

  /** Returns whether a managed source with computed fields can hold rows of the document. */
  boolean hasComputingHolder(Row header) {
    return computingSources.stream().anyMatch(source -> holdsDocument(source, header));
  }

  /** Refuses a write to a field or collection that only read-only sources hold. */
  void checkWritable(Field field) {
    ViewGroup group = federation.getGroup(field);
    if (!isWritable(group)) {
      throw Refusals.readOnly(group.sources().getFirst());
    }
  }

  /**
   * Routes a header's change, and returns the result. A null header is that of a document that does
   * not exist.
   */
  @Nullable StoredHeader routeHeader(
      @Nullable StoredHeader stored, @Nullable Row after, Sink sink) {
    Row before = stored == null ? null : stored.row();
    for (ViewGroup group : headerGroups) {
      if (after != null && (before == null || !hasEqualValues(group.fields(), before, after))) {
        DocumentValidator.checkHeaderGroup(group, before, after);
      }
    }
    Set<Source> sourcesWithoutRow =
        new HashSet<>(stored == null ? Set.of() : stored.sourcesWithoutRow());
    for (Source source : headerSources) {
      Row sourceBefore = selectHeader(source, before);
      Row sourceAfter = selectHeader(source, after);
      boolean isUnchanged =
          (sourceBefore == null || sourceAfter == null)
              ? Objects.equals(sourceBefore, sourceAfter)
              : hasEqualValues(
                  federation.getSchema().getHeader().fields(), sourceBefore, sourceAfter);
      // A writable root takes part even if no field changes, because it stores the version.
      boolean storesVersion =
          source.isManaged()
              && sourceAfter != null
              && sourceAfter.get(Schema.VERSION_FIELD) != null;
      if (storesVersion || !isUnchanged) {
        Row storedRow = sourcesWithoutRow.remove(source) ? null : sourceBefore;
        if (storedRow != null || sourceAfter != null) {
          emit(source, new RowChange(Schema.HEADER_INDEX, storedRow, sourceAfter), sink);
        }
      }
    }
    return after == null ? null : new StoredHeader(after, sourcesWithoutRow, List.of());
  }

  /** Ignores {@code _version}. */
  private static boolean hasEqualValues(List<Field> fields, Row left, Row right) {
    return fields.stream()
        .allMatch(
            field ->
                field.equals(Schema.VERSION_FIELD)
                    || Objects.equals(left.get(field), right.get(field)));
  }

  /** Routes an item's change, in a document whose header changes as given. */
  void routeItem(RowChange header, RowChange item, Sink sink) {
    Fragment collection = federation.getSchema().getFragment(item.fragmentIndex());
    if (item.after() != null) {
      validator.checkChangedItem(
          collection, header.before(), requireNonNull(header.after()), item.before(), item.after());
    }
    for (Source source : federation.getGroup(collection).sources()) {
      Row before = selectItem(source, collection, header.before(), item.before());
      Row after = selectItem(source, collection, header.after(), item.after());
      if (before != null || after != null) {
        emit(source, new RowChange(collection.index(), before, after), sink);
      }
    }
  }

  private static void emit(Source source, RowChange change, Sink sink) {
    if (!source.isAmendable()) {
      throw Refusals.readOnly(source);
    }
    sink.accept(source, change);
  }

  private @Nullable Row selectHeader(Source source, @Nullable Row header) {
    return header != null && holdsDocument(source, header)
        ? header.project(source.getView(federation.getSchema().getHeader()).fields())
        : null;
  }

  private static @Nullable Row selectItem(
      Source source, Fragment collection, @Nullable Row header, @Nullable Row item) {
    return item != null
            && holdsDocument(source, requireNonNull(header))
            && source.getView(collection).selects(item)
        ? item
        : null;
  }

  static boolean holdsDocument(Source source, Row header) {
    return FieldFilter.matchesAll(source.getHeaderSelection(), header);
  }
}
