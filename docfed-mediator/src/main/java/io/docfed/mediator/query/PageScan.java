package io.docfed.mediator.query;

import com.google.common.collect.Iterators;
import com.google.common.math.LongMath;
import io.docfed.mediator.read.AssembledDocument;
import io.docfed.mediator.read.DocumentReader;
import io.docfed.mediator.read.Projection;
import io.docfed.mediator.read.Scan;
import io.docfed.model.expression.ComparisonOperator;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Comparison;
import io.docfed.model.expression.Expression.HeaderField;
import io.docfed.model.expression.Expression.Literal;
import io.docfed.model.expression.Variable;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.Order;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.SelectPlan;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Reads the documents of one page, from where the previous page ended. */
final class PageScan {
  private final PreparedQuery query;
  private final SelectPlan plan;
  private final ScanOrder scanOrder;
  private final @Nullable Object @Nullable [] resumeKey;
  private final DocumentReader reader;
  private final @Nullable RetainedDocuments retainedDocuments;

  /** The resumeKey is the previous page's last sort key, if the page continues after it. */
  PageScan(
      PreparedQuery query,
      ScanOrder scanOrder,
      @Nullable Object @Nullable [] resumeKey,
      DocumentReader reader,
      @Nullable RetainedDocuments retainedDocuments) {
    this.query = query;
    plan = query.plan();
    this.scanOrder = scanOrder;
    this.resumeKey = resumeKey;
    this.reader = reader;
    this.retainedDocuments = retainedDocuments;
  }

  /**
   * Returns the scan of the documents that match the filter and may hold the next rowCount rows.
   */
  Scan createScan(Expression documentFilter, long rowCount, Projection projection) {
    Expression filter = documentFilter;
    Scan.Position after = null;
    Field field = scanOrder.order().field();
    if (resumeKey != null && scanOrder.separatesDocuments()) {
      after = scanOrder.getPosition(resumeKey);
    } else if (resumeKey != null && field != null && !field.mayReadAsNull()) {
      ComparisonOperator operator =
          scanOrder.order().descending()
              ? ComparisonOperator.LESS_OR_EQUAL
              : ComparisonOperator.GREATER_OR_EQUAL;
      filter =
          Expressions.and(
              filter,
              new Comparison(
                  operator, new HeaderField(field), new Literal(resumeKey[0], field.type())));
    }
    // A sort or grouping reads one document beyond the last that it needs.
    long documentCount =
        scanOrder.sortedKeyCount() == 0
            ? Long.MAX_VALUE
            : (scanOrder.sortedKeyCount() < plan.sortKeys().size() || !plan.groupings().isEmpty())
                ? LongMath.saturatedAdd(rowCount, rowCount / 4 + 2)
                : rowCount;
    return new Scan(filter, scanOrder.order(), after, documentCount, projection, retainedDocuments);
  }

  Iterator<AssembledDocument> scanDocuments(Scan scan) {
    if (resumeKey == null
        || scan.after() == null
        || plan.sortKeys().size() == scanOrder.getDocumentKeyCount()) {
      return reader.scan(scan);
    }
    // The previous page may have ended within a document, whose remaining rows come first.
    Projection remainder = skipReturnedItems(scan.projection(), resumeKey);
    Iterator<AssembledDocument> interrupted =
        reader.scan(
            new Scan(
                Expressions.and(scan.filter(), createIdFilter(scan.after().id())),
                Order.IDENTITY_DESCENDING,
                null,
                1,
                remainder,
                retainedDocuments));
    return Iterators.concat(
        interrupted,
        Iterators.concat(Iterators.transform(Iterators.singletonIterator(scan), reader::scan)));
  }

  private Expression createIdFilter(DocumentId id) {
    DataType type = query.getAccess().getSchema().identityType();
    return new Comparison(
        ComparisonOperator.EQUAL,
        new Expression.Identity(type),
        new Literal(id.getStoredValue(), type));
  }

  /** Keeps the pages within one huge document from each fetching all items before them. */
  private Projection skipReturnedItems(Projection projection, @Nullable Object[] lastKey) {
    int keyIndex = scanOrder.getDocumentKeyCount();
    if (scanOrder.sortedKeyCount() == keyIndex || lastKey[keyIndex] == null) {
      return projection;
    }
    Variable variable = plan.joins().getFirst().variable();
    Expression key = Expressions.getKey(variable);
    Expression notReturned =
        new Comparison(
            ComparisonOperator.GREATER_OR_EQUAL, key, new Literal(lastKey[keyIndex], key.type()));
    return new Projection(
        projection.headerFields(),
        projection.collections().stream()
            .map(
                items ->
                    items.collection().equals(variable.collection()) && query.isOnlyReader(variable)
                        ? new Projection.Items(
                            items.collection(),
                            items.fields(),
                            Expressions.and(items.filterHint(), notReturned),
                            items.maxItems())
                        : items)
            .toList());
  }
}
