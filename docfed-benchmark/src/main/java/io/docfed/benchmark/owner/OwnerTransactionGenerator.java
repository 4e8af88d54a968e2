package io.docfed.benchmark.owner;

import com.google.common.collect.Lists;
import io.docfed.benchmark.customs.CustomsGenerator;
import io.docfed.benchmark.customs.Party;
import io.docfed.benchmark.customs.ZipfDistribution;
import io.docfed.benchmark.owner.OwnerTransaction.Column;
import io.docfed.benchmark.workload.RevisedDossier;
import io.docfed.benchmark.workload.Revision;
import io.docfed.benchmark.workload.Search;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Draws owners' transactions: 40% at the tariff office, 30% at the treasury, 25% at the ports and
 * 5% at the laboratory. Thread-safe.
 */
public final class OwnerTransactionGenerator {
  private static final int MAX_ROW_COUNT = 20;
  private static final int MAX_INCREMENT = 3;

  private final CustomsGenerator data;
  private final ZipfDistribution ages;

  public OwnerTransactionGenerator(CustomsGenerator data) {
    this.data = data;
    ages = new ZipfDistribution(data.getDossierCount(), 1.0);
  }

  /** Draws the dossier as the amendments do: Zipf(1.0) from the newest. */
  public OwnerTransaction drawTransaction(RandomGenerator random) {
    return drawTransaction(data.getDossierCount() - ages.sampleIndex(random.nextLong()), random);
  }

  /** The laboratory changes the nearest dossier that has an inspection. */
  public OwnerTransaction drawTransaction(long id, RandomGenerator random) {
    int percentile = random.nextInt(100);
    if (percentile < 40) {
      return drawTariffTransaction(id, random);
    }
    if (percentile < 70) {
      return createTransaction(
          Column.DUE_DATE, id, listNumbers(data.generatePaymentCount(id)), random);
    }
    for (long labId = id; percentile >= 95 && labId > 0; labId--) {
      int inspectionCount = data.generateInspections(labId).size();
      if (inspectionCount > 0) {
        return createTransaction(Column.FINDINGS, labId, listNumbers(inspectionCount), random);
      }
    }
    return createTransaction(
        Column.PARTY_NAME, id, Lists.transform(data.generateParties(id), Party::role), random);
  }

  /** Changes only items that a search returns, so that their sum can be checked. */
  private OwnerTransaction drawTariffTransaction(long id, RandomGenerator random) {
    int itemCount = Math.min(data.generateLineItems(id).size(), Search.MAX_COLLECTION_SIZE);
    int rowCount = Math.min(random.nextInt(1, MAX_ROW_COUNT + 1), itemCount - 1);
    if (rowCount < 2) {
      return createTransaction(
          Column.QUANTITY, id, List.of(random.nextInt(1, itemCount + 1)), random);
    }
    int amendableNumber =
        new RevisedDossier(data, id, Revision.NONE).generateAmendableItem().lineNumber();
    int firstNumber = random.nextInt(1, itemCount - rowCount + 1);
    return createTransaction(
        Column.DUTY,
        id,
        IntStream.range(firstNumber, firstNumber + rowCount)
            .mapToObj(number -> number < amendableNumber ? number : number + 1)
            .toList(),
        random);
  }

  private static List<Integer> listNumbers(int count) {
    return IntStream.rangeClosed(1, count).boxed().toList();
  }

  /** No increment is zero, so every row changes. */
  private static OwnerTransaction createTransaction(
      Column column, long id, List<?> keys, RandomGenerator random) {
    int sign = column == Column.QUANTITY || random.nextBoolean() ? 1 : -1;
    long[] increments = new long[keys.size()];
    increments[0] = increments.length == 1 ? sign : 0;
    for (int index = 1; index < increments.length; index++) {
      increments[index] = sign * random.nextLong(1, MAX_INCREMENT + 1);
      increments[0] -= increments[index];
    }
    return new OwnerTransaction(
        column, id, keys.stream().map(Object::toString).toArray(String[]::new), increments);
  }
}
