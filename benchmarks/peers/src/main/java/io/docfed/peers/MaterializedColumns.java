package io.docfed.peers;

import static io.docfed.peers.Conditions.CARRIER;
import static io.docfed.peers.Conditions.VALUABLE;

import io.docfed.benchmark.workload.Search;
import java.util.List;
import java.util.stream.Stream;

/**
 * The stored sums and flags in the central warehouse's {@code dossiers}, which turn each search
 * into a filter on that table. They are computed once, because the warehouse gets no amendments.
 */
final class MaterializedColumns {
  /** Writes a new table in id order; an UPDATE would leave a dead copy of every row. */
  static final List<String> TABLE_STATEMENTS =
      List.of(
          """
          CREATE TABLE materialized AS
          SELECT d.*,
            i.dossier_id IS NOT NULL AS is_inspected,
            coalesce(has_failed, false) AS has_failed,
            coalesce(has_radiological, false) AS has_radiological,
            max_unpaid_duty, max_disputed,
            total_duty - paid_duty AS duty_gap,
            CASE WHEN total_duty > paid_duty THEN
              (SELECT array_agg(trader_id::text) FROM parties x WHERE x.dossier_id = d.dossier_id)
            END AS duty_gap_traders,
            CASE WHEN has_unpaid THEN
              (SELECT array_agg(DISTINCT x.origin_country || left(hs_code, digit_count))
               FROM line_items x, unnest('{4,6}'::integer[]) digit_count WHERE x.dossier_id = d.dossier_id)
            END AS unpaid_commodities
          FROM dossiers d
          JOIN (SELECT dossier_id, sum(duty) AS total_duty FROM line_items GROUP BY 1) l USING (dossier_id)
          JOIN (SELECT dossier_id, bool_or(status = 'UNPAID') AS has_unpaid,
                  coalesce(sum(amount) FILTER (WHERE status = 'PAID' AND tax_type = 'DUTY'), 0) AS paid_duty,
                  max(amount) FILTER (WHERE status = 'UNPAID' AND tax_type = 'DUTY') AS max_unpaid_duty,
                  max(amount) FILTER (WHERE status = 'DISPUTED') AS max_disputed
                FROM payments GROUP BY 1) p USING (dossier_id)
          LEFT JOIN (SELECT dossier_id, bool_or(result = 'FAILED') AS has_failed,
                       bool_or(result = 'FAILED' AND test_type = 'RADIOLOGICAL') AS has_radiological
                     FROM inspections GROUP BY 1) i USING (dossier_id)
          ORDER BY d.dossier_id""",
          "DROP VIEW party_dossiers",
          "DROP TABLE dossiers",
          "ALTER TABLE materialized RENAME TO dossiers");

  static final List<String> INDEX_STATEMENTS =
      Stream.of(
              "(port, dossier_id) INCLUDE (lodged_at)",
              "(dossier_id) INCLUDE (lodged_at, declared_value) WHERE has_failed",
              "(declared_value, dossier_id) INCLUDE (lodged_at) WHERE has_failed",
              "(carrier, dossier_id) INCLUDE (lodged_at, port) WHERE has_failed",
              "(carrier, dossier_id) WHERE has_failed AND max_unpaid_duty IS NOT NULL",
              "(transport_mode, dossier_id) WHERE has_radiological",
              "(port, dossier_id) WHERE has_failed OR max_disputed IS NOT NULL",
              "USING gin (unpaid_commodities) WHERE unpaid_commodities IS NOT NULL",
              "USING gin (duty_gap_traders) WHERE duty_gap_traders IS NOT NULL")
          .map(index -> "CREATE INDEX ON dossiers " + index)
          .toList();

  private MaterializedColumns() {}

  /** Returns the class's filter, without the date window. */
  static String formatFilter(Search search) {
    return switch (search.queryClass()) {
      case CARRIER_FAILED_UNPAID -> CARRIER + " AND has_failed AND max_unpaid_duty > :threshold";
      case LOOKUP -> Conditions.formatLookup(search);
      case TRADER_HISTORY -> Conditions.TRADER;
      case COMMODITY_UNPAID -> "unpaid_commodities @> ARRAY[CAST(:commodity AS text)]";
      case RARE_INSPECTION -> "has_radiological AND transport_mode = :mode AND " + VALUABLE;
      case NEVER_INSPECTED -> CARRIER + " AND NOT is_inspected AND " + VALUABLE;
      case EITHER_RISK -> "port = :port AND (has_failed OR max_disputed > :threshold)";
      case TOP_VALUE -> "has_failed";
      case DUTY_GAP -> "duty_gap_traders @> ARRAY[CAST(:trader AS text)] AND duty_gap > :threshold";
      case COUNT_BY_PORT -> CARRIER + " AND has_failed";
    };
  }
}
