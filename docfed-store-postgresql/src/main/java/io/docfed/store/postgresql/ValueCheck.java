package io.docfed.store.postgresql;

import com.google.common.collect.Lists;
import com.google.common.collect.MoreCollectors;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Output;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.store.postgresql.table.MappedColumn;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * Throws SOURCE_ERROR for a row of a read-only source that a subquery has skipped or matched by a
 * value that does not fit its field. SQL's comparisons do so silently. Immutable.
 *
 * <p>A field needs no check if its column's type and NOT NULL constraint exclude such values.
 */
final class ValueCheck {
  private final List<MappedTable> tables;

  /** By field: {@link MappedColumn#matchUndecidableValue} for the alias {@code t}. */
  private final Map<Field, Sql> undecidableValues = new HashMap<>();

  /** By fragment: a row {@code t} that belongs to no document. */
  private final Map<Fragment, Sql> invalidIds = new HashMap<>();

  /** The fields whose columns may hold an undecidable or inexact value. */
  private final Set<Field> fieldsToCheck = new HashSet<>();

  /** The fields whose columns may hold NaN or another value out of range. */
  private final Set<Field> fieldsWithOutliers = new HashSet<>();

  /** The indexes of the fragments that need a check whichever of their fields a subquery uses. */
  private final BitSet fragmentsToCheck = new BitSet();

  ValueCheck(Connection connection, List<MappedTable> tables) throws SQLException {
    this.tables = tables;
    for (MappedTable table : tables) {
      invalidIds.put(
          table.getMapping().getFragment(),
          Sql.or(
              List.of(
                  table.getIdentity().matchUndecidableValue(connection, "t"),
                  table.getIdentity().matchOutOfRange("t"))));
      for (Field field : table.getMapping().view().fields()) {
        if (table.getField(field) instanceof MappedColumn column) {
          undecidableValues.put(field, column.matchUndecidableValue(connection, "t"));
          if (!Sql.or(List.of(matchUndecidableValue(field), column.matchInexactValue("t")))
              .equals(Sql.FALSE)) {
            fieldsToCheck.add(field);
          }
          if (!column.matchOutOfRange("t").equals(Sql.FALSE)) {
            fieldsWithOutliers.add(field);
          }
        }
      }
      Fragment fragment = table.getMapping().getFragment();
      fragmentsToCheck.set(
          fragment.index(),
          !table.hasUniqueKey()
              || !Sql.FALSE.equals(invalidIds.get(fragment))
              || (!table.isHeader() && fieldsToCheck.contains(fragment.getKeyField()))
              || hasFieldToCheck(table.getMapping().view().selection()));
    }
  }

  /**
   * Returns false if the tables' definitions exclude every row that {@link #checkResult} could
   * find.
   */
  boolean isNeeded(Subquery<?> subquery) {
    if (!fragmentsToCheck.isEmpty()) {
      return true;
    }
    return switch (subquery) {
      case Subquery.Find find ->
          needsCheck(find.selection())
              || fieldsToCheck.contains(find.order().field())
              || find.outputs().stream().anyMatch(this::needsCheck);
      case Subquery.Fetch fetch ->
          fetch.projections().stream()
              .anyMatch(projection -> hasFieldToCheck(projection.atom().filters()));
      case Subquery.Count(Selection selection) ->
          needsCheck(selection) || countsNegativeIds(selection);
      default -> false;
    };
  }

  private boolean needsCheck(Selection selection) {
    return selection.atoms().stream().anyMatch(atom -> hasFieldToCheck(atom.filters()));
  }

  private boolean needsCheck(Output output) {
    return switch (output) {
      case Output.HeaderValue _ -> false;
      case Output.ItemCount(Atom atom) -> hasFieldToCheck(atom.filters());
      case Output.ItemSum(Atom atom, Field field) ->
          fieldsToCheck.contains(field) || hasFieldToCheck(atom.filters());
    };
  }

  private boolean hasFieldToCheck(List<FieldFilter> filters) {
    return filters.stream()
        .anyMatch(
            filter ->
                fieldsToCheck.contains(filter.field())
                    || (isInequality(filter) && fieldsWithOutliers.contains(filter.field())));
  }

  private static boolean isInequality(FieldFilter filter) {
    return filter instanceof FieldFilter.Range range && range.min() != range.max();
  }

  /** Matches a row {@code t} whose column in an inequality of the atom satisfies the condition. */
  private Sql matchComparedValue(Atom atom, BiFunction<MappedColumn, String, Sql> condition) {
    MappedTable table = getTable(atom.fragment());
    return Sql.or(
        Lists.transform(
            atom.filters(),
            filter ->
                isInequality(filter)
                        && table.getField(filter.field()) instanceof MappedColumn column
                    ? condition.apply(column, "t")
                    : Sql.FALSE));
  }

