package io.docfed.benchmark.customs;

import static com.google.common.base.Preconditions.checkArgument;
import static io.docfed.benchmark.customs.CodeLists.selectElement;
import static io.docfed.benchmark.customs.Hashes.hash;
import static io.docfed.benchmark.customs.Hashes.toFraction;
import static io.docfed.benchmark.customs.Hashes.toIndex;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes any field or fragment of any dossier without computing the rest. Immutable and
 * thread-safe; the results are the same on every JVM.
 *
 * <p>The data set is the ids 1..dossierCount. Higher ids are defined too, as dossiers lodged in the
 * last 48 hours, so that amendments can create them.
 */
public final class CustomsGenerator {
  public static final long DAY_SECONDS = 86_400;

  /** The first {@code lodged_at}, in epoch seconds. */
  public static final long START_TIME = Instant.parse("2017-01-01T00:00:00Z").getEpochSecond();

  /** The exclusive end of {@code lodged_at}, in epoch seconds. */
  public static final long END_TIME = Instant.parse("2027-01-01T00:00:00Z").getEpochSecond();

  public static final int HUGE_ITEM_COUNT = 500_000;
  private static final long MAX_DOSSIER_COUNT = 100_000_000_000L;
  private static final long MAX_TIME_SHIFT = 2 * DAY_SECONDS;

  /**
   * Gives 3% overall when the 2.8% of dossiers that failed or are recent have 8 times this rate.
   */
  private static final double BASE_UNPAID_RATE = 0.03 / (1 + 7 * 0.0281);

  private static final LogNormalDistribution ITEM_COUNTS =
      new LogNormalDistribution(20 / StrictMath.exp(0.8 * 0.8 / 2), 0.8);
  private static final AliasTable COUNTRY_TABLE =
      new AliasTable(ZipfDistribution.computeProbabilities(CodeLists.COUNTRIES.size(), 1.0));
  private static final AliasTable STATUS_TABLE = new AliasTable(94, 3, 2, 1);
  private static final HexFormat HEX = HexFormat.of().withUpperCase();

  /** The independent random sequences. Append new ones, or every data set changes. */
  private enum Sequence {
    CARRIER_TABLES,
    NOMENCLATURE,
    CARRIER,
    PORT,
    MRN,
    TRANSPORT_MODE,
    ORIGIN,
    STATUS,
    TIME,
    CONTAINER,
    PARTIES,
    TRADERS,
    HUGE_DOSSIERS,
    ITEM_COUNT,
    ITEMS,
    INSPECTIONS,
    PAYMENTS
  }

  private final long seed;
  private final long dossierCount;
  private final long[] keys = new long[Sequence.values().length];
  private final Carriers carriers;
  private final Nomenclature nomenclature;
  private final int traderCount;
  private final ZipfDistribution traders;
  private final double secondsPerId;

  /** The ids are divided into this many segments of equal length, and each has one huge dossier. */
  private final long hugeCount;

  private final long segmentLength;

  public CustomsGenerator(long seed, long dossierCount) {
    checkArgument(
        dossierCount >= 1 && dossierCount <= MAX_DOSSIER_COUNT,
        "the dossier count must be in 1..%s, but is %s",
        MAX_DOSSIER_COUNT,
        dossierCount);
    this.seed = seed;
    this.dossierCount = dossierCount;
    for (int index = 0; index < keys.length; index++) {
      keys[index] = hash(hash(seed, 1), index);
    }
    carriers = new Carriers(keys[Sequence.CARRIER_TABLES.ordinal()]);
    nomenclature = new Nomenclature(keys[Sequence.NOMENCLATURE.ordinal()]);
    traderCount = (int) Math.max(10_000, dossierCount / 300);
    traders = new ZipfDistribution(traderCount, 0.9);
    secondsPerId = (double) (END_TIME - START_TIME) / dossierCount;
    hugeCount = Math.min(dossierCount, Math.max(3, dossierCount / 1_000_000));
    segmentLength = dossierCount / hugeCount;
  }

  public long getSeed() {
    return seed;
  }

  public long getDossierCount() {
    return dossierCount;
  }

  public int getTraderCount() {
    return traderCount;
  }

  public Nomenclature getNomenclature() {
    return nomenclature;
  }

  /** Returns the ids of the dossiers that have 500,000 line items, ascending. */
  public long[] listHugeIds() {
    return LongStream.range(0, hugeCount).map(this::computeHugeId).toArray();
  }

  /** Returns a lower bound on the ids whose {@code lodged_at} is at least {@code time}. */
  public long computeMinId(long time) {
    return Math.max(1, (long) ((time - MAX_TIME_SHIFT - START_TIME) / secondsPerId) - 1);
  }

