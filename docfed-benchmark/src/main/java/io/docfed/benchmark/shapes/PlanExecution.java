package io.docfed.benchmark.shapes;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import io.docfed.benchmark.check.Json;
import io.docfed.benchmark.driver.BlockingClient;
import io.docfed.benchmark.workload.Search;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One execution of a shape, as one statement or by a hand-made plan of single-source statements.
 * Its cost is the mediator's own elapsed time, which excludes the plan's HTTP round trips.
 */
final class PlanExecution {
  private static final int FIRST_BATCH_SIZE = 100;
  private static final int BATCH_GROWTH = 4;
  private static final int MAX_ID_LIST_SIZE = 5000;
  private static final int PAGE_SIZE = 10_000;

  private final BlockingClient client;
  private final ShapeFile file;
  private final ShapeFile.Shape shape;
  private final double budgetMillis;
  private double elapsedMillis;

  /** Each method throws IOException if the cluster fails, or once the cost exceeds the budget. */
  PlanExecution(BlockingClient client, ShapeFile file, ShapeFile.Shape shape, double budgetMillis) {
    this.client = client;
    this.file = file;
    this.shape = shape;
    this.budgetMillis = budgetMillis;
  }

  double getElapsedMillis() {
    return elapsedMillis;
  }

  ArrayNode runStatement() throws IOException {
    return queryRows(file.buildSql(shape));
  }

  /**
   * Reads the first step's ids in the answer's order, in growing batches, until the page is full.
   */
  ArrayNode runOrderedPlan(List<String> steps) throws IOException {
    List<Long> matches = new ArrayList<>();
    long offset = 0;
    for (long size = steps.size() == 1 ? Search.RESULT_LIMIT : FIRST_BATCH_SIZE;
        matches.size() < Search.RESULT_LIMIT;
        size *= BATCH_GROWTH) {
      List<Long> batch =
          queryIds(
              file.getCondition(steps.getFirst())
                  + shape.getOrderClause()
                  + " LIMIT "
                  + size
                  + " OFFSET "
                  + offset);
      matches.addAll(applySteps(batch, steps.subList(1, steps.size())));
      offset += size;
      if (batch.size() < size) {
        break;
      }
    }
    return fetchDossiers(matches.subList(0, Math.min(Search.RESULT_LIMIT, matches.size())));
  }

  /**
   * Reads all ids of the first step, reduces them by the others, and sorts or counts what is left.
   */
  ArrayNode runExhaustivePlan(List<String> steps) throws IOException {
    Set<Long> candidates = new LinkedHashSet<>();
    for (String name : splitAlternatives(steps.getFirst())) {
      candidates.addAll(queryIds(file.getCondition(name)));
    }
    List<Long> matches = applySteps(List.copyOf(candidates), steps.subList(1, steps.size()));
    if (shape.count()) {
      return Json.MAPPER
          .createArrayNode()
          .add(Json.MAPPER.createObjectNode().put("dossier_count", matches.size()));
    }
    while (matches.size() > MAX_ID_LIST_SIZE) {
      List<Long> leaders = new ArrayList<>();
      for (List<Long> chunk : Lists.partition(matches, MAX_ID_LIST_SIZE)) {
        leaders.addAll(
            queryIds(
                formatIdFilter(chunk) + shape.getOrderClause() + " LIMIT " + Search.RESULT_LIMIT));
      }
      matches = leaders;
    }
    return fetchDossiers(matches);
  }

  /** Sends the ids to each step's source sequentially (bind joins), and keeps their order. */
  private List<Long> applySteps(List<Long> ids, List<String> steps) throws IOException {
    List<Long> remaining = ids;
    for (String step : steps) {
      boolean isNegated = step.startsWith("not ");
      Set<Long> found = new HashSet<>();
      for (String name : splitAlternatives(isNegated ? step.substring("not ".length()) : step)) {
        for (List<Long> chunk : Lists.partition(remaining, MAX_ID_LIST_SIZE)) {
          found.addAll(queryIds(formatIdFilter(chunk) + " AND " + file.getCondition(name)));
        }
      }
      remaining = remaining.stream().filter(id -> found.contains(id) != isNegated).toList();
    }
    return remaining;
  }

  private ArrayNode fetchDossiers(List<Long> ids) throws IOException {
    return ids.isEmpty()
        ? Json.MAPPER.createArrayNode()
        : queryRows(
            "SELECT * FROM dossiers d WHERE "
                + formatIdFilter(ids)
                + shape.getOrderClause()
                + " LIMIT "
                + Search.RESULT_LIMIT);
  }

  private List<Long> queryIds(String filter) throws IOException {
    return queryRows("SELECT d.dossier_id FROM dossiers d WHERE " + filter)
        .valueStream()
        .map(row -> row.path("dossier_id").asLong())
        .toList();
  }

  private ArrayNode queryRows(String sql) throws IOException {
    ArrayNode rows = Json.MAPPER.createArrayNode();
    Map<String, ?> request =
        Map.of(
            "sql", sql, "page_size", PAGE_SIZE, "max_collection_size", Search.MAX_COLLECTION_SIZE);
    while (true) {
      JsonNode body = client.runQuery(request);
      body.path("rows").forEach(rows::add);
      elapsedMillis += body.path("stats").path("elapsed_ms").asDouble();
      if (elapsedMillis > budgetMillis) {
        throw new IOException("over the budget of " + Math.round(budgetMillis) + " ms");
      }
      if (!body.path("next_cursor").isTextual()) {
        return rows;
      }
      request = Map.of("cursor", body.path("next_cursor").asText());
    }
  }

  private static String formatIdFilter(List<Long> ids) {
    return "d.dossier_id IN (" + Joiner.on(',').join(ids) + ")";
  }

  private static List<String> splitAlternatives(String step) {
    return Splitter.on(" or ").splitToList(step);
  }
}
