package io.docfed.store.postgresql;

import com.google.common.collect.Lists;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.Column;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Output;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.store.postgresql.table.HeaderJoin;
import io.docfed.store.postgresql.table.MappedColumn;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Answers a find or a count with one statement.
 *
 * <p>The statement reads one relation {@code t}: the header's table if the subquery needs it, else
 * the bound ids, else a collection's table. The other atoms become EXISTS conditions.
 */
final class SelectionQuery {
  /** Up to this many ids are looked up one by one. */
  private static final int MAX_PROBED_ID_COUNT = 256;

  private record Match(DocumentId id, @Nullable Object[] outputs) {}

  private final ReadScope scope;
  private final IdRange range;
  private final @Nullable IdList ids;
  private final List<Atom> atoms;

  /** The header's table, if the source has one. It converts the ids. */
  private final MappedTable firstTable;

  SelectionQuery(ReadScope scope, Selection selection) {
    this.scope = scope;
    IdList bound = selection.ids();
    ids =
        bound == null
            ? null
            : bound.within(selection.range()).subtract(scope.options().excludedIds());
    atoms = selection.atoms();
    firstTable = scope.tables().getFirst();
    if (ids != null) {
      // The span of many ids bounds the index scan that the planner may prefer to looking each up.
      range = ids.size() <= MAX_PROBED_ID_COUNT ? IdRange.ALL : ids.getRange();
    } else {
      // A row whose id is below the smallest is then returned and reported.
      range =
          selection.range().contains(firstTable.getSmallestId())
              ? new IdRange(null, selection.range().end())
              : selection.range();
    }
  }

  ReadStatement<Long> prepareCount() {
    return new ReadStatement<>(
        Sql.of("SELECT count(*) FROM ({}) d", selectDocuments(null, List.of())),
        isLookup(),
        classifySize(0),
        rows -> Optional.of(Sql.readRows(rows, row -> row.getLong(1)).getFirst()));
  }

  ReadStatement<FindResult> prepareFind(Subquery.Find find) {
    Sql grouping = selectGroups(find);
    return new ReadStatement<>(
        grouping == null ? selectMatches(find) : grouping,
        grouping != null || (isLookup() && find.order().field() == null),
        classifySize(find.limit()),
        rows ->
            Optional.of(
                buildResult(
                    Sql.readRows(rows, row -> readMatch(find.outputs(), row)),
                    find.outputs().size())));
  }

  /** Returns whether the subquery has a few ids and no filter, whose index could serve it too. */
  private boolean isLookup() {
    return ids != null
        && ids.size() <= MAX_PROBED_ID_COUNT
        && atoms.stream().allMatch(atom -> atom.filters().isEmpty());
  }

  private IdList toExternalIds(IdList globalIds) {
    return firstTable.getMapping().ids().toExternalIds(globalIds);
  }

  private int classifySize(int limit) {
    return ids == null ? ReadStatement.classifySize(limit) : ReadStatement.classifySize(ids.size());
  }

  /**
   * Aggregates the items of the bound ids in one index scan, instead of two for each id. Returns
   * null unless those are all the subquery asks, and all the source holds.
   */
  private @Nullable Sql selectGroups(Subquery.Find find) {
    if (ids == null
        || !atoms.isEmpty()
        || find.outputs().isEmpty()
        || scope.tables().size() > 1
        || firstTable.isHeader()) {
      return null;
    }
    MappedColumn identity = firstTable.getIdentity();
    List<Sql> selectList = new ArrayList<>(List.of(identity.getSortKey("r")));
    for (Output output : find.outputs()) {
      selectList.add(
          switch (output) {
            case Output.ItemCount(Atom atom) ->
                Sql.of("count(*)").filterRows(firstTable.matchFilters("r", atom.filters()));
            case Output.ItemSum(Atom atom, Field field) ->
                firstTable
                    .getField(field)
                    .getSum("r", firstTable.matchFilters("r", atom.filters()));
            case Output.HeaderValue(Field field) ->
                throw new IllegalArgumentException("the source does not hold " + field);
          });
    }
    return Sql.of(
        "SELECT {} FROM {} r WHERE {} GROUP BY 1 ORDER BY 1 {} LIMIT (SELECT {})",
        Sql.join(", ", selectList),
        scope.getRelation(firstTable),
        Sql.and(
            scope.matchVisible(identity.getValue("r")), identity.probeIds("r", toExternalIds(ids))),
        find.order().descending() ? "DESC" : "ASC",
        Sql.bindLong(find.limit()));
  }

