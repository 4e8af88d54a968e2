package io.docfed.store.jdbc;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import io.docfed.store.jdbc.table.MappedColumn;
import io.docfed.store.jdbc.table.MappedTable;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the hashes of {@link TableChecksums} depend on in the federation file.
 *
 * @param fieldIndexes the field of each column. Empty in a signature from an earlier release
 */
record ChecksumSignature(
    List<Integer> fieldIndexes, List<String> columnNames, @Nullable ZoneId zone) {
  private static final int IDENTITY_INDEX = -1;

  static ChecksumSignature of(MappedTable table) {
    List<MappedColumn> columns = table.listColumns();
    return new ChecksumSignature(
        Stream.concat(
                Stream.of(IDENTITY_INDEX),
                columns.stream().skip(1).map(column -> column.getMapping().getField().index()))
            .toList(),
        columns.stream().map(column -> column.getMapping().getName()).toList(),
        table.getMapping().identity().getTimeZone());
  }

  static ChecksumSignature parse(String text) {
    int start = text.indexOf('[');
    int end = text.lastIndexOf("] ");
    String zone = text.substring(end + 2);
    return new ChecksumSignature(
        Splitter.on(' ')
            .omitEmptyStrings()
            .splitToStream(text.substring(0, start))
            .map(Integer::valueOf)
            .toList(),
        Splitter.on(", ")
            .splitToStream(text.substring(start + 1, end))
            .map(name -> start == 0 ? name : URLDecoder.decode(name, StandardCharsets.UTF_8))
            .toList(),
        zone.equals("null") ? null : ZoneId.of(zone));
  }

  String format() {
    return "%s %s %s"
        .formatted(
            Joiner.on(' ').join(fieldIndexes),
            columnNames.stream()
                .map(name -> URLEncoder.encode(name, StandardCharsets.UTF_8))
                .toList(),
            zone);
  }

  boolean hasSameHashes(ChecksumSignature other) {
    return columnNames.equals(other.columnNames) && Objects.equals(zone, other.zone);
  }

  /** Returns the names of the columns whose fields the table no longer maps. */
  List<String> listWithdrawnColumns(MappedTable table) {
    int[] indexes = matchColumns(table);
    return IntStream.range(0, indexes.length)
        .filter(i -> indexes[i] < 0)
        .mapToObj(columnNames::get)
        .toList();
  }

  /** Returns the columns that now hold this signature's fields. */
  List<MappedColumn> listCurrentColumns(MappedTable table) {
    return IntStream.of(matchColumns(table))
        .filter(index -> index >= 0)
        .mapToObj(table.listColumns()::get)
        .toList();
  }

  /** Returns this signature's columns, except withdrawn ones, or null if one cannot be bound. */
  @Nullable List<MappedColumn> findEarlierColumns(MappedTable table) {
    // A database of an earlier release has no record of its mapping for the node to compare.
    if (fieldIndexes.isEmpty()) {
      return null;
    }
    int[] indexes = matchColumns(table);
    List<MappedColumn> current = table.listColumns();
    List<MappedColumn> earlier = new ArrayList<>();
    for (int i = 0; i < indexes.length; i++) {
      if (indexes[i] >= 0) {
        MappedColumn column = table.tryRebindColumn(current.get(indexes[i]), columnNames.get(i));
        if (column == null) {
          return null;
        }
        earlier.add(column);
      }
    }
    return earlier;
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
