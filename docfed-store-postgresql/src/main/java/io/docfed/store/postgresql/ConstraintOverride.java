package io.docfed.store.postgresql;

import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies a committed change that the owner's tables accepted when it was checked, and now refuse.
 *
 * <p>The change cannot be undone, so it counts as older than what the owner did in between. Only
 * the objects that refuse it are suspended, within its transaction: a trigger or rule does not fire
 * for it, and a constraint returns as NOT VALID, which still checks every later write.
 *
 * <p>A copy of the shard gets this even without override_constraints, but only for the constraints
 * that are NOT VALID already, as in pg_restore, and the triggers that {@link OwnerTriggers} has
 * left enabled.
 *
 * <p>Every write gets it for a foreign key between the tables of two managed sources. Each source
 * applies the commits at its own pace, so such a key can refuse a commit for good although it holds
 * at every snapshot.
 */
final class ConstraintOverride {
  private static final Logger LOG = LoggerFactory.getLogger(ConstraintOverride.class);
  private static final String OBJECT_QUERY =
      """
      WITH managed(id) AS ({})
      SELECT conname::text, format('constraint %I of %s is now NOT VALID', conname, conrelid::regclass),
        format('ALTER TABLE %s DROP CONSTRAINT %I', conrelid::regclass, conname),
        format('ALTER TABLE %1$s ADD CONSTRAINT %2$I %3$s %4$s; COMMENT ON CONSTRAINT %2$I ON %1$s IS %5$L',
          conrelid::regclass, conname, pg_get_constraintdef(oid), CASE WHEN convalidated THEN 'NOT VALID' END,
          obj_description(oid, 'pg_constraint')), convalidated,
        (SELECT count(DISTINCT tgfoid) > 1 FROM pg_trigger WHERE tgrelid IN (conrelid, confrelid) AND tgname = '{}')
      FROM pg_constraint WHERE contype IN ('c', 'f') AND conparentid = 0 AND coninhcount = 0
        AND (conrelid IN (TABLE managed) OR confrelid IN (TABLE managed))
      UNION ALL
      SELECT attname::text, format('NOT NULL of %s.%I is now a NOT VALID check', id, attname),
        format('ALTER TABLE %s ALTER %I DROP NOT NULL', id, attname),
        format('ALTER TABLE %s ADD CHECK (%I IS NOT NULL) NOT VALID', id, attname), true, false
      FROM managed JOIN pg_attribute ON attrelid = id WHERE attnum > 0 AND attnotnull AND attinhcount = 0
        AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = id AND indisprimary AND attnum = ANY(indkey))
      UNION ALL
      SELECT '', format('trigger %I of %s was skipped', tgname, id),
        format('ALTER TABLE %s DISABLE TRIGGER %I', id, tgname),
        format('ALTER TABLE %s ENABLE %s TRIGGER %I', id, CASE tgenabled WHEN 'A' THEN 'ALWAYS' END, tgname), false, false
      FROM managed JOIN pg_trigger ON tgrelid = id
      WHERE NOT tgisinternal AND tgparentid = 0 AND tgenabled IN ('O', 'A') AND tgname NOT IN ({})
      UNION ALL
      SELECT '', format('rule %I of %s was skipped', rulename, id),
        format('ALTER TABLE %s DISABLE RULE %I', id, rulename),
        format('ALTER TABLE %s ENABLE %s RULE %I', id, CASE ev_enabled WHEN 'A' THEN 'ALWAYS' END, rulename), false, false
      FROM managed JOIN pg_rewrite ON ev_class = id WHERE ev_enabled IN ('O', 'A')""";

  /**
   * A constraint, trigger or rule of the owner.
   *
   * @param errorName the constraint or column that its errors name, or "" for a trigger or rule
   * @param outcome describes its state after restoreSql
   * @param isWeakened whether that state differs from the present one
   * @param joinsSources whether it is a foreign key between the tables of two managed sources
   */
  private record OwnerObject(
      String errorName,
      String outcome,
      String suspendSql,
      String restoreSql,
      boolean isWeakened,
      boolean joinsSources) {}

  private final PostgresSettings settings;
  private final Connection connection;
  private final boolean isCopy;

  ConstraintOverride(PostgresSettings settings, Connection connection, boolean isCopy) {
    this.isCopy = isCopy;
    this.settings = settings;
    this.connection = connection;
  }

