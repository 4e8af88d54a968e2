package io.docfed.benchmark.owner;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.benchmark.customs.CustomsGenerator;
import io.docfed.benchmark.workload.QueryShape;
import io.docfed.benchmark.workload.RevisedDossier;
import io.docfed.benchmark.workload.Revision;
import io.docfed.benchmark.workload.SearchKind;

/**
 * The values that owners change. The reference evaluation cannot know them at a snapshot, because
 * an owner does not learn its commit number. Only their sums are checked.
 */
public final class OwnerValues {
  private OwnerValues() {}

  /** Returns whether the searches of this kind filter on such a value. */
  public static boolean affectsFilter(SearchKind kind) {
    return kind == QueryShape.OLDEST_DEBTS;
  }

  /** Returns a copy of an answer's rows without those values. */
  public static JsonNode removeFromRows(CustomsGenerator data, JsonNode rows) {
    JsonNode copy = rows.deepCopy();
    for (JsonNode row : copy) {
      if (row instanceof ObjectNode dossier && dossier.has("dossier_id")) {
        removeFromDossier(data, dossier);
      }
    }
    return copy;
  }

  private static void removeFromDossier(CustomsGenerator data, ObjectNode dossier) {
    dossier.remove("_version");
    int amendableNumber =
        new RevisedDossier(data, dossier.path("dossier_id").asLong(), Revision.NONE)
            .generateAmendableItem()
            .lineNumber();
    for (JsonNode item : dossier.path("line_items")) {
      ((ObjectNode) item).remove("quantity");
      if (item.path("line_number").asInt() != amendableNumber) {
        ((ObjectNode) item).remove("duty");
      }
    }
    dossier.path("payments").forEach(payment -> ((ObjectNode) payment).remove("due_date"));
    dossier.path("parties").forEach(party -> removeBalance(party, "name"));
    dossier.path("inspections").forEach(inspection -> removeBalance(inspection, "findings"));
  }

  private static void removeBalance(JsonNode item, String field) {
    if (item.path(field).isTextual()) {
      ((ObjectNode) item).put(field, Balances.removeBalance(item.path(field).asText()));
    }
  }
}
