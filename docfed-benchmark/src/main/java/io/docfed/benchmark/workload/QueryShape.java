package io.docfed.benchmark.workload;

import java.util.Locale;

/**
 * Ten searches outside the benchmark's mix. They were chosen from the schema and the sources'
 * capabilities, without knowledge of the materialized views, to show how far those generalize.
 */
public enum QueryShape implements SearchKind {
  DETAINED_AT_PORT(
      SortOrder.LODGED_DESCENDING, "d.port = :port AND d.status = :status AND " + Search.WINDOW),
  VALUABLE_FROM_ORIGIN(
      SortOrder.VALUE_DESCENDING,
      "d.origin_country = :origin AND d.transport_mode = :mode AND d.declared_value > :threshold AND "
          + Search.WINDOW),
  OLDEST_DEBTS(
      SortOrder.LODGED_ASCENDING,
      "EXISTS (SELECT 1 FROM d.payments p WHERE p.status = 'UNPAID' AND p.tax_type = :tax_type"
          + " AND p.amount > :threshold AND p.due_date >= :start_date AND p.due_date <= :end_date)"),
  LAB_INCONCLUSIVE(
      SortOrder.ID_DESCENDING,
      "EXISTS (SELECT 1 FROM d.inspections i WHERE i.lab_code = :lab AND i.result = 'INCONCLUSIVE'"
          + " AND i.inspected_at >= :start AND i.inspected_at < :end)"),
  IMPORTER_CHAPTER(
      SortOrder.LODGED_DESCENDING,
      "EXISTS (SELECT 1 FROM d.parties t WHERE t.trader_id = :trader AND t.role = 'IMPORTER')"
          + " AND EXISTS (SELECT 1 FROM d.line_items l WHERE l.hs_code LIKE :pattern)"),
  HIGH_VALUE_COMMODITY(
      SortOrder.VALUE_DESCENDING,
      "EXISTS (SELECT 1 FROM d.line_items l WHERE l.hs_code LIKE :pattern AND l.item_value > :threshold) AND "
          + Search.WINDOW),
  CARRIERS_DISPUTED(
      SortOrder.LODGED_DESCENDING,
      "d.carrier IN (:carrier, :other_carrier)"
          + " AND EXISTS (SELECT 1 FROM d.payments p WHERE p.status = 'DISPUTED')"),
  RELEASED_AFTER_FAILURE(
      SortOrder.ID_DESCENDING,
      "d.status = 'RELEASED' AND d.origin_country = :origin"
          + " AND EXISTS (SELECT 1 FROM d.inspections i WHERE i.result = 'FAILED' AND i.test_type = :test_type)"),
  BROKER_UNPAID(
      SortOrder.VALUE_DESCENDING,
      "EXISTS (SELECT 1 FROM d.parties t WHERE t.trader_id = :trader AND t.role = 'BROKER')"
          + " AND EXISTS (SELECT 1 FROM d.payments p WHERE p.status = 'UNPAID' AND p.tax_type = :tax_type) AND "
          + Search.WINDOW),
  CONTAINER_HISTORY(SortOrder.LODGED_ASCENDING, "d.container_number = :container");

  private final SortOrder order;
  private final String filter;
  private final String label = name().toLowerCase(Locale.ROOT);

  QueryShape(SortOrder order, String filter) {
    this.order = order;
    this.filter = filter;
  }

  @Override
  public String getLabel() {
    return label;
  }

  SortOrder getOrder() {
    return order;
  }

  String getFilter() {
    return filter;
  }
}
