package io.docfed.benchmark.workload;

import java.util.Locale;

/** The ten classes of search, with their share of the traffic and their filter. */
public enum QueryClass implements SearchKind {
  CARRIER_FAILED_UNPAID(
      30,
      "d.carrier = :carrier AND "
          + Filters.FAILED
          + " AND EXISTS (SELECT 1 FROM d.payments p WHERE p.status = 'UNPAID' AND p.tax_type = 'DUTY' AND p.amount > :threshold)"),
  /** The filter is on {@code mrn} instead when the search has one. */
  LOOKUP(15, "d.dossier_id = :id"),
  TRADER_HISTORY(15, Filters.TRADER),
  COMMODITY_UNPAID(
      10,
      "EXISTS (SELECT 1 FROM d.line_items l WHERE l.hs_code LIKE :pattern AND l.origin_country = :origin)"
          + " AND EXISTS (SELECT 1 FROM d.payments p WHERE p.status = 'UNPAID')"),
  RARE_INSPECTION(
      10,
      "EXISTS (SELECT 1 FROM d.inspections i WHERE i.result = 'FAILED' AND i.test_type = 'RADIOLOGICAL')"
          + " AND d.transport_mode = :mode AND d.declared_value > :threshold"),
  NEVER_INSPECTED(
      5,
      "d.carrier = :carrier AND d.declared_value > :threshold AND NOT EXISTS (SELECT 1 FROM d.inspections i)"),
  EITHER_RISK(
      5,
      "d.port = :port AND ("
          + Filters.FAILED
          + " OR EXISTS (SELECT 1 FROM d.payments p WHERE p.status = 'DISPUTED' AND p.amount > :threshold))"),
  TOP_VALUE(4, Filters.FAILED),
  DUTY_GAP(
      3,
      Filters.TRADER
          + " AND (SELECT sum(l.duty) FROM d.line_items l)"
          + " - COALESCE((SELECT sum(p.amount) FROM d.payments p WHERE p.status = 'PAID' AND p.tax_type = 'DUTY'), 0) > :threshold"),
  COUNT_BY_PORT(3, "d.carrier = :carrier AND " + Filters.FAILED);

  private static final class Filters {
    static final String FAILED = "EXISTS (SELECT 1 FROM d.inspections i WHERE i.result = 'FAILED')";
    static final String TRADER = "EXISTS (SELECT 1 FROM d.parties t WHERE t.trader_id = :trader)";
  }

  private final int percent;
  private final String filter;
  private final String label = name().toLowerCase(Locale.ROOT);

  QueryClass(int percent, String filter) {
    this.percent = percent;
    this.filter = filter;
  }

  public int getPercent() {
    return percent;
  }

  @Override
  public String getLabel() {
    return label;
  }

  /** Returns the header field that orders the answer, descending, with ties by descending id. */
  public String getOrderField() {
    return switch (this) {
      case TRADER_HISTORY -> "lodged_at";
      case TOP_VALUE -> "declared_value";
      default -> "dossier_id";
    };
  }

  String getFilter() {
    return filter;
  }
}
