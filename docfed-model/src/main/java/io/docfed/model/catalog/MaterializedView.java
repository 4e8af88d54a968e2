package io.docfed.model.catalog;

import com.google.common.hash.Hashing;
import io.docfed.model.io.Codecs;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Atom;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The definition of a materialized view: a copy of some fields of some documents, stored as one
 * derived source.
 *
 * @param schema the global schema, with the fields of the expressions and their aggregates appended
 *     to the header. Every global field keeps its index, and some unused positions follow those
 * @param source what a slice stores and indexes, over {@code schema}. Its header has {@code
 *     _version} and the fields that partition the header, and each collection has its key
 * @param filter the view holds every document with a row that matches this atom, or all documents
 *     if it is null. It may hold others too, since a search evaluates the filter again
 * @param aggregates the distinct aggregates of the expressions
 * @param excludedPartitions the partitions of the header whose documents may not be copied. The
 *     view never covers them
 */
public record MaterializedView(
    String name,
    Schema schema,
    Source source,
    @Nullable Atom filter,
    List<StoredAggregate> aggregates,
    List<StoredExpression> expressions,
    List<Source> excludedPartitions,
    Placement placement,
    ViewContent content) {

  /** A slice's store has positions between those of commits, for writes that belong to none. */
  public static final int POSITIONS_PER_COMMIT = 1024;

  /** Where the slices of a view are kept. */
  public enum Placement {
    /** On view nodes if the cluster has some, and otherwise in every mediator. */
    AUTO,
    MEDIATORS
  }

  /** Returns whether the view stores the field, which is global or derived. */
  public boolean holds(Field field) {
    FragmentView view = source.findView(schema.getFragment(field.fragmentIndex()));
    return view != null && view.fields().contains(field);
  }

  /** Returns the stored fields of a fragment that the global schema has too, in schema order. */
  public List<Field> listCopiedFields(Fragment fragment) {
    FragmentView view = source.findView(fragment);
    return view == null
        ? List.of()
        : view.fields().stream().filter(field -> !isDerived(field)).toList();
  }

  /** Returns whether the field stores an expression or an aggregate. */
  public boolean isDerived(Field field) {
    return !aggregates.isEmpty()
        && field.isHeaderField()
        && field.index() >= aggregates.getFirst().countField().index();
  }

  /** Returns the value of each of {@link #aggregates} in a stored header. */
  public List<StoredAggregate.Value> readAggregates(Row storedHeader) {
    return aggregates.stream().map(aggregate -> aggregate.readValue(storedHeader)).toList();
  }

  /**
   * Returns the header row to store.
   *
   * @param header a row with at least the copied fields. Its other fields are ignored
   * @param values the value of each of {@link #aggregates}
   */
  public Row createStoredHeader(Row header, List<StoredAggregate.Value> values) {
    @Nullable Object[] stored = new Object[schema.getHeader().rowWidth()];
    for (Field field : source.views().getFirst().fields()) {
      if (!isDerived(field)) {
        stored[field.index()] = header.get(field);
      }
    }
    for (int i = 0; i < aggregates.size(); i++) {
      aggregates.get(i).writeValue(values.get(i), stored);
    }
    for (StoredExpression expression : expressions) {
      stored[expression.field().index()] = expression.evaluate(aggregates, values);
    }
    return new Row(stored);
  }

  /** Returns what a slice stores of a whole document, without testing the filter. */
  public Document createStoredDocument(Document document) {
    List<List<Row>> rows = new ArrayList<>(source.select(document).rowsByFragment());
    List<StoredAggregate.Value> values =
        aggregates.stream()
            .map(aggregate -> aggregate.compute(document.getRows(aggregate.items().fragment())))
            .toList();
    rows.set(Schema.HEADER_INDEX, List.of(createStoredHeader(document.getHeader(), values)));
    return new Document(document.id(), rows);
  }

  /** Returns a hash that differs between two definitions unless they store the same rows alike. */
  public long hashContent() {
    return Hashing.farmHashFingerprint64().hashBytes(Codecs.encode(content::write)).asLong();
  }

  /** Returns whether a slice that is open for this definition can serve {@code other} too. */
  public boolean hasSameStorage(MaterializedView other) {
    return content.canServe(other.content)
        && source.capabilities().equals(other.source.capabilities())
        && source.store().compositeIndexes().equals(other.source.store().compositeIndexes())
        && Objects.equals(
            getOption(StoreConfig.DERIVE_INDEXES), other.getOption(StoreConfig.DERIVE_INDEXES))
        && Field.haveSameDefinitions(listStoredFields(), other.listStoredFields());
  }

  private List<Field> listStoredFields() {
    return source.views().stream().flatMap(view -> view.fields().stream()).toList();
  }

  private @Nullable Object getOption(String key) {
    return source.store().options().get(key);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof MaterializedView view && name.equals(view.name);
  }

  @Override
  public int hashCode() {
    return name.hashCode();
  }

  @Override
  public String toString() {
    return name;
  }
}
