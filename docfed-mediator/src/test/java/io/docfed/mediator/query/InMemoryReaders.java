package io.docfed.mediator.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import io.docfed.mediator.read.AssembledDocument;
import io.docfed.mediator.read.DocumentReader;
import io.docfed.mediator.read.DocumentReaderFactory;
import io.docfed.mediator.read.HeaderAggregation;
import io.docfed.mediator.read.ItemAggregation;
import io.docfed.mediator.read.PlanStep;
import io.docfed.mediator.read.Projection;
import io.docfed.mediator.read.QueryContext;
import io.docfed.mediator.read.ReaderOptions;
import io.docfed.mediator.read.Scan;
import io.docfed.mediator.read.SubqueryTrace;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.change.Snapshot;
import io.docfed.model.expression.Accumulator;
import io.docfed.model.expression.EvaluationContext;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.ItemField;
import io.docfed.model.expression.ExpressionFormatter;
import io.docfed.model.expression.Interpreter;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.json.JsonSink;
import io.docfed.model.json.JsonValues;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Order;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.planner.logical.Expressions;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/** Reads documents from a list with the interpreter, and records what it was asked for. */
final class InMemoryReaders implements DocumentReaderFactory {
  private final Schema schema;
  private final List<Document> documents;

  /** Each request as text, such as {@code scan amount > 5}. */
  final List<String> requests = new ArrayList<>();

  /** The collections whose source, which has their name, is unreachable. */
  final Set<String> unreachableCollections = new HashSet<>();

  /** The documents that a scan finds and a fetch does not. */
  final Set<DocumentId> removedIds = new HashSet<>();

  /** Whether the call fails that reads a header which its document's fetch did not return. */
  boolean failsHeaderReads;

  /** Maps the number of a scan's matches to its estimate. If null, that is all documents. */
  LongUnaryOperator estimates;

  long scannedDocumentCount;
  long fetchedDocumentCount;
  long itemCount;

  InMemoryReaders(Schema schema, List<Document> documents) {
    this.schema = schema;
    this.documents = documents;
  }

  @Override
  public DocumentReader open(QueryContext context, Snapshot snapshot, ReaderOptions options) {
    return new Reader(context, options);
  }

  private final class Reader implements DocumentReader {
    private final QueryContext context;
    private final ReaderOptions options;
    private final EvaluationContext values;

    Reader(QueryContext context, ReaderOptions options) {
      this.context = context;
      this.options = options;
      this.values = new EvaluationContext(options.parameters(), context.getDeadline());
    }

    @Override
    public Iterator<AssembledDocument> scan(Scan scan) {
      Order order = scan.order();
      Function<Document, Object> getSortValue =
          document -> order.field() == null ? null : document.getHeaderValue(order.field());
      Scan.Position after = scan.after();
      Iterator<Document> matches =
          findMatches("scan", scan.filter())
              .filter(
                  document ->
                      after == null
                          || order.compare(
                                  getSortValue.apply(document),
                                  document.id(),
                                  after.sortValue(),
                                  after.id())
                              > 0)
              .sorted(
                  (left, right) ->
                      order.compare(
                          getSortValue.apply(left),
                          left.id(),
                          getSortValue.apply(right),
                          right.id()))
              .iterator();
      return Iterators.transform(
          matches,
          document -> {
            scannedDocumentCount++;
            return new ProjectedDocument(document, scan.projection(), this);
          });
    }

    @Override
    public Iterator<AssembledDocument> fetch(
        List<DocumentId> ids, Projection projection, Expression matchedFilter) {
      assertThat(ids).doesNotHaveDuplicates();
      fetchedDocumentCount += ids.size();
      return ids.stream()
          .filter(id -> !removedIds.contains(id))
          .flatMap(id -> documents.stream().filter(document -> document.id().equals(id)))
          .<AssembledDocument>map(document -> new ProjectedDocument(document, projection, this))
          .iterator();
    }

    @Override
    public long count(Expression filter) {
      return findMatches("count", filter).count();
    }

    @Override
    public void aggregateHeaders(HeaderAggregation aggregation, ItemAggregation.Sink sink) {
      findMatches("aggregateHeaders", aggregation.filter())
          .map(Document::getHeader)
          .forEach(
              header ->
                  sink.accept(
                      header.project(aggregation.keyFields()),
                      aggregation.aggregates().stream()
                          .map(aggregate -> aggregateRow(aggregate, header))
                          .toArray()));
    }

    private static Object aggregateRow(HeaderAggregation.Aggregate aggregate, Row header) {
      Accumulator accumulator = new Accumulator(aggregate.function(), aggregate.getType());
      Field field = aggregate.field();
      accumulator.add(field == null ? true : field.type().toSqlValue(header.get(field)));
      return accumulator.getResult();
    }

    @Override
    public boolean canAggregateItems(ItemAggregation aggregation) {
      return false;
    }

    @Override
    public void aggregateItems(ItemAggregation aggregation, ItemAggregation.Sink sink) {
      throw new UnsupportedOperationException("canAggregateItems is false");
    }

    @Override
    public boolean canAggregateDocuments(
        Expression filter, Expression.ItemAggregate aggregate, Expression reads) {
      return false;
    }

    @Override
    public List<Object[]> aggregateDocuments(
        Expression filter, List<Expression.ItemAggregate> aggregates, IdList ids) {
      throw new UnsupportedOperationException("canAggregateDocuments is false");
    }