  private Sql selectMatches(Subquery.Find find) {
    List<Field> headerFields = new ArrayList<>();
    List<Sql> selectList = new ArrayList<>(List.of(Sql.of("d.id")));
    for (Output output : find.outputs()) {
      selectList.add(
          switch (output) {
            case Output.HeaderValue(Field field) -> {
              headerFields.add(field);
              yield Sql.of(
                  "{}", firstTable.getField(field).formatResult("d.h" + headerFields.size()));
            }
            case Output.ItemCount(Atom atom) ->
                Sql.of("(SELECT count(*) {})", scope.selectRows(atom, "d.id"));
            case Output.ItemSum(Atom atom, Field field) ->
                Sql.of(
                    "(SELECT {} {})",
                    scope.getTable(atom.fragment()).getField(field).getSum("r", Sql.TRUE),
                    scope.selectRows(atom, "d.id"));
          });
    }
    Field orderField = find.order().field();
    String direction = find.order().descending() ? "DESC" : "ASC";
    Sql order =
        orderField == null
            ? Sql.of("1 {}", direction)
            : Sql.of("{} {}, 1 DESC", selectOrderKey(orderField), direction);
    return Sql.of(
        "SELECT {} FROM ({} ORDER BY {} LIMIT {}) d",
        Sql.join(", ", selectList),
        selectDocuments(orderField, headerFields),
        order,
        Sql.bindLong(find.limit()));
  }

  /**
   * The planner assumes that the table has every bound id, and would walk the field's index until
   * it has found enough of them. A partition has few, so this hides the index from it.
   */
  private Sql selectOrderKey(Field field) {
    Sql key = firstTable.getField(field).getSortKey("t");
    return ids == null ? key : Sql.of("coalesce({}, {})", key, key);
  }

  /** Returns a query with the columns id, h1, h2, ... and one row for each selected document. */
  private Sql selectDocuments(@Nullable Field orderField, List<Field> headerFields) {
    boolean needsHeader =
        orderField != null
            || !headerFields.isEmpty()
            || atoms.stream()
                .map(atom -> scope.getTable(atom.fragment()))
                .anyMatch(table -> table.isHeader() || table.getJoin() != null);
    if (needsHeader
        || (atoms.isEmpty()
            && firstTable.listsAllDocuments()
            && !scope.options().includesHiddenRows())) {
      return selectFromTable(
          firstTable,
          atoms.stream().filter(atom -> atom.fragment().isHeader()).toList(),
          headerFields);
    }
    if (ids != null) {
      return selectFromIds(toExternalIds(ids));
    }
    if (!atoms.isEmpty()) {
      return selectFromTable(
          scope.getTable(atoms.getFirst().fragment()), atoms.subList(0, 1), List.of());
    }
    return Sql.join(
        " UNION ",
        Lists.transform(scope.tables(), table -> selectFromTable(table, List.of(), List.of())));
  }

  private Sql selectFromTable(MappedTable table, List<Atom> ownAtoms, List<Field> headerFields) {
    MappedColumn identity = table.getIdentity();
    String id = identity.getValue("t");
    List<Sql> conditions =
        new ArrayList<>(List.of(scope.matchVisible(id), table.matchRange("t", range)));
    IdList excludedIds = scope.options().excludedIds();
    if (ids != null) {
      conditions.add(
          isLookup() ? identity.probeIds("t", toExternalIds(ids)) : table.matchIds("t", ids));
    } else if (!excludedIds.isEmpty()) {
      conditions.add(Sql.of("({}) IS NOT TRUE", table.matchIds("t", excludedIds)));
    }
    for (Atom atom : atoms) {
      conditions.add(
          ownAtoms.contains(atom)
              ? table.matchFilters("t", atom.filters())
              : matchItems(table, atom));
    }
    StringBuilder outputs = new StringBuilder();
    for (int i = 0; i < headerFields.size(); i++) {
      outputs
          .append(", ")
          .append(table.getField(headerFields.get(i)).getValue("t"))
          .append(" AS h")
          .append(i + 1);
    }
    return Sql.of(
        "SELECT {}{} AS id{} FROM {} t WHERE {}",
        table.isHeader() ? "" : "DISTINCT ",
        identity.getSortKey("t"),
        outputs,
        scope.getRelation(table),
        Sql.and(conditions));
  }