  /** A find reports such an id when it returns it. */
  private boolean countsNegativeIds(Selection selection) {
    return selection.ids() == null && selection.range().contains(tables.getFirst().getSmallestId());
  }

  /** Must run in the snapshot of the result. */
  void checkResult(Connection connection, Subquery<?> subquery, Object result) throws SQLException {
    switch (subquery) {
      case Subquery.Find find -> checkFind(connection, find, ((FindResult) result).ids());
      case Subquery.Fetch fetch -> checkFetch(connection, fetch);
      case Subquery.Count(Selection selection) -> checkCount(connection, selection);
      default -> {}
    }
  }

  private void checkFind(Connection connection, Subquery.Find find, IdList foundIds)
      throws SQLException {
    Selection selection = find.selection();
    Field orderField = find.order().field();
    List<Field> orderFields = orderField == null ? List.of() : List.of(orderField);
    if (orderField == null && !foundIds.isEmpty() && foundIds.size() == find.limit()) {
      // The ids beyond the limit are the next subquery's.
      IdRange covered =
          find.order().descending()
              ? IdRange.atLeast(foundIds.getFirst())
              : new IdRange(null, foundIds.getRange().end());
      selection = selection.withRange(selection.range().intersect(covered));
    }
    checkSkippedRows(connection, selection, orderFields);
    if (foundIds.isEmpty()) {
      return;
    }
    checkMatchedRows(connection, selection.withIds(foundIds));
    for (Output output : find.outputs()) {
      switch (output) {
        case Output.HeaderValue _ -> {}
        case Output.ItemCount(Atom atom) -> checkRows(connection, atom, foundIds, List.of());
        case Output.ItemSum(Atom atom, Field field) ->
            checkRows(connection, atom, foundIds, List.of(field));
      }
    }
  }

  private void checkCount(Connection connection, Selection selection) throws SQLException {
    checkSkippedRows(connection, selection, List.of());
    checkMatchedRows(connection, selection);
    for (MappedTable table : countsNegativeIds(selection) ? tables : List.<MappedTable>of()) {
      table.checkNoRow(
          connection,
          table.getRelation(),
          Sql.and(table.matchIdBelowSmallest("t"), matchOwnFilters(table, selection)),
          List.of());
    }
    if (tables.getFirst().isHeader()) {
      checkKeys(connection, tables.getFirst(), selection);
    }
  }

  /** A continuation compares the key, so that is checked too. */
  private void checkFetch(Connection connection, Subquery.Fetch fetch) throws SQLException {
    for (RowProjection projection : fetch.projections()) {
      Fragment fragment = projection.getFragment();
      checkRows(
          connection,
          projection.atom(),
          fetch.ids(),
          fragment.isHeader() ? List.of() : List.of(fragment.getKeyField()));
    }
  }

  /** Checks every row for a value that leaves open whether its view selects it. */
  void checkViewSelections(Connection connection) throws SQLException {
    for (MappedTable table : tables) {
      checkSkippedRows(
          connection, Selection.of(Atom.of(table.getMapping().getFragment())), List.of());
    }
  }

  private void checkRows(Connection connection, Atom atom, IdList ids, List<Field> otherFields)
      throws SQLException {
    Selection selection = Selection.of(atom).withIds(ids);
    checkSkippedRows(connection, selection, otherFields);
    checkMatchedRows(connection, selection);
    checkKeys(connection, getTable(atom.fragment()), selection);
  }

  private void checkKeys(Connection connection, MappedTable table, Selection selection)
      throws SQLException {
    table.checkKeys(
        connection, Sql.and(matchIds(table, selection), matchOwnFilters(table, selection)));
  }

  private static Sql matchOwnFilters(MappedTable table, Selection selection) {
    return Sql.and(
        selection.atoms().stream()
            .filter(atom -> atom.fragment().equals(table.getMapping().getFragment()))
            .map(atom -> table.matchFilters("t", atom.filters()))
            .toList());
  }

