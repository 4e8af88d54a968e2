package io.docfed.model.expression;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.value.Row;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One document's items, sorted by the values that a condition compares with outer items, so that a
 * self-join or a correlated subquery need not read all of them for each row.
 */
final class ItemIndex {
  private static final int SCANS_BEFORE_BUILD = 3;
  private static final int ENTRY_BYTES = 32;
  private static final int WORK_PER_COMPARISON = 32;

  /** The comparison {@code key operator probe}, in which only the key reads the indexed item. */
  private record Term(
      Expression key, ComparisonOperator operator, boolean isMirrored, Expression probe) {
    boolean permitsOrder(int order) {
      return operator.test(isMirrored ? -order : order);
    }
  }

  private record Entry(int ordinal, Row item, @Nullable Object[] keys) {}

  private final EvaluationContext context;
  private final Variable variable;

  /** The conjuncts that read no outer item. */
  private final List<Expression> filters = new ArrayList<>();

  /** The equalities, one for each key, and then the bounds of at most one last key. */
  private final List<Term> terms = new ArrayList<>();

  private final List<Expression> keys = new ArrayList<>();
  private final int[] parameterIndexes;
  private final @Nullable Object[] arguments;
  private List<Entry> entries = List.of();
  private @Nullable List<Entry> sortedEntries;
  private long scanCount;
  private long heldBytes;

  ItemIndex(EvaluationContext context, Variable variable, Expression condition) {
    this.context = context;
    this.variable = variable;
    List<Term> bounds = new ArrayList<>();
    addConjunct(condition, bounds);
    terms.forEach(term -> keys.add(term.key()));
    if (!bounds.isEmpty()) {
      keys.add(bounds.getFirst().key());
      bounds.stream().filter(bound -> bound.key().equals(keys.getLast())).forEach(terms::add);
    }
    Set<Integer> indexes = new TreeSet<>();
    for (Expression node : Iterables.concat(filters, keys)) {
      var _ = EvaluationContext.collectParameters(node, List.of(variable), indexes);
    }
    parameterIndexes = Ints.toArray(indexes);
    arguments = context.getParameters(parameterIndexes);
  }

  private void addConjunct(Expression node, List<Term> bounds) {
    if (node instanceof Expression.And) {
      node.children().forEach(child -> addConjunct(child, bounds));
    } else if (readsNoOuterItem(node)) {
      filters.add(node);
    } else if (node
        instanceof
        Expression.Comparison(ComparisonOperator operator, Expression left, Expression right)) {
      Term term =
          readsNoOuterItem(left)
              ? new Term(left, operator, false, right)
              : new Term(right, operator, true, left);
      if (readsNoOuterItem(term.key()) && !readsIndexedItem(term.probe())) {
        if (operator == ComparisonOperator.EQUAL) {
          terms.add(term);
        } else if (term.permitsOrder(-1) != term.permitsOrder(1)) {
          bounds.add(term);
        }
      }
    }
  }

  private boolean readsNoOuterItem(Expression node) {
    return EvaluationContext.collectParameters(node, List.of(variable), new TreeSet<>());
  }

  private boolean readsIndexedItem(Expression node) {
    return node instanceof Expression.ItemField field
        ? field.variable().equals(variable)
        : node.children().stream().anyMatch(this::readsIndexedItem);
  }

  /** Returns whether the index is of this variable, and of the parameters' current values. */
  boolean isValidFor(Variable sought) {
    return variable.equals(sought)
        && Arrays.equals(arguments, context.getParameters(parameterIndexes));
  }

  /**
   * Returns a superset of the matches for the current outer items, or null if the caller must read
   * all items.
   */
  @Nullable List<Row> findCandidates(boolean needsKeyOrder) {
    try {
      if (scanCount++ == SCANS_BEFORE_BUILD
          && !(terms.isEmpty() && filters.stream().allMatch(Expression.TRUE::equals))) {
        buildEntries();
      }
      return sortedEntries == null
          ? null
          : Lists.transform(searchEntries(sortedEntries, needsKeyOrder), Entry::item);
    } catch (DocfedException e) {
      if (e.getCode() == ErrorCode.TIMEOUT) {
        throw e;
      }
      // A scan needs no memory, and meets an error or an unknown value only where the condition
      // depends on it.
      if (sortedEntries == null) {
        releaseEntries();
      }
      return null;
    }
  }

  private void buildEntries() {
    List<Entry> built = new ArrayList<>();
    for (Row item : context.getDocument().getItems(variable.collection())) {
      context.setItem(variable, item);
      if (filters.stream().allMatch(filter -> Interpreter.isTrue(filter, context))) {
        @Nullable Object[] values = evaluateAll(keys);
        if (!Arrays.asList(values).contains(null)) {
          long byteCount =
              ENTRY_BYTES + item.estimateBytes() + SqlValues.estimateTupleBytes(values);
          heldBytes += byteCount;
          context.getMeter().changeMemory(byteCount);
          built.add(new Entry(built.size(), item, values));
        }
      }
    }
    List<Entry> sorted = new ArrayList<>(built);
    sorted.sort(
        (left, right) -> {
          context.getMeter().addWork(WORK_PER_COMPARISON);
          return Arrays.compare(left.keys(), right.keys(), SqlValues::compare);
        });
    entries = built;
    sortedEntries = sorted;
  }

  private @Nullable Object[] evaluateAll(List<Expression> nodes) {
    @Nullable Object[] values = new Object[nodes.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = Interpreter.evaluate(nodes.get(i), context);
    }
    return values;
  }

  private List<Entry> searchEntries(List<Entry> sorted, boolean needsKeyOrder) {
    @Nullable Object[] probes = evaluateAll(Lists.transform(terms, Term::probe));
    if (sorted.isEmpty() || Arrays.asList(probes).contains(null)) {
      return List.of();
    }
    List<Entry> range =
        sorted.subList(countEntriesBelow(sorted, probes, 0), countEntriesBelow(sorted, probes, 1));
    if (!needsKeyOrder) {
      return range;
    }
    if (range.size() > sorted.size() / 2) {
      return entries;
    }
    context.getMeter().addWork((long) WORK_PER_COMPARISON * range.size());
    return range.stream().sorted(Comparator.comparingInt(Entry::ordinal)).toList();
  }

  private int countEntriesBelow(List<Entry> sorted, @Nullable Object[] probes, int order) {
    int low = 0;
    int high = sorted.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (compareWithRange(sorted.get(middle), probes) < order) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns -1, 0 or 1 for an entry before, among or after the candidates. */
  private int compareWithRange(Entry entry, @Nullable Object[] probes) {
    int result = 0;
    for (int i = 0; i < probes.length; i++) {
      Object key = entry.keys()[Math.min(i, keys.size() - 1)];
      int order = Integer.signum(SqlValues.compare(key, probes[i]));
      boolean isEquality = terms.get(i).operator() == ComparisonOperator.EQUAL;
      // Several exact numbers can equal one floating-point number, and their later keys are not in
      // order.
      if (isEquality && (order != 0 || (isFloatingPoint(probes[i]) && !isFloatingPoint(key)))) {
        return order;
      }
      if (!terms.get(i).permitsOrder(order) && result >= 0) {
        result = terms.get(i).permitsOrder(1) ? -1 : 1;
      }
    }
    return result;
  }

  private static boolean isFloatingPoint(@Nullable Object value) {
    return value != null && FloatingPoint.isInstance(value);
  }

  void releaseEntries() {
    context.release(heldBytes);
    heldBytes = 0;
    entries = List.of();
    sortedEntries = null;
  }
}
