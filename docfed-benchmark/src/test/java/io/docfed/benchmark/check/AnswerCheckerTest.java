package io.docfed.benchmark.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.benchmark.customs.CustomsGenerator;
import io.docfed.benchmark.customs.DossierJson;
import io.docfed.benchmark.workload.QueryClass;
import io.docfed.benchmark.workload.Search;
import io.docfed.benchmark.workload.SearchGenerator;
import io.docfed.benchmark.workload.SearchParameters;
import java.io.ByteArrayInputStream;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class AnswerCheckerTest {
  private static final CustomsGenerator DATA = new CustomsGenerator(3, 100_000);
  private static final ReferenceEvaluator REFERENCE = new ReferenceEvaluator(DATA, List.of());

  private final SearchGenerator searches = new SearchGenerator(DATA, SearchParameters.STANDARD);
  private final SplittableRandom random = new SplittableRandom(1);
  private final AnswerChecker checker = new AnswerChecker(DATA);

  @ParameterizedTest
  @EnumSource(QueryClass.class)
  void acceptsReferenceAnswersInAnyLayout(QueryClass queryClass) {
    for (int trial = 0; trial < 20; trial++) {
      Search search = searches.drawSearch(queryClass, random);
      ObjectNode body = buildAnswer(search);
      assertThat(checkAnswer(search, body.toString()).rowCount())
          .isEqualTo(body.path("rows").size());
      assertThat(checkAnswer(search, body.toPrettyString()))
          .isEqualTo(new AnswerChecker.Summary(body.path("rows").size(), 7, true, 4, 900));
    }
  }

  @Test
  void rejectsFaultyRows() {
    assertRejected(
        "is torn",
        rows -> getFirstItem(rows, "line_items").put("item_value", new BigDecimal("0.01")));
    assertRejected("is torn", rows -> getFirstItem(rows, "payments").put("amount", 0));
    assertRejected("is a duplicate", rows -> rows.set(1, rows.get(0)));
    assertRejected("is out of order", rows -> rows.add(rows.remove(0)));
    assertRejected("more than 50 rows", rows -> rows.add(rows.get(0)));
    assertRejected(
        "does not match the filter", rows -> ((ObjectNode) rows.get(3)).put("carrier", "C9999"));
    assertRejected(
        "lacks the field _version", rows -> ((ObjectNode) rows.get(3)).remove("_version"));
    assertRejected(
        "lacks the field quantity", rows -> getFirstItem(rows, "line_items").remove("quantity"));
    assertRejected("unordered key", rows -> getFirstItem(rows, "line_items").put("line_number", 2));
    assertRejected(
        "but its size is", rows -> ((ArrayNode) rows.get(0).get("line_items")).removeAll());
    assertRejected("expected '['", rows -> ((ObjectNode) rows.get(0)).putNull("inspections"));
    assertRejected(
        "a valid date", rows -> getFirstItem(rows, "payments").put("due_date", "2026-02-30"));
  }

  @Test
  void rejectsAPartOfAnOwnersTransaction() {
    assertRejected("is torn", rows -> getFirstItem(rows, "line_items").put("duty", -1));
    assertRejected(
        "sum to 3 in parties", rows -> getFirstItem(rows, "parties").put("name", "Acme #3"));
    assertRejected(
        "a part of an owner's transaction",
        rows ->
            rows.forEach(
                row -> ((ObjectNode) row.at("/payments/0")).put("due_date", "2000-01-01")));
  }

  @Test
  void rejectsEveryTruncationOfAnAnswer() {
    Search search = searches.drawSearch(QueryClass.LOOKUP, random);
    byte[] bytes = buildAnswer(search).toString().getBytes(UTF_8);
    IntStream.range(0, bytes.length)
        .forEach(
            length ->
                assertThatThrownBy(() -> checker.checkAnswer(search, bytes, length))
                    .isInstanceOf(WrongAnswerException.class));
  }

  @Test
  void checksAHugeDossierTruncatedAndStreamed() {
    long id = DATA.listHugeIds()[0];
    Search lookup =
        new Search(
            QueryClass.LOOKUP, id, null, "", "", 0, "", new Search.Commodity("", ""), 0, null);
    assertThat(checkAnswer(lookup, buildAnswer(lookup).toString()).rowCount()).isEqualTo(1);

    byte[] bytes =
        DossierJson.toBytes(
            json -> DossierJson.writeDossier(json, DATA.generateDossier(id), Integer.MAX_VALUE));
    String whole = "{\"_version\":1," + new String(bytes, 1, bytes.length - 1, UTF_8);
    checker.checkDossier(id, new ByteArrayInputStream(whole.getBytes(UTF_8)));
    byte[] withGap =
        whole.replace("\"line_number\":400000,", "\"line_number\":400001,").getBytes(UTF_8);
    assertThatThrownBy(() -> checker.checkDossier(id, new ByteArrayInputStream(withGap)))
        .hasMessageContaining("unordered key");
  }

  @Test
  void fullComparisonFindsWhatTheFastCheckCannot() {
    Search search = findFullPageSearch();
    ObjectNode omission = buildAnswer(search);
    ((ArrayNode) omission.get("rows")).remove(10);
    ObjectNode alteration = buildAnswer(search);
    getFirstItem((ArrayNode) alteration.get("rows"), "parties").put("name", "Other");
    SampleVerifier verifier = new SampleVerifier(3);
    for (ObjectNode body : List.of(buildAnswer(search), omission, alteration)) {
      assertThat(checkAnswer(search, body.toString()).complete()).isTrue();
      verifier.offerAnswer(
          search.queryClass(),
          () -> new SampleVerifier.Sample(search, 7, body.toString().getBytes(UTF_8)));
    }
    SampleVerifier.Result result = verifier.verifySamples(REFERENCE, Duration.ofMinutes(5));
    assertThat(result.comparedCount()).isEqualTo(3);
    assertThat(result.differences())
        .hasSize(2)
        .anyMatch(text -> text.startsWith("rows[10].dossier_id"))
        .anyMatch(text -> text.startsWith("rows[0].parties[0].name"));
  }

  @Test
  void skipsComparisonThatExceedsTheTimeBudget() {
    CustomsGenerator data = new CustomsGenerator(1, 3_000_000_000L);
    SearchGenerator searches = new SearchGenerator(data, new SearchParameters(true, 1));
    SplittableRandom random = new SplittableRandom(1);
    Search search =
        Stream.generate(() -> searches.drawSearch(random))
            .filter(
                drawn ->
                    drawn.queryClass() == QueryClass.CARRIER_FAILED_UNPAID
                        && drawn.window() == null)
            .findFirst()
            .orElseThrow();
    SampleVerifier verifier = new SampleVerifier(1);
    verifier.offerAnswer(
        search.queryClass(), () -> new SampleVerifier.Sample(search, 0, "{}".getBytes(UTF_8)));
    assertThat(
            verifier.verifySamples(new ReferenceEvaluator(data, List.of()), Duration.ofMillis(200)))
        .isEqualTo(new SampleVerifier.Result(0, 1, List.of()));
  }

  private void assertRejected(String expectedMessage, Consumer<ArrayNode> fault) {
    Search search = findFullPageSearch();
    ObjectNode body = buildAnswer(search);
    fault.accept((ArrayNode) body.get("rows"));
    assertThatThrownBy(() -> checkAnswer(search, body.toString()))
        .isInstanceOf(WrongAnswerException.class)
        .hasMessageContaining(expectedMessage);
  }

  private Search findFullPageSearch() {
    return Stream.generate(() -> searches.drawSearch(QueryClass.NEVER_INSPECTED, random))
        .filter(search -> REFERENCE.evaluateSearch(search, 0).size() == Search.RESULT_LIMIT)
        .findFirst()
        .orElseThrow();
  }

  private AnswerChecker.Summary checkAnswer(Search search, String body) {
    return checker.checkAnswer(search, body.getBytes(UTF_8), body.length());
  }

  private static ObjectNode getFirstItem(ArrayNode rows, String collection) {
    return (ObjectNode) rows.get(0).get(collection).get(0);
  }

  private static ObjectNode buildAnswer(Search search) {
    ArrayNode rows = REFERENCE.evaluateSearch(search, 7);
    if (search.queryClass() != QueryClass.COUNT_BY_PORT) {
      rows.forEach(row -> ((ObjectNode) row).put("_version", 1));
    }
    ObjectNode body =
        (ObjectNode)
            Json.parseTree(
                """
        {"snapshot": 7, "complete": true, "unreachable_sources": [], "next_cursor": null,
         "stats": {"elapsed_ms": 3.1, "subquery_count": 4, "bytes_from_sources": 900, "sources_contacted": ["lab"]}}
        """
                    .getBytes(UTF_8));
    return body.set("rows", rows);
  }
}
