package io.docfed.systemtests.differential;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.collect.Iterables;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.query.QueryRequest;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Shard;
import io.docfed.model.subquery.Subquery;
import io.docfed.systemtests.fixture.InMemoryFederation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Fails single subqueries of random queries, while their shards answer all others. Every source
 * takes few ids in a call, so that a bind join has many chunks. The seeds are those of {@link
 * DifferentialTest}.
 */
class FailedCallDifferentialTest {
  private static final int QUERY_COUNT = 60;

  /** Later seeds have read-only sources too. */
  private static final int MANAGED_SEED_COUNT = 6;

  /** Of a query with more calls, this many are drawn. */
  private static final int MAX_FAILED_CALL_COUNT = 16;

  /** A query, and whether each of its rows is a document's id. */
  private record Case(RandomQuery query, boolean listsIds, Principal user, long pageSize) {}

  /** Fails the calls with the given indexes. */
  private static final class FailingCalls implements InMemoryFederation.CallHook {
    private final Set<Integer> indexes;
    private final AtomicInteger callCount = new AtomicInteger();
    private final Set<String> failedSources = ConcurrentHashMap.newKeySet();

    FailingCalls(Set<Integer> indexes) {
      this.indexes = indexes;
    }

    @Override
    public int selectState(Shard shard, Subquery<?> subquery) {
      if (!indexes.contains(callCount.getAndIncrement())) {
        return 0;
      }
      failedSources.add(shard.source().name());
      return UNREACHABLE;
    }
  }

  static LongStream listSeeds() {
    return LongStream.concat(
        DifferentialTest.listSeeds(1, MANAGED_SEED_COUNT + 3),
        LongStream.of(QueryGenerator.FIRST_JOIN_SEED, QueryGenerator.FIRST_JOIN_SEED + 1));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void answerIsRightOrRefusedOrMarkedPartial(long seed, @TempDir Path directory)
      throws IOException {
    RandomChoices draws = new RandomChoices(seed);
    RandomSchema schema = RandomSchema.draw(draws, 60);
    ObjectNode config = new RandomLayout(schema, draws).drawFederation();
    config.putObject("materialized_views");
    for (JsonNode source : config.get("sources")) {
      source.withObjectProperty("capabilities").put("max_bound_ids", draws.drawOneOf(3, 7, 20));
      ((ObjectNode) source).put("read_only", seed > MANAGED_SEED_COUNT && draws.drawBernoulli(50));
    }
    List<JsonNode> documents =
        draws.drawSubset(schema.identity().values(), 85).stream()
            .map(id -> ValueType.toJson(schema.drawDocument(draws, id)))
            .toList();
    Term commonFilter = new TermGenerator(schema, draws).drawEquality();
    try (InMemoryFederation federation =
        new InMemoryFederation(
            new YAMLMapper().writeValueAsString(config), documents, List.of(), directory)) {
      for (int index = 0; index < QUERY_COUNT; index++) {
        checkCase(federation, drawCase(seed, schema, commonFilter, draws), draws);
      }
    }
  }

  private static Case drawCase(
      long seed, RandomSchema schema, Term commonFilter, RandomChoices draws) {
    boolean listsIds = draws.drawBernoulli(40);
    TermGenerator terms = new TermGenerator(schema, draws);
    return new Case(
        listsIds
            ? new RandomQuery(
                "SELECT d.id FROM docs d WHERE " + terms.drawFilter(draws.drawInt(0, 2)).sql(),
                terms.getParameters(),
                null)
            : QueryGenerator.drawQuery(seed, schema, commonFilter, draws),
        listsIds,
        draws.drawBernoulli(25)
            ? ViewCoverageDifferentialTest.drawRestrictedUser(schema, draws)
            : Principal.ADMINISTRATOR,
        draws.drawOneOf(20, 1000, 1000));
  }

  private static void checkCase(InMemoryFederation federation, Case drawn, RandomChoices draws) {
    FailingCalls none = new FailingCalls(Set.of());
    List<JsonNode> expected = readAnswer(federation, drawn, false, none).rows();
    List<Integer> indexes =
        draws.shuffleCopy(IntStream.range(0, none.callCount.get()).boxed().toList());
    for (int index : Iterables.limit(indexes, MAX_FAILED_CALL_COUNT)) {
      // A second failure may hit the calls that follow from the first.
      Set<Integer> failedIndexes =
          draws.drawBernoulli(30) ? Set.of(index, index + draws.drawInt(1, 12)) : Set.of(index);
      for (boolean allowPartial : List.of(false, true)) {
        checkAnswer(federation, drawn, allowPartial, new FailingCalls(failedIndexes), expected);
      }
    }
  }

  private static void checkAnswer(
      InMemoryFederation federation,
      Case drawn,
      boolean allowPartial,
      FailingCalls calls,
      List<JsonNode> expected) {
    String description =
        "%s, allowPartial = %b, failed calls %s".formatted(drawn, allowPartial, calls.indexes);
    InMemoryFederation.Page answer;
    try {
      answer = readAnswer(federation, drawn, allowPartial, calls);
    } catch (DocfedException e) {
      if (!allowPartial || e.getCode() != ErrorCode.SNAPSHOT_EXPIRED) {
        assertThat(e.getCode()).as(description).isEqualTo(ErrorCode.SOURCE_UNREACHABLE);
        assertThat(e.getUnreachableSources()).as(description).isSubsetOf(calls.failedSources);
      }
      return;
    }
    if (answer.summary().isComplete()) {
      assertThat(answer.rows()).as(description).isEqualTo(expected);
      return;
    }
    assertThat(allowPartial).as(description).isTrue();
    assertThat(answer.summary().unreachableSources())
        .as(description)
        .isSubsetOf(calls.failedSources);
    if (drawn.listsIds()) {
      assertThat(answer.rows()).as(description).doesNotHaveDuplicates().isSubsetOf(expected);
    }
  }

  private static InMemoryFederation.Page readAnswer(
      InMemoryFederation federation, Case drawn, boolean allowPartial, FailingCalls calls) {
    federation.callHook = calls;
    QueryRequest request = drawn.query().createRequest(drawn.pageSize(), allowPartial, false);
    return federation.readToEnd(federation.execute(request, drawn.user()), drawn.user());
  }
}
