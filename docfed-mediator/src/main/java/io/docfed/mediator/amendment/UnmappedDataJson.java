package io.docfed.mediator.amendment;

import com.fasterxml.jackson.core.JsonGenerator;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.UnmappedData;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The field {@code unmapped_data} of a preview. */
final class UnmappedDataJson {
  /**
   * @param isIncomplete whether a database has not tried the rows that are inserted or updated
   */
  record Listing(Map<Source, List<UnmappedData>> dataBySource, boolean isIncomplete) {}

  private UnmappedDataJson() {}

  /** Writes an array with one entry for each location and action. */
  static void writeField(JsonGenerator json, Listing listing) throws IOException {
    if (listing.isIncomplete()) {
      json.writeBooleanField("unmapped_data_incomplete", true);
    }
    json.writeArrayFieldStart("unmapped_data");
    for (Map.Entry<Source, List<UnmappedData>> entry : listing.dataBySource().entrySet()) {
      for (UnmappedData data : entry.getValue()) {
        json.writeStartObject();
        json.writeStringField("source", entry.getKey().name());
        json.writeStringField("table", data.table());
        json.writeStringField("column", data.column());
        json.writeStringField("action", data.action().name().toLowerCase(Locale.ROOT));
        json.writeNumberField("row_count", data.rowCount());
        json.writeEndObject();
      }
    }
    json.writeEndArray();
  }
}
