package io.docfed.mediator.amendment;

import com.fasterxml.jackson.core.JsonGenerator;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.UnmappedData;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The field {@code unmapped_data} of a preview. */
final class UnmappedDataJson {
  private UnmappedDataJson() {}

  /**
   * Writes an array with one entry for each location and action.
   *
   * @param hidesPlacement true to write at most one anonymous entry, which says that data is lost.
   *     The name of a table can identify its source
   */
  static void writeField(
      JsonGenerator json, Map<Source, List<UnmappedData>> dataBySource, boolean hidesPlacement)
      throws IOException {
    json.writeArrayFieldStart("unmapped_data");
    if (!hidesPlacement) {
      for (Map.Entry<Source, List<UnmappedData>> entry : dataBySource.entrySet()) {
        for (UnmappedData data : entry.getValue()) {
          writeEntry(json, entry.getKey().name(), data);
        }
      }
    } else if (dataBySource.values().stream()
        .flatMap(List::stream)
        .anyMatch(UnmappedData::isLost)) {
      writeEntry(json, null, null);
    }
    json.writeEndArray();
  }

  private static void writeEntry(
      JsonGenerator json, @Nullable String sourceName, @Nullable UnmappedData data)
      throws IOException {
    UnmappedData.Action action = data == null ? UnmappedData.Action.DELETE : data.action();
    json.writeStartObject();
    json.writeStringField("source", sourceName);
    json.writeStringField("table", data == null ? null : data.table());
    json.writeStringField("column", data == null ? null : data.column());
    json.writeStringField("action", action.name().toLowerCase(Locale.ROOT));
    json.writeObjectField("row_count", data == null ? null : data.rowCount());
    json.writeEndObject();
  }
}
