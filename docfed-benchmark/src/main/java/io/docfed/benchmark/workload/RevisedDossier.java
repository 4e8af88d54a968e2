package io.docfed.benchmark.workload;

import static java.util.Objects.requireNonNullElse;

import io.docfed.benchmark.customs.CodeLists;
import io.docfed.benchmark.customs.CustomsGenerator;
import io.docfed.benchmark.customs.Dossier;
import io.docfed.benchmark.customs.Hashes;
import io.docfed.benchmark.customs.Header;
import io.docfed.benchmark.customs.Inspection;
import io.docfed.benchmark.customs.LineItem;
import io.docfed.benchmark.customs.LineItems;
import io.docfed.benchmark.customs.Party;
import io.docfed.benchmark.customs.Payment;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A generated dossier under a revision. Each fact is computed when it is read. */
public record RevisedDossier(CustomsGenerator data, long id, Revision revision)
    implements DossierAttributes {
  @Override
  public long getId() {
    return id;
  }

  @Override
  public String getMrn() {
    return data.generateMrn(id);
  }

  @Override
  public String getPort() {
    return requireNonNullElse(revision.port(), CodeLists.PORTS.get(data.generatePortIndex(id)));
  }

  @Override
  public String getCarrier() {
    return CodeLists.CARRIERS.get(data.generateCarrierIndex(id));
  }

  @Override
  public String getTransportMode() {
    return data.generateTransportMode(id);
  }

  @Override
  public String getOriginCountry() {
    return data.generateOriginCountry(id);
  }

  @Override
  public String getStatus() {
    return requireNonNullElse(revision.status(), data.generateStatus(id));
  }

  @Override
  public @Nullable String getContainerNumber() {
    return data.generateContainerNumber(id);
  }

  @Override
  public List<Party> getParties() {
    return data.generateParties(id);
  }

  @Override
  public long getLodgedAt() {
    return data.generateLodgedAt(id);
  }

  @Override
  public long getDeclaredValue() {
    long total = data.generateLineItems(id).computeTotals(0).value();
    return revision.itemValue() == null
        ? total
        : total + revision.itemValue() - generateAmendableItem().itemValue();
  }

  @Override
  public long getTotalDuty() {
    long total = data.generateLineItems(id).computeTotals(0).duty();
    return revision.duty() == null
        ? total
        : total + revision.duty() - generateAmendableItem().duty();
  }

  @Override
  public boolean hasTrader(int traderIndex) {
    return data.hasTrader(id, traderIndex);
  }

  @Override
  public boolean hasCommodity(Search.Commodity commodity) {
    Long revisedValue = revision.itemValue();
    return data.generateLineItems(id)
        .containsCommodity(
            commodity.codePrefix(),
            commodity.origin(),
            (lineNumber, value) ->
                (revisedValue != null && lineNumber == generateAmendableItem().lineNumber()
                        ? revisedValue
                        : value)
                    >= commodity.minValue());
  }

  @Override
  public List<Inspection> getInspections() {
    List<Inspection> generated = data.generateInspections(id);
    return revision.inspection() == null
        ? generated
        : Stream.concat(generated.stream(), Stream.of(revision.inspection())).toList();
  }

  @Override
  public List<Payment> getPayments() {
    List<Payment> payments = new ArrayList<>(data.generatePayments(id));
    Payment duty = requireNonNullElse(revision.settlement(), payments.getFirst());
    long amount = revision.duty() == null ? payments.getFirst().amount() : getTotalDuty();
    payments.set(
        0,
        new Payment(
            duty.paymentNumber(),
            duty.taxType(),
            duty.status(),
            amount,
            duty.dueDate(),
            duty.paidAt()));
    return payments;
  }

  @Override
  public boolean hasPaymentStatus(String status) {
    return revision.settlement() == null
        ? data.hasPaymentStatus(id, status)
        : DossierAttributes.super.hasPaymentStatus(status);
  }

  public Dossier toDossier() {
    Header generated = data.generateHeader(id);
    Header header =
        new Header(
            id,
            generated.mrn(),
            getPort(),
            generated.carrier(),
            generated.transportMode(),
            generated.originCountry(),
            getStatus(),
            generated.lodgedAt(),
            getDeclaredValue(),
            generated.containerNumber());
    return new Dossier(
        header, data.generateParties(id), buildLineItems(), getInspections(), getPayments());
  }

  /** Returns the unrevised line item that amendments change. A search never truncates it away. */
  public LineItem generateAmendableItem() {
    LineItems items = data.generateLineItems(id);
    return items.get(
        Hashes.toIndex(Hashes.hash(id, 1), Math.min(items.size(), Search.MAX_COLLECTION_SIZE)));
  }

  private List<LineItem> buildLineItems() {
    LineItems items = data.generateLineItems(id);
    LineItem original = generateAmendableItem();
    LineItem revised =
        new LineItem(
            original.lineNumber(),
            original.hsCode(),
            original.description(),
            original.originCountry(),
            original.quantity(),
            requireNonNullElse(revision.itemValue(), original.itemValue()),
            requireNonNullElse(revision.duty(), original.duty()));
    return new AbstractList<>() {
      @Override
      public LineItem get(int index) {
        return index + 1 == revised.lineNumber() ? revised : items.get(index);
      }

      @Override
      public int size() {
        return items.size();
      }
    };
  }
}
