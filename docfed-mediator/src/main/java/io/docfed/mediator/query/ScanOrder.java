package io.docfed.mediator.query;

import io.docfed.mediator.read.Scan;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.HeaderField;
import io.docfed.model.expression.Expression.Identity;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.Order;
import io.docfed.planner.logical.DerivedInput;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.Grouping;
import io.docfed.planner.logical.ItemJoin;
import io.docfed.planner.logical.PlanOptimizer;
import io.docfed.planner.logical.SelectPlan;
import io.docfed.planner.logical.SortKey;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The order in which documents are scanned, and how much of a plan's sort that already achieves.
 *
 * @param sortedKeyCount how many leading sort keys the rows arrive in the order of
 * @param separatesDocuments whether those keys include the identity
 */
record ScanOrder(Order order, int sortedKeyCount, boolean separatesDocuments) {
  static final ScanOrder UNSORTED = new ScanOrder(Order.IDENTITY_DESCENDING, 0, false);

  static ScanOrder choose(SelectPlan plan) {
    List<SortKey> keys = plan.sortKeys();
    DerivedInput input = plan.input();
    if (input != null) {
      boolean keepsInputOrder = keys.equals(List.of(SortKey.of(input.ordinal(), false)));
      boolean startsWithInputOrder =
          !keys.isEmpty()
              && keys.getFirst().descending()
              && isOrderedSlot(keys.getFirst().expression(), plan)
              && plan.groupings().stream().allMatch(grouping -> canStream(grouping, plan));
      return keepsInputOrder || startsWithInputOrder
          ? new ScanOrder(Order.IDENTITY_DESCENDING, 1, false)
          : UNSORTED;
    }
    if (keys.isEmpty()
        || !plan.groupings().stream().allMatch(grouping -> isPerDocument(grouping, plan))) {
      return UNSORTED;
    }
    SortKey first = keys.getFirst();
    Expression firstKey = PlanOptimizer.resolveSlot(first.expression(), plan.groupings());
    if (firstKey instanceof Identity) {
      return new ScanOrder(new Order(null, first.descending()), countItemKeys(plan, 1), true);
    }
    // The reader holds a fixed number of sort values, which bounds its memory only if they are
    // short.
    if (!(firstKey instanceof HeaderField(Field field))
        || field.type().isStoredAsText()
        || (field.mayReadAsNull() && first.nullsFirst() != first.descending())) {
      return UNSORTED;
    }
    Order order = new Order(field, first.descending());
    SortKey second = keys.get(1);
    // The scan orders -0 before 0, although they tie.
    if (field.type().hasStoredEquality()
        && second.descending()
        && PlanOptimizer.resolveSlot(second.expression(), plan.groupings()) instanceof Identity) {
      return new ScanOrder(order, countItemKeys(plan, 2), true);
    }
    // Every tie of the last value must be read, and flags have many.
    return field.type().equals(DataType.BOOLEAN) ? UNSORTED : new ScanOrder(order, 1, false);
  }

  /** Returns whether the rows arrive in the order of the grouping's first key. */
  static boolean canStream(Grouping grouping, SelectPlan plan) {
    return isPerDocument(grouping, plan)
        || (!grouping.keys().isEmpty()
            && isOrderedSlot(grouping.keys().getFirst().slot(), plan)
            && plan.groupings().stream()
                .takeWhile(earlier -> !earlier.equals(grouping))
                .allMatch(earlier -> canStream(earlier, plan)));
  }

  private static boolean isOrderedSlot(Expression key, SelectPlan plan) {
    DerivedInput input = plan.input();
    return input != null
        && input.orderedSlots().contains(PlanOptimizer.resolveSlot(key, plan.groupings()));
  }

  /** Returns whether every group lies within one document. */
  static boolean isPerDocument(Grouping grouping, SelectPlan plan) {
    return !grouping.keys().isEmpty()
        && PlanOptimizer.resolveSlot(grouping.keys().getFirst().slot(), plan.groupings())
            instanceof Identity;
  }

  /** Returns the position of the document that holds the row with a given sort key. */
  Scan.Position getPosition(@Nullable Object[] sortKey) {
    Field field = order.field();
    return new Scan.Position(
        field == null ? null : field.type().toStoredValue(sortKey[0]),
        DocumentId.fromStoredValue(Objects.requireNonNull(sortKey[getDocumentKeyCount() - 1])));
  }

  /** Returns the number of sort keys up to the identity. Only if separatesDocuments. */
  int getDocumentKeyCount() {
    return order.field() == null ? 1 : 2;
  }

  /** Extends a sorted prefix that ends in the identity by the item keys in their stored order. */
  private static int countItemKeys(SelectPlan plan, int prefixLength) {
    int count = prefixLength;
    for (ItemJoin join : plan.joins()) {
      if (count == plan.sortKeys().size()
          || !plan.sortKeys()
              .get(count)
              .equals(SortKey.of(Expressions.getKey(join.variable()), false))) {
        break;
      }
      count++;
    }
    return count;
  }
}
