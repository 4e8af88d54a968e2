package io.docfed.mediator.operator;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import io.docfed.model.DocfedException;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.FailedValue;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.JoinKey;
import io.docfed.planner.logical.PlanNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Finds the right rows that have the key of each left row. The selective input goes first:
 *
 * <ul>
 *   <li>A hash join reads the right input whole, and filters the left one by its keys.
 *   <li>A bind join reads the left input in batches, and filters the right one by each batch's
 *       keys.
 * </ul>
 *
 * <p>Estimates choose between them, and may be wrong. So a hash join gives up if the right input is
 * much larger than expected, and a bind join becomes a hash join once it has cost as much as that
 * would. All give the same rows in the same order.
 */
final class MatchFinder {
  private static final int MIN_BATCH_SIZE = 16;
  private static final int MAX_FIRST_BATCH_SIZE = 1024;
  private static final int MAX_BATCH_SIZE = 16_384;
  private static final int GROWTH_FACTOR = 4;
  private static final int MAX_FILTER_KEY_COUNT = 250_000;
  private static final int MAX_FILTER_BYTES = 24 << 20;

  /** Reading this many rows costs about as much as the round trips of one batch. */
  private static final int ROWS_PER_ROUND_TRIP = 1000;

  /** About the time to read a row into the table, and to find it there. */
  private static final int NANOS_PER_ROW = 10_000;

  /** The whole join condition filters one input if the other has at most this many rows. */
  private static final int MAX_SPECIALIZED_ROW_COUNT = 8;

  private final Operators operators;
  private final OperatorContext context;
  private final JoinSide left;
  private final JoinSide right;
  private final Expression condition;
  private final JoinTable table;
  private final KeySet keys;
  private List<Expression> rightFilters;
  private double rightCount;
  private State state = State.UNREAD;
  private long batchNumber;
  private long bindingNanos;

  /** What the table holds. */
  private enum State {
    /** Nothing. The first look-up reads all right rows. */
    UNREAD,
    ALL_ROWS,
    /** Nothing. The first look-up reads the right rows of the current batch's keys. */
    UNREAD_BATCH,
    BATCH_ROWS
  }

  /**
   * @param condition what matching rows must satisfy besides their keys. The caller tests it
   * @param rightFilters dynamic filters of the right input
   */
  MatchFinder(
      Operators operators,
      PlanNode<LeafQuery> leftNode,
      PlanNode<LeafQuery> rightNode,
      List<JoinKey> joinKeys,
      Expression condition,
      List<Expression> rightFilters) {
    this.operators = operators;
    this.context = operators.context();
    this.condition = condition;
    this.rightFilters = rightFilters;
    left = new JoinSide(operators, leftNode, joinKeys, JoinKey::left);
    right = new JoinSide(operators, rightNode, joinKeys, JoinKey::right);
    table = new JoinTable(context, joinKeys.size());
    keys = new KeySet(context);
  }

  /** With dropsUnmatched, left rows without a match may be omitted. */
  Iterator<@Nullable Object[]> openLeft(Demand demand, boolean dropsUnmatched) {
    double leftCount = operators.estimateRowCount(left.getNode(), demand.filters());
    rightCount = operators.estimateRowCount(right.getNode(), rightFilters);
    double rowsPerMatch = dropsUnmatched ? Math.max(1, leftCount / Math.max(1, rightCount)) : 1;
    double neededCount = Math.min(leftCount, rowsPerMatch * (double) demand.expectedCount());
    if (rightCount < (dropsUnmatched ? leftCount : neededCount)) {
      long maxRowCount =
          right.isFilterable()
              ? Math.clamp(
                  (long) Math.min(neededCount, GROWTH_FACTOR * rightCount),
                  ROWS_PER_ROUND_TRIP,
                  MAX_FILTER_KEY_COUNT)
              : Long.MAX_VALUE;
      List<Expression> filters = tryReadAll(maxRowCount, dropsUnmatched);
      if (filters != null) {
        return operators.open(left.getNode(), demand.addFilters(filters));
      }
    }
    return right.isFilterable()
        ? new BatchIterator(demand, dropsUnmatched)
        : filterRightIfFew(operators.open(left.getNode(), demand));
  }

