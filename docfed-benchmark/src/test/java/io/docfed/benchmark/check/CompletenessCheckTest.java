package io.docfed.benchmark.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.benchmark.customs.CustomsGenerator;
import io.docfed.benchmark.workload.AmendmentGenerator;
import io.docfed.benchmark.workload.Mix;
import io.docfed.benchmark.workload.ProbeGenerator;
import io.docfed.benchmark.workload.Query;
import io.docfed.benchmark.workload.QueryClass;
import io.docfed.benchmark.workload.RevisedDossier;
import io.docfed.benchmark.workload.Revision;
import io.docfed.benchmark.workload.SearchGenerator;
import io.docfed.benchmark.workload.SearchKind;
import io.docfed.benchmark.workload.SearchParameters;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs both checks against a cluster whose amendments they do not know, with seeded faults. */
class CompletenessCheckTest {
  private static final int DOSSIER_COUNT = 20_000;
  private static final long SNAPSHOT = 20_000;
  private static final int PROBE_COUNT = 6;

  /** The first seed whose data set has a failed radiological test. */
  private static final CustomsGenerator DATA =
      LongStream.iterate(1, seed -> seed + 1)
          .mapToObj(seed -> new CustomsGenerator(seed, DOSSIER_COUNT))
          .filter(
              data ->
                  createProbes(data)
                      .drawProbe(QueryClass.RARE_INSPECTION, 1, new SplittableRandom(1))
                      .isPresent())
          .findFirst()
          .orElseThrow();

  private static final ReferenceEvaluator CLUSTER = createAmendedCluster();

  private final SplittableRandom random = new SplittableRandom(3);

  static List<SearchKind> listKinds() {
    return Arrays.stream(Mix.values()).flatMap(mix -> mix.listKinds().stream()).toList();
  }

  @ParameterizedTest
  @MethodSource("listKinds")
  void probesAcceptCorrectAnswersAndDetectAnAbsentFirstRow(SearchKind kind) {
    CheckResult right = runProbes(kind, createSender(_ -> {}));
    assertThat(right.faults()).isEmpty();
    assertThat(right.countChecked()).isEqualTo(PROBE_COUNT);

    CheckResult wrong = runProbes(kind, createSender(rows -> rows.remove(0)));
    assertThat(wrong.faults())
        .isNotEmpty()
        .allMatch(text -> text.contains("missing") || text.contains("has 0 rows"));
  }

  @Test
  void probesFindACountThatIsTooLow() {
    QuerySender sender =
        createSender(rows -> rows.forEach(row -> ((ObjectNode) row).put("dossier_count", 1)));
    ProbeChecker checker = new ProbeChecker(DATA, createProbes(DATA), sender, true);
    for (int index = 0; index < 40; index++) {
      checker.runProbe(QueryClass.COUNT_BY_PORT, random);
    }
    assertThat(checker.buildResult().faults()).isNotEmpty();
  }

  @Test
  void refusedProbeIsSkipped() {
    CheckResult result =
        runProbes(
            QueryClass.LOOKUP,
            (_, _, _) -> {
              throw new IOException("503");
            });
    assertThat(result.countChecked()).isZero();
    assertThat(result.skippedCount()).isEqualTo(PROBE_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listKinds")
  void expectedDossierMatchesItsProbeAmongThreeBillion(SearchKind kind) {
    CustomsGenerator data = new CustomsGenerator(1, 3_000_000_000L);
    ProbeGenerator.Probe probe = createProbes(data).drawProbe(kind, 1, random).orElseThrow();
    assertThat(probe.query().matches(new RevisedDossier(data, probe.expectedId(), Revision.NONE)))
        .isTrue();
  }

  @Test
  void crossCheckFindsAbsentRowsStaleValuesAndOldVersions() throws IOException {
    assertThat(runCrossCheck(_ -> {}).faults()).isEmpty();
    assertThat(runCrossCheck(rows -> rows.remove(rows.size() - 1)).faults())
        .singleElement()
        .asString()
        .contains("but got nothing");
    assertThat(runCrossCheck(rows -> ((ObjectNode) rows.get(0)).put("status", "OLD")).faults())
        .singleElement()
        .asString()
        .contains("rows[0].status");
    assertThat(runCrossCheck(rows -> ((ObjectNode) rows.get(0)).put("_version", -1)).faults())
        .singleElement()
        .asString()
        .contains("rows[0]._version");
  }

  /** The answer is from an old snapshot, which the comparison has to ask for. */
  private CheckResult runCrossCheck(Consumer<ArrayNode> fault) throws IOException {
    Query query =
        new SearchGenerator(DATA, SearchParameters.STANDARD).drawQuery(QueryClass.LOOKUP, random);
    QuerySender sender = createSender(fault);
    byte[] body = sender.sendQuery(query, true, 100L);
    CrossChecker checker = new CrossChecker(1);
    checker.offerAnswer(query.getKind(), () -> new SampleVerifier.Sample(query, 100, body));
    CheckResult result = checker.compareSamples(sender, Duration.ofMinutes(1));
    assertThat(result.countChecked()).isEqualTo(1);
    return result;
  }

  private CheckResult runProbes(SearchKind kind, QuerySender sender) {
    ProbeChecker checker = new ProbeChecker(DATA, createProbes(DATA), sender, true);
    for (int index = 0; index < PROBE_COUNT; index++) {
      checker.runProbe(kind, random);
    }
    return checker.buildResult();
  }

  /** Applies {@code viewFault} to the answers that may use views. */
  private static QuerySender createSender(Consumer<ArrayNode> viewFault) {
    return (query, useViews, requestedSnapshot) -> {
      long snapshot = Objects.requireNonNullElse(requestedSnapshot, SNAPSHOT);
      ArrayNode rows = CLUSTER.evaluateSearch(query, snapshot);
      for (JsonNode row : rows) {
        if (row.has("dossier_id")) {
          ((ObjectNode) row).putIfAbsent("_version", rows.numberNode(0));
        }
      }
      if (useViews) {
        viewFault.accept(rows);
      }
      ObjectNode body = Json.MAPPER.createObjectNode();
      body.set("rows", rows);
      body.put("snapshot", snapshot).put("complete", true).putNull("next_cursor");
      body.putArray("unreachable_sources");
      body.putObject("stats").put("subquery_count", 1).put("bytes_from_sources", 1);
      return Json.MAPPER.writeValueAsBytes(body);
    };
  }

  private static ProbeGenerator createProbes(CustomsGenerator data) {
    return new ProbeGenerator(data, new SearchGenerator(data, SearchParameters.STANDARD));
  }

  private static ReferenceEvaluator createAmendedCluster() {
    AmendmentGenerator amendments = new AmendmentGenerator(DOSSIER_COUNT, DOSSIER_COUNT);
    SplittableRandom source = new SplittableRandom(4);
    return new ReferenceEvaluator(
        DATA,
        LongStream.rangeClosed(1, SNAPSHOT)
            .mapToObj(
                number ->
                    new AmendmentJournal.Entry(
                        amendments.drawAmendment(source),
                        AmendmentJournal.State.COMMITTED,
                        number,
                        number))
            .toList());
  }
}
