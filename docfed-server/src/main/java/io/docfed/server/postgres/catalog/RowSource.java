package io.docfed.server.postgres.catalog;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A table or join in FROM, which nested loops scan by setting the rows of its {@link Binding}s. */
abstract class RowSource {
  final List<Binding> bindings;
  private final List<Operand> filters = new ArrayList<>();

  private RowSource(List<Binding> bindings) {
    this.bindings = bindings;
  }

  /** Computes the rows that do not depend on other tables. Returns false if there can be none. */
  abstract boolean open();

  abstract void scanUnfiltered(Runnable consumer);

  /** Adds a condition where it is first decidable, so that no cross product is enumerated. */
  void addFilter(Operand condition, List<Binding> references) {
    filters.add(condition);
  }

  /** Calls the consumer for each row. {@link #open} must have returned true. */
  final void scan(Runnable consumer) {
    scanUnfiltered(
        () -> {
          for (Operand filter : filters) {
            if (!filter.isTrue()) {
              return;
            }
          }
          consumer.run();
        });
  }

  /** A table. A lateral one is computed again for each row of the tables before it. */
  static final class Scan extends RowSource {
    private final Compilation compilation;
    private final Relation relation;
    private final boolean isLateral;
    private List<List<@Nullable Object>> rows = List.of();

    Scan(Compilation compilation, String alias, Relation relation, boolean isLateral) {
      super(List.of(new Binding(alias, relation.columns())));
      this.compilation = compilation;
      this.relation = relation;
      this.isLateral = isLateral;
    }

    @Override
    boolean open() {
      compilation.countSteps(1);
      rows = isLateral ? List.of() : relation.rows().get();
      return isLateral || !rows.isEmpty();
    }

    @Override
    void scanUnfiltered(Runnable consumer) {
      for (List<@Nullable Object> row : isLateral ? relation.rows().get() : rows) {
        compilation.countSteps(1);
        bindings.getFirst().row = row;
        consumer.run();
      }
    }
  }

  /** An inner join, or a left join if it has an outer join condition. */
  static final class Join extends RowSource {
    private final RowSource left;
    private final RowSource right;
    private final @Nullable Operand outerJoinCondition;
    private boolean hasRightRows;
    private boolean hasMatch;

    Join(RowSource left, RowSource right, @Nullable Operand outerJoinCondition) {
      super(Stream.concat(left.bindings.stream(), right.bindings.stream()).toList());
      this.left = left;
      this.right = right;
      this.outerJoinCondition = outerJoinCondition;
    }

    @Override
    void addFilter(Operand condition, List<Binding> references) {
      if (Collections.disjoint(references, right.bindings)) {
        left.addFilter(condition, references);
      } else if (outerJoinCondition == null && Collections.disjoint(references, left.bindings)) {
        right.addFilter(condition, references);
      } else {
        super.addFilter(condition, references);
      }
    }

    @Override
    boolean open() {
      if (!left.open()) {
        return false;
      }
      hasRightRows = right.open();
      return hasRightRows || outerJoinCondition != null;
    }

    @Override
    void scanUnfiltered(Runnable consumer) {
      left.scan(() -> scanRight(consumer));
    }

    private void scanRight(Runnable consumer) {
      hasMatch = false;
      if (hasRightRows) {
        right.scan(
            () -> {
              if (outerJoinCondition == null || outerJoinCondition.isTrue()) {
                hasMatch = true;
                consumer.run();
              }
            });
      }
      if (!hasMatch && outerJoinCondition != null) {
        right.bindings.forEach(binding -> binding.row = null);
        consumer.run();
      }
    }
  }
}
