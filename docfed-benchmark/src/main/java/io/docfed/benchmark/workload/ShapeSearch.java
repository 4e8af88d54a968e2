package io.docfed.benchmark.workload;

import static io.docfed.benchmark.customs.CustomsGenerator.DAY_SECONDS;

import io.docfed.benchmark.customs.CodeLists;
import io.docfed.benchmark.customs.Payment;
import java.time.LocalDate;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One search of a {@link QueryShape}. Each shape uses only some of the parameters.
 *
 * @param common the parameters that the benchmark's classes have too; it always has a window
 */
public record ShapeSearch(
    QueryShape shape,
    Search common,
    String status,
    String taxType,
    String labCode,
    String testType,
    String otherCarrier,
    String containerNumber)
    implements Query {
  @Override
  public SearchKind getKind() {
    return shape;
  }

  @Override
  public String buildSql() {
    return shape.getOrder().buildPageSql(shape.getFilter());
  }

  @Override
  public Object getParameter(String name) {
    return switch (name) {
      case "status" -> status;
      case "tax_type" -> taxType;
      case "lab" -> labCode;
      case "test_type" -> testType;
      case "other_carrier" -> otherCarrier;
      case "container" -> containerNumber;
      case "pattern" -> Objects.requireNonNull(getItemFilter()).codePrefix() + "%";
      case "start_date" -> LocalDate.ofEpochDay(getWindow().start() / DAY_SECONDS).toString();
      case "end_date" -> LocalDate.ofEpochDay(getWindow().end() / DAY_SECONDS).toString();
      default -> common.getParameter(name);
    };
  }

  @Override
  public boolean matches(DossierAttributes dossier) {
    Search.Window window = getLodgedWindow();
    return (window == null || window.contains(dossier.getLodgedAt()))
        && matchesShapeFilter(dossier);
  }

  @Override
  public SortOrder getOrder() {
    return shape.getOrder();
  }

  @Override
  public Search.@Nullable Window getLodgedWindow() {
    return shape.getFilter().endsWith(Search.WINDOW) ? getWindow() : null;
  }

  @Override
  public Search.@Nullable Commodity getItemFilter() {
    String prefix = common.commodity().codePrefix();
    return switch (shape) {
      case IMPORTER_CHAPTER -> new Search.Commodity(prefix.substring(0, 2), "");
      case HIGH_VALUE_COMMODITY -> new Search.Commodity(prefix, "", common.threshold() * 100 + 1);
      default -> null;
    };
  }

  @Override
  public Query withThreshold(long threshold) {
    return new ShapeSearch(
        shape,
        common.withThreshold(threshold),
        status,
        taxType,
        labCode,
        testType,
        otherCarrier,
        containerNumber);
  }

  private Search.Window getWindow() {
    return Objects.requireNonNull(common.window());
  }

  private boolean matchesShapeFilter(DossierAttributes dossier) {
    long cents = common.threshold() * 100;
    String origin = common.commodity().origin();
    return switch (shape) {
      case DETAINED_AT_PORT ->
          dossier.getPort().equals(common.port()) && dossier.getStatus().equals(status);
      case VALUABLE_FROM_ORIGIN ->
          dossier.getOriginCountry().equals(origin)
              && dossier.getTransportMode().equals(common.transportMode())
              && dossier.getDeclaredValue() > cents;
      case OLDEST_DEBTS ->
          hasUnpaidTax(
              dossier,
              payment ->
                  payment.amount() > cents
                      && payment.dueDate() >= getWindow().start() / DAY_SECONDS
                      && payment.dueDate() <= getWindow().end() / DAY_SECONDS);
      case LAB_INCONCLUSIVE ->
          dossier.getInspections().stream()
              .anyMatch(
                  inspection ->
                      inspection.labCode().equals(labCode)
                          && inspection.result().equals("INCONCLUSIVE")
                          && getWindow().contains(inspection.inspectedAt()));
      case IMPORTER_CHAPTER -> hasParty(dossier, "IMPORTER") && hasItem(dossier);
      case HIGH_VALUE_COMMODITY -> hasItem(dossier);
      case CARRIERS_DISPUTED ->
          (dossier.getCarrier().equals(common.carrier())
                  || dossier.getCarrier().equals(otherCarrier))
              && dossier.hasPaymentStatus("DISPUTED");
      case RELEASED_AFTER_FAILURE ->
          Search.hasFailed(dossier, testType)
              && dossier.getOriginCountry().equals(origin)
              && dossier.getStatus().equals("RELEASED");
      case BROKER_UNPAID -> hasParty(dossier, "BROKER") && hasUnpaidTax(dossier, _ -> true);
      case CONTAINER_HISTORY -> containerNumber.equals(dossier.getContainerNumber());
    };
  }

  private boolean hasItem(DossierAttributes dossier) {
    return dossier.hasCommodity(Objects.requireNonNull(getItemFilter()));
  }

  private boolean hasParty(DossierAttributes dossier, String role) {
    return dossier.hasTrader(common.traderIndex())
        && dossier.getParties().stream()
            .anyMatch(
                party ->
                    party.role().equals(role)
                        && party.traderId().equals(CodeLists.formatTraderId(common.traderIndex())));
  }

  private boolean hasUnpaidTax(DossierAttributes dossier, Predicate<Payment> condition) {
    return dossier.hasPaymentStatus("UNPAID")
        && dossier.getPayments().stream()
            .anyMatch(
                payment ->
                    payment.status().equals("UNPAID")
                        && payment.taxType().equals(taxType)
                        && condition.test(payment));
  }
}
