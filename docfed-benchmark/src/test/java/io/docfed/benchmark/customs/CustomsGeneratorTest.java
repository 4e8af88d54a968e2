package io.docfed.benchmark.customs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.assertj.core.data.Percentage;
import org.junit.jupiter.api.Test;

class CustomsGeneratorTest {
  private static final int DOSSIER_COUNT = 1_000_000;
  private static final Percentage TOLERANCE = withinPercentage(5);
  private final CustomsGenerator generator = new CustomsGenerator(11, DOSSIER_COUNT);

  @Test
  void headersFollowTheSpecifiedDistributions() {
    List<Header> headers = streamIds().mapToObj(generator::generateHeader).toList();
    assertThat(
            headers.stream().map(Header::mrn).filter(mrn -> mrn.length() == 18).distinct().count())
        .isEqualTo(DOSSIER_COUNT);
    double[] portShares = ZipfDistribution.computeProbabilities(30, 1.0);
    for (int port = 0; port < 30; port++) {
      String code = CodeLists.PORTS.get(port);
      assertShare(headers, header -> header.port().equals(code), portShares[port]);
    }
    assertShare(
        headers,
        header -> header.carrier().equals("C0002"),
        ZipfDistribution.computeProbabilities(5000, 1.1)[1]);
    assertShare(headers, header -> header.status().equals("HELD"), 0.02);
    assertShare(headers, header -> header.containerNumber() == null, 0.4);
    assertThat(CodeLists.COUNTRIES).hasSize(200).doesNotHaveDuplicates();
    assertThat(headers)
        .allMatch(
            header ->
                header.lodgedAt() >= CustomsGenerator.START_TIME
                    && header.lodgedAt() < CustomsGenerator.END_TIME
                    && generator.computeMinId(header.lodgedAt()) <= header.dossierId()
                    && header.dossierId() <= generator.computeMaxId(header.lodgedAt()));
  }

  @Test
  void itemCountsAreLogNormalWithALongTail() {
    List<Integer> counts =
        streamIds().mapToObj(id -> generator.generateLineItems(id).size()).toList();
    assertThat(
            counts.stream()
                .mapToInt(count -> count)
                .filter(count -> count < 200)
                .average()
                .orElseThrow())
        .isCloseTo(20, withinPercentage(1));
    assertThat(counts.stream().filter(count -> count >= 200 && count <= 5000).count())
        .isBetween(900L, 1100L);
    assertThat(streamIds().filter(id -> counts.get((int) id - 1) == 500_000).toArray())
        .hasSize(3)
        .isEqualTo(generator.listHugeIds());
    assertThat(new CustomsGenerator(11, 3_000_000_000L).listHugeIds()).hasSize(3000);
  }

  @Test
  void commodityCodesAreZipfWithinAtMostThreeChapters() {
    List<List<LineItem>> dossiers =
        streamIds()
            .limit(100_000)
            .<List<LineItem>>mapToObj(generator::generateLineItems)
            .filter(items -> items.size() < 200)
            .toList();
    assertThat(dossiers)
        .allMatch(
            items ->
                items.stream().map(item -> item.hsCode().substring(0, 2)).distinct().count() <= 3);
    List<String> codes = dossiers.stream().flatMap(List::stream).map(LineItem::hsCode).toList();
    assertShare(
        codes,
        generator.getNomenclature().getCode(1)::equals,
        ZipfDistribution.computeProbabilities(12_000, 1.0)[1]);
  }

  @Test
  void inspectionsAndPaymentsFollowTheSpecifiedDistributions() {
    assertShare(
        streamIds().boxed().toList(), id -> !generator.generateInspections(id).isEmpty(), 0.08);
    List<Inspection> inspections =
        streamIds().mapToObj(generator::generateInspections).flatMap(List::stream).toList();
    assertShare(inspections, Inspection::isFailed, 0.03);
    assertShare(inspections, inspection -> inspection.result().equals("INCONCLUSIVE"), 0.04);
    assertThat(
            inspections.stream()
                .filter(item -> item.isFailed() && item.testType().equals("RADIOLOGICAL"))
                .count())
        .isBetween(3L, 25L);
    List<Payment> payments =
        streamIds().mapToObj(generator::generatePayments).flatMap(List::stream).toList();
    assertShare(payments, payment -> payment.status().equals("UNPAID"), 0.03);
    assertShare(payments, payment -> payment.status().equals("DISPUTED"), 0.01);
    assertShare(payments, payment -> payment.amount() > 1_000_000, 0.05);
    assertShare(
        payments.subList(payments.size() - 40_000, payments.size()),
        payment -> payment.status().equals("UNPAID"),
        0.2);
  }

  @Test
  void fragmentsAgreeOnTheirSums() {
    for (long id = 1; id <= 2000; id++) {
      Dossier dossier = generator.generateDossier(id);
      assertThat(dossier.header().declaredValue())
          .isEqualTo(dossier.lineItems().stream().mapToLong(LineItem::itemValue).sum());
      assertThat(dossier.payments().getFirst().amount())
          .isEqualTo(dossier.lineItems().stream().mapToLong(LineItem::duty).sum());
    }
  }

  @Test
  void dossiersDependOnlyOnSeedIdAndCount() {
    assertThat(new CustomsGenerator(11, DOSSIER_COUNT).generateDossier(77))
        .isEqualTo(generator.generateDossier(77));
    assertThat(new CustomsGenerator(12, DOSSIER_COUNT).generateDossier(77))
        .isNotEqualTo(generator.generateDossier(77));
    assertThatThrownBy(() -> new CustomsGenerator(1, 0)).hasMessageContaining("dossier count");
  }

  @Test
  void bucketedZipfKeepsTheMassOfItsTail() {
    ZipfDistribution distribution = new ZipfDistribution(1_000_000, 0.9);
    double expectedShare =
        Arrays.stream(ZipfDistribution.computeProbabilities(1_000_000, 0.9), 500_000, 1_000_000)
            .sum();
    assertShare(
        streamIds().boxed().toList(),
        id -> distribution.sampleIndex(Hashes.hash(5, id)) >= 500_000,
        expectedShare);
  }

  private static LongStream streamIds() {
    return LongStream.rangeClosed(1, DOSSIER_COUNT);
  }

  private static <T> void assertShare(
      List<T> values, Predicate<T> predicate, double expectedShare) {
    assertThat((double) values.stream().filter(predicate).count() / values.size())
        .isCloseTo(expectedShare, TOLERANCE);
  }
}
