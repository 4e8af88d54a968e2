package io.docfed.mediator.query;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.docfed.mediator.read.DocumentReader;
import io.docfed.mediator.read.Projection;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.SqlValueCodec;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.DataType;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.SelectPlan;
import io.docfed.planner.logical.SortKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The documents of the next pages, in the order of one read. An owner who changes the sort key of a
 * read-only document would move it across a cursor that held only the last key.
 *
 * @param hasMore whether rows follow those of the ids
 */
record PlannedOrder(List<DocumentId> ids, boolean hasMore) {
  /** These limits bound the cost of the read, and the size of a cursor. */
  static final int MAX_ID_COUNT = 10_000;

  private static final int MAX_TEXT_LENGTH = 128 << 10;

  /** An order, and the sort key of its last document. */
  record Planned(PlannedOrder order, @Nullable Object[] lastSortKey) {}

  /**
   * Returns the index of the identity among the sort keys, if each row is one document and its
   * position depends on a read-only source. Otherwise returns -1.
   */
  static int findIdentityKey(PreparedQuery query, DocumentReader reader) {
    SelectPlan plan = query.plan();
    Expression filter = plan.filter();
    if (filter == null || !plan.joins().isEmpty() || !plan.groupings().isEmpty()) {
      return -1;
    }
    List<Expression> keys = Lists.transform(plan.sortKeys(), SortKey::expression);
    int index = Iterables.indexOf(keys, Expression.Identity.class::isInstance);
    return index > 0
            && !reader
                .findReadOnlySources(
                    filter,
                    Projection.readBy(query.getAccess().getSchema(), keys.subList(0, index)))
                .isEmpty()
        ? index
        : -1;
  }

  /** Returns the query whose tuples are only the sort keys. */
  static PreparedQuery selectSortKeys(PreparedQuery query) {
    SelectPlan plan = query.plan();
    return query.withPlan(
        new SelectPlan(
            plan.filter(),
            null,
            List.of(),
            List.of(),
            plan.sortKeys(),
            List.of(),
            false,
            null,
            plan.limit(),
            plan.offset()),
        Integer.MAX_VALUE);
  }

  /**
   * Takes the first of the sorted keys, and returns null if there is none.
   *
   * @param remainingCount how many rows the query's limit still allows
   */
  static @Nullable Planned collect(
      Iterator<@Nullable Object[]> sortKeys, int identityIndex, long remainingCount) {
    List<DocumentId> ids = new ArrayList<>();
    @Nullable Object[] last = null;
    long textLength = 0;
    while (ids.size() < Math.min(remainingCount, MAX_ID_COUNT)
        && textLength < MAX_TEXT_LENGTH
        && sortKeys.hasNext()) {
      last = sortKeys.next();
      Object id = Objects.requireNonNull(last[identityIndex]);
      ids.add(DocumentId.fromStoredValue(id));
      textLength += id instanceof String text ? text.length() : 0;
    }
    return last == null
        ? null
        : new Planned(
            new PlannedOrder(ids, ids.size() < remainingCount && sortKeys.hasNext()), last);
  }

  /** Returns the query of the next page's documents. */
  PreparedQuery restrict(PreparedQuery query, long pageSize) {
    SelectPlan plan = query.plan();
    DataType type = query.getAccess().getSchema().identityType();
    Expression hasId =
        new Expression.InList(
            new Expression.Identity(type),
            ids.stream()
                .limit(pageSize)
                .<Expression>map(id -> new Expression.Literal(id.getStoredValue(), type))
                .toList());
    Expression none = Expressions.createNull(DataType.BIGINT);
    return query.withPlan(
        new SelectPlan(
            Expressions.and(Objects.requireNonNull(plan.filter()), hasId),
            null,
            List.of(),
            List.of(),
            plan.sortKeys(),
            plan.columns(),
            plan.wholeDocuments(),
            plan.documentId(),
            none,
            none),
        Integer.MAX_VALUE);
  }

  /** Returns what follows the next page, or null if that has all the ids. */
  @Nullable PlannedOrder skipPage(long pageSize) {
    return ids.size() <= pageSize
        ? null
        : new PlannedOrder(ids.subList((int) pageSize, ids.size()), hasMore);
  }

  void write(ByteWriter output) {
    SqlValueCodec.writeAll(output, ids.stream().map(DocumentId::getStoredValue).toArray());
    output.writeBoolean(hasMore);
  }

  static PlannedOrder read(ByteReader input) {
    return new PlannedOrder(
        Arrays.stream(SqlValueCodec.readAll(input))
            .map(id -> DocumentId.fromStoredValue(Objects.requireNonNull(id)))
            .toList(),
        input.readBoolean());
  }
}
