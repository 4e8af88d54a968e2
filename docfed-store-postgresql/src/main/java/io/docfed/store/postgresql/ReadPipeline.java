package io.docfed.store.postgresql;

import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs subqueries that are one statement each, with the plans that {@link PlanChooser} selects.
 * Those of one {@link PipelinedStatements} share a round trip, a transaction and a check of the
 * definitions. Thread-safe.
 */
final class ReadPipeline {
  private static final Logger LOG = LoggerFactory.getLogger(ReadPipeline.class);

  /** A statement that is expected to take longer runs alone. */
  private static final long MAX_SHARED_MICROS = 4000;

  private static final long MAX_BATCH_MICROS = 12_000;
  private static final int MAX_BATCH_SIZE = 48;

  /** More than twice this could fill the socket while the server waits to send the first result. */
  private static final int MAX_BATCH_BYTES = 24 << 10;

  /** Ends a statement that delays the rest of its batch, or whose generic plan is slow. */
  private static final int TIMEOUT_MILLIS = 250;

  private static final String QUERY_CANCELED = "57014";
  private static final int MAX_SHAPE_COUNT = 4096;
  private static final String CLOCK = "SELECT date_part('epoch', clock_timestamp())";
  private static final Sql GENERIC_MODE = selectMode("force_generic_plan", TIMEOUT_MILLIS);
  private static final Sql CUSTOM_MODE = selectMode("force_custom_plan", TIMEOUT_MILLIS);
  private static final Sql UNLIMITED_GENERIC_MODE = selectMode("force_generic_plan", 0);
  private static final Sql UNLIMITED_CUSTOM_MODE = selectMode("force_custom_plan", 0);

  /** Decides, after the statements of a batch, whether their results count. */
  interface Postcondition {
    /** Returns expressions for the batch's last statement. They may fail it. */
    Sql getSelectList();

    default boolean holds(Connection connection, ResultSet row, int firstIndex)
        throws SQLException {
      return true;
    }
  }

  private static final class Entry<T> {
    final ReadStatement<T> statement;
    final PlanChooser chooser;
    final PlanChooser.PlanChoice choice;

    /** The statement's position in its batch. */
    int index;

    Optional<T> result = Optional.empty();

    Entry(ReadStatement<T> statement, PlanChooser chooser, PlanChooser.PlanChoice choice) {
      this.statement = statement;
      this.chooser = chooser;
      this.choice = choice;
    }

    void readResult(ResultSet rows) throws SQLException {
      try {
        result = statement.reader().readRow(rows);
      } catch (DocfedException e) {
        LOG.debug("A row does not fit, which the caller's own statement will report", e);
      }
    }
  }

  /** Quick statements that run together. For one thread and one use. */
  final class PipelinedStatements {
    private final List<Entry<?>> entries = new ArrayList<>();
    private long expectedMicros;
    private int byteCount;

    /** Returns null if the statement must run alone. The result is that of {@link #tryRun}. */
    <T> @Nullable Supplier<Optional<T>> tryAdd(ReadStatement<T> statement) {
      int addedBytes = statement.sql().estimateBytes();
      PlanChooser chooser = findChooser(statement);
      PlanChooser.PlanChoice choice =
          addedBytes > MAX_BATCH_BYTES ? null : chooser.tryChoosePlan(MAX_SHARED_MICROS);
      if (choice == null) {
        return null;
      }
      Entry<T> entry = new Entry<>(statement, chooser, choice);
      entries.add(entry);
      expectedMicros += choice.expectedMicros();
      byteCount += addedBytes;
      return () -> entry.result;
    }

    boolean isFull() {
      return entries.size() >= MAX_BATCH_SIZE
          || expectedMicros >= MAX_BATCH_MICROS
          || byteCount >= MAX_BATCH_BYTES;
    }

    void execute() {
      if (!entries.isEmpty()) {
        database.call(
            Deadline.createUnlimited(), connection -> runEntries(connection, entries, true));
      }
    }
  }

  private final Database database;
  private final Postcondition postcondition;
  private final Sql lastStatement;
  private final Map<String, Integer> typeIds = new ConcurrentHashMap<>();
  private final Map<Long, PlanChooser> choosersByShape = new ConcurrentHashMap<>();