  /** Fills the table from the caller's own read of the right input, whose rows may be longer. */
  void setRightRows(Iterator<@Nullable Object[]> rows) {
    rows.forEachRemaining(row -> addRightRow(row, right.readKey(row)));
    state = State.ALL_ROWS;
  }

  /** The row must be the last that {@link #openLeft} has returned. */
  Iterator<@Nullable Object[]> findMatches(@Nullable Object[] leftRow) {
    context.countRow();
    @Nullable Object[] key = left.readKey(leftRow);
    if (key == null) {
      return Collections.emptyIterator();
    }
    if (state == State.UNREAD) {
      var _ = tryReadAll(Long.MAX_VALUE, false);
    } else if (state == State.UNREAD_BATCH) {
      readBatchRows();
    }
    return table.find(key);
  }

  /** Returns a number that changes with each batch. */
  long getBatchNumber() {
    return batchNumber;
  }

  /** Returns whether a look-up would first read the rows of the current batch. */
  boolean hasUnreadBatch() {
    return state == State.UNREAD_BATCH;
  }

  /**
   * Returns how many separate queries cost as much as reading the current batch's rows, or 0 if
   * that is fewer than one for each of its keys.
   */
  long estimateEquivalentQueryCount() {
    long queryCount =
        (long)
            (operators.estimateRowCount(right.getNode(), listBatchFilters()) / ROWS_PER_ROUND_TRIP);
    return queryCount < keys.size() ? 0 : queryCount;
  }

  /** Frees the memory and the files. */
  void clear() {
    table.clear();
    keys.clear();
  }

  /** Returns the filters of the left input, or null if the right one has too many rows. */
  private @Nullable List<Expression> tryReadAll(long maxRowCount, boolean filtersLeft) {
    // An earlier attempt may have failed halfway, with an error that is deferred.
    clear();
    List<@Nullable Object[]> firstRows = new ArrayList<>();
    long rowCount =
        operators.runNested(
            nested -> {
              Iterator<@Nullable Object[]> rows =
                  nested.open(
                      right.getNode(),
                      new Demand(rightFilters, LongMath.saturatedAdd(maxRowCount, 1), false));
              long count = 0;
              while (rows.hasNext() && count++ < maxRowCount) {
                @Nullable Object[] row = rows.next();
                @Nullable Object[] key = right.readKey(row);
                addRightRow(row, key);
                if (count <= MAX_SPECIALIZED_ROW_COUNT) {
                  firstRows.add(row);
                }
                if (key != null && filtersLeft && left.isFilterable() && canFilterByKeys()) {
                  keys.add(key);
                }
              }
              return count;
            });
    if (rowCount > maxRowCount) {
      clear();
      rightCount = Math.max(rightCount, (double) GROWTH_FACTOR * maxRowCount);
      return null;
    }
    state = State.ALL_ROWS;
    List<Expression> filters = new ArrayList<>();
    if (filtersLeft && canFilterByKeys()) {
      filters.addAll(left.createKeyFilters(keys.getKeys()));
    } else {
      keys.clear();
    }
    if (filtersLeft && rowCount <= MAX_SPECIALIZED_ROW_COUNT) {
      filters.addAll(right.deriveFilters(condition, firstRows, left));
    }
    return filters;
  }

  private boolean canFilterByKeys() {
    return keys.size() <= MAX_FILTER_KEY_COUNT && keys.getValueBytes() <= MAX_FILTER_BYTES;
  }

  /** Serves conditions without a key, such as a range or an OR, for a few left rows. */
  private Iterator<@Nullable Object[]> filterRightIfFew(Iterator<@Nullable Object[]> rows) {
    if (condition.equals(Expression.TRUE)) {
      return rows;
    }
    List<@Nullable Object[]> firstRows =
        Lists.newArrayList(Iterators.limit(rows, MAX_SPECIALIZED_ROW_COUNT));
    if (!rows.hasNext()) {
      rightFilters =
          Demand.forAll(rightFilters)
              .addFilters(left.deriveFilters(condition, firstRows, right))
              .filters();
    }
    return Iterators.concat(firstRows.iterator(), rows);
  }

  private List<Expression> listBatchFilters() {
    return Demand.forAll(rightFilters).addFilters(right.createKeyFilters(keys.getKeys())).filters();
  }

