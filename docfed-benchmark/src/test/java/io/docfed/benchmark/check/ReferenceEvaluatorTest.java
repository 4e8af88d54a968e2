package io.docfed.benchmark.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.benchmark.customs.CustomsGenerator;
import io.docfed.benchmark.workload.Amendment;
import io.docfed.benchmark.workload.AmendmentGenerator;
import io.docfed.benchmark.workload.DossierAttributes;
import io.docfed.benchmark.workload.QueryClass;
import io.docfed.benchmark.workload.RevisedDossier;
import io.docfed.benchmark.workload.Revision;
import io.docfed.benchmark.workload.Search;
import io.docfed.benchmark.workload.SearchGenerator;
import io.docfed.benchmark.workload.SearchParameters;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReferenceEvaluatorTest {
  private static final int DOSSIER_COUNT = 20_000;

  private final CustomsGenerator data = new CustomsGenerator(5, DOSSIER_COUNT);
  private final SplittableRandom random = new SplittableRandom(2);

  /** Applies the request bodies to JSON documents, as the HTTP API defines them. */
  @Test
  void agreesWithTheRequestBodiesAtEverySnapshotAndKeepsTheSums() {
    List<AmendmentJournal.Entry> commits = drawCommits(600);
    ReferenceEvaluator evaluator = new ReferenceEvaluator(data, commits.reversed());
    Map<Long, ObjectNode> documents = new HashMap<>();
    for (AmendmentJournal.Entry commit : commits) {
      long id = commit.amendment().dossierId();
      JsonNode request = Json.parseTree(commit.amendment().encodeRequest(data));
      if (request.has("create")) {
        assertThat(evaluator.evaluateSearch(Search.createLookup(id), commit.snapshot() - 1))
            .isEmpty();
        documents.put(id, (ObjectNode) request.get("create"));
      } else {
        applyRequest(
            documents.computeIfAbsent(
                id, _ -> (ObjectNode) evaluator.evaluateSearch(Search.createLookup(id), 0).get(0)),
            request);
      }
      ObjectNode document = documents.get(id).put("_version", commit.version());
      assertThat(
              JsonDifference.findDifference(
                  "",
                  document,
                  evaluator.evaluateSearch(Search.createLookup(id), commit.snapshot()).get(0)))
          .isNull();
      if (!document.has("_truncated")) {
        assertThat(document.get("declared_value").decimalValue())
            .isEqualByComparingTo(sumItems(document, "item_value"));
        assertThat(document.get("payments").get(0).get("amount").decimalValue())
            .isEqualByComparingTo(sumItems(document, "duty"));
      }
    }
  }

  @Test
  void idRangesAndEarlyStopsLoseNoMatch() {
    List<AmendmentJournal.Entry> creations =
        drawCommits(3000).stream()
            .filter(commit -> commit.amendment().kind() == Amendment.Kind.CREATE)
            .toList();
    ReferenceEvaluator evaluator = new ReferenceEvaluator(data, creations);
    SearchGenerator searches = new SearchGenerator(data, SearchParameters.STANDARD);
    for (int trial = 0; trial < 400; trial++) {
      Search search = searches.drawSearch(random);
      if (search.queryClass() != QueryClass.COUNT_BY_PORT) {
        List<Long> expectedIds =
            LongStream.rangeClosed(1, evaluator.getMaxId())
                .<DossierAttributes>mapToObj(id -> new RevisedDossier(data, id, Revision.NONE))
                .filter(search::matches)
                .sorted(
                    Comparator.comparingLong(search::getSortKey)
                        .thenComparingLong(DossierAttributes::getId)
                        .reversed())
                .limit(Search.RESULT_LIMIT)
                .map(DossierAttributes::getId)
                .toList();
        assertThat(
                evaluator
                    .evaluateSearch(search, Long.MAX_VALUE)
                    .valueStream()
                    .map(row -> row.get("dossier_id").asLong())
                    .toList())
            .isEqualTo(expectedIds);
      }
    }
  }

  @Test
  void journalPersistsOutcomesForTheNextRun(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("journal.jsonl");
    Amendment committed = new Amendment("a", Amendment.Kind.MOVE, 9, -5);
    Amendment aborted = new Amendment("b", Amendment.Kind.SETTLE, 9, 6);
    Amendment unknown = new Amendment("c", Amendment.Kind.CREATE, DOSSIER_COUNT + 4, 7);
    try (AmendmentJournal journal = new AmendmentJournal(data, file)) {
      List.of(committed, aborted, unknown).forEach(journal::recordSending);
      journal.recordCommit(
          committed,
          Json.MAPPER.valueToTree(Map.of("status", "committed", "snapshot", 12, "version", 3)));
      journal.recordAbort(aborted);
    }
    try (AmendmentJournal journal = new AmendmentJournal(data, file)) {
      assertThat(journal.listCommits())
          .containsExactly(
              new AmendmentJournal.Entry(committed, AmendmentJournal.State.COMMITTED, 12, 3));
      assertThat(journal.listUnknownAmendments()).containsExactly(unknown);
      assertThat(journal.getLastUsedId()).isEqualTo(DOSSIER_COUNT + 4);
      assertThat(journal.getLastSnapshot()).isEqualTo(12);
    }
    assertThatThrownBy(() -> new AmendmentJournal(new CustomsGenerator(6, DOSSIER_COUNT), file))
        .hasMessageContaining("seed=5");
  }

  private List<AmendmentJournal.Entry> drawCommits(int count) {
    AmendmentGenerator amendments = new AmendmentGenerator(DOSSIER_COUNT, DOSSIER_COUNT);
    return LongStream.rangeClosed(1, count)
        .mapToObj(
            number ->
                new AmendmentJournal.Entry(
                    amendments.drawAmendment(random),
                    AmendmentJournal.State.COMMITTED,
                    number,
                    number))
        .toList();
  }

  private static void applyRequest(ObjectNode document, JsonNode request) {
    document.setAll((ObjectNode) request.get("set"));
    request
        .get("upsert")
        .forEachEntry(
            (collection, changes) -> {
              ArrayNode items = (ArrayNode) document.get(collection);
              for (JsonNode change : changes) {
                String key = change.fieldNames().next();
                JsonNode item =
                    items
                        .valueStream()
                        .filter(candidate -> candidate.get(key).equals(change.get(key)))
                        .findFirst()
                        .orElseGet(items::addObject);
                ((ObjectNode) item).setAll((ObjectNode) change);
              }
            });
  }

  private static BigDecimal sumItems(JsonNode document, String field) {
    return document
        .get("line_items")
        .valueStream()
        .map(item -> item.get(field).decimalValue())
        .reduce(BigDecimal.ZERO, BigDecimal::add);
  }
}
