package io.docfed.mediator.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.subquery.StatisticsResult;
import io.docfed.planner.cost.FederationStatistics;
import io.docfed.planner.cost.SourceStatistics;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TextIdEstimatesTest {
  private final Federation federation =
      FederationLoader.parse(
          """
          document: parcels
          identity: {code: VARCHAR}
          fields: {depot: VARCHAR}
          sources:
            large: {view: "SELECT code, depot FROM parcels WHERE depot = 'L'"}
            small: {view: "SELECT code, depot FROM parcels WHERE depot = 'S'"}
          """);

  @Test
  void sourcesAreWeightedByDocumentCountAndNotBySampleSize() {
    Source large = federation.getSources().getFirst();
    Source small = federation.getSources().getLast();
    FederationStatistics statistics =
        new FederationStatistics(
            federation,
            Map.of(
                large,
                createStatistics(large, "L", 90_000),
                small,
                createStatistics(small, "S", 10_000)));
    assertThat(statistics.estimateFraction(IdRange.atLeast(DocumentId.of("S"))))
        .isCloseTo(0.1, within(0.01));
    assertThat(statistics.estimateFraction(IdRange.below(DocumentId.of("L500"))))
        .isCloseTo(0.45, within(0.01));
    assertThat(statistics.splitIds(4))
        .hasSize(4)
        .allSatisfy(
            range -> assertThat(statistics.estimateFraction(range)).isCloseTo(0.25, within(0.01)));
  }

  @Test
  void withoutSamplesOneRangeHoldsEverything() {
    FederationStatistics statistics = new FederationStatistics(federation, Map.of());
    assertThat(statistics.estimateFraction(IdRange.below(DocumentId.of("L")))).isEqualTo(1);
    assertThat(statistics.splitIds(4)).containsExactly(IdRange.ALL);
  }

  /** Passes the statistics through their encoding. */
  private static SourceStatistics createStatistics(
      Source source, String prefix, long documentCount) {
    IdList ids =
        IdList.copyOf(
            IntStream.range(0, 1000)
                .mapToObj(i -> DocumentId.of("%s%03d".formatted(prefix, i)))
                .toList());
    ByteWriter output = new ByteWriter();
    new StatisticsResult(documentCount, ids.getRange(), List.of(), ids).write(output);
    return SourceStatistics.of(source, StatisticsResult.read(new ByteReader(output.toByteArray())));
  }
}
