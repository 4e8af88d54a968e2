package io.docfed.store.embedded;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.store.embedded.segment.StoreSchema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rejects a row that no segment can encode, which would make every later flush fail. */
final class ChangeCheck {
  private ChangeCheck() {}

  static void checkChanges(StoreSchema schema, List<DocumentChange> changes) {
    for (DocumentChange change : changes) {
      for (RowChange row : change.rows()) {
        Fragment fragment = schema.schema().getFragment(row.fragmentIndex());
        FragmentView view = schema.source().findView(fragment);
        if (view == null) {
          throw new DocfedException(
              ErrorCode.INVALID_REQUEST,
              "source " + schema.source() + " does not hold " + fragment);
        }
        for (int i = 0; row.after() != null && i < view.fields().size(); i++) {
          Field field = view.fields().get(i);
          checkValue(change.id(), field, row.after().get(field));
        }
      }
    }
  }

  private static void checkValue(DocumentId id, Field field, @Nullable Object value) {
    if (!(value == null
        ? field.nullable()
        : field.type().isStoredAsText() ? value instanceof String : value instanceof Long)) {
      throw new DocfedException(
          ErrorCode.INVALID_REQUEST,
          "field " + field + " of document " + id + " is not a " + field.type() + ": " + value);
    }
  }
}
