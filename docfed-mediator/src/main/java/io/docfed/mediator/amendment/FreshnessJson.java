package io.docfed.mediator.amendment;

import com.fasterxml.jackson.core.JsonGenerator;
import io.docfed.commitlog.capture.MirrorHeads;
import io.docfed.mediator.live.LiveSources;
import io.docfed.model.catalog.Source;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Writes how far a history covers the transactions of the live sources' owners. */
public final class FreshnessJson {
  private FreshnessJson() {}

  public static void writeFields(JsonGenerator json, List<Source> liveSources, MirrorHeads mirrors)
      throws IOException {
    List<String> staleNames = new ArrayList<>();
    json.writeObjectFieldStart("fresh_as_of");
    for (Source source : liveSources) {
      if (LiveSources.findStaleness(source, mirrors) == null) {
        long wallMillis = mirrors.getHead(source.name()).freshAsOf().wallMillis();
        json.writeStringField(source.name(), Instant.ofEpochMilli(wallMillis).toString());
      } else {
        staleNames.add(source.name());
      }
    }
    json.writeEndObject();
    json.writeArrayFieldStart("stale_sources");
    for (String name : staleNames) {
      json.writeString(name);
    }
    json.writeEndArray();
  }
}
