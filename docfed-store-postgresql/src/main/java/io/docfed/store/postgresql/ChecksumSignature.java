package io.docfed.store.postgresql;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import io.docfed.source.mapping.FieldMapping;
import io.docfed.source.mapping.FragmentMapping;
import io.docfed.store.postgresql.table.MappedColumn;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the hashes of {@link TableChecksums} depend on in the federation file and the column types.
 *
 * @param fieldIndexes the field of each column. Empty in a signature from an earlier release
 * @param localNames the columns that are hashed as local times of zone, so that their hashes do not
 *     depend on the tz database. Other times are hashed as instants
 */
record ChecksumSignature(
    List<Integer> fieldIndexes,
    List<String> columnNames,
    @Nullable ZoneId zone,
    Set<String> localNames) {
  private static final int IDENTITY_INDEX = -1;

  /** Precedes the URL-encoded name of each column in localNames. */
  private static final String LOCAL_PREFIX = "@";

  static ChecksumSignature of(MappedTable table) {
    return of(
        table.getMapping(),
        table.listColumns().stream()
            .filter(MappedColumn::dependsOnZoneRules)
            .map(column -> column.getMapping().getName())
            .collect(Collectors.toSet()));
  }

  private static ChecksumSignature of(FragmentMapping mapping, Set<String> localNames) {
    List<FieldMapping> fields =
        mapping.fields().stream().filter(field -> !field.isConstant()).toList();
    return new ChecksumSignature(
        Stream.concat(
                Stream.of(IDENTITY_INDEX), fields.stream().map(field -> field.getField().index()))
            .toList(),
        Stream.concat(Stream.of(mapping.identity()), fields.stream())
            .map(FieldMapping::getName)
            .toList(),
        mapping.identity().getTimeZone(),
        localNames);
  }

  /** Adds the fields to a signature of an earlier release, if mapping has exactly its columns. */
  ChecksumSignature withFieldsOf(@Nullable FragmentMapping mapping) {
    return fieldIndexes.isEmpty() && mapping != null && readsSameValues(of(mapping, localNames))
        ? of(mapping, localNames)
        : this;
  }

  static ChecksumSignature parse(String text) {
    int start = text.indexOf('[');
    int end = text.lastIndexOf("] ");
    String zone = text.substring(end + 2);
    List<String> columnNames = new ArrayList<>();
    Set<String> localNames = new HashSet<>();
    for (String entry : Splitter.on(", ").split(text.substring(start + 1, end))) {
      boolean isLocal = start > 0 && entry.startsWith(LOCAL_PREFIX);
      String name = entry.substring(isLocal ? LOCAL_PREFIX.length() : 0);
      columnNames.add(start == 0 ? name : URLDecoder.decode(name, StandardCharsets.UTF_8));
      if (isLocal) {
        localNames.add(columnNames.getLast());
      }
    }
    return new ChecksumSignature(
        Splitter.on(' ')
            .omitEmptyStrings()
            .splitToStream(text.substring(0, start))
            .map(Integer::valueOf)
            .toList(),
        columnNames,
        zone.equals("null") ? null : ZoneId.of(zone),
        localNames);
  }

  String format() {
    return "%s %s %s"
        .formatted(
            Joiner.on(' ').join(fieldIndexes),
            columnNames.stream()
                .map(
                    name ->
                        (localNames.contains(name) ? LOCAL_PREFIX : "")
                            + URLEncoder.encode(name, StandardCharsets.UTF_8))
                .toList(),
            zone);
  }

  boolean hasSameHashes(ChecksumSignature other) {
    return readsSameValues(other) && localNames.equals(other.localNames);
  }

  boolean readsSameValues(ChecksumSignature other) {
    return columnNames.equals(other.columnNames) && Objects.equals(zone, other.zone);
  }

  /** Omits the columns of the fields that other lacks. */
  ChecksumSignature retainFieldsOf(ChecksumSignature other) {
    List<Integer> retained = fieldIndexes.stream().filter(other.fieldIndexes::contains).toList();
    List<String> names =
        retained.stream().map(index -> columnNames.get(fieldIndexes.indexOf(index))).toList();
    return new ChecksumSignature(
        retained, names, zone, Sets.intersection(localNames, Set.copyOf(names)).immutableCopy());
  }

  /** Returns the names of the columns whose fields the table no longer maps. */
  List<String> listWithdrawnColumns(MappedTable table) {
    int[] indexes = matchColumns(table);
    return IntStream.range(0, indexes.length)
        .filter(i -> indexes[i] < 0)
        .mapToObj(columnNames::get)
        .toList();
  }

  /**
   * Returns whether the table has this signature's columns, except withdrawn ones, in types that
   * their fields could be read from.
   *
   * @param isUnchanged tests whether the named column has the type that it was summed with
   */
  boolean hasEarlierColumns(MappedTable table, Predicate<String> isUnchanged) {
    // The node does not know the mapping of this earlier release, and so has not compared it.
    if (fieldIndexes.isEmpty()) {
      return false;
    }
    int[] indexes = matchColumns(table);
    return IntStream.range(0, indexes.length)
        .allMatch(
            i ->
                indexes[i] < 0
                    || isUnchanged.test(columnNames.get(i))
                    || table.tryRebindColumn(
                            table.listColumns().get(indexes[i]), columnNames.get(i))
                        != null);
  }

  /**
   * Returns the values of a row {@code t} that this signature hashes.
   *
   * @param readsEarlierColumns false to read each mapped field from its current column
   */
  List<Sql> listValues(MappedTable table, boolean readsEarlierColumns) {
    int[] indexes = matchColumns(table);
    List<Sql> values = new ArrayList<>();
    for (int i = 0; i < indexes.length; i++) {
      String name = columnNames.get(i);
      boolean isLocal = localNames.contains(name);
      MappedColumn column = null;
      if (indexes[i] >= 0) {
        MappedColumn current = table.listColumns().get(indexes[i]);
        name = readsEarlierColumns ? name : current.getMapping().getName();
        column = table.tryRebindColumn(current, name);
      }
      // A pending field may have been withdrawn, or corrected to another type.
      values.add(
          column != null
              ? column.getCanonicalValue("t", zone, isLocal)
              : MappedColumn.formatCanonicalValue(
                  table.getCatalog().columns().get(name), "t", zone, isLocal));
    }
    return values;
  }

  /** Returns each column's index in {@link MappedTable#listColumns}, or -1 if it is withdrawn. */
  private int[] matchColumns(MappedTable table) {
    ChecksumSignature current = of(table);
    if (!fieldIndexes.isEmpty()) {
      return fieldIndexes.stream().mapToInt(current.fieldIndexes::indexOf).toArray();
    }
    return current.columnNames.containsAll(columnNames)
        ? columnNames.stream().mapToInt(current.columnNames::indexOf).toArray()
        : IntStream.range(0, columnNames.size())
            .map(i -> i < current.columnNames.size() ? i : -1)
            .toArray();
  }
}
