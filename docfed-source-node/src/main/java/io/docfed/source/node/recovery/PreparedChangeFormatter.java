package io.docfed.source.node.recovery;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.json.JsonValues;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Formats a source's prepared changes for an operator, with one JSON object for each row. */
record PreparedChangeFormatter(Schema schema, Source source) {
  List<String> formatLines(long snapshot, DocumentChange change) {
    List<String> lines = new ArrayList<>();
    for (FragmentView view : source.views()) {
      for (RowChange row : change.rows()) {
        if (row.fragmentIndex() == view.fragment().index()) {
          ObjectNode line = JsonNodeFactory.instance.objectNode();
          line.putRawValue("id", formatValue(schema.identityType(), change.id().getStoredValue()));
          line.put("snapshot", snapshot).put("fragment", view.fragment().name());
          line.set("before", formatRow(view, row.before()));
          line.set("after", formatRow(view, row.after()));
          lines.add(line.toString());
        }
      }
    }
    return lines;
  }

  private static @Nullable ObjectNode formatRow(FragmentView view, @Nullable Row row) {
    if (row == null) {
      return null;
    }
    ObjectNode values = JsonNodeFactory.instance.objectNode();
    for (Field field : view.fields()) {
      if (!field.equals(Schema.VERSION_FIELD)) {
        values.putRawValue(field.name(), formatValue(field.type(), row.get(field)));
      }
    }
    return values;
  }

  private static RawValue formatValue(DataType type, @Nullable Object value) {
    return new RawValue(JsonValues.formatStoredValue(type, value));
  }
}
