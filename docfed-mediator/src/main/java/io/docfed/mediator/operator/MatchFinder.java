package io.docfed.mediator.operator;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.docfed.model.DocfedException;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.FailedValue;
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
 *       keys. It becomes a hash join if that proves to cost more.
 * </ul>
 *
 * <p>Both give the same rows in the same order, so the choice may depend on statistics.
 */
final class MatchFinder {
  private static final int MIN_BATCH_SIZE = 16;
  private static final int MAX_FIRST_BATCH_SIZE = 1024;
  private static final int MAX_BATCH_SIZE = 16_384;
  private static final int BATCH_GROWTH_FACTOR = 4;
  private static final int MAX_FILTER_KEY_COUNT = 250_000;
  private static final int MAX_FILTER_BYTES = 24 << 20;

  /** Reading this many rows costs about as much as the round trips of one batch. */
  private static final int ROWS_PER_ROUND_TRIP = 1000;

  /** The whole join condition filters one input if the other has at most this many rows. */
  private static final int MAX_SPECIALIZED_ROW_COUNT = 8;

  /** A batch that exchanges more ids for each key and row was not answered from an index. */
  private static final int MAX_IDS_PER_BOUND_ROW = 32;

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
  private long boundKeyCount;
  private long boundRowCount;
  private int unindexedBatchCount;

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
      // An estimate may be wrong, so the attempt must not cost more than a bind join would.
      long maxRowCount =
          right.isFilterable()
              ? Math.clamp((long) neededCount, ROWS_PER_ROUND_TRIP, MAX_FILTER_KEY_COUNT)
              : Long.MAX_VALUE;
      List<Expression> filters = tryReadRightFirst(maxRowCount, dropsUnmatched);
      if (filters != null) {
        return operators.open(left.getNode(), demand.addFilters(filters));
      }
    }
    Iterator<@Nullable Object[]> rows = operators.open(left.getNode(), demand);
    return right.isFilterable()
        ? readInBatches(rows, demand.expectedCount())
        : filterRightIfFew(rows);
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
    if (state == State.UNREAD || state == State.UNREAD_BATCH) {
      readRight();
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
  private @Nullable List<Expression> tryReadRightFirst(long maxRowCount, boolean filtersLeft) {
    List<@Nullable Object[]> firstRows = new ArrayList<>();
    long rowCount =
        operators.runNested(
            nested -> {
              Iterator<@Nullable Object[]> rows =
                  nested.open(right.getNode(), new Demand(rightFilters, maxRowCount, false));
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
      rightCount = Math.max(rightCount, 2.0 * maxRowCount);
      return null;
    }
    state = State.ALL_ROWS;
    List<Expression> filters = new ArrayList<>();
    if (canFilterByKeys() && filtersLeft) {
      filters.addAll(left.createKeyFilters(keys.getKeys()));
    } else {
      keys.clear();
    }
    if (rowCount <= MAX_SPECIALIZED_ROW_COUNT && filtersLeft) {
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

  private Iterator<@Nullable Object[]> readInBatches(
      Iterator<@Nullable Object[]> rows, long expectedCount) {
    state = State.UNREAD_BATCH;
    return new AbstractIterator<>() {
      private final Queue<@Nullable Object[]> batch = new ArrayDeque<>();
      private int batchSize = Math.clamp(expectedCount, MIN_BATCH_SIZE, MAX_FIRST_BATCH_SIZE);
      private long batchBytes;

      @Override
      protected @Nullable Object @Nullable [] computeNext() {
        if (!batch.isEmpty()) {
          return batch.remove();
        }
        context.changeMemory(-batchBytes);
        batchBytes = 0;
        if (!rows.hasNext()) {
          return endOfData();
        }
        if (state == State.ALL_ROWS) {
          return rows.next();
        }
        startBatch();
        while (batch.size() < batchSize
            && batchBytes <= context.getOperatorMemoryBytes() / 2
            && rows.hasNext()) {
          @Nullable Object[] row = rows.next();
          long rowBytes = context.countTuple(row);
          batchBytes += rowBytes;
          context.changeMemory(rowBytes);
          batch.add(row);
          addBatchKey(row);
        }
        batchSize = Math.min(MAX_BATCH_SIZE, BATCH_GROWTH_FACTOR * batchSize);
        return batch.remove();
      }
    };
  }

  private void startBatch() {
    clear();
    batchNumber++;
    state = State.UNREAD_BATCH;
  }

  private void addBatchKey(@Nullable Object[] row) {
    try {
      @Nullable Object[] key = left.readKey(row);
      if (key != null) {
        keys.add(key);
      }
    } catch (DocfedException e) {
      // The row's own look-up raises the error again.
      FailedValue _ = FailedValue.capture(e);
    }
  }

  private List<Expression> listBatchFilters() {
    return Demand.forAll(rightFilters).addFilters(right.createKeyFilters(keys.getKeys())).filters();
  }

  /** Binding stops once batches have scanned the right input, or have read its rows repeatedly. */
  private void readRight() {
    boolean isBound =
        state == State.UNREAD_BATCH
            && unindexedBatchCount < 2
            && boundRowCount <= 2 * rightCount + boundKeyCount + ROWS_PER_ROUND_TRIP;
    // An earlier attempt may have failed halfway, with an error that is deferred.
    table.clear();
    long firstIdCount = context.getProcessedIdCount();
    long rowCount =
        operators.runNested(
            nested -> {
              Iterator<@Nullable Object[]> rows =
                  nested.open(
                      right.getNode(), Demand.forAll(isBound ? listBatchFilters() : rightFilters));
              long count = 0;
              for (; rows.hasNext(); count++) {
                @Nullable Object[] row = rows.next();
                @Nullable Object[] key = right.readKey(row);
                addRightRow(row, isBound && key != null && !keys.contains(key) ? null : key);
              }
              return count;
            });
    state = isBound ? State.BATCH_ROWS : State.ALL_ROWS;
    boundKeyCount += keys.size();
    boundRowCount += rowCount;
    boolean wasUnindexed =
        context.getProcessedIdCount() - firstIdCount
            > MAX_IDS_PER_BOUND_ROW * (keys.size() + rowCount + ROWS_PER_ROUND_TRIP);
    unindexedBatchCount = wasUnindexed ? unindexedBatchCount + 1 : 0;
  }

  private void addRightRow(@Nullable Object[] row, @Nullable Object @Nullable [] key) {
    if (key != null) {
      table.add(key, row);
    }
  }
}
