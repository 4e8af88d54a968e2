package io.docfed.mediator.fetch;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import io.docfed.mediator.read.AssembledDocument;
import io.docfed.mediator.read.Scan;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.DocumentId;
import io.docfed.model.json.JsonSink;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.value.Row;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A document whose rows are decoded, or written as JSON, only when they are read. */
public final class FetchedDocument implements AssembledDocument {
  private static final Row EMPTY_ROW = new Row(new Object[0]);

  private final Scan.Position position;
  private final List<FetchedParts> allParts;
  private final FetchedParts parts;
  private final @Nullable Row[] headerRows;

  /** Takes the parts of each of the assembler's projections. */
  FetchedDocument(Scan.Position position, List<FetchedParts> allParts) {
    this.position = position;
    this.allParts = allParts;
    parts = allParts.getFirst();
    headerRows = new Row[parts.plan().parts().size()];
  }

  @Override
  public DocumentId id() {
    return position.id();
  }

  /** Returns the same state of this document, in the assembler's projection with the index. */
  public FetchedDocument getCompanion(int projectionIndex) {
    return projectionIndex == 0
        ? this
        : new FetchedDocument(position, List.of(allParts.get(projectionIndex)));
  }

  FetchedParts getParts() {
    return parts;
  }

  /** Returns false if the root of the header was fetched, and no source returned it. */
  boolean mayExist() {
    for (FetchedParts own : allParts) {
      if (own.plan().readsRoot() && own.getBlocks(own.plan().parts().getFirst()).isEmpty()) {
        return false;
      }
    }
    return true;
  }

  void checkSingleHeader() {
    allParts.forEach(FetchedParts::checkSingleHeader);
  }

  /** The results have no companions. */
  List<FetchedDocument> splitByHeader() {
    return parts.splitByHeader().stream()
        .map(split -> new FetchedDocument(position, List.of(split)))
        .toList();
  }

  @Override
  public Scan.Position getPosition() {
    return position;
  }

  @Override
  public @Nullable Object getHeaderValue(Field field) {
    FetchPlan.Part part = getPart(field);
    Row row = headerRows[part.index()];
    if (row == null) {
      checkKnown(part);
      Iterator<Row> rows = parts.iterateRows(part, 1);
      row = rows.hasNext() ? rows.next() : EMPTY_ROW;
      headerRows[part.index()] = row;
    }
    return row.get(field);
  }

  /** Returns a header row in which only the given projected fields are set. */
  public Row getHeaderRow(List<Field> fields) {
    @Nullable Object[] values =
        new Object[parts.getRunner().getFederation().getSchema().getHeader().rowWidth()];
    fields.forEach(field -> values[field.index()] = getHeaderValue(field));
    return new Row(values);
  }

  @Override
  public Iterable<Row> getItems(Fragment collection) {
    FetchPlan.Part part = getPart(collection.getKeyField());
    int maxItems = part.maxItems();
    if (parts.getMissingSources(part).isEmpty()) {
      return () -> parts.iterateRows(part, maxItems);
    }
    return () ->
        Iterators.concat(
            parts.iterateRows(part, maxItems),
            new AbstractIterator<Row>() {
              @Override
              protected Row computeNext() {
                throw SubqueryRunner.createUnreachableException(parts.getMissingSources(part));
              }
            });
  }

  @Override
  public List<String> getMissingSources(Fragment fragment) {
    return parts.isComplete()
        ? List.of()
        : parts.plan().parts().stream()
            .filter(part -> part.getFragment().equals(fragment))
            .flatMap(part -> parts.getMissingSources(part).stream())
            .map(Source::name)
            .distinct()
            .sorted()
            .toList();
  }

  @Override
  public long getItemCount(Fragment collection) {
    FetchPlan.Part part = getPart(collection.getKeyField());
    checkKnown(part);
    return parts.countRows(part);
  }

  @Override
  public void writeDocument(JsonSink sink, boolean numbersAsStrings) {
    parts.plan().writer().writeDocument(id(), parts, sink, numbersAsStrings);
  }

  @Override
  public void writeCollection(Fragment collection, JsonSink sink, boolean numbersAsStrings) {
    parts
        .plan()
        .writer()
        .writeCollection(parts, getPart(collection.getKeyField()), sink, numbersAsStrings);
  }

  private FetchPlan.Part getPart(Field field) {
    return parts.plan().getPart(parts.getRunner().getFederation().getGroup(field));
  }

  private void checkKnown(FetchPlan.Part part) {
    if (!parts.getMissingSources(part).isEmpty()) {
      throw SubqueryRunner.createUnreachableException(parts.getMissingSources(part));
    }
  }
}