  private void readBatchRows() {
    long startNanos = System.nanoTime();
    table.clear();
    operators.consume(
        right.getNode(),
        Demand.forAll(listBatchFilters()),
        row -> {
          @Nullable Object[] key = right.readKey(row);
          addRightRow(row, key != null && keys.contains(key) ? key : null);
        });
    state = State.BATCH_ROWS;
    bindingNanos += System.nanoTime() - startNanos;
  }

  private void addRightRow(@Nullable Object[] row, @Nullable Object @Nullable [] key) {
    if (key != null) {
      table.add(key, row);
    }
  }

  /** The left rows of a bind join. */
  private final class BatchIterator extends AbstractIterator<@Nullable Object[]> {
    private final Demand demand;
    private final Queue<@Nullable Object[]> batch = new ArrayDeque<>();
    private final List<@Nullable Object[]> batchKeys = new ArrayList<>();
    private Iterator<@Nullable Object[]> rows;
    private int batchSize;
    private long batchBytes;
    private long readCount;

    /** Whether the left input can be opened again with a filter, and resumed after matchedCount. */
    private boolean canRestart;

    /** How many rows of the earlier batches have a right row with their key. */
    private long matchedCount;

    BatchIterator(Demand demand, boolean dropsUnmatched) {
      this.demand = demand;
      rows = operators.open(left.getNode(), demand);
      batchSize = Math.clamp(demand.expectedCount(), MIN_BATCH_SIZE, MAX_FIRST_BATCH_SIZE);
      canRestart = dropsUnmatched && left.isFilterable();
    }

    @Override
    protected @Nullable Object @Nullable [] computeNext() {
      if (batch.isEmpty() && state != State.ALL_ROWS) {
        finishBatch();
        if (rows.hasNext() && !trySwitchToHashJoin()) {
          readBatch();
        }
      }
      return !batch.isEmpty() ? batch.remove() : rows.hasNext() ? rows.next() : endOfData();
    }

    private void readBatch() {
      clear();
      batchNumber++;
      state = State.UNREAD_BATCH;
      while (batch.size() < batchSize
          && batchBytes <= context.getOperatorMemoryBytes() / 2
          && rows.hasNext()) {
        @Nullable Object[] row = rows.next();
        long rowBytes = context.countTuple(row);
        batchBytes += rowBytes;
        context.changeMemory(rowBytes);
        batch.add(row);
        addKey(row);
      }
      readCount += batch.size();
      batchSize = Math.min(MAX_BATCH_SIZE, GROWTH_FACTOR * batchSize);
    }

    private void addKey(@Nullable Object[] row) {
      try {
        @Nullable Object[] key = left.readKey(row);
        if (key != null) {
          keys.add(key);
          batchKeys.add(key);
        }
      } catch (DocfedException e) {
        // The row's own look-up raises the error again.
        FailedValue _ = FailedValue.capture(e);
      }
    }

    private void finishBatch() {
      canRestart &= batchKeys.isEmpty() || state == State.BATCH_ROWS;
      if (canRestart) {
        matchedCount += batchKeys.stream().filter(key -> table.find(key).hasNext()).count();
      }
      batchKeys.clear();
      context.changeMemory(-batchBytes);
      batchBytes = 0;
    }

    private boolean trySwitchToHashJoin() {
      canRestart &= context.areReadsRepeatable();
      boolean filtersLeft = canRestart && rightCount <= MAX_FILTER_KEY_COUNT;
      long spentRowCount = Math.max(bindingNanos / NANOS_PER_ROW, filtersLeft ? readCount : 0);
      List<Expression> filters =
          spentRowCount <= Math.max(rightCount, ROWS_PER_ROUND_TRIP)
              ? null
              : tryReadAll(2 * spentRowCount, filtersLeft);
      if (filters != null && filters.contains(Expressions.FALSE)) {
        rows = Collections.emptyIterator();
      } else if (filters != null
          && filtersLeft
          && keys.size() > 0
          && context.areReadsRepeatable()) {
        // Only the filters of the keys keep every row that has been counted.
        rows =
            operators.open(
                left.getNode(), demand.addFilters(left.createKeyFilters(keys.getKeys())));
        for (long count = 0; count < matchedCount; ) {
          count += findMatches(rows.next()).hasNext() ? 1 : 0;
        }
      }
      return filters != null;
    }
  }
}
