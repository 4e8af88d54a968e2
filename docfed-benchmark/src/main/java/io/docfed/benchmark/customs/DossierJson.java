package io.docfed.benchmark.customs;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;

/**
 * Writes dossiers in the JSON form of the HTTP API. It shares no code with the engine's writer,
 * since it also produces the expected answers.
 */
public final class DossierJson {
  private static final JsonFactory FACTORY = new JsonFactory();

  /** Writes JSON tokens. */
  public interface JsonContent {
    void writeTo(JsonGenerator json) throws IOException;
  }

  private interface ItemWriter<T> {
    void writeItem(JsonGenerator json, T item) throws IOException;
  }

  private DossierJson() {}

  /** Returns the content as UTF-8, with nothing between top-level values. */
  public static byte[] toBytes(JsonContent content) {
    ByteArrayOutputStream output = new ByteArrayOutputStream(1024);
    try (JsonGenerator json = FACTORY.createGenerator(output)) {
      json.setRootValueSeparator(null);
      content.writeTo(json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  /** Writes at most {@code maxItemCount} line items, and {@code _truncated} if there are more. */
  public static void writeDossier(JsonGenerator json, Dossier dossier, int maxItemCount)
      throws IOException {
    Header header = dossier.header();
    json.writeStartObject();
    json.writeNumberField("dossier_id", header.dossierId());
    json.writeStringField("mrn", header.mrn());
    json.writeStringField("port", header.port());
    json.writeStringField("carrier", header.carrier());
    json.writeStringField("transport_mode", header.transportMode());
    json.writeStringField("origin_country", header.originCountry());
    json.writeStringField("status", header.status());
    json.writeStringField("lodged_at", formatTimestamp(header.lodgedAt()));
    writeCents(json, "declared_value", header.declaredValue());
    json.writeStringField("container_number", header.containerNumber());
    int itemCount = dossier.lineItems().size();
    writeArray(json, "parties", dossier.parties(), DossierJson::writeParty);
    writeArray(
        json,
        "line_items",
        dossier.lineItems().subList(0, Math.min(itemCount, maxItemCount)),
        DossierJson::writeLineItem);
    writeArray(json, "inspections", dossier.inspections(), DossierJson::writeInspection);
    writeArray(json, "payments", dossier.payments(), DossierJson::writePayment);
    if (itemCount > maxItemCount) {
      json.writeObjectFieldStart("_truncated");
      json.writeNumberField("line_items", itemCount);
      json.writeEndObject();
    }
    json.writeEndObject();
  }

  public static void writeInspection(JsonGenerator json, Inspection inspection) throws IOException {
    json.writeStartObject();
    json.writeNumberField("inspection_number", inspection.inspectionNumber());
    json.writeStringField("lab_code", inspection.labCode());
    json.writeStringField("test_type", inspection.testType());
    json.writeStringField("result", inspection.result());
    json.writeStringField("inspected_at", formatTimestamp(inspection.inspectedAt()));
    json.writeStringField("findings", inspection.findings());
    json.writeEndObject();
  }

  public static void writeCents(JsonGenerator json, String name, long cents) throws IOException {
    json.writeNumberField(name, BigDecimal.valueOf(cents, 2));
  }

  public static String formatTimestamp(long epochSeconds) {
    return Instant.ofEpochSecond(epochSeconds).toString();
  }

  private static void writeParty(JsonGenerator json, Party party) throws IOException {
    json.writeStartObject();
    json.writeStringField("role", party.role());
    json.writeStringField("trader_id", party.traderId());
    json.writeStringField("name", party.name());
    json.writeStringField("country", party.country());
    json.writeEndObject();
  }

  private static void writeLineItem(JsonGenerator json, LineItem item) throws IOException {
    json.writeStartObject();
    json.writeNumberField("line_number", item.lineNumber());
    json.writeStringField("hs_code", item.hsCode());
    json.writeStringField("description", item.description());
    json.writeStringField("origin_country", item.originCountry());
    json.writeNumberField("quantity", item.quantity());
    writeCents(json, "item_value", item.itemValue());
    writeCents(json, "duty", item.duty());
    json.writeEndObject();
  }

  private static void writePayment(JsonGenerator json, Payment payment) throws IOException {
    json.writeStartObject();
    json.writeNumberField("payment_number", payment.paymentNumber());
    json.writeStringField("tax_type", payment.taxType());
    json.writeStringField("status", payment.status());
    writeCents(json, "amount", payment.amount());
    json.writeStringField("due_date", LocalDate.ofEpochDay(payment.dueDate()).toString());
    json.writeStringField(
        "paid_at", payment.paidAt() == null ? null : formatTimestamp(payment.paidAt()));
    json.writeEndObject();
  }

  private static <T> void writeArray(
      JsonGenerator json, String name, List<T> items, ItemWriter<T> writer) throws IOException {
    json.writeArrayFieldStart(name);
    for (T item : items) {
      writer.writeItem(json, item);
    }
    json.writeEndArray();
  }
}
