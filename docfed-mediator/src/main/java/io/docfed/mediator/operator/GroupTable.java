package io.docfed.mediator.operator;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Lists;
import io.docfed.mediator.io.ExternalSorter;
import io.docfed.model.expression.Accumulator;
import io.docfed.model.expression.AggregateFunction;
import io.docfed.model.expression.OrderedSets;
import io.docfed.model.expression.RowValue;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.expression.UnknownValue;
import io.docfed.planner.logical.Grouping;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Hash aggregation in bounded memory. For one use.
 *
 * <p>Once the table is full it admits no new group, no new DISTINCT value and no text. Those go to
 * an external sort, as do all values of a percentile, and are aggregated at the end in key order,
 * together with the group's state in the table. So no accumulator is ever written to disk.
 *
 * <p>An entry of that sort is the keys, the aggregate's index, and then either a value that must be
 * sorted, or the number of its arrival and the value.
 */
public final class GroupTable {
  private static final int GROUP_BYTES = 160;
  private static final int ACCUMULATOR_BYTES = 96;
  private static final int SET_ENTRY_BYTES = 48;

  private final OperatorContext context;
  private final int keyCount;
  private final List<Grouping.Aggregate> aggregates;
  private final Map<List<@Nullable Object>, Group> groups = new HashMap<>();
  private final ExternalSorter<@Nullable Object[]> overflow;
  private long tableBytes;
  private boolean hasBeenFull;
  private long overflowCount;

  public GroupTable(OperatorContext context, int keyCount, List<Grouping.Aggregate> aggregates) {
    this.context = context;
    this.keyCount = keyCount;
    this.aggregates = aggregates;
    this.overflow = context.createSorter(TupleOrder.createAscending(keyCount + 2), Long.MAX_VALUE);
    if (keyCount == 0) {
      groups.put(List.of(), new Group(new Object[0]));
    }
  }

  /** Adds a row: the keys, then each aggregate's argument. A missing argument counts as NULL. */
  public void add(@Nullable Object[] row) {
    long rowBytes = context.countTuple(row);
    List<@Nullable Object> key = Tuples.toHashKey(row, keyCount);
    Group group = groups.get(key);
    if (group == null && !isFull()) {
      group = new Group(row);
      groups.put(key, group);
      addTableBytes(GROUP_BYTES + rowBytes + (long) ACCUMULATOR_BYTES * aggregates.size());
    }
    if (group == null) {
      addOverflow(row, -1, null);
    }
    for (int i = 0; i < aggregates.size(); i++) {
      Object value = row[keyCount + i];
      if (value != null
          && !(value instanceof UnknownValue)
          && (group == null || !group.tryAdd(i, value))) {
        addOverflow(row, i, value);
      }
    }
  }

  /** Returns each group's keys and results, in no particular order. */
  public Iterator<@Nullable Object[]> finish() {
    Iterator<@Nullable Object[]> overflowed =
        TupleOrder.createAscending(keyCount).mapRuns(overflow.finish(), this::aggregateOverflow);
    return new AbstractIterator<>() {
      private @Nullable Iterator<Group> remaining;

      @Override
      protected @Nullable Object @Nullable [] computeNext() {
        if (overflowed.hasNext()) {
          return overflowed.next();
        }
        if (remaining == null) {
          remaining = groups.values().iterator();
        }
        if (remaining.hasNext()) {
          return remaining.next().toTuple();
        }
        addTableBytes(-tableBytes);
        return endOfData();
      }
    };
  }

