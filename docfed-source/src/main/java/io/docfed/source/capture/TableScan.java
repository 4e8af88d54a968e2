package io.docfed.source.capture;

import io.docfed.model.DocfedException;
import io.docfed.model.change.RowKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads all mapped tables, one after the other. It splits a large one among several connections, of
 * type C.
 */
public final class TableScan<C> implements AutoCloseable {
  /** A smaller part of a table does not repay its connection. */
  public static final long MIN_PART_BYTES = 8 << 20;

  /** A table that can be read in the order of a unique index. */
  public interface Table<C> {
    /**
     * Returns fewer than maxCount ascending values of the index's first column, with about equally
     * many rows between them.
     */
    List<String> sampleBounds(C connection, int maxCount);

    /** The index's first column is above lowerBound and at most upperBound. Null is no bound. */
    Part<C> createPart(@Nullable String lowerBound, @Nullable String upperBound);
  }

  /** The rows of a table between two bounds. */
  public interface Part<C> {
    /** Reads further rows in one short transaction, and returns whether none are left. */
    boolean readNextRange(C connection, BiConsumer<RowKey, CapturedRow> consumer);
  }

  /** The first is the caller's. */
  private final List<C> connections = new ArrayList<>();

  private final Supplier<C> connectionFactory;
  private final Consumer<C> connectionCloser;
  private final Deque<Table<C>> remainingTables;
  private List<Part<C>> parts = List.of();

  /** The factory's connections must reach the same server as control. */
  public TableScan(
      C control,
      Supplier<C> connectionFactory,
      Consumer<C> connectionCloser,
      List<? extends Table<C>> tables) {
    connections.add(control);
    this.connectionFactory = connectionFactory;
    this.connectionCloser = connectionCloser;
    remainingTables = new ArrayDeque<>(tables);
  }

  /** See {@link ChangeStream#scanNextRanges}. */
  public boolean scanNextRanges(List<BiConsumer<RowKey, CapturedRow>> consumers) {
    if (parts.isEmpty()) {
      parts = splitTable(remainingTables.getFirst(), consumers.size());
    }
    List<Supplier<Boolean>> tasks = new ArrayList<>();
    for (Part<C> part : parts) {
      C connection = connections.get(tasks.size());
      BiConsumer<RowKey, CapturedRow> consumer = consumers.get(tasks.size());
      tasks.add(() -> part.readNextRange(connection, consumer));
    }
    if (!LoadTasks.callAll(LoadTasks.NEW_THREADS, tasks).contains(false)) {
      remainingTables.removeFirst();
      parts = List.of();
    }
    if (remainingTables.isEmpty()) {
      close();
    }
    return !remainingTables.isEmpty();
  }

  private List<Part<C>> splitTable(Table<C> table, int maxCount) {
    List<String> bounds =
        maxCount == 1 ? List.of() : table.sampleBounds(connections.getFirst(), maxCount);
    try {
      while (connections.size() <= bounds.size()) {
        connections.add(connectionFactory.get());
      }
    } catch (DocfedException _) {
      // The role or the server may allow no further connections.
      bounds = List.of();
    }
    List<Part<C>> scans = new ArrayList<>();
    for (int index = 0; index <= bounds.size(); index++) {
      scans.add(
          table.createPart(
              index == 0 ? null : bounds.get(index - 1),
              index == bounds.size() ? null : bounds.get(index)));
    }
    return scans;
  }

  /** Runs the whole scan in this thread, and describes each field's invalid values, unredacted. */
  public List<String> listInvalidRows() {
    InvalidValueReport report = new InvalidValueReport();
    ScopedValue.where(RowMapper.QUOTES_VALUES, true)
        .run(
            () -> {
              for (boolean hasNext = true; hasNext; ) {
                hasNext = scanNextRanges(List.of(report::addRow));
              }
            });
    return report.formatLines();
  }

  @Override
  public void close() {
    while (connections.size() > 1) {
      connectionCloser.accept(connections.removeLast());
    }
  }
}
