package io.docfed.benchmark.check;

import static io.docfed.benchmark.check.ObjectReader.Type.CENTS;
import static io.docfed.benchmark.check.ObjectReader.Type.DATE;
import static io.docfed.benchmark.check.ObjectReader.Type.INTEGER;
import static io.docfed.benchmark.check.ObjectReader.Type.TEXT;
import static io.docfed.benchmark.check.ObjectReader.Type.TEXT_OFFSET;
import static io.docfed.benchmark.check.ObjectReader.Type.TIMESTAMP;

import io.docfed.benchmark.check.ObjectReader.Slot;
import io.docfed.benchmark.customs.CodeLists;
import io.docfed.benchmark.customs.CustomsGenerator;
import io.docfed.benchmark.customs.Inspection;
import io.docfed.benchmark.customs.LineItems;
import io.docfed.benchmark.customs.Party;
import io.docfed.benchmark.customs.Payment;
import io.docfed.benchmark.owner.Balances;
import io.docfed.benchmark.workload.DossierAttributes;
import io.docfed.benchmark.workload.Search;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one dossier after another in constant memory, checks its shape, key order and cross-source
 * sums, and presents the facts of the last one.
 */
final class DossierReader implements DossierAttributes {
  private final ObjectReader header = new ObjectReader("a dossier");
  private final Slot id = header.addField("dossier_id", INTEGER);
  private final Slot mrn = header.addField("mrn", TEXT);
  private final Slot port = header.addField("port", TEXT);
  private final Slot carrier = header.addField("carrier", TEXT);
  private final Slot transportMode = header.addField("transport_mode", TEXT);
  private final Slot originCountry = header.addField("origin_country", TEXT);
  private final Slot status = header.addField("status", TEXT);
  private final Slot lodgedAt;
  private final Slot declaredValue;
  private final Slot containerNumber;

  private final CustomsGenerator data;
  private final List<Party> parties = new ArrayList<>();
  private final List<Inspection> inspections = new ArrayList<>();
  private final List<Payment> payments = new ArrayList<>();
  private Search.@Nullable Commodity targetCommodity;
  private boolean hasTargetCommodity;
  private int itemCount;

  /** The size that {@code _truncated} reports, or 0. */
  private long truncatedSize;

  private long totalValue;
  private long totalDuty;

  DossierReader(CustomsGenerator data) {
    this.data = data;
    lodgedAt = header.addField("lodged_at", TIMESTAMP);
    declaredValue = header.addField("declared_value", CENTS);
    containerNumber = header.addNullableField("container_number", TEXT);
    header.addArrayField("parties", createPartyReader());
    header.addArrayField("line_items", createItemReader());
    header.addArrayField("inspections", createInspectionReader());
    header.addArrayField("payments", createPaymentReader());
    header.addField("_version", INTEGER);
    ObjectReader truncated = new ObjectReader("_truncated");
    Slot size = truncated.addField("line_items", INTEGER);
    header.addOptionalField(
        "_truncated",
        scanner -> {
          truncated.readObject(scanner);
          truncatedSize = size.number;
        });
  }

  /** {@link #hasCommodity} answers only for {@code commodity}, because the items are not kept. */
  void readDossier(JsonScanner scanner, int maxItemCount, Search.@Nullable Commodity commodity) {
    parties.clear();
    inspections.clear();
    payments.clear();
    targetCommodity = commodity;
    hasTargetCommodity = false;
    itemCount = 0;
    truncatedSize = 0;
    totalValue = 0;
    totalDuty = 0;
    header.readObject(scanner);
    if (id.number < 1 || !mrn.text.equals(data.generateMrn(id.number))) {
      throw new WrongAnswerException("dossier %d has the mrn of another: %s", id.number, mrn.text);
    }
    if (parties.size() < 2 || payments.isEmpty()) {
      throw new WrongAnswerException(
          "dossier %d has %d parties and %d payments", id.number, parties.size(), payments.size());
    }
    addTruncatedItems(maxItemCount);
    if (totalValue != declaredValue.number || totalDuty != payments.getFirst().amount()) {
      throw new WrongAnswerException(
          "dossier %d is torn: declared_value %d against items %d, DUTY amount %d against items %d (cents)",
          id.number, declaredValue.number, totalValue, payments.getFirst().amount(), totalDuty);
    }
    checkOwnerSums();
  }

  /**
   * An owner's transaction on several rows keeps their sum. That of the duties is checked above.
   */
  private void checkOwnerSums() {
    long nameBalance = 0;
    for (Party party : parties) {
      nameBalance += Balances.parseBalance(party.name());
    }
    long dayBalance = -payments.size() * data.generateDueDate(id.number);
    for (Payment payment : payments) {
      dayBalance += payment.dueDate();
    }
    long findingsBalance =
        inspections.size() > 1 && inspections.get(1).inspectionNumber() == 2
            ? Balances.parseBalance(inspections.get(0).findings())
                + Balances.parseBalance(inspections.get(1).findings())
            : 0;
    if (nameBalance != 0 || findingsBalance != 0 || (payments.size() > 1 && dayBalance != 0)) {
      throw new WrongAnswerException(
          "dossier %d has a part of an owner's transaction: the changes sum to %d in parties, %d in payments and %d in inspections",
          id.number, nameBalance, dayBalance, findingsBalance);
    }
  }

