package io.docfed.planner.cost;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.subquery.SourceCosts;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WindowPlannerTest {
  private static final double DOCUMENT_COUNT = 300e6;
  private static final SourceCosts COSTS = new SourceCosts(80_000, 100, 30, 0);
  private static final Estimate.Shards PARTITIONS =
      new Estimate.Shards(30, 30, true, 16_384, COSTS);
  private static final Estimate.Shards SINGLE = new Estimate.Shards(1, 1, false, 16_384, COSTS);
  private static final Estimate.Shards SMALL_BATCHES =
      new Estimate.Shards(1, 1, false, 1000, COSTS);

  private static Estimate.Lookup createLookup(double density, Estimate.Shards shards) {
    return new Estimate.Lookup(density, density, 1, 0, true, shards);
  }

  private static WindowPlan plan(double targetCount, Estimate... operands) {
    return new WindowPlanner(List.of(operands), DOCUMENT_COUNT, targetCount).plan(0);
  }

  private static List<Integer> listOrder(WindowPlan plan) {
    return Stream.concat(
            Stream.of(plan.driverIndex()), plan.filters().stream().map(SemijoinPlan.Filter::index))
        .toList();
  }

  @Test
  void mostSelectiveOperandDrives() {
    assertThat(
            listOrder(
                plan(
                    1e9,
                    createLookup(0.1, SINGLE),
                    createLookup(1e-5, SINGLE),
                    createLookup(0.01, SINGLE))))
        .containsExactly(1, 2, 0);
  }

  @Test
  void sameRatioOfSizesBindsOneSourceButListsThePartitions() {
    Candidates candidates = new Candidates(30_000, DOCUMENT_COUNT, false);
    assertThat(createLookup(2e-3, SINGLE).prefersListing(candidates)).isFalse();
    assertThat(createLookup(2e-3, PARTITIONS).prefersListing(candidates)).isTrue();
  }

  @Test
  void sourceThatNeedsABindingNeverDrives() {
    Estimate bound = new Estimate.Lookup(1e-7, 1e-7, 1, 0, false, SINGLE);
    WindowPlan plan = plan(50, bound, createLookup(0.5, SINGLE));
    assertThat(listOrder(plan)).containsExactly(1, 0);
    assertThat(plan.parallelListings()).isEmpty();
  }

  @Test
  void largerSetDrivesIfTheOtherSourceIsSlow() {
    Estimate.Shards slow =
        new Estimate.Shards(1, 1, false, 16_384, new SourceCosts(80_000, 100, 30_000, 0));
    assertThat(plan(1e9, createLookup(1e-4, SINGLE), createLookup(1e-2, SINGLE)).driverIndex())
        .isZero();
    assertThat(plan(1e9, createLookup(1e-4, slow), createLookup(1e-2, SINGLE)).driverIndex())
        .isEqualTo(1);
  }

  @Test
  void filterFetchesItsOwnIdsIfBindingCostsMore() {
    Estimate.Lookup filter = createLookup(0.003, SMALL_BATCHES);
    assertThat(filter.prefersListing(new Candidates(290_000, DOCUMENT_COUNT, true))).isTrue();
    assertThat(filter.prefersListing(new Candidates(3000, DOCUMENT_COUNT, true))).isFalse();
    assertThat(filter.prefersListing(new Candidates(3000, 100_000, true))).isTrue();
  }

  @Test
  void locatedCandidatesAreBoundAtOnePartitionEach() {
    Estimate.Lookup filter = createLookup(1e-3, PARTITIONS);
    assertThat(filter.prefersListing(new Candidates(10_000, DOCUMENT_COUNT, false))).isTrue();
    assertThat(filter.prefersListing(new Candidates(10_000, DOCUMENT_COUNT, true))).isFalse();
  }

  @Test
  void setsOfSimilarSizeAreListedInOneRound() {
    assertThat(plan(50, createLookup(1e-3, SINGLE), createLookup(1e-3, SINGLE)).parallelListings())
        .hasSize(1);
    assertThat(plan(50, createLookup(1e-5, SINGLE), createLookup(0.1, SINGLE)).parallelListings())
        .isEmpty();
  }

  @Test
  void barriersFollowAllOtherOperandsInTheirOwnOrder() {
    Estimate expensive = new Estimate.Evaluation(0.9, 1e6, List.of(PARTITIONS));
    assertThat(
            listOrder(
                plan(
                    50,
                    new Estimate.Barrier(expensive),
                    new Estimate.Barrier(createLookup(1e-6, SINGLE)),
                    expensive,
                    createLookup(0.5, PARTITIONS))))
        .containsExactly(3, 2, 0, 1);
  }

  @Test
  void exactLookupAloneListsOnlyThePage() {
    assertThat(plan(50, createLookup(0.2, PARTITIONS)).idCount()).isEqualTo(50);
  }

  @Test
  void windowsGrowGeometricallyWhileARecheckPassesNothing() {
    double previousCost = 0;
    double testedCount = 10;
    int windowCount = 0;
    for (; testedCount < 2 * WindowPlanner.MAX_WINDOW_IDS; windowCount++) {
      double rate = 2 / testedCount;
      WindowPlan plan =
          new WindowPlanner(
                  List.of(new Estimate.Lookup(rate, 1, rate, Costs.ROW, true, PARTITIONS)),
                  DOCUMENT_COUNT,
                  50)
              .plan(previousCost);
      assertThat(plan.idCount()).isLessThanOrEqualTo(WindowPlanner.MAX_WINDOW_IDS);
      previousCost = plan.idCount() * plan.idCost();
      testedCount += plan.idCount();
    }
    assertThat(windowCount).isLessThanOrEqualTo(6);
  }

  @Test
  void boundsAreRequestedOnlyIfAnotherSourceListsManyIds() {
    WindowPlanner large =
        new WindowPlanner(
            List.of(createLookup(0.01, PARTITIONS), createLookup(0.004, SINGLE)),
            DOCUMENT_COUNT,
            1e9);
    WindowPlanner small = new WindowPlanner(large.operands(), 100_000, 1e9);
    double boundsCost = large.operands().getFirst().getRoundCost();
    assertThat(boundsCost + large.restrictTo(0, 0.01).estimateCost())
        .isLessThan(large.estimateCost());
    assertThat(boundsCost + small.restrictTo(0, 0.01).estimateCost())
        .isGreaterThan(small.estimateCost());
  }
}
