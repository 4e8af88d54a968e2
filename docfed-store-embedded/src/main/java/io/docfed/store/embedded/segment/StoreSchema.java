package io.docfed.store.embedded.segment;

import io.docfed.model.catalog.Capabilities;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.StoreConfig;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FieldFilter;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/** What one store holds and indexes, derived from its source's configuration. */
public record StoreSchema(Schema schema, Source source) {
  public List<FragmentView> getViews() {
    return source.views();
  }

  /** Returns the {@code _version} of the documents that an import attaches at the position. */
  public long toCommitNumber(long position) {
    return position / source.store().getViewOptions().positionsPerCommit();
  }

  public int getFragmentCount() {
    return schema.fragmentIndexCount();
  }

  public boolean supports(Field field, FieldFilter.Operator operator) {
    return source.capabilities().filters().getOrDefault(field, Set.of()).contains(operator);
  }

  boolean needsZoneMap(Field field) {
    return !field.type().isStoredAsText()
        && (source.capabilities().filters().containsKey(field)
            || source.capabilities().topKFields().contains(field));
  }

  public boolean needsStoredSum(Field field) {
    return source.store().storedSums().contains(field);
  }

  /** Returns the fields of all views that accept the operator. */
  public List<Field> listFields(FieldFilter.Operator operator) {
    return getViews().stream()
        .flatMap(view -> view.fields().stream())
        .filter(field -> supports(field, operator))
        .toList();
  }

  boolean derivesIndexes() {
    return !Boolean.FALSE.equals(source.store().options().get(StoreConfig.DERIVE_INDEXES));
  }

  List<List<Field>> getCompositeIndexes(FragmentView view) {
    return source.store().compositeIndexes().stream().filter(view.fields()::containsAll).toList();
  }

  /**
   * Returns a description that changes whenever a segment would get other indexes, zone maps or
   * sums.
   */
  public String getConfiguration() {
    List<Field> fields = getViews().stream().flatMap(view -> view.fields().stream()).toList();
    Capabilities capabilities = source.capabilities();
    return "rules=%s filters=%s bindings=%s indexes=%s zones=%s sums=%s"
            .formatted(
                derivesIndexes() ? IndexPlanner.PLANNER_VERSION : "none",
                Arrays.stream(FieldFilter.Operator.values())
                    .filter(operator -> operator != FieldFilter.Operator.TEXT)
                    .map(this::listFields)
                    .toList(),
                capabilities.scan()
                    ? "none"
                    : fields.stream().filter(capabilities.bindingFields()::contains).toList(),
                getViews().stream().map(this::getCompositeIndexes).toList(),
                fields.stream().filter(this::needsZoneMap).toList(),
                fields.stream().filter(this::needsStoredSum).toList())
        + describeTextIndexes()
        + describeDroppedParts();
  }

  private String describeTextIndexes() {
    List<Field> fields = listFields(FieldFilter.Operator.TEXT);
    return fields.isEmpty() ? "" : " text=" + fields + " analyzer=" + TextIndex.ANALYZER_VERSION;
  }

  /** Makes the segments outdated that may hold the values of a dropped part. */
  private String describeDroppedParts() {
    int fieldCount =
        schema.fragments().stream()
                .mapToInt(fragment -> fragment.rowWidth() - fragment.fields().size())
                .sum()
            - source.store().getViewOptions().reservedFieldCount();
    return fieldCount > 0 || schema.fragmentIndexCount() > schema.fragments().size()
        ? " dropped=" + (schema.fragmentIndexCount() - schema.fragments().size()) + "," + fieldCount
        : "";
  }
}