  /** Takes the items that the answer omits from the generator: no amendment changes them. */
  private void addTruncatedItems(int maxItemCount) {
    LineItems items = data.generateLineItems(id.number);
    if (itemCount != Math.min(items.size(), maxItemCount)
        || truncatedSize != (items.size() > maxItemCount ? items.size() : 0)) {
      throw new WrongAnswerException(
          "dossier %d has %d line items and _truncated %d, but its size is %d",
          id.number, itemCount, truncatedSize, items.size());
    }
    if (truncatedSize > 0) {
      LineItems.Totals omitted = items.computeTotals(itemCount);
      totalValue += omitted.value();
      totalDuty += omitted.duty();
      Search.Commodity target = targetCommodity;
      hasTargetCommodity |=
          target != null
              && items.containsCommodity(
                  target.codePrefix(),
                  target.origin(),
                  (lineNumber, value) -> lineNumber > itemCount && value >= target.minValue());
    }
  }

  private Consumer<JsonScanner> createPartyReader() {
    ObjectReader reader = new ObjectReader("a party");
    Slot role = reader.addField("role", TEXT);
    Slot traderId = reader.addField("trader_id", TEXT);
    Slot name = reader.addField("name", TEXT);
    Slot country = reader.addField("country", TEXT);
    return scanner -> {
      reader.readObject(scanner);
      checkKeyOrder(
          "parties", parties.isEmpty() || parties.getLast().role().compareTo(role.text) < 0);
      parties.add(new Party(role.text, traderId.text, name.text, country.text));
    };
  }

  private Consumer<JsonScanner> createItemReader() {
    ObjectReader reader = new ObjectReader("a line item");
    Slot lineNumber = reader.addField("line_number", INTEGER);
    Slot code = reader.addField("hs_code", TEXT_OFFSET);
    reader.addField("description", TEXT_OFFSET);
    Slot origin = reader.addField("origin_country", TEXT_OFFSET);
    reader.addField("quantity", INTEGER);
    Slot value = reader.addField("item_value", CENTS);
    Slot duty = reader.addField("duty", CENTS);
    return scanner -> {
      reader.readObject(scanner);
      checkKeyOrder("line_items", lineNumber.number == ++itemCount);
      totalValue += value.number;
      totalDuty += duty.number;
      hasTargetCommodity |=
          targetCommodity != null
              && value.number >= targetCommodity.minValue()
              && scanner.startsWith((int) code.number, targetCommodity.codePrefix())
              && scanner.startsWith((int) origin.number, targetCommodity.origin());
    };
  }

  private Consumer<JsonScanner> createInspectionReader() {
    ObjectReader reader = new ObjectReader("an inspection");
    Slot number = reader.addField("inspection_number", INTEGER);
    Slot lab = reader.addField("lab_code", TEXT);
    Slot testType = reader.addField("test_type", TEXT);
    Slot result = reader.addField("result", TEXT);
    Slot inspectedAt = reader.addField("inspected_at", TIMESTAMP);
    Slot findings = reader.addNullableField("findings", TEXT);
    return scanner -> {
      reader.readObject(scanner);
      checkKeyOrder(
          "inspections",
          inspections.isEmpty() || inspections.getLast().inspectionNumber() < number.number);
      inspections.add(
          new Inspection(
              (int) number.number,
              lab.text,
              testType.text,
              result.text,
              inspectedAt.number,
              findings.isNull ? null : findings.text));
    };
  }

  private Consumer<JsonScanner> createPaymentReader() {
    ObjectReader reader = new ObjectReader("a payment");
    Slot number = reader.addField("payment_number", INTEGER);
    Slot taxType = reader.addField("tax_type", TEXT);
    Slot paymentStatus = reader.addField("status", TEXT);
    Slot amount = reader.addField("amount", CENTS);
    Slot dueDate = reader.addField("due_date", DATE);
    Slot paidAt = reader.addNullableField("paid_at", TIMESTAMP);
    return scanner -> {
      reader.readObject(scanner);
      checkKeyOrder("payments", number.number == payments.size() + 1);
      payments.add(
          new Payment(
              (int) number.number,
              taxType.text,
              paymentStatus.text,
              amount.number,
              dueDate.number,
              paidAt.isNull ? null : paidAt.number));
    };
  }

  private void checkKeyOrder(String collection, boolean isOrdered) {
    if (!isOrdered) {
      throw new WrongAnswerException(
          "%s of dossier %d has a missing, repeated or unordered key", collection, id.number);
    }
  }

  @Override
  public long getId() {
    return id.number;
  }

  @Override
  public String getMrn() {
    return mrn.text;
  }

  @Override
  public String getPort() {
    return port.text;
  }

  @Override
  public String getCarrier() {
    return carrier.text;
  }

  @Override
  public String getTransportMode() {
    return transportMode.text;
  }

  @Override
  public String getOriginCountry() {
    return originCountry.text;
  }

  @Override
  public String getStatus() {
    return status.text;
  }

  @Override
  public @Nullable String getContainerNumber() {
    return containerNumber.isNull ? null : containerNumber.text;
  }

  @Override
  public List<Party> getParties() {
    return parties;
  }

  @Override
  public long getLodgedAt() {
    return lodgedAt.number;
  }

  @Override
  public long getDeclaredValue() {
    return declaredValue.number;
  }

  @Override
  public boolean hasTrader(int traderIndex) {
    String traderId = CodeLists.formatTraderId(traderIndex);
    return parties.stream().anyMatch(party -> party.traderId().equals(traderId));
  }

  @Override
  public boolean hasCommodity(Search.Commodity commodity) {
    return hasTargetCommodity && commodity.equals(targetCommodity);
  }

  @Override
  public long getTotalDuty() {
    return totalDuty;
  }

  @Override
  public List<Inspection> getInspections() {
    return inspections;
  }

  @Override
  public List<Payment> getPayments() {
    return payments;
  }
}
