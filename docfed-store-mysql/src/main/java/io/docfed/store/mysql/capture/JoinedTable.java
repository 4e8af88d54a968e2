package io.docfed.store.mysql.capture;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.docfed.model.change.RowKey;
import io.docfed.source.capture.ChangeEvent;
import io.docfed.source.capture.JoinResolver;
import io.docfed.source.capture.StreamEntry;
import io.docfed.source.capture.StreamEntry.ItemChange;
import io.docfed.store.mysql.ControlConnection;
import io.docfed.store.mysql.HeaderJoin;
import io.docfed.store.mysql.MappedTable;
import io.docfed.store.mysql.catalog.Column;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The entries and the lookups of a collection with a {@link HeaderJoin}. A text of the resolver has
 * one character for each byte of a cell.
 */
final class JoinedTable implements JoinResolver.Table {
  private static final int REFERENCES_PER_STATEMENT = 1024;

  private final MappedTable items;
  private final HeaderJoin join;
  private final ControlConnection control;

  JoinedTable(MappedTable items, ControlConnection control) {
    this.items = items;
    this.control = control;
    join = requireNonNull(items.join());
  }

  /** Returns the header's surrogate key and identity. */
  List<Column> listLinkColumns() {
    return List.of(join.target(), join.header().columns().getFirst());
  }

  private static @Nullable String[] toTexts(byte[][] cells) {
    @Nullable String[] texts = new String[cells.length];
    for (int index = 0; index < cells.length; index++) {
      texts[index] = cells[index] == null ? null : new String(cells[index], ISO_8859_1);
    }
    return texts;
  }

  private static StreamEntry.@Nullable Link toLink(byte[][] cells) {
    return cells.length == 0
        ? null
        : new StreamEntry.Link(new String(cells[0], ISO_8859_1), new String(cells[1], ISO_8859_1));
  }

  /** Takes the cells of {@link #listLinkColumns}, or none for an absent image. */
  void emitLinkChange(byte[][] before, byte[][] after, Consumer<StreamEntry> consumer) {
    if (!Objects.equals(toLink(before), toLink(after))) {
      consumer.accept(new StreamEntry.LinkChange(this, toLink(before), toLink(after)));
    }
  }

  /** Takes the cells of the old key and of the new row, or none for an absent image. */
  void emitItemChange(byte[][] oldKey, byte[][] after, Consumer<StreamEntry> consumer) {
    boolean keepsKey = after.length > 0 && Arrays.deepEquals(oldKey, Arrays.copyOf(after, 2));
    if (oldKey.length > 0 && !keepsKey) {
      consumer.accept(new ItemChange(this, ItemChange.Kind.DELETE, toTexts(oldKey), Set.of()));
    }
    if (after.length > 0) {
      ItemChange.Kind kind = keepsKey ? ItemChange.Kind.UPDATE : ItemChange.Kind.INSERT;
      consumer.accept(new ItemChange(this, kind, toTexts(after), Set.of()));
    }
  }

  StreamEntry createCascade(byte[] reference) {
    return new StreamEntry.Cascade(this, new String(reference, ISO_8859_1));
  }

  @Override
  public Map<String, String> readIdentities(Set<String> references) {
    Map<String, String> identities = new HashMap<>();
    readRows(
        join.header(),
        listLinkColumns(),
        references,
        row -> identities.put(requireNonNull(row[0]), requireNonNull(row[1])));
    return identities;
  }

  @Override
  public void readItems(Set<String> references, Consumer<@Nullable String[]> consumer) {
    readRows(items, items.columns(), references, consumer);
  }

  /** Reads the rows whose first column has one of the references, which are numbers. */
  private void readRows(
      MappedTable table,
      List<Column> columns,
      Set<String> references,
      Consumer<@Nullable String[]> consumer) {
    for (List<String> part : Iterables.partition(references, REFERENCES_PER_STATEMENT)) {
      String query =
          "SELECT %s FROM %s WHERE %s IN (%s)"
              .formatted(
                  columns.stream().map(Column::formatSelection).collect(Collectors.joining(", ")),
                  table.definition().name(),
                  columns.getFirst().getSqlName(),
                  String.join(", ", part));
      control.call(
          connection -> connection.execute(query, row -> consumer.accept(toTexts(row.cells()))));
    }
  }

  @Override
  public List<ChangeEvent> convertChange(String identity, ItemChange change) {
    byte[][] cells = new byte[change.texts().length][];
    for (int index = 0; index < cells.length; index++) {
      String text = index == 0 ? identity : change.texts()[index];
      if (text != null) {
        cells[index] = text.getBytes(ISO_8859_1);
      }
    }
    RowKey key = items.mapper().decodeKey(cells);
    return List.of(
        change.kind() == ItemChange.Kind.DELETE
            ? new ChangeEvent.Delete(key)
            : new ChangeEvent.Upsert(
                key,
                items.mapper().decodeRow(key, cells, Set.of()),
                change.kind() == ItemChange.Kind.INSERT));
  }

  @Override
  public ChangeEvent deleteItems(String identity) {
    return WatchedTable.createDelete(items, identity.getBytes(ISO_8859_1));
  }
}
