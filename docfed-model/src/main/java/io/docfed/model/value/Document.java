package io.docfed.model.value;

import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A document in memory, or the part of one that a source holds.
 *
 * @param rowsByFragment by fragment index: at most one header row, and items in key order
 */
public record Document(DocumentId id, List<List<Row>> rowsByFragment) implements DocumentData {
  public Row getHeader() {
    return rowsByFragment.getFirst().getFirst();
  }

  public List<Row> getRows(Fragment fragment) {
    return rowsByFragment.get(fragment.index());
  }

  public boolean isEmpty() {
    return rowsByFragment.stream().allMatch(List::isEmpty);
  }

  @Override
  public @Nullable Object getHeaderValue(Field field) {
    return getHeader().get(field);
  }

  @Override
  public List<Row> getItems(Fragment collection) {
    return getRows(collection);
  }
}