  /** EXISTS stops at a document's first matching item, where DISTINCT would read them all. */
  private Sql selectFromIds(IdList bound) {
    List<Sql> conditions = new ArrayList<>(List.of(scope.matchVisible("t.id")));
    atoms.forEach(atom -> conditions.add(matchAtom(atom, "t.id")));
    if (atoms.isEmpty()) {
      conditions.add(
          Sql.of(
              "({})",
              Sql.join(
                  " OR ",
                  Lists.transform(
                      scope.tables(),
                      table -> matchAtom(Atom.of(table.getMapping().getFragment()), "t.id")))));
    }
    MappedColumn identity = firstTable.getIdentity();
    return Sql.of(
        "SELECT t.id{} AS id FROM unnest({}) t(id) WHERE {}",
        identity.getValueType().equals("text") ? " COLLATE \"C\"" : "",
        isLookup() ? identity.bindHiddenIds(bound) : identity.bindIds(bound),
        Sql.and(conditions));
  }

  /** Matches a row {@code t} of the table. The items of a header need no second read of it. */
  private Sql matchItems(MappedTable table, Atom atom) {
    MappedTable items = scope.getTable(atom.fragment());
    HeaderJoin join = items.getJoin();
    Sql filters = items.matchFilters("r", atom.filters());
    if (join != null && table.isHeader() && !table.isFiltered() && !items.isFiltered()) {
      return Sql.of(
          "EXISTS (SELECT FROM {} r WHERE {})",
          items.getSqlName(),
          Sql.and(join.matchHeader("r", "t"), filters));
    }
    MappedColumn identity = table.getIdentity();
    return Sql.of(
        "EXISTS (SELECT FROM {} r WHERE {})",
        table.isHeader() ? items.getRelationUnderHeader() : scope.getRelation(items),
        Sql.and(
            items.getIdentity().matchValue("r", identity, identity.getValue("t")),
            filters,
            items.matchRange("r", range)));
  }

  /** The id range is repeated, because PostgreSQL carries only equalities across a join. */
  private Sql matchAtom(Atom atom, String id) {
    return Sql.of(
        "EXISTS (SELECT {})",
        Sql.and(
            scope.selectRows(atom, id), scope.getTable(atom.fragment()).matchRange("r", range)));
  }

  private Match readMatch(List<Output> outputs, ResultSet row) throws SQLException {
    DocumentId id = firstTable.readId(row, 1);
    @Nullable Object[] values = new Object[outputs.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] =
          switch (outputs.get(i)) {
            case Output.HeaderValue(Field field) -> firstTable.readValue(field, row, i + 2);
            case Output.ItemCount _ -> row.getLong(i + 2);
            case Output.ItemSum sum -> convertSum(sum, id, row.getObject(i + 2));
          };
    }
    return new Match(id, values);
  }

  private @Nullable Object convertSum(Output.ItemSum sum, DocumentId id, @Nullable Object value) {
    if (value == null) {
      return null;
    }
    if (!(value instanceof BigDecimal number) || number.stripTrailingZeros().scale() > 0) {
      throw scope
          .getTable(sum.atom().fragment())
          .getMapping()
          .getField(sum.field())
          .createDocumentError("a value is missing or does not fit " + sum.field().type(), id);
    }
    BigInteger total = number.toBigInteger();
    return total.bitLength() < Long.SIZE ? (Object) total.longValue() : total;
  }

  private FindResult buildResult(List<Match> matches, int outputCount) {
    matches.sort(Comparator.comparing(Match::id));
    IdList.Builder foundIds = new IdList.Builder(matches.size());
    List<Column> columns = new ArrayList<>(outputCount);
    while (columns.size() < outputCount) {
      columns.add(new Column(matches.size()));
    }
    for (int i = 0; i < matches.size(); i++) {
      Match match = matches.get(i);
      if (i > 0 && match.id().equals(matches.get(i - 1).id())) {
        throw firstTable.createDuplicateError(match.id());
      }
      foundIds.add(match.id());
      for (int output = 0; output < outputCount; output++) {
        columns.get(output).set(i, match.outputs()[output]);
      }
    }
    return new FindResult(foundIds.build(), columns);
  }
}
