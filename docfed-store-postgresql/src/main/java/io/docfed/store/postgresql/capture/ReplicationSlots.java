package io.docfed.store.postgresql.capture;

import io.docfed.source.capture.ContinuityException;
import io.docfed.store.postgresql.MappedDatabase;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The slots of one source. A slot's name is the prefix, its cluster's id and a random number, so a
 * name is never reused, and a cluster never drops a slot of another one.
 */
record ReplicationSlots(String prefix) {
  private static final String OBJECT_IN_USE = "55006";
  private static final String UNDEFINED_OBJECT = "42704";
  private static final int TERMINATION_TIMEOUT_MILLIS = 2000;

  private record Slot(String name, int activeProcessId, long retainedBytes) {}

  String generateName(long clusterId) {
    return formatClusterPrefix(clusterId)
        + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextInt());
  }

  private String formatClusterPrefix(long clusterId) {
    return prefix + "_" + HexFormat.of().toHexDigits((int) clusterId) + "_";
  }

  private List<Slot> listSlots(Connection connection) throws SQLException {
    return Sql.of(
            "SELECT slot_name, active_pid, pg_current_wal_lsn() - restart_lsn FROM pg_replication_slots"
                + " WHERE database = current_database() AND slot_name ~ {} ORDER BY 1",
            Sql.bind("^" + prefix + "(_[0-9a-f]{8}){2}$", "text"))
        .queryRows(connection, row -> new Slot(row.getString(1), row.getInt(2), row.getLong(3)));
  }

  boolean hasSlot(Connection connection) throws SQLException {
    return !listSlots(connection).isEmpty();
  }

  List<String> describeIdleSlots(Connection connection) throws SQLException {
    return listSlots(connection).stream()
        .filter(slot -> slot.activeProcessId() == 0)
        .map(
            slot ->
                "the replication slot %s has no reader, and retains %d bytes of WAL; if its cluster is gone, run `docfed source release`"
                    .formatted(slot.name(), slot.retainedBytes()))
        .toList();
  }

  /** Verifies that the slot can still deliver the position, and disconnects its reader. */
  void takeSlot(Connection connection, WalPosition position) throws SQLException {
    Sql lsn = Sql.bind(position.getLsn().asString(), "pg_lsn");
    Sql slot =
        Sql.of(
            "pg_replication_slots s WHERE database = current_database() AND slot_name = {}",
            Sql.bind(position.slotName(), "name"));
    List<String> problems =
        Sql.of(
                """
                SELECT CASE WHEN wal_status = 'lost' OR to_jsonb(s) ->> 'invalidation_reason' IS NOT NULL
                    THEN 'was invalidated, as when it exceeds max_slot_wal_keep_size'
                  WHEN confirmed_flush_lsn > {} THEN 'is ahead of the commit log, which may have been restored'
                  WHEN pg_current_wal_flush_lsn() <= {} THEN 'is behind the commit log, as after a restore of the database'
                  ELSE '' END FROM {}""",
                lsn,
                lsn,
                slot)
            .queryStrings(connection);
    String problem =
        problems.isEmpty() ? "no longer exists, as after a failover" : problems.getFirst();
    if (!problem.isEmpty()) {
      throw new ContinuityException("the replication slot " + position.slotName() + " " + problem);
    }
    Sql.of("SELECT pg_terminate_backend(active_pid, {}) FROM {}", TERMINATION_TIMEOUT_MILLIS, slot)
        .execute(connection);
  }

  /** Returns whether that process of the connection's server reads the slot. */
  boolean hasReader(Connection connection, String slotName, int processId) throws SQLException {
    // The view over this function would load more of the catalog into a new session.
    return Sql.of(
            "SELECT active_pid FROM pg_get_replication_slots() WHERE slot_name = {}",
            Sql.bind(slotName, "name"))
        .queryRows(connection, row -> row.getInt(1))
        .contains(processId);
  }

  long readRetainedBytes(Connection connection, String slotName) throws SQLException {
    return listSlots(connection).stream()
        .filter(slot -> slot.name().equals(slotName))
        .mapToLong(Slot::retainedBytes)
        .sum();
  }

  /** Drops the cluster's slots that have no reader, except retainedName. */
  void dropIdleSlots(Connection connection, long clusterId, String retainedName)
      throws SQLException {
    for (Slot slot : listSlots(connection)) {
      if (slot.activeProcessId() == 0
          && slot.name().startsWith(formatClusterPrefix(clusterId))
          && !slot.name().equals(retainedName)) {
        try {
          dropSlot(connection, slot);
        } catch (SQLException e) {
          if (!OBJECT_IN_USE.equals(e.getSQLState()) && !UNDEFINED_OBJECT.equals(e.getSQLState())) {
            throw e;
          }
        }
      }
    }
  }

  /** Drops the slots of all clusters, or none if one has a reader. */
  List<String> dropAllSlots(Connection connection, MappedDatabase database) throws SQLException {
    List<Slot> slots = listSlots(connection);
    for (Slot slot : slots) {
      if (slot.activeProcessId() != 0) {
        throw database.createError(
            "the replication slot %s has a reader; stop the source's nodes first"
                .formatted(slot.name()));
      }
    }
    for (Slot slot : slots) {
      dropSlot(connection, slot);
    }
    return slots.stream().map(slot -> "dropped the replication slot " + slot.name()).toList();
  }

  private static void dropSlot(Connection connection, Slot slot) throws SQLException {
    Sql.of("SELECT pg_drop_replication_slot({})", Sql.bind(slot.name(), "name"))
        .execute(connection);
  }
}