  /**
   * Searches for a row that no valid value excludes from the selection, and that has an undecidable
   * value in a filtered field or one of otherFields.
   */
  private void checkSkippedRows(Connection connection, Selection selection, List<Field> otherFields)
      throws SQLException {
    List<Atom> atoms = listAtoms(selection);
    if (atoms.isEmpty()) {
      // Without a header, a row of any collection selects its document.
      for (MappedTable table : tables) {
        List<Atom> anyRow = List.of(Atom.of(table.getMapping().getFragment()));
        checkSkippedRows(
            connection, new Selection(selection.range(), selection.ids(), anyRow), otherFields);
      }
    }
    for (Atom atom : atoms) {
      MappedTable table = getTable(atom.fragment());
      List<Field> fields =
          Stream.concat(listFields(atom).stream(), otherFields.stream())
              .filter(field -> field.fragmentIndex() == atom.fragment().index())
              .distinct()
              .toList();
      checkNoRow(
          connection,
          atom,
          atoms,
          selection,
          Sql.or(
              List.of(
                  Sql.or(Lists.transform(fields, this::matchUndecidableValue)),
                  matchComparedValue(atom, MappedColumn::matchUnorderedValue))),
          fields);
      Sql invalidId = invalidIds.getOrDefault(atom.fragment(), Sql.FALSE);
      if (selection.ids() == null && !invalidId.equals(Sql.FALSE)) {
        table.checkNoRow(
            connection,
            table.getUnfilteredRelation(),
            Sql.and(invalidId, matchPossibly(atom)),
            List.of());
      }
    }
  }

  /**
   * A range also matches the values with too many digits next to its bounds, and those out of
   * range.
   */
  private void checkMatchedRows(Connection connection, Selection selection) throws SQLException {
    List<Atom> atoms = listAtoms(selection);
    for (Atom atom : atoms) {
      MappedTable table = getTable(atom.fragment());
      List<Field> fields = listFields(atom);
      Sql isInexact =
          Sql.or(
              Lists.transform(
                  fields,
                  field ->
                      table.getField(field) instanceof MappedColumn column
                          ? column.matchInexactValue("t")
                          : Sql.FALSE));
      Sql isOutOfRange = matchComparedValue(atom, MappedColumn::matchOutOfRange);
      checkNoRow(
          connection, atom, atoms, selection, Sql.or(List.of(isInexact, isOutOfRange)), fields);
    }
  }

  private void checkNoRow(
      Connection connection,
      Atom atom,
      List<Atom> allAtoms,
      Selection selection,
      Sql isInvalid,
      List<Field> namedFields)
      throws SQLException {
    if (isInvalid.equals(Sql.FALSE)) {
      return;
    }
    MappedTable table = getTable(atom.fragment());
    List<Sql> conditions =
        new ArrayList<>(List.of(isInvalid, matchPossibly(atom), matchIds(table, selection)));
    for (Atom other : allAtoms) {
      if (!other.equals(atom)) {
        MappedTable otherTable = getTable(other.fragment());
        MappedColumn identity = otherTable.getIdentity();
        conditions.add(
            Sql.of(
                "EXISTS (SELECT FROM (SELECT {} FROM {} t WHERE {}) r WHERE {})",
                identity.getSqlName(),
                otherTable.getUnfilteredRelation(),
                matchPossibly(other),
                identity.matchExpression("r", table.getIdentity().getValue("t"))));
      }
    }
    table.checkNoRow(connection, table.getUnfilteredRelation(), Sql.and(conditions), namedFields);
  }

  /** Returns the selection's atoms with their views' filters, and one for the header's view. */
  private List<Atom> listAtoms(Selection selection) {
    List<Atom> atoms = new ArrayList<>(selection.atoms());
    Fragment first = tables.getFirst().getMapping().getFragment();
    if (tables.getFirst().listsAllDocuments()
        && atoms.stream().noneMatch(atom -> atom.fragment().isHeader())) {
      atoms.add(Atom.of(first));
    }
    return atoms.stream()
        .map(
            atom ->
                new Atom(
                    atom.fragment(),
                    Stream.concat(
                            atom.filters().stream(),
                            getTable(atom.fragment()).getMapping().view().selection().stream())
                        .toList()))
        .toList();
  }

  private static List<Field> listFields(Atom atom) {
    return atom.filters().stream().map(FieldFilter::field).distinct().toList();
  }

  /** Matches a row {@code t} for which each filter holds or is undecidable. */
  private Sql matchPossibly(Atom atom) {
    MappedTable table = getTable(atom.fragment());
    return Sql.and(
        Lists.transform(
            atom.filters(),
            filter ->
                Sql.or(
                    List.of(
                        table.getField(filter.field()).matchFilter("t", filter),
                        matchUndecidableValue(filter.field()),
                        matchComparedValue(
                            Atom.of(atom.fragment(), filter),
                            MappedColumn::matchUnorderedValue)))));
  }

  private Sql matchUndecidableValue(Field field) {
    return undecidableValues.getOrDefault(field, Sql.FALSE);
  }

  private static Sql matchIds(MappedTable table, Selection selection) {
    IdList ids = selection.ids();
    return ids == null
        ? table.matchRange("t", selection.range())
        : table.matchIds("t", ids.within(selection.range()));
  }

  private MappedTable getTable(Fragment fragment) {
    return tables.stream()
        .filter(table -> table.getMapping().getFragment().equals(fragment))
        .collect(MoreCollectors.onlyElement());
  }
}