  ReadPipeline(Database database, Postcondition postcondition) {
    this.database = database;
    this.postcondition = postcondition;
    lastStatement = Sql.of("{}, {}", CLOCK, postcondition.getSelectList());
  }

  /** A timeout of 0 keeps the role's own. */
  private static Sql selectMode(String mode, int timeoutMillis) {
    return Sql.of(
        "{}, set_config('plan_cache_mode', '{}', true){}",
        CLOCK,
        mode,
        timeoutMillis == 0
            ? ""
            : ", set_config('statement_timeout', '" + timeoutMillis + "', true)");
  }

  /**
   * Returns the statement's result, or nothing if the caller must run it on a connection of its
   * own: after any error in its batch, or if the postcondition is false.
   */
  <T> Optional<T> tryRun(ReadStatement<T> statement, Deadline deadline) {
    PlanChooser chooser = findChooser(statement);
    Entry<T> entry =
        new Entry<>(
            statement, chooser, Objects.requireNonNull(chooser.tryChoosePlan(Long.MAX_VALUE)));
    database.call(deadline, connection -> runEntries(connection, List.of(entry), false));
    return entry.result;
  }

  /** Two shapes with one hash only share their measurements. */
  private PlanChooser findChooser(ReadStatement<?> statement) {
    if (choosersByShape.size() > MAX_SHAPE_COUNT) {
      choosersByShape.clear();
    }
    long shape = (long) statement.sql().text().hashCode() << Integer.SIZE | statement.sizeClass();
    return choosersByShape.computeIfAbsent(shape, _ -> new PlanChooser(statement.hasOnePlan()));
  }

  /** Returns whether the results count. Throws only if the connection has failed. */
  private boolean runEntries(Connection connection, List<Entry<?>> entries, boolean isShared)
      throws SQLException {
    StatementBatch batch = new StatementBatch(connection, typeIds);
    List<ResultSet> results = batch.getResults();
    try {
      batch.execute(listStatements(entries, isShared));
    } catch (SQLException e) {
      if (connection.isClosed()) {
        throw e;
      }
      LOG.debug("A batch of {} statements failed", entries.size(), e);
      for (Entry<?> entry : entries) {
        if (entry.index == results.size() && QUERY_CANCELED.equals(e.getSQLState())) {
          entry.chooser.recordTime(entry.choice, TimeUnit.MILLISECONDS.toMicros(TIMEOUT_MILLIS));
        }
      }
      return false;
    }
    if (!results.getLast().next() || !postcondition.holds(connection, results.getLast(), 2)) {
      return false;
    }
    for (Entry<?> entry : entries) {
      if (entry.choice.isTimed()) {
        entry.chooser.recordTime(
            entry.choice,
            readMicros(results.get(entry.index + 1)) - readMicros(results.get(entry.index - 1)));
      }
      entry.readResult(results.get(entry.index));
    }
    return true;
  }

  /** Puts a statement that sets the mode and reads the clock wherever either is needed. */
  private List<Sql> listStatements(List<Entry<?>> entries, boolean isShared) {
    List<Sql> statements = new ArrayList<>();
    PlanChooser.PlanChoice previous = null;
    for (Entry<?> entry : entries) {
      PlanChooser.PlanChoice choice = entry.choice;
      if (previous == null
          || previous.isTimed()
          || choice.isTimed()
          || previous.isGeneric() != choice.isGeneric()) {
        statements.add(selectMode(entry, isShared));
      }
      entry.index = statements.size();
      statements.add(entry.statement.sql());
      previous = choice;
    }
    statements.add(lastStatement);
    return statements;
  }

  private static Sql selectMode(Entry<?> entry, boolean isShared) {
    if (entry.choice.isGeneric()) {
      return isShared || !entry.statement.hasOnePlan() ? GENERIC_MODE : UNLIMITED_GENERIC_MODE;
    }
    return isShared ? CUSTOM_MODE : UNLIMITED_CUSTOM_MODE;
  }

  private static long readMicros(ResultSet clock) throws SQLException {
    if (clock.isBeforeFirst()) {
      clock.next();
    }
    return (long) (clock.getDouble(1) * 1e6);
  }
}
