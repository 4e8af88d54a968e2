package io.docfed.mediator.query;

import io.docfed.model.expression.Expression;
import io.docfed.model.expression.SqlValueCodec;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.DataType;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.SelectPlan;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rows of the next pages, in the order of one read. An owner who changes a read-only sort key
 * would move its row across a cursor that held only the last key.
 *
 * @param keys see {@link RowKeys}
 * @param hasMore whether rows follow those of the keys
 */
record PlannedOrder(List<@Nullable Object[]> keys, boolean hasMore) {
  /** These limits bound the cost of the read, and the size of a cursor. */
  static final int MAX_ROW_COUNT = 10_000;

  private static final int MAX_BYTES = 256 << 10;

  /** An order, and the sort key of its last row. */
  record Planned(PlannedOrder order, @Nullable Object[] lastSortKey) {}

  /** Returns the query whose tuples are only the sort keys. */
  static PreparedQuery selectSortKeys(PreparedQuery query) {
    return query.withPlan(query.plan().withColumns(List.of()), Integer.MAX_VALUE);
  }

  /**
   * Takes the first of the sorted keys, and returns null if there is none.
   *
   * @param remainingCount how many rows the query's limit still allows
   * @param checksum receives the rows that are taken
   */
  static @Nullable Planned collect(
      Iterator<@Nullable Object[]> sortKeys,
      RowKeys rowKeys,
      long remainingCount,
      RowChecksum checksum) {
    List<@Nullable Object[]> keys = new ArrayList<>();
    @Nullable Object[] last = null;
    ByteWriter encodedKeys = new ByteWriter();
    while (keys.size() < Math.min(remainingCount, MAX_ROW_COUNT)
        && encodedKeys.size() < MAX_BYTES
        && sortKeys.hasNext()) {
      last = sortKeys.next();
      checksum.addRow(last);
      keys.add(rowKeys.extractKey(last));
      SqlValueCodec.writeAll(encodedKeys, keys.getLast());
    }
    return last == null
        ? null
        : new Planned(
            new PlannedOrder(keys, keys.size() < remainingCount && sortKeys.hasNext()), last);
  }

  /** Returns the pipeline of the next page's rows. */
  Pipeline createPipeline(
      PreparedQuery query,
      RowKeys rowKeys,
      QueryRequest request,
      Pipeline.Environment environment) {
    Set<@Nullable Object[]> pageKeys = rowKeys.createSet();
    pageKeys.addAll(keys.subList(0, (int) Math.min(keys.size(), request.pageSize())));
    Pipeline pipeline =
        new Pipeline(
            restrict(query, pageKeys, rowKeys.getIdentityIndex()), request, null, environment);
    pipeline.restrictRows(tuple -> pageKeys.contains(rowKeys.extractKey(tuple)));
    return pipeline;
  }

  /** Removes the limit and the offset, and reads only the documents that the keys name, if any. */
  private static PreparedQuery restrict(
      PreparedQuery query, Set<@Nullable Object[]> pageKeys, int identityIndex) {
    SelectPlan plan = query.plan();
    Expression filter = plan.filter();
    if (filter != null && identityIndex >= 0) {
      DataType type = query.getAccess().getSchema().identityType();
      List<Expression> ids =
          pageKeys.stream()
              .<Expression>map(key -> new Expression.Literal(key[identityIndex], type))
              .distinct()
              .toList();
      filter = Expressions.and(filter, new Expression.InList(new Expression.Identity(type), ids));
    }
    Expression none = Expressions.createNull(DataType.BIGINT);
    return query.withPlan(
        new SelectPlan(
            filter,
            plan.input(),
            plan.joins(),
            plan.groupings(),
            plan.sortKeys(),
            plan.columns(),
            plan.wholeDocuments(),
            plan.documentId(),
            none,
            none),
        Integer.MAX_VALUE);
  }

  /** Returns what follows the next page, or null if that has all the keys. */
  @Nullable PlannedOrder skipPage(long pageSize) {
    return keys.size() <= pageSize
        ? null
        : new PlannedOrder(keys.subList((int) pageSize, keys.size()), hasMore);
  }

  void write(ByteWriter output) {
    output.writeVarLong(keys.size());
    keys.forEach(key -> SqlValueCodec.writeAll(output, key));
    output.writeBoolean(hasMore);
  }

  static PlannedOrder read(ByteReader input) {
    List<@Nullable Object[]> keys = new ArrayList<>();
    for (int count = input.readVarInt(); count > 0; count--) {
      keys.add(SqlValueCodec.readAll(input));
    }
    return new PlannedOrder(keys, input.readBoolean());
  }
}