    @Override
    public PlanStep explain(Scan scan) {
      long estimate =
          estimates == null
              ? documents.size()
              : estimates.applyAsLong(
                  documents.stream()
                      .filter(
                          document -> {
                            values.setDocument(document);
                            return Interpreter.isTrue(scan.filter(), values);
                          })
                      .count());
      return new PlanStep("subquery", "all", List.of("memory"), estimate, List.of());
    }

    @Override
    public void recordUnversionedSources(Projection projection) {}

    @Override
    public List<SubqueryTrace> getTrace() {
      return List.of(new SubqueryTrace(1, "memory", "all", 1, 0, scannedDocumentCount, 7, 0));
    }

    private Stream<Document> findMatches(String operation, Expression filter) {
      requests.add(
          operation + " " + ExpressionFormatter.format(filter, schema, options.parameters()));
      Projection projection = Projection.readBy(schema, List.of(filter));
      return documents.stream()
          .filter(document -> matches(new ProjectedDocument(document, projection, null), filter));
    }

    private boolean matches(ProjectedDocument document, Expression filter) {
      values.setDocument(document);
      try {
        return Interpreter.isTrue(filter, values);
      } catch (DocfedException e) {
        if (e.getCode() != ErrorCode.SOURCE_UNREACHABLE) {
          throw e;
        }
        reportUnreachable(e);
        return false;
      }
    }

    private void reportUnreachable(DocfedException failure) {
      if (!options.allowPartial()) {
        throw failure;
      }
      context.recordUnreachable(failure.getUnreachableSources());
    }
  }

  /** Holds nothing but the projection, so that a query that reads more than it asked for fails. */
  private final class ProjectedDocument implements AssembledDocument {
    private final DocumentId id;
    private final Row header;
    private final Projection projection;
    private final Map<Fragment, List<Row>> itemsByCollection = new HashMap<>();

    /** The reader is null while a filter is evaluated. */
    ProjectedDocument(Document document, Projection projection, Reader reader) {
      this.id = document.id();
      this.header = document.getHeader();
      this.projection = projection;
      for (Projection.Items items : projection.collections()) {
        Stream<Row> rows = document.getItems(items.collection()).stream();
        if (reader != null) {
          rows =
              rows.filter(item -> matchesHint(items, item, reader.options)).peek(_ -> itemCount++);
          if (unreachableCollections.contains(items.collection().name())) {
            reader.reportUnreachable(createUnreachableError(items.collection()));
          }
        }
        itemsByCollection.put(
            items.collection(), rows.map(item -> item.project(items.fields())).toList());
      }
    }

    @Override
    public DocumentId id() {
      return id;
    }

    @Override
    public Object getHeaderValue(Field field) {
      assertThat(projection.headerFields()).contains(field);
      if (failsHeaderReads) {
        throw createUnreachableError(schema.getHeader());
      }
      return header.get(field);
    }

    @Override
    public Iterable<Row> getItems(Fragment collection) {
      if (!getMissingSources(collection).isEmpty()) {
        throw createUnreachableError(collection);
      }
      return Iterables.limit(
          itemsByCollection.get(collection), getProjected(collection).maxItems());
    }

    @Override
    public Scan.Position getPosition() {
      throw new UnsupportedOperationException("cursors are built from sort keys");
    }

    @Override
    public List<String> getMissingSources(Fragment fragment) {
      return unreachableCollections.contains(fragment.name())
          ? List.of(fragment.name())
          : List.of();
    }

    @Override
    public long getItemCount(Fragment collection) {
      return itemsByCollection.get(collection).size();
    }

    @Override
    public void writeDocument(JsonSink sink, boolean numbersAsStrings) {
      writeText(sink, "{\"id\":" + id);
      writeFields(sink, header, projection.headerFields(), ",");
      for (Projection.Items items : projection.collections()) {
        writeText(sink, ",\"" + items.collection() + "\":");
        writeCollection(items.collection(), sink, numbersAsStrings);
      }
      writeText(sink, "}");
    }

    @Override
    public void writeCollection(Fragment collection, JsonSink sink, boolean numbersAsStrings) {
      writeText(sink, "[");
      String opening = "{";
      for (Row item : getItems(collection)) {
        writeFields(sink, item, getProjected(collection).fields(), opening);
        writeText(sink, "}");
        opening = ",{";
      }
      writeText(sink, "]");
    }

    private Projection.Items getProjected(Fragment collection) {
      return projection.collections().stream()
          .filter(items -> items.collection().equals(collection))
          .findFirst()
          .orElseThrow();
    }
  }

  private static boolean matchesHint(Projection.Items items, Row item, ReaderOptions options) {
    EvaluationContext values = new EvaluationContext(options.parameters());
    Expressions.transform(
        items.filterHint(),
        node -> {
          if (node instanceof ItemField field) {
            values.setItem(field.variable(), item);
          }
          return node;
        });
    return Interpreter.isTrue(items.filterHint(), values);
  }

  private static DocfedException createUnreachableError(Fragment collection) {
    return DocfedException.createSourceUnreachable(List.of(collection.name()), "stopped");
  }

  private static void writeFields(JsonSink sink, Row row, List<Field> fields, String opening) {
    for (Field field : fields) {
      writeText(sink, (field.equals(fields.getFirst()) ? opening : ",") + "\"" + field + "\":");
      JsonValues.writeStoredValue(sink.getBuffer(), field.type(), row.get(field), false);
    }
  }

  private static void writeText(JsonSink sink, String text) {
    sink.getBuffer().writeBytes(text.getBytes(StandardCharsets.UTF_8));
  }
}
