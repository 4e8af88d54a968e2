package io.docfed.store.postgresql;

import io.docfed.model.Deadline;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.value.Row;
import io.docfed.source.mapping.FieldMapping;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.StoreWrite;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The smallest and largest value of one date or time field of the header, for each block of numeric
 * ids. Blocks only widen, so a scan and concurrent writes may be added in any order. Thread-safe.
 */
final class ZoneMap {
  private static final int BLOCK_COUNT_BITS = 10;
  private static final int MAX_BLOCK_COUNT = 4 << BLOCK_COUNT_BITS;

  private record Zone(long firstId, long lastId, long minValue, long maxValue) {
    Zone span(Zone other) {
      return new Zone(
          Math.min(firstId, other.firstId),
          Math.max(lastId, other.lastId),
          Math.min(minValue, other.minValue),
          Math.max(maxValue, other.maxValue));
    }
  }

  private final Field field;
  private final Map<Long, Zone> zonesByBlock = new HashMap<>();

  /** A block is an id shifted right by this. Until the scan starts, writes need not be added. */
  private int blockShift = -1;

  private boolean isComplete;

  ZoneMap(Field field) {
    this.field = field;
  }

  /** Returns whether the database's min and max of the field order like its stored values. */
  static boolean supportsField(MappedTable header, Field field) {
    FieldMapping identity = header.getMapping().identity();
    return !identity.getField().type().isText()
        && !identity.hasUnit()
        && !identity.hasCodes()
        && (field.type().equals(DataType.DATE) || field.type().equals(DataType.TIMESTAMP))
        && !header.getMapping().getField(field).isConstant()
        && header.getMapping().getField(field).getDateFormat() == null
        && !header.getMapping().getField(field).hasCodes();
  }

  /** Adds the stored headers. The map must already receive every write. */
  void scanTable(ManagedStore store) {
    ReadOptions options = ReadOptions.createLatest(Deadline.createUnlimited());
    long idSpan = store.read(options, ZoneMap::queryIdSpan);
    int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(idSpan) - BLOCK_COUNT_BITS);
    synchronized (this) {
      blockShift = shift;
    }
    List<Zone> zones =
        store.read(options, (connection, scope) -> queryZones(connection, scope, shift));
    synchronized (this) {
      zones.forEach(this::addZone);
      isComplete = true;
    }
  }

  private static long queryIdSpan(Connection connection, ReadScope scope) throws SQLException {
    MappedTable header = scope.tables().getFirst();
    String id = header.getIdentity().getValue("t");
    return Sql.of("SELECT (max({}) - min({}))::bigint FROM {} t", id, id, header.getRelation())
        .queryLong(connection);
  }

  private List<Zone> queryZones(Connection connection, ReadScope scope, int shift)
      throws SQLException {
    MappedTable header = scope.tables().getFirst();
    String id = header.getIdentity().getValue("t");
    long offset = header.getMapping().ids().offset();
    return Sql.of(
            "SELECT min(id), max(id), {}, {} FROM (SELECT {}::bigint, {} FROM {} t WHERE {}) d(id, v)"
                + " WHERE v IS NOT NULL GROUP BY id >> {}",
            header.getField(field).formatResult("min(v)"),
            header.getField(field).formatResult("max(v)"),
            id,
            header.getField(field).getValue("t"),
            header.getRelation(),
            scope.matchVisible(id),
            shift)
        .queryRows(
            connection,
            row ->
                new Zone(
                    row.getLong(1) + offset,
                    row.getLong(2) + offset,
                    (Long) Objects.requireNonNull(header.readValue(field, row, 3)),
                    (Long) Objects.requireNonNull(header.readValue(field, row, 4))));
  }

  private void addZone(Zone zone) {
    zonesByBlock.merge(zone.firstId() >> blockShift, zone, Zone::span);
  }

  /**
   * Adds a write that has committed and not yet returned. Returns false if the map must be
   * discarded, after an import or when the ids have outgrown its blocks.
   */
  synchronized boolean tryAddWrite(StoreWrite write) {
    for (DocumentChange change : write.changes()) {
      long id = (Long) change.id().getStoredValue();
      for (RowChange row : change.rows()) {
        Row after = row.after();
        if (blockShift >= 0
            && row.fragmentIndex() == Schema.HEADER_INDEX
            && after != null
            && after.get(field) instanceof Long value) {
          addZone(new Zone(id, id, value, value));
        }
      }
    }
    return write.attachedImportId() == null && zonesByBlock.size() <= MAX_BLOCK_COUNT;
  }

  /** Returns a range with every id whose value matches, which is all ids until the scan ends. */
  synchronized IdRange getBounds(FieldFilter.Range filter) {
    if (!isComplete) {
      return IdRange.ALL;
    }
    return zonesByBlock.values().stream()
        .filter(zone -> zone.minValue() <= filter.max() && filter.min() <= zone.maxValue())
        .reduce(Zone::span)
        .map(zone -> IdRange.closed(DocumentId.of(zone.firstId()), DocumentId.of(zone.lastId())))
        .orElse(IdRange.empty(DataType.BIGINT));
  }
}
