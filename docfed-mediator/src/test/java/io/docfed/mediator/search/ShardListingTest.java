package io.docfed.mediator.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Subquery;
import io.docfed.planner.cost.WindowPlanner;
import io.docfed.planner.rewrite.SearchPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardListingTest {
  private static final int MATCH_COUNT = 3_000_000;
  private static final int LIMIT = WindowPlanner.MAX_WINDOW_IDS;

  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true", "false, true"})
  void longListingRequestsSeveralRangesInARound(boolean descending, boolean isClustered) {
    Random random = new Random(1);
    long[] values = new long[MATCH_COUNT];
    for (int index = 1; index < values.length; index++) {
      values[index] =
          values[index - 1] + 1 + random.nextInt(isClustered && index / 400_000 % 2 == 0 ? 2 : 500);
    }
    IdList matches = IdList.wrap(values, 0, values.length);
    Federation federation =
        FederationLoader.parse(
            "{document: orders, identity: {id: BIGINT}, fields: {total: INTEGER}, sources: {shop: {view: 'SELECT id, total FROM orders'}}}");
    Shard shard = federation.getShards().getFirst();
    ShardListing listing =
        new ShardListing(shard, new SearchPlan.Branch(shard.source(), List.of(), List.of()));

    List<IdList> windows = new ArrayList<>();
    for (IdRange range = IdRange.ALL;
        range != null;
        range = listing.findRemainder(range, descending)) {
      CallBatch batch = new CallBatch();
      listing.request(range, descending, LIMIT, batch);
      batch.runWith(
          calls ->
              calls.stream()
                  .map(call -> findIds(matches, (Subquery.Find) call.subquery()))
                  .toList());
      windows.add(listing.readIds(range));
    }

    assertThat(IdList.unionAll(windows).equals(matches)).isTrue();
    assertThat(windows).allMatch(ids -> ids.size() <= 2 * LIMIT);
    assertThat(windows.size())
        .isLessThan(
            isClustered ? MATCH_COUNT / Subquery.MAX_IDS : MATCH_COUNT / Subquery.MAX_IDS / 2);
  }

  private static FindResult findIds(IdList matches, Subquery.Find find) {
    assertThat(find.limit()).isLessThanOrEqualTo(Subquery.MAX_IDS);
    return new FindResult(
        matches.within(find.selection().range()).limit(find.limit(), find.order().descending()),
        List.of());
  }
}
