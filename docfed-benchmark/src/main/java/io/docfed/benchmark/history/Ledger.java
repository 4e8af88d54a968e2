package io.docfed.benchmark.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import java.util.List;

/**
 * The four collections of the dossiers that owners and officers both write. In each row, an owner's
 * field holds "sequence:balance". A transaction gives its sequence number to the rows that it
 * changes, and keeps the sum of the balances at zero. An officer's amendment writes its own
 * sequence number to another field of the first row of every collection.
 */
enum Ledger {
  PARTIES(Part.PARTIES, "name", "trader_id", 3),
  LINE_ITEMS(Part.LINE_ITEMS, "description", "origin_country", 20),
  INSPECTIONS(Part.INSPECTIONS, "findings", "lab_code", 2),
  PAYMENTS(Part.PAYMENTS, "tax_type", "status", 3);

  /** The name of the officers' writes in events. An owner's is that of the ledger. */
  static final String OFFICER = "OFFICER";

  final Part part;
  final String ownerField;
  final String officerField;
  final int rowCount;

  Ledger(Part part, String ownerField, String officerField, int rowCount) {
    this.part = part;
    this.ownerField = ownerField;
    this.officerField = officerField;
    this.rowCount = rowCount;
  }

  /** Returns the text of the key of the row with a number from 1. */
  String formatKey(int number) {
    return part == Part.PARTIES ? "ROLE" + number : String.valueOf(number);
  }

  /**
   * Returns a statement whose parameters are the sequence number, the increment, the dossier's id
   * and the row's key.
   */
  String formatUpdate() {
    return ("UPDATE %1$s SET %2$s = greatest(split_part(%2$s, ':', 1)::bigint, ?) || ':' || (split_part(%2$s, ':', 2)::bigint + ?)"
            + " WHERE dossier_id = ? AND %3$s::text = ?")
        .formatted(part.field, ownerField, part.keyField);
  }

  /** Returns a query for the JSON array of one dossier's rows. */
  String formatSelect() {
    return "SELECT json_agg(t ORDER BY %s) FROM %s t WHERE dossier_id = ?"
        .formatted(part.keyField, part.field);
  }

  Event.LedgerState parseState(JsonNode rows) {
    long ownerSequence = 0;
    long balance = 0;
    for (JsonNode row : rows) {
      List<String> numbers = Splitter.on(':').splitToList(row.path(ownerField).asText());
      ownerSequence = Math.max(ownerSequence, Long.parseLong(numbers.getFirst()));
      balance += Long.parseLong(numbers.getLast());
    }
    return new Event.LedgerState(
        rows.size(), ownerSequence, balance, rows.path(0).path(officerField).asLong());
  }
}
