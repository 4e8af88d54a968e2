package io.docfed.mediator.alert;

import com.google.common.base.Ascii;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.value.Values;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One message to the owner of saved searches.
 *
 * @param searchId "" if it concerns all of them
 * @param snapshot the commit that has caused it, whose time it has
 * @param reason "" for a document that starts or stops matching
 */
public record Alert(
    Event event,
    String searchId,
    @Nullable DocumentId documentId,
    long snapshot,
    Instant time,
    String reason) {
  /** The ordinals are stored. */
  public enum Event {
    STARTED_MATCHING,
    STOPPED_MATCHING,
    /** The search is invalid, or has failed on the document. */
    ERROR,
    /** The matches may have changed without alerts, so the owner should run the search. */
    RESYNCHRONIZE
  }

  static Alert createResynchronization(
      String searchId, long snapshot, Instant time, String reason) {
    return new Alert(Event.RESYNCHRONIZE, searchId, null, snapshot, time, reason);
  }

  /** Returns a text that is equal for two deliveries of one alert, and differs for all others. */
  public String getKey() {
    if (event == Event.ERROR && documentId == null) {
      // Each new evaluator finds the search invalid again.
      return "%s/error/%08x".formatted(searchId, reason.hashCode());
    }
    return "%s/%d/%s/%s"
        .formatted(
            searchId,
            snapshot,
            Ascii.toLowerCase(event.name()),
            documentId == null ? time.toEpochMilli() : documentId.getStoredValue());
  }

  void write(ByteWriter output) {
    output.writeByte(event.ordinal());
    output.writeString(searchId);
    Values.write(output, documentId == null ? null : documentId.getStoredValue());
    output.writeVarLong(snapshot);
    output.writeVarLong(time.toEpochMilli());
    output.writeString(reason);
  }

  static Alert read(ByteReader input) {
    return new Alert(
        Event.values()[input.readByte()],
        input.readString(),
        Optional.ofNullable(Values.read(input)).map(DocumentId::fromStoredValue).orElse(null),
        input.readVarLong(),
        Instant.ofEpochMilli(input.readVarLong()),
        input.readString());
  }
}