  /**
   * Applies the writes in the connection's transaction, or throws the error that remains. An object
   * is suspended only for the writes that it refuses. Each write is run several times, and all runs
   * but the last are rolled back.
   */
  void applyWrites(List<Database.Work<?>> writes, List<MappedTable> tables) throws SQLException {
    // A lock request that waits would block the owner's sessions behind it.
    Sql.of("SET LOCAL lock_timeout = '3s'").execute(connection);
    List<OwnerObject> overridden = new ArrayList<>();
    for (Database.Work<?> write : writes) {
      List<OwnerObject> refusing = findRefusing(write, listObjects(tables));
      writeWithout(write, refusing);
      for (OwnerObject object : refusing) {
        executeDefinition(object.restoreSql());
      }
      overridden.addAll(refusing);
      // writeWithout has made the deferred constraints immediate.
      Sql.of("SET CONSTRAINTS ALL DEFERRED").execute(connection);
    }
    for (OwnerObject object : overridden) {
      LOG.error(
          "The database of source {} refused a committed change, so {}",
          settings.getSource(),
          object.outcome());
    }
  }

  boolean hasOverridableObjects(List<MappedTable> tables) throws SQLException {
    return !listObjects(tables).isEmpty();
  }

  /** Returns a minimal set of objects without which the write succeeds. */
  private List<OwnerObject> findRefusing(Database.Work<?> write, List<OwnerObject> objects)
      throws SQLException {
    List<OwnerObject> suspended = new ArrayList<>();
    for (SQLException error = tryWrite(write, suspended);
        error != null;
        error = tryWrite(write, suspended)) {
      List<OwnerObject> suspects = listSuspects(objects, suspended, getErrorName(error));
      if (suspects.isEmpty()) {
        suspects = listSuspects(objects, suspended, "");
      }
      if (suspects.isEmpty()) {
        // The other source's guard refuses a cascade without naming its foreign key.
        suspects =
            objects.stream()
                .filter(object -> object.joinsSources() && !suspended.contains(object))
                .toList();
      }
      if (!suspended.addAll(suspects)) {
        throw error;
      }
    }
    for (OwnerObject object : List.copyOf(suspended)) {
      suspended.remove(object);
      if (tryWrite(write, suspended) != null) {
        suspended.add(object);
      }
    }
    return suspended;
  }

  private static List<OwnerObject> listSuspects(
      List<OwnerObject> objects, List<OwnerObject> suspended, String errorName) {
    return objects.stream()
        .filter(object -> object.errorName().equals(errorName) && !suspended.contains(object))
        .toList();
  }

  private static String getErrorName(SQLException error) {
    ServerErrorMessage message =
        error instanceof PSQLException server ? server.getServerErrorMessage() : null;
    return message == null
        ? ""
        : Objects.toString(message.getConstraint(), Objects.toString(message.getColumn(), ""));
  }

  /** Runs the write and undoes it. Returns the error with which it was refused, or null. */
  private @Nullable SQLException tryWrite(Database.Work<?> write, List<OwnerObject> suspended)
      throws SQLException {
    return Database.runAndUndo(
        settings,
        connection,
        _ -> {
          writeWithout(write, suspended);
          return true;
        });
  }

  private void writeWithout(Database.Work<?> write, List<OwnerObject> suspended)
      throws SQLException {
    for (OwnerObject object : suspended) {
      executeDefinition(object.suspendSql());
    }
    var _ = write.run(connection);
    Sql.of("SET CONSTRAINTS ALL IMMEDIATE").execute(connection);
  }

  /** A prepared statement would read the operator {@code ?} in a definition as a placeholder. */
  private void executeDefinition(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private List<OwnerObject> listObjects(List<MappedTable> tables) throws SQLException {

    return Sql.of(
            OBJECT_QUERY,
            OwnerRules.selectTableIds(tables),
            WriteGuard.GUARD_TRIGGER,
            WriteGuard.TRIGGER_NAMES)
        .queryRows(
            connection,
            row ->
                new OwnerObject(
                    row.getString(1),
                    row.getString(2),
                    row.getString(3),
                    row.getString(4),
                    row.getBoolean(5),
                    row.getBoolean(6)))
        .stream()
        .filter(
            object ->
                settings.overridesConstraints()
                    || object.joinsSources()
                    || (isCopy && !object.isWeakened()))
        .toList();
  }
}
