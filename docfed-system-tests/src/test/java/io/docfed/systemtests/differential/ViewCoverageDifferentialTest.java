package io.docfed.systemtests.differential;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.docfed.mediator.access.AccessPolicy;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.access.Role;
import io.docfed.mediator.query.QueryRequest;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.systemtests.fixture.InMemoryFederation;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.SimulatedViews;
import io.docfed.systemtests.fixture.SimulatedViews.ShardState;
import io.docfed.systemtests.fixture.SimulatedViews.SliceState;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares each answer through random views with that of {@code use_views: false}, while the views
 * are complete, half built, lagging, damaged or unreachable. The seeds are those of {@link
 * DifferentialTest}.
 */
class ViewCoverageDifferentialTest {
  private static final int SLICE_COUNT = 6;
  private static final int QUERY_COUNT = 300;

  static LongStream listSeeds() {
    return DifferentialTest.listSeeds(5, 4);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void viewsNeverChangeRows(long seed, @TempDir Path directory) throws IOException {
    RandomChoices draws = new RandomChoices(seed);
    RandomSchema schema = RandomSchema.draw(draws, draws.drawOneOf(60, 300, 1500));
    RandomLayout layout = new RandomLayout(schema, draws);
    ObjectNode config = layout.drawFederation();
    RandomViews views = new RandomViews(schema, layout.getRootFields(), draws);
    config.set("materialized_views", views.drawViews());
    if (draws.drawBernoulli(30)) {
      config
          .withObject("/sources/" + draws.drawFrom(layout.getSourceNames()))
          .put("allow_copies", false);
    }
    List<DocumentId> ids =
        schema.identity().values().stream()
            .map(id -> id instanceof BigDecimal number ? number.longValueExact() : id)
            .map(DocumentId::fromStoredValue)
            .toList();
    List<JsonNode> documents =
        draws.drawSubset(schema.identity().values(), 85).stream()
            .map(id -> ValueType.toJson(schema.drawDocument(draws, id)))
            .toList();
    List<DocumentId> boundaries = ids.stream().limit(SLICE_COUNT - 1).sorted().toList();
    Term commonFilter = new TermGenerator(schema, draws).drawEquality();
    try (InMemoryFederation federation =
        new InMemoryFederation(
            new YAMLMapper().writeValueAsString(config), documents, boundaries, directory)) {
      for (int index = 0; index < QUERY_COUNT; index++) {
        String coverage = drawCoverage(federation.getViews(), ids, draws);
        RandomQuery query =
            draws.drawBernoulli(15)
                ? new RandomQuery(
                    "SELECT id FROM docs d WHERE " + views.drawExpressionCondition(),
                    List.of(),
                    null)
                : QueryGenerator.drawQuery(schema, commonFilter, draws);
        Principal user =
            draws.drawBernoulli(25) ? drawRestrictedUser(schema, draws) : Principal.ADMINISTRATOR;
        List<JsonNode> expected = readRows(federation, query, QueryRequest.UNPAGED, false, user);
        long pageSize = Math.max(1, expected.size() / draws.drawOneOf(1, 1, 3));
        assertThat(readRows(federation, query, pageSize, true, user))
            .as(
                () ->
                    "%s %s by %s with %s in %s"
                        .formatted(query.sql(), query.parameters(), user, coverage, config))
            .isEqualTo(expected);
      }
      // The bounds of shards are read in the background.
      Polling.waitUntil("no slice is pinned", () -> federation.getViews().getOpenSliceCount() == 0);
    }
  }

  private static List<JsonNode> readRows(
      InMemoryFederation federation,
      RandomQuery query,
      long pageSize,
      boolean useViews,
      Principal user) {
    return federation.readAllRows(query.createRequest(pageSize, false, useViews), user);
  }

  static Principal drawRestrictedUser(RandomSchema schema, RandomChoices draws) {
    String rowFilter = new TermGenerator(schema, draws).drawPolicyFilter().sql();
    return new Principal(
        "analyst", Role.ANALYST, new AccessPolicy(rowFilter.replaceAll("\\bd\\.", ""), Set.of()));
  }

  /** Returns the name of the state. That of a lagging or damaged view changes with every read. */
  private static String drawCoverage(
      SimulatedViews views, List<DocumentId> ids, RandomChoices draws) {
    String state =
        draws.drawOneOf("complete", "complete", "half built", "lagging", "damaged", "dead");
    RandomChoices readDraws = new RandomChoices(draws.drawNonNegativeLong());
    int firstBuiltSlice = draws.drawInt(1, SLICE_COUNT);
    views.sliceStates =
        switch (state) {
          case "half built" ->
              index -> index < firstBuiltSlice ? SliceState.UNCOVERED : SliceState.COVERED;
          case "lagging" ->
              _ -> readDraws.drawBernoulli(25) ? SliceState.UNCOVERED : SliceState.COVERED;
          case "damaged" -> _ -> readDraws.drawOneOf(SliceState.values());
          default -> _ -> SliceState.COVERED;
        };
    int uncoveredPercent = state.equals("lagging") || state.equals("damaged") ? 10 : 0;
    views.uncoveredIds = () -> IdList.copyOf(readDraws.drawSubset(ids, uncoveredPercent));
    List<ShardState> shardStates =
        state.equals("dead")
            ? List.of(ShardState.values())
            : List.of(ShardState.LOCAL, ShardState.REMOTE, ShardState.ONE_REPLICA_DEAD);
    ShardState[] shards =
        Stream.generate(() -> draws.<ShardState>drawFrom(shardStates))
            .limit(draws.drawInt(1, SLICE_COUNT))
            .toArray(ShardState[]::new);
    views.setShards(shards);
    return state + " " + Arrays.toString(shards);
  }
}
