package io.docfed.systemtests.differential;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.query.QueryRequest;
import io.docfed.systemtests.fixture.InMemoryFederation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * An owner changes a few documents before every subquery of random queries. Each answer must be
 * that of constant sources with one state of each document. The seeds are those of {@link
 * DifferentialTest}.
 */
class ReadOnlyDifferentialTest {
  private static final int QUERY_COUNT = 80;
  private static final int RUNS_PER_QUERY = 6;
  private static final int CHANGING_DOCUMENT_COUNT = 3;
  private static final int STATE_COUNT = 1 << CHANGING_DOCUMENT_COUNT;

  static LongStream listSeeds() {
    return DifferentialTest.listSeeds(1, 5);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void answerShowsOneStateOfEachDocument(long seed, @TempDir Path directory) throws IOException {
    RandomChoices draws = new RandomChoices(seed);
    RandomSchema schema = RandomSchema.draw(draws, draws.drawOneOf(8, 8, 60));
    RandomLayout layout = new RandomLayout(schema, draws);
    ObjectNode config = layout.drawFederation();
    if (seed % 3 != 0) {
      config.putObject("materialized_views");
    }
    String managedConfig = new YAMLMapper().writeValueAsString(config);
    boolean ownsRoot =
        draws.drawBernoulli(70) || !layout.getSourceNames().toString().contains("rest");
    Set<String> changingNames = markReadOnly(config, ownsRoot ? "root" : "rest", seed % 2 == 0);
    List<Map<String, Object>> documents =
        schema.identity().values().stream().map(id -> schema.drawDocument(draws, id)).toList();
    List<JsonNode> changedDocuments = new ArrayList<>();
    for (Map<String, Object> document : documents.subList(0, CHANGING_DOCUMENT_COUNT)) {
      Map<String, Object> changed = new HashMap<>(document);
      changed.putAll(
          Maps.filterKeys(schema.drawDocument(draws, document.get("id")), changingNames::contains));
      changedDocuments.add(ValueType.toJson(changed));
    }
    if (ownsRoot) {
      // The owner deletes this document.
      changedDocuments.set(0, null);
    }
    List<JsonNode> initial = documents.stream().map(ValueType::toJson).toList();
    Term commonFilter = new TermGenerator(schema, draws).drawEquality();
    try (InMemoryFederation federation =
            new InMemoryFederation(
                new YAMLMapper().writeValueAsString(config), initial, List.of(), directory);
        InMemoryFederation managed =
            new InMemoryFederation(
                managedConfig, initial, List.of(), directory.resolve("managed"))) {
      for (int state = 1; state < STATE_COUNT; state++) {
        federation.addState(createState(initial, changedDocuments, state), (_, _) -> true);
      }
      for (int index = 0; index < QUERY_COUNT; index++) {
        RandomQuery query = QueryGenerator.drawQuery(schema, commonFilter, draws);
        Principal user =
            draws.drawBernoulli(25)
                ? ViewCoverageDifferentialTest.drawRestrictedUser(schema, draws)
                : Principal.ADMINISTRATOR;
        checkPages(federation, managed, query, user);
        checkQuery(federation, query, user, new RandomChoices(draws.drawNonNegativeLong()));
      }
    }
  }

  /**
   * Marks the sources with the prefix, and returns what they hold besides a partitioning field.
   *
   * @param isMixed whether the last of several partitions stays managed
   */
  private static Set<String> markReadOnly(ObjectNode config, String prefix, boolean isMixed) {
    List<ObjectNode> sources =
        config.get("sources").properties().stream()
            .filter(source -> source.getKey().startsWith(prefix))
            .map(source -> (ObjectNode) source.getValue())
            .toList();
    sources
        .subList(0, isMixed ? Math.max(1, sources.size() - 1) : sources.size())
        .forEach(source -> source.put("read_only", true));
    List<String> clauses =
        Splitter.on(" FROM docs").splitToList(sources.getFirst().get("view").asText());
    return Splitter.on(", ")
        .splitToStream(clauses.getFirst())
        .filter(name -> !clauses.getLast().contains(name + " "))
        .collect(Collectors.toSet());
  }

  /** Each bit of the state selects the change of one document. */
  private static List<JsonNode> createState(
      List<JsonNode> initial, List<JsonNode> changed, int state) {
    return IntStream.range(0, initial.size())
        .mapToObj(
            index ->
                (index < changed.size() && (state >> index & 1) == 1 ? changed : initial)
                    .get(index))
        .filter(Objects::nonNull)
        .toList();
  }

  /** While the owner is idle, the pages are those of managed sources. */
  private static void checkPages(
      InMemoryFederation federation,
      InMemoryFederation managed,
      RandomQuery query,
      Principal user) {
    List<JsonNode> expected =
        managed.readAllRows(query.createRequest(QueryRequest.UNPAGED, false, false), user);
    federation.callHook = (_, _) -> 0;
    assertThat(
            federation.readAllRows(query.createRequest(1 + expected.size() / 5, false, true), user))
        .as("pages of %s %s by %s", query.sql(), query.parameters(), user)
        .isEqualTo(expected);
  }

  private static void checkQuery(
      InMemoryFederation federation, RandomQuery query, Principal user, RandomChoices draws) {
    QueryRequest request = query.createRequest(QueryRequest.UNPAGED, false, true);
    Set<List<JsonNode>> expectedAnswers = new HashSet<>();
    for (int state : IntStream.range(0, STATE_COUNT).toArray()) {
      federation.callHook = (shard, _) -> shard.source().readOnly() ? state : 0;
      expectedAnswers.add(federation.readAllRows(request, user));
    }
    federation.callHook =
        (shard, _) -> shard.source().readOnly() ? draws.drawInt(0, STATE_COUNT - 1) : 0;
    for (int run = 0; run < RUNS_PER_QUERY; run++) {
      assertThat(federation.readAllRows(request, user))
          .as("%s %s by %s", query.sql(), query.parameters(), user)
          .isIn(expectedAnswers);
    }
  }
}