  private Iterator<@Nullable Object[]> aggregateOverflow(Iterator<@Nullable Object[]> entries) {
    @Nullable Object[] entry = entries.next();
    Group stored = groups.remove(Tuples.toHashKey(entry, keyCount));
    Group group = stored == null ? new Group(entry) : stored;
    Comparator<@Nullable Object[]> order = TupleOrder.createAscending(keyCount + 2);
    boolean isDuplicate = false;
    long initialBytes = tableBytes;
    Map<Integer, RowBuffer> orderedSets = new HashMap<>();
    while (true) {
      int index = Math.toIntExact((Long) Objects.requireNonNull(entry[keyCount]));
      if (index >= 0 && aggregates.get(index).function().isOrderedSet()) {
        orderedSets
            .computeIfAbsent(index, _ -> new RowBuffer(context))
            .append(Arrays.copyOfRange(entry, keyCount + 1, entry.length));
      } else if (index >= 0 && !(isDuplicate && aggregates.get(index).distinct())) {
        group.accumulate(index, entry[entry.length - 1]);
      }
      if (!entries.hasNext()) {
        addTableBytes(initialBytes - tableBytes);
        @Nullable Object[] tuple = group.toTuple();
        orderedSets.forEach(
            (i, values) -> {
              tuple[keyCount + i] =
                  OrderedSets.compute(
                      aggregates.get(i).function(),
                      Lists.transform(
                          values, value -> (RowValue) Objects.requireNonNull(value[0])));
              values.clear();
            });
        return Collections.<@Nullable Object[]>singleton(tuple).iterator();
      }
      @Nullable Object[] previous = entry;
      entry = entries.next();
      isDuplicate = order.compare(previous, entry) == 0;
    }
  }

  /** The index -1 records only that the group exists. */
  private void addOverflow(@Nullable Object[] row, int aggregateIndex, @Nullable Object value) {
    boolean isSorted =
        aggregateIndex < 0
            || aggregates.get(aggregateIndex).distinct()
            || aggregates.get(aggregateIndex).function().isOrderedSet();
    @Nullable Object[] entry = Arrays.copyOf(row, keyCount + (isSorted ? 2 : 3));
    entry[keyCount] = (long) aggregateIndex;
    entry[keyCount + 1] = overflowCount++;
    entry[entry.length - 1] = value;
    overflow.add(entry);
  }

  private boolean isFull() {
    // A full table stays full, or a DISTINCT value could enter both the table and the overflow.
    hasBeenFull |= tableBytes > context.getOperatorMemoryBytes();
    return hasBeenFull;
  }

  private void addTableBytes(long byteCount) {
    tableBytes += byteCount;
    context.changeMemory(byteCount);
  }

  private final class Group {
    private final @Nullable Object[] firstRow;
    private final Accumulator[] accumulators = new Accumulator[aggregates.size()];
    private final Map<Integer, Set<@Nullable Object>> distinctValues = new HashMap<>();

    Group(@Nullable Object[] firstRow) {
      this.firstRow = firstRow;
      Arrays.setAll(
          accumulators,
          i -> new Accumulator(aggregates.get(i).function(), aggregates.get(i).slot().type()));
    }

    /** Returns false if the value must be sorted, or would exceed the table's memory limit. */
    boolean tryAdd(int index, Object value) {
      if (aggregates.get(index).function().isOrderedSet()) {
        return false;
      }
      if (aggregates.get(index).distinct()) {
        Set<@Nullable Object> seen = distinctValues.computeIfAbsent(index, _ -> new HashSet<>());
        Object normalized = SqlValues.toHashKey(value);
        if (seen.contains(normalized)) {
          return true;
        }
        if (isFull()) {
          return false;
        }
        seen.add(normalized);
        addTableBytes(SET_ENTRY_BYTES + SqlValues.estimateBytes(value));
      } else if (isFull() && isRetained(aggregates.get(index), value)) {
        return false;
      }
      accumulate(index, value);
      return true;
    }

    /**
     * Short values of min and max are covered by ACCUMULATOR_BYTES, since each replaces another.
     */
    private static boolean isRetained(Grouping.Aggregate aggregate, Object value) {
      return aggregate.function() == AggregateFunction.STRING_AGG
          || aggregate.function() == AggregateFunction.ARRAY_AGG
          || (aggregate.function() != AggregateFunction.COUNT
              && SqlValues.estimateBytes(value) > 2 * ACCUMULATOR_BYTES);
    }

    void accumulate(int index, @Nullable Object value) {
      long previousBytes = accumulators[index].estimateVariableBytes();
      accumulators[index].add(value);
      addTableBytes(accumulators[index].estimateVariableBytes() - previousBytes);
    }

    @Nullable Object[] toTuple() {
      @Nullable Object[] tuple = Arrays.copyOf(firstRow, keyCount + accumulators.length);
      for (int i = 0; i < accumulators.length; i++) {
        tuple[keyCount + i] = accumulators[i].getResult();
      }
      return tuple;
    }
  }
}
