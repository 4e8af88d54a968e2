package io.docfed.peers;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Bytes;
import io.docfed.benchmark.check.Json;
import io.docfed.benchmark.customs.Dossier;
import io.docfed.benchmark.customs.DossierJson;
import io.docfed.benchmark.customs.Inspection;
import io.docfed.benchmark.customs.LineItem;
import io.docfed.benchmark.customs.Payment;
import io.docfed.benchmark.workload.Search;
import java.io.IOException;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * A dossier as OpenSearch stores it: the row that a search returns, and a {@code derived} object
 * that replaces every join and sum. Amounts in it are cents, and times are epoch seconds.
 *
 * <p>{@code derived} stays in {@code _source}, because excluding it would make the server parse and
 * rewrite each document, and store a second copy for recovery.
 */
final class OpenSearchDocument {
  static final String DERIVED_FIELD = "derived";

  /** The terms of {@code derived.flags}. The last three mark a positive amount of that name. */
  enum Flag {
    UNINSPECTED,
    FAILED,
    RADIOLOGICAL,
    UNPAID_DUTY,
    DISPUTED,
    DUTY_GAP
  }

  private OpenSearchDocument() {}

  static byte[] encodeDossier(Dossier dossier) throws IOException {
    byte[] row =
        DossierJson.toBytes(
            json -> DossierJson.writeDossier(json, dossier, Search.MAX_COLLECTION_SIZE));
    byte[] derived = Json.MAPPER.writeValueAsBytes(Map.of(DERIVED_FIELD, deriveFields(dossier)));
    // Merges the two objects: {a} and {b} become {a,b}.
    row[row.length - 1] = ',';
    derived[0] = ' ';
    return Bytes.concat(row, derived);
  }

  /** Reads all line items, including those that the stored row truncates. */
  private static ObjectNode deriveFields(Dossier dossier) {
    ObjectNode fields =
        Json.MAPPER
            .createObjectNode()
            .put("lodged", dossier.header().lodgedAt())
            .put("value", dossier.header().declaredValue());
    ArrayNode flags = fields.putArray("flags");
    if (dossier.inspections().isEmpty()) {
      flags.add(Flag.UNINSPECTED.name());
    }
    for (Inspection inspection : dossier.inspections()) {
      if (inspection.isFailed()) {
        flags.add(Flag.FAILED.name());
        if (inspection.testType().equals("RADIOLOGICAL")) {
          flags.add(Flag.RADIOLOGICAL.name());
        }
      }
    }
    boolean hasUnpaid = dossier.payments().stream().anyMatch(hasStatus("UNPAID"));
    Set<String> commodities = new TreeSet<>();
    long totalDuty = 0;
    for (LineItem item : dossier.lineItems()) {
      totalDuty += item.duty();
      if (hasUnpaid) {
        commodities.add(item.originCountry() + item.hsCode().substring(0, 4));
        commodities.add(item.originCountry() + item.hsCode().substring(0, 6));
      }
    }
    if (hasUnpaid) {
      commodities.forEach(fields.putArray("unpaid_commodities")::add);
    }
    Predicate<Payment> isDuty = payment -> payment.taxType().equals("DUTY");
    long paidDuty = streamAmounts(dossier, hasStatus("PAID").and(isDuty)).sum();
    addAmount(fields, Flag.DUTY_GAP, totalDuty - paidDuty);
    addAmount(
        fields,
        Flag.UNPAID_DUTY,
        streamAmounts(dossier, hasStatus("UNPAID").and(isDuty)).max().orElse(0));
    addAmount(fields, Flag.DISPUTED, streamAmounts(dossier, hasStatus("DISPUTED")).max().orElse(0));
    return fields;
  }

  /** Returns the name of the field with the amount that {@code flag} marks. */
  static String getAmountField(Flag flag) {
    return flag.name().toLowerCase(Locale.ROOT);
  }

  private static void addAmount(ObjectNode fields, Flag flag, long cents) {
    if (cents > 0) {
      fields.put(getAmountField(flag), cents).withArrayProperty("flags").add(flag.name());
    }
  }

  private static Predicate<Payment> hasStatus(String status) {
    return payment -> payment.status().equals(status);
  }

  private static LongStream streamAmounts(Dossier dossier, Predicate<Payment> filter) {
    return dossier.payments().stream().filter(filter).mapToLong(Payment::amount);
  }
}