  /** Returns an upper bound on the ids whose {@code lodged_at} is at most {@code time}. */
  public long computeMaxId(long time) {
    long shiftedTime = time + MAX_TIME_SHIFT + 1;
    return shiftedTime >= END_TIME
        ? Long.MAX_VALUE
        : (long) ((shiftedTime - START_TIME) / secondsPerId) + 2;
  }

  public Dossier generateDossier(long id) {
    return new Dossier(
        generateHeader(id),
        generateParties(id),
        generateLineItems(id),
        generateInspections(id),
        generatePayments(id));
  }

  public Header generateHeader(long id) {
    return new Header(
        id,
        generateMrn(id),
        CodeLists.PORTS.get(generatePortIndex(id)),
        CodeLists.CARRIERS.get(generateCarrierIndex(id)),
        generateTransportMode(id),
        generateOriginCountry(id),
        generateStatus(id),
        generateLodgedAt(id),
        generateLineItems(id).computeTotals(0).value(),
        generateContainerNumber(id));
  }

  public String generateOriginCountry(long id) {
    return sampleCountry(drawBits(Sequence.ORIGIN, id));
  }

  public String generateStatus(long id) {
    return sampleStatus(drawBits(Sequence.STATUS, id));
  }

  public @Nullable String generateContainerNumber(long id) {
    long bits = drawBits(Sequence.CONTAINER, id);
    return toFraction(bits) < 0.4
        ? null
        : CodeLists.formatCode("ZCNU", toIndex(hash(bits, 1), 10_000_000), 7);
  }

  /** Is unique because the hash is a bijection of the id. */
  public String generateMrn(long id) {
    return "ZC" + HEX.toHexDigits(drawBits(Sequence.MRN, id));
  }

  /** Returns an index into {@link CodeLists#CARRIERS}. */
  public int generateCarrierIndex(long id) {
    return carriers.sampleCarrier(generatePortIndex(id), drawBits(Sequence.CARRIER, id));
  }

  /** Returns an index into {@link CodeLists#PORTS}, without allocation or branches. */
  public int generatePortIndex(long id) {
    return carriers.samplePort(drawBits(Sequence.PORT, id));
  }

  public String generateTransportMode(long id) {
    return selectElement(CodeLists.TRANSPORT_MODES, drawBits(Sequence.TRANSPORT_MODE, id));
  }

  /** Returns epoch seconds. A shift past either end of the ten years is reflected back. */
  public long generateLodgedAt(long id) {
    long nominalTime = START_TIME + (long) (Math.min(id - 1, dossierCount) * secondsPerId);
    long time =
        nominalTime
            - MAX_TIME_SHIFT
            + toIndex(drawBits(Sequence.TIME, id), (int) (2 * MAX_TIME_SHIFT));
    if (time < START_TIME) {
      return 2 * START_TIME - time;
    }
    return time < END_TIME ? time : 2 * END_TIME - 1 - time;
  }

  public List<Party> generateParties(long id) {
    long bits = drawBits(Sequence.PARTIES, id);
    List<Party> parties = new ArrayList<>(3);
    for (int role = computeFirstRole(bits); role < 3; role++) {
      int trader = computeTrader(bits, role);
      long traderBits = drawBits(Sequence.TRADERS, trader);
      parties.add(
          new Party(
              CodeLists.ROLES_IN_KEY_ORDER.get(role),
              CodeLists.formatTraderId(trader),
              CodeLists.formatTraderName(traderBits),
              sampleCountry(traderBits)));
    }
    return parties;
  }

  public boolean hasTrader(long id, int traderIndex) {
    long bits = drawBits(Sequence.PARTIES, id);
    return computeTrader(bits, 2) == traderIndex
        || computeTrader(bits, 1) == traderIndex
        || (computeTrader(bits, 0) == traderIndex && computeFirstRole(bits) == 0);
  }

  public LineItems generateLineItems(long id) {
    return new LineItems(
        nomenclature,
        drawBits(Sequence.ITEMS, id),
        computeItemCount(id),
        generateOriginCountry(id));
  }

  public List<Inspection> generateInspections(long id) {
    long bits = drawBits(Sequence.INSPECTIONS, id);
    if (toFraction(bits) >= 0.08) {
      return List.of();
    }
    Inspection first = sampleInspection(id, 1, hash(bits, 1));
    return (bits & 1) == 0
        ? List.of(first)
        : List.of(first, sampleInspection(id, 2, hash(bits, 2)));
  }

