package io.docfed.source.scan;

import io.docfed.model.UnprovenReadException;
import io.docfed.model.catalog.Source;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.RowProjection;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The facts by which a source without snapshots proves that what it reads of a document is one
 * state. journal/read-proofs.md has the rules.
 *
 * @param groupByFragment equal for the fragments that one read of a record returns together
 * @param pagedFragments those whose rows of one document may arrive in several responses
 * @param immutableFragments those whose rows never change while their document exists
 * @param immutableFields those that never change while their row exists
 * @param hasDocumentVersions whether each change of a document gives it a version that it never had
 * @param remedy what the operator can change if these facts do not suffice
 */
public record RecordLayout(
    Source source,
    Map<Fragment, ?> groupByFragment,
    Set<Fragment> pagedFragments,
    Set<Fragment> immutableFragments,
    Set<Field> immutableFields,
    boolean hasDocumentVersions,
    String remedy) {
  /** Returns the warning of {@code config check} if some queries will be refused. */
  public Optional<String> findWarning() {
    List<RowProjection> projections =
        source.views().stream()
            .map(view -> RowProjection.of(view.fragment(), view.fields()))
            .toList();
    return hasDocumentVersions || !hasSeveralMutableGroups(projections)
        ? Optional.empty()
        : Optional.of("queries that read several fragments fail: " + describeProblem(projections));
  }

  Object getGroup(Fragment fragment) {
    return Objects.requireNonNull(groupByFragment.get(fragment));
  }

  /** Returns the projection that tells whether a document has a row that matches the atom. */
  static RowProjection createTest(Atom atom) {
    return new RowProjection(atom, List.of(), 1);
  }

  /** Returns whether the projection's rows can change while their document exists. */
  boolean isMutable(RowProjection projection) {
    Fragment fragment = projection.getFragment();
    if (immutableFragments.contains(fragment)) {
      return false;
    }
    // Items can be inserted and deleted even if their fields are immutable.
    return !fragment.isHeader()
        || Stream.concat(
                projection.fields().stream(),
                projection.atom().filters().stream().map(FieldFilter::field))
            .anyMatch(
                field -> !field.equals(Schema.VERSION_FIELD) && !immutableFields.contains(field));
  }

  boolean hasSeveralMutableGroups(Collection<RowProjection> projections) {
    return listMutableFragments(projections).map(this::getGroup).distinct().count() > 1;
  }

  /** Returns whether document versions can and must tie the pages of a projection to one state. */
  boolean needsVersionsAcrossPages(Collection<RowProjection> projections) {
    return hasDocumentVersions
        && listMutableFragments(projections).anyMatch(pagedFragments::contains);
  }

  UnprovenReadException createRefusal(Collection<RowProjection> projections) {
    return UnprovenReadException.create(source.name(), describeProblem(projections));
  }

  private String describeProblem(Collection<RowProjection> projections) {
    return "the fragments %s of a document are read separately, and can change in between; %s"
        .formatted(listMutableFragments(projections).map(Fragment::name).toList(), remedy);
  }

  private Stream<Fragment> listMutableFragments(Collection<RowProjection> projections) {
    return projections.stream().filter(this::isMutable).map(RowProjection::getFragment).distinct();
  }
}
