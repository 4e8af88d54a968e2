package io.docfed.benchmark.history;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashSet;
import java.util.Set;

/**
 * One committed version of a dossier, reduced to its digest and the facts that searches test.
 *
 * @param largestUnpaidAmount zero if no payment is unpaid
 * @param chapters the first two digits of every line item's code
 * @param itemKeys the items of all collections, as {@link #formatItemKey} writes them
 */
record DossierState(
    DocumentDigest digest,
    String carrier,
    String port,
    long declaredValue,
    boolean hasFailedInspection,
    long largestUnpaidAmount,
    Set<String> chapters,
    Set<String> itemKeys) {

  static DossierState of(JsonNode document) {
    boolean hasFailedInspection = false;
    for (JsonNode inspection : document.path("inspections")) {
      hasFailedInspection |= inspection.path("result").asText().equals("FAILED");
    }
    long largestUnpaidAmount = 0;
    for (JsonNode payment : document.path("payments")) {
      if (payment.path("status").asText().equals("UNPAID")) {
        largestUnpaidAmount = Math.max(largestUnpaidAmount, payment.path("amount").asLong());
      }
    }
    Set<String> chapters = new HashSet<>();
    for (JsonNode item : document.path("line_items")) {
      chapters.add(item.path("hs_code").asText().substring(0, 2));
    }
    Set<String> itemKeys = new HashSet<>();
    for (Part part : Part.COLLECTIONS) {
      for (JsonNode item : document.path(part.field)) {
        itemKeys.add(formatItemKey(part, item.path(part.keyField)).intern());
      }
    }
    return new DossierState(
        DocumentDigest.of(document),
        document.path("carrier").asText(),
        document.path("port").asText(),
        document.path("declared_value").asLong(),
        hasFailedInspection,
        largestUnpaidAmount,
        Set.copyOf(chapters),
        Set.copyOf(itemKeys));
  }

  boolean hasItem(Part part, JsonNode key) {
    return itemKeys.contains(formatItemKey(part, key));
  }

  private static String formatItemKey(Part part, JsonNode key) {
    return part.field + "/" + key.asText();
  }
}
