package io.docfed.benchmark.workload;

import io.docfed.benchmark.customs.Inspection;
import io.docfed.benchmark.customs.Party;
import io.docfed.benchmark.customs.Payment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the filters and orders read from a dossier, whether generated or parsed from an answer. */
public interface DossierAttributes {
  long getId();

  String getMrn();

  String getPort();

  String getCarrier();

  String getTransportMode();

  String getOriginCountry();

  String getStatus();

  @Nullable String getContainerNumber();

  List<Party> getParties();

  long getLodgedAt();

  long getDeclaredValue();

  boolean hasTrader(int traderIndex);

  boolean hasCommodity(Search.Commodity commodity);

  long getTotalDuty();

  List<Inspection> getInspections();

  List<Payment> getPayments();

  /** Has an override where the status is cheaper to compute than the payments. */
  default boolean hasPaymentStatus(String status) {
    return getPayments().stream().anyMatch(payment -> payment.status().equals(status));
  }
}