  /** Draws an inspection of dossier {@code id} from the data set's distribution. */
  public Inspection sampleInspection(long id, int inspectionNumber, long bits) {
    double failureRate = carriers.getFailureRate(generateCarrierIndex(id));
    double outcome = toFraction(bits);
    boolean failed = outcome < failureRate;
    int testType = toIndex(hash(bits, 1), 12);
    if (failed) {
      // RADIOLOGICAL is type 0: one in 300 of the 3% that fail is 0.01% of all inspections.
      testType = toIndex(hash(bits, 2), 300) == 0 ? 0 : 1 + toIndex(hash(bits, 1), 11);
    }
    return new Inspection(
        inspectionNumber,
        selectElement(CodeLists.LABS, hash(bits, 3)),
        CodeLists.TEST_TYPES.get(testType),
        failed ? "FAILED" : outcome < failureRate + 0.04 ? "INCONCLUSIVE" : "PASSED",
        generateLodgedAt(id) + toIndex(hash(bits, 4), (int) (7 * DAY_SECONDS)),
        failed ? "Sample outside the permitted limits" : null);
  }

  public List<Payment> generatePayments(long id) {
    long bits = drawBits(Sequence.PAYMENTS, id);
    LineItems.Totals totals = generateLineItems(id).computeTotals(0);
    long[] amounts = {totals.duty(), totals.value() / 5, totals.value() / 20};
    List<Payment> payments = new ArrayList<>(3);
    for (int index = 0; index < computePaymentCount(bits); index++) {
      payments.add(samplePayment(id, index + 1, amounts[index], hash(bits, index + 1)));
    }
    return payments;
  }

  public int generatePaymentCount(long id) {
    return computePaymentCount(drawBits(Sequence.PAYMENTS, id));
  }

  /** Returns the epoch day on which each payment of the dossier is due. */
  public long generateDueDate(long id) {
    return generateLodgedAt(id) / DAY_SECONDS + 30;
  }

  /** Returns whether {@link #generatePayments} has that status, without computing the amounts. */
  public boolean hasPaymentStatus(long id, String status) {
    long bits = drawBits(Sequence.PAYMENTS, id);
    for (int index = 0; index < computePaymentCount(bits); index++) {
      if (samplePaymentStatus(id, hash(bits, index + 1)).equals(status)) {
        return true;
      }
    }
    return false;
  }

  /** Draws the status and dates of a payment of dossier {@code id}. Payment 1 is the DUTY. */
  public Payment samplePayment(long id, int paymentNumber, long amount, long bits) {
    long lodgedAt = generateLodgedAt(id);
    String status = samplePaymentStatus(id, bits);
    @Nullable Long paidAt =
        status.equals("PAID") ? lodgedAt + toIndex(hash(bits, 1), (int) (30 * DAY_SECONDS)) : null;
    return new Payment(
        paymentNumber,
        CodeLists.TAX_TYPES.get(paymentNumber - 1),
        status,
        amount,
        generateDueDate(id),
        paidAt);
  }

  /** Draws a header status from the data set's distribution. */
  public static String sampleStatus(long bits) {
    return CodeLists.STATUSES.get(STATUS_TABLE.sampleIndex(bits));
  }

  static String sampleCountry(long bits) {
    return CodeLists.COUNTRIES.get(COUNTRY_TABLE.sampleIndex(bits));
  }

  private String samplePaymentStatus(long id, long bits) {
    double outcome = toFraction(bits);
    if (outcome >= 0.99) {
      return "DISPUTED";
    }
    return outcome < BASE_UNPAID_RATE || (outcome < 8 * BASE_UNPAID_RATE && isLikelyUnpaid(id))
        ? "UNPAID"
        : "PAID";
  }

  private boolean isLikelyUnpaid(long id) {
    for (Inspection inspection : generateInspections(id)) {
      if (inspection.isFailed()) {
        return true;
      }
    }
    return generateLodgedAt(id) >= END_TIME - 90 * DAY_SECONDS;
  }

  private int computeItemCount(long id) {
    if (id <= hugeCount * segmentLength && computeHugeId((id - 1) / segmentLength) == id) {
      return HUGE_ITEM_COUNT;
    }
    long bits = drawBits(Sequence.ITEM_COUNT, id);
    if (toFraction(bits) < 0.001) {
      return (int) (200 * StrictMath.pow(25, toFraction(hash(bits, 1))));
    }
    return Math.clamp(Math.round(ITEM_COUNTS.sampleValue(bits)), 1, 199);
  }

  private long computeHugeId(long segment) {
    return segment * segmentLength
        + 1
        + Math.unsignedMultiplyHigh(drawBits(Sequence.HUGE_DOSSIERS, segment), segmentLength);
  }

  private int computeTrader(long partyBits, int role) {
    return (int) traders.sampleIndex(hash(partyBits, role + 1));
  }

  /** Role 0 is the broker, which 60% of dossiers have. */
  private static int computeFirstRole(long partyBits) {
    return toFraction(partyBits) < 0.6 ? 0 : 1;
  }

  private static int computePaymentCount(long paymentBits) {
    return 1 + toIndex(paymentBits, 3);
  }

  private long drawBits(Sequence sequence, long index) {
    return hash(keys[sequence.ordinal()], index);
  }
}
