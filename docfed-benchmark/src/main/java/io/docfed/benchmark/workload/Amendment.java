package io.docfed.benchmark.workload;

import static io.docfed.benchmark.customs.DossierJson.writeCents;
import static io.docfed.benchmark.customs.Hashes.hash;

import com.fasterxml.jackson.core.JsonGenerator;
import io.docfed.benchmark.customs.CodeLists;
import io.docfed.benchmark.customs.CustomsGenerator;
import io.docfed.benchmark.customs.DossierJson;
import io.docfed.benchmark.customs.Hashes;
import io.docfed.benchmark.customs.LineItem;
import io.docfed.benchmark.customs.Payment;
import java.io.IOException;

/**
 * One amendment, whose content is a pure function of the data set and these fields.
 *
 * <p>All amendments to a dossier change the same line item, and each writes the sums that go with
 * its own value. The sums therefore hold in every serial order without {@code expected_version},
 * and fail if any two amendments are mixed.
 */
public record Amendment(String amendmentId, Kind kind, long dossierId, long bits) {
  /** The kinds, with their share of the amendments and the sources that they touch. */
  public enum Kind {
    /** Port, tariff and treasury, and the lab if the new dossier has an inspection. */
    CREATE(10),
    /** Two ports and tariff. */
    MOVE(1),
    /** Port and tariff. */
    REVALUE(25),
    /** Port and treasury. */
    SETTLE(19),
    /** Port, tariff and treasury. */
    REASSESS(30),
    /** Port, tariff, treasury and lab. */
    INSPECT(15),
    /** An import of {@code bits} new dossiers, from {@code dossierId} on. It is never drawn. */
    IMPORT(0);

    final int percent;

    Kind(int percent) {
      this.percent = percent;
    }
  }

  private static final int ADDED_INSPECTION_NUMBER = 3;

  public long computeLastId() {
    return kind == Kind.IMPORT ? dossierId + bits - 1 : dossierId;
  }

  public Revision computeRevision(CustomsGenerator data) {
    LineItem item = new RevisedDossier(data, dossierId, Revision.NONE).generateAmendableItem();
    double factor = 0.5 + Hashes.toFraction(hash(bits, 1));
    long value = 1 + (long) (item.itemValue() * factor);
    long duty = 1 + (long) (item.duty() * factor);
    return switch (kind) {
      case CREATE, IMPORT -> Revision.NONE;
      case MOVE -> new Revision(selectOtherPort(data), null, value, null, null, null);
      case REVALUE -> new Revision(null, null, value, null, null, null);
      case SETTLE ->
          new Revision(
              null,
              CustomsGenerator.sampleStatus(hash(bits, 2)),
              null,
              null,
              data.samplePayment(dossierId, 1, 0, hash(bits, 3)),
              null);
      case REASSESS -> new Revision(null, null, value, duty, null, null);
      case INSPECT ->
          new Revision(
              null,
              null,
              value,
              duty,
              null,
              data.sampleInspection(dossierId, ADDED_INSPECTION_NUMBER, hash(bits, 4)));
    };
  }

  /** Returns the body for {@code POST /v1/amendments}. */
  public byte[] encodeRequest(CustomsGenerator data) {
    return DossierJson.toBytes(
        json -> {
          json.writeStartObject();
          json.writeStringField("amendment_id", amendmentId);
          json.writeStringField("type", "dossiers");
          json.writeNumberField("id", dossierId);
          if (kind == Kind.CREATE) {
            json.writeFieldName("create");
            DossierJson.writeDossier(json, data.generateDossier(dossierId), Integer.MAX_VALUE);
          } else {
            RevisedDossier dossier = new RevisedDossier(data, dossierId, computeRevision(data));
            writeHeaderChanges(json, dossier);
            json.writeObjectFieldStart("upsert");
            writeItemChanges(json, dossier);
            writePaymentChanges(json, dossier);
            if (dossier.revision().inspection() != null) {
              json.writeArrayFieldStart("inspections");
              DossierJson.writeInspection(json, dossier.revision().inspection());
              json.writeEndArray();
            }
            json.writeEndObject();
          }
          json.writeEndObject();
        });
  }

  private static void writeHeaderChanges(JsonGenerator json, RevisedDossier dossier)
      throws IOException {
    Revision revision = dossier.revision();
    json.writeObjectFieldStart("set");
    if (revision.port() != null) {
      json.writeStringField("port", revision.port());
    }
    if (revision.status() != null) {
      json.writeStringField("status", revision.status());
    }
    if (revision.itemValue() != null) {
      writeCents(json, "declared_value", dossier.getDeclaredValue());
    }
    json.writeEndObject();
  }

  private static void writeItemChanges(JsonGenerator json, RevisedDossier dossier)
      throws IOException {
    Revision revision = dossier.revision();
    if (revision.itemValue() != null) {
      json.writeArrayFieldStart("line_items");
      json.writeStartObject();
      json.writeNumberField("line_number", dossier.generateAmendableItem().lineNumber());
      writeCents(json, "item_value", revision.itemValue());
      if (revision.duty() != null) {
        writeCents(json, "duty", revision.duty());
      }
      json.writeEndObject();
      json.writeEndArray();
    }
  }

  private static void writePaymentChanges(JsonGenerator json, RevisedDossier dossier)
      throws IOException {
    Payment settlement = dossier.revision().settlement();
    if (settlement != null || dossier.revision().duty() != null) {
      json.writeArrayFieldStart("payments");
      json.writeStartObject();
      json.writeNumberField("payment_number", 1);
      if (settlement == null) {
        writeCents(json, "amount", dossier.getTotalDuty());
      } else {
        json.writeStringField("status", settlement.status());
        json.writeStringField(
            "paid_at",
            settlement.paidAt() == null ? null : DossierJson.formatTimestamp(settlement.paidAt()));
      }
      json.writeEndObject();
      json.writeEndArray();
    }
  }

  /** Takes the port of a random dossier, so that moves keep the ports' sizes Zipf. */
  private String selectOtherPort(CustomsGenerator data) {
    int generatedPort = data.generatePortIndex(dossierId);
    int port = generatedPort;
    for (long otherId = bits; port == generatedPort; otherId++) {
      port = data.generatePortIndex(otherId);
    }
    return CodeLists.PORTS.get(port);
  }
}
