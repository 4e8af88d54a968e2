package io.docfed.benchmark.workload;

import io.docfed.benchmark.customs.CodeLists;
import io.docfed.benchmark.customs.Inspection;
import io.docfed.benchmark.customs.Payment;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One search with its parameters. Each class uses only some of them.
 *
 * @param mrn set in a lookup by {@code mrn}, where it belongs to {@code dossierId}
 * @param threshold in whole currency units
 */
public record Search(
    QueryClass queryClass,
    long dossierId,
    @Nullable String mrn,
    String carrier,
    String port,
    int traderIndex,
    String transportMode,
    Commodity commodity,
    long threshold,
    @Nullable Window window)
    implements Query {
  public static final int RESULT_LIMIT = 50;
  public static final int MAX_COLLECTION_SIZE = 500;

  static final String WINDOW = "d.lodged_at >= :start AND d.lodged_at < :end";

  /** A range of {@code lodged_at} in epoch seconds, with an exclusive end. */
  public record Window(long start, long end) {
    boolean contains(long time) {
      return time >= start && time < end;
    }
  }

  /**
   * Conditions that one line item must meet together.
   *
   * @param origin empty for any origin
   * @param minValue of {@code item_value}, in cents
   */
  public record Commodity(String codePrefix, String origin, long minValue) {
    public Commodity(String codePrefix, String origin) {
      this(codePrefix, origin, 0);
    }
  }

  public static Search createLookup(long id) {
    return new Search(QueryClass.LOOKUP, id, null, "", "", 0, "", new Commodity("", ""), 0, null);
  }

  @Override
  public SearchKind getKind() {
    return queryClass;
  }

  /** Returns the WHERE clause over {@code dossiers d}, with {@code :name} placeholders. */
  public String buildFilter() {
    String filter = mrn == null ? queryClass.getFilter() : "d.mrn = :mrn";
    return window == null ? filter : filter + " AND " + WINDOW;
  }

  @Override
  public Object getParameter(String name) {
    return switch (name) {
      case "id" -> dossierId;
      case "mrn" -> Objects.requireNonNull(mrn);
      case "carrier" -> carrier;
      case "port" -> port;
      case "trader" -> CodeLists.formatTraderId(traderIndex);
      case "mode" -> transportMode;
      case "pattern" -> commodity.codePrefix() + "%";
      case "origin" -> commodity.origin();
      case "threshold" -> threshold;
      case "start" ->
          LocalDateTime.ofEpochSecond(Objects.requireNonNull(window).start(), 0, ZoneOffset.UTC);
      case "end" ->
          LocalDateTime.ofEpochSecond(Objects.requireNonNull(window).end(), 0, ZoneOffset.UTC);
      default -> throw new IllegalArgumentException("unknown search parameter :" + name);
    };
  }

  /** Reads the cheapest facts first. */
  @Override
  public boolean matches(DossierAttributes dossier) {
    return matchesClassFilter(dossier)
        && (window == null || window.contains(dossier.getLodgedAt()));
  }

  @Override
  public SortOrder getOrder() {
    return switch (queryClass) {
      case TRADER_HISTORY -> SortOrder.LODGED_DESCENDING;
      case TOP_VALUE -> SortOrder.VALUE_DESCENDING;
      default -> SortOrder.ID_DESCENDING;
    };
  }

  @Override
  public @Nullable Window getLodgedWindow() {
    return window;
  }

  @Override
  public @Nullable Commodity getItemFilter() {
    return queryClass == QueryClass.COMMODITY_UNPAID ? commodity : null;
  }

  @Override
  public Search withThreshold(long newThreshold) {
    return new Search(
        queryClass,
        dossierId,
        mrn,
        carrier,
        port,
        traderIndex,
        transportMode,
        commodity,
        newThreshold,
        window);
  }

  @Override
  public String buildSql() {
    return queryClass == QueryClass.COUNT_BY_PORT
        ? "SELECT d.port, count(*) AS dossier_count FROM dossiers d WHERE "
            + buildFilter()
            + " GROUP BY d.port ORDER BY d.port"
        : getOrder().buildPageSql(buildFilter());
  }

  private boolean matchesClassFilter(DossierAttributes dossier) {
    long cents = threshold * 100;
    return switch (queryClass) {
      case CARRIER_FAILED_UNPAID ->
          hasFailed(dossier, null)
              && dossier.getCarrier().equals(carrier)
              && hasPaymentOver(dossier, "UNPAID", "DUTY", cents);
      case LOOKUP -> mrn == null ? dossier.getId() == dossierId : dossier.getMrn().equals(mrn);
      case TRADER_HISTORY -> dossier.hasTrader(traderIndex);
      case COMMODITY_UNPAID ->
          dossier.hasPaymentStatus("UNPAID") && dossier.hasCommodity(commodity);
      case RARE_INSPECTION ->
          hasFailed(dossier, "RADIOLOGICAL")
              && dossier.getTransportMode().equals(transportMode)
              && dossier.getDeclaredValue() > cents;
      case NEVER_INSPECTED ->
          dossier.getCarrier().equals(carrier)
              && dossier.getInspections().isEmpty()
              && dossier.getDeclaredValue() > cents;
      case EITHER_RISK ->
          dossier.getPort().equals(port)
              && (hasFailed(dossier, null) || hasPaymentOver(dossier, "DISPUTED", null, cents));
      case TOP_VALUE -> hasFailed(dossier, null);
      case DUTY_GAP ->
          dossier.hasTrader(traderIndex) && dossier.getTotalDuty() - sumPaidDuty(dossier) > cents;
      case COUNT_BY_PORT -> dossier.getCarrier().equals(carrier) && hasFailed(dossier, null);
    };
  }

  static boolean hasFailed(DossierAttributes dossier, @Nullable String testType) {
    List<Inspection> inspections = dossier.getInspections();
    for (int index = 0; index < inspections.size(); index++) {
      Inspection inspection = inspections.get(index);
      if (inspection.isFailed() && (testType == null || inspection.testType().equals(testType))) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasPaymentOver(
      DossierAttributes dossier, String status, @Nullable String taxType, long cents) {
    return dossier.hasPaymentStatus(status)
        && dossier.getPayments().stream()
            .anyMatch(
                payment ->
                    payment.status().equals(status)
                        && payment.amount() > cents
                        && (taxType == null || payment.taxType().equals(taxType)));
  }

  private static long sumPaidDuty(DossierAttributes dossier) {
    return dossier.getPayments().stream()
        .filter(payment -> payment.status().equals("PAID") && payment.taxType().equals("DUTY"))
        .mapToLong(Payment::amount)
        .sum();
  }
}
