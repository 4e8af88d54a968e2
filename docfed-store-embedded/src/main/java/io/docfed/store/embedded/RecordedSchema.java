package io.docfed.store.embedded;

import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.schema.Field;
import io.docfed.model.value.Row;
import io.docfed.store.embedded.segment.StoreSchema;
import java.util.List;
import java.util.Map;

/**
 * The part of the configured schema that the manifest describes, and that new segments have. The
 * appended fields join it with their first value, so that their edit can be withdrawn until then.
 */
final class RecordedSchema {
  private final StoreSchema configured;
  private final Manifest manifest;
  private volatile StoreSchema recorded;
  private volatile List<Field> appendedFields;

  RecordedSchema(StoreSchema configured, Manifest manifest) {
    this.configured = configured;
    this.manifest = manifest;
    Map<String, String> stored = manifest.readDescription();
    appendedFields =
        configured.getViews().stream()
            .flatMap(view -> view.fields().stream())
            .filter(
                field -> !stored.isEmpty() && !stored.containsKey(StoreDescription.getName(field)))
            .toList();
    recorded = removeFields(configured, appendedFields);
  }

  StoreSchema getSchema() {
    return recorded;
  }

  /** Must precede the write of the changes. */
  void recordFieldsOf(List<DocumentChange> changes) {
    if (!appendedFields.isEmpty()
        && changes.stream()
            .flatMap(change -> change.rows().stream())
            .anyMatch(this::usesAppendedField)) {
      recordAllFields();
    }
  }

  synchronized void recordAllFields() {
    if (!appendedFields.isEmpty()) {
      Manifest.Batch batch = manifest.beginBatch();
      StoreDescription.describeSchema(configured).forEach(batch::putDescription);
      batch.commit();
      recorded = configured;
      appendedFields = List.of();
    }
  }

  private boolean usesAppendedField(RowChange change) {
    Row after = change.after();
    return recorded.source().findView(configured.schema().getFragment(change.fragmentIndex()))
            == null
        || (after != null
            && appendedFields.stream()
                .anyMatch(
                    field ->
                        field.fragmentIndex() == change.fragmentIndex()
                            && after.get(field) != null));
  }

  private static StoreSchema removeFields(StoreSchema schema, List<Field> removedFields) {
    Source source = schema.source();
    List<FragmentView> views =
        source.views().stream()
            .map(
                view ->
                    new FragmentView(
                        view.fragment(),
                        view.fields().stream()
                            .filter(field -> !removedFields.contains(field))
                            .toList(),
                        view.selection().stream()
                            .filter(filter -> !removedFields.contains(filter.field()))
                            .toList()))
            .filter(view -> !view.fields().isEmpty())
            .toList();
    return removedFields.isEmpty()
        ? schema
        : new StoreSchema(schema.schema(), source.withViews(views));
  }
}
