package io.docfed.benchmark.check;

import com.fasterxml.jackson.databind.JsonNode;
import io.docfed.benchmark.customs.CustomsGenerator;
import io.docfed.benchmark.workload.DossierAttributes;
import io.docfed.benchmark.workload.ProbeGenerator;
import io.docfed.benchmark.workload.ProbeGenerator.Probe;
import io.docfed.benchmark.workload.Query;
import io.docfed.benchmark.workload.QueryClass;
import io.docfed.benchmark.workload.RevisedDossier;
import io.docfed.benchmark.workload.Revision;
import io.docfed.benchmark.workload.Search;
import io.docfed.benchmark.workload.SearchKind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * Finds missing rows at any data size, without knowing the amendments. It sends a query that is
 * derived from one expected dossier. The answer must hold the expected dossier and the other
 * generated matches among nearby ids. An absent one is read from the sources at the answer's
 * snapshot, and is accepted only if an amendment removed it from the page. Thread-safe.
 */
public final class ProbeChecker {
  /**
   * The ids on each side of the expected dossier, and of the page's last row, that are evaluated.
   */
  private static final int NEIGHBOR_COUNT = 20_000;

  /** A full page may end before the expected dossier, and an amendment may have changed it. */
  private static final int MAX_ATTEMPTS = 30;

  private final CustomsGenerator data;
  private final ProbeGenerator probes;
  private final QuerySender sender;
  private final boolean useViews;
  private final CheckResult.Builder result = new CheckResult.Builder("probed for missing rows");

  public ProbeChecker(
      CustomsGenerator data, ProbeGenerator probes, QuerySender sender, boolean useViews) {
    this.data = data;
    this.probes = probes;
    this.sender = sender;
    this.useViews = useViews;
  }

  /**
   * Counts one answer as checked only if it is wrong, or if its expected dossier had to be in it.
   */
  public void runProbe(SearchKind kind, RandomGenerator random) {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      Optional<Probe> probe = probes.drawProbe(kind, 1.0 / (1 + attempt % 3), random);
      if (probe.isEmpty()) {
        break;
      }
      try {
        if (checkProbe(probe.get())) {
          result.recordPass(kind);
          return;
        }
      } catch (WrongAnswerException e) {
        result.recordFault(kind, e.getMessage() + " in " + probe.get().query());
        return;
      } catch (IOException e) {
        break;
      }
    }
    result.recordSkip();
  }

  public CheckResult buildResult() {
    return result.build();
  }

  /** Returns whether the answer holds the expected dossier. */
  private boolean checkProbe(Probe probe) throws IOException {
    Query query = probe.query();
    byte[] body = sender.sendQuery(query, useViews, null);
    AnswerChecker checker = new AnswerChecker(data);
    long snapshot = checker.checkAnswer(query, body, body.length).snapshot();
    JsonNode rows = Json.parseTree(body).path("rows");
    if (query.getKind() == QueryClass.COUNT_BY_PORT) {
      return checkCounts(probe, rows, snapshot);
    }
    Set<Long> rowIds = new HashSet<>();
    rows.forEach(row -> rowIds.add(row.path("dossier_id").asLong()));
    DossierAttributes lastRow = checker.getLastDossier();
    boolean isFull = rows.size() == Search.RESULT_LIMIT;
    List<DossierAttributes> candidates = listMatchesNear(query, probe.expectedId());
    if (isFull) {
      candidates.addAll(listMatchesNear(query, lastRow.getId()));
    }
    for (DossierAttributes candidate : candidates) {
      if (!rowIds.contains(candidate.getId()) && (!isFull || precedes(query, candidate, lastRow))) {
        DossierAttributes current = readDossier(query, candidate.getId(), snapshot);
        if (query.matches(current) && (!isFull || precedes(query, current, lastRow))) {
          throw new WrongAnswerException(
              "dossier %d is missing at snapshot %d", candidate.getId(), snapshot);
        }
      }
    }
    return rowIds.contains(probe.expectedId());
  }

  /** The matches near the expected dossier are a lower bound of each port's count. */
  private boolean checkCounts(Probe probe, JsonNode rows, long snapshot) throws IOException {
    Map<String, Long> counts = new HashMap<>();
    rows.forEach(row -> counts.put(row.path("port").asText(), row.path("dossier_count").asLong()));
    List<DossierAttributes> candidates = listMatchesNear(probe.query(), probe.expectedId());
    if (findUncounted(candidates, counts).isEmpty()) {
      return true;
    }
    List<DossierAttributes> confirmed = new ArrayList<>();
    for (DossierAttributes candidate : candidates) {
      confirmed.add(readDossier(probe.query(), candidate.getId(), snapshot));
    }
    confirmed.removeIf(dossier -> !probe.query().matches(dossier));
    Optional<String> port = findUncounted(confirmed, counts);
    if (port.isPresent()) {
      throw new WrongAnswerException(
          "a dossier of port %s is missing from the counts at snapshot %d", port.get(), snapshot);
    }
    return !confirmed.isEmpty();
  }

  /** Returns a port that has more of {@code matches} than its count. */
  private static Optional<String> findUncounted(
      List<DossierAttributes> matches, Map<String, Long> counts) {
    Map<String, Long> remainingCounts = new HashMap<>(counts);
    for (DossierAttributes match : matches) {
      if (remainingCounts.merge(match.getPort(), -1L, Long::sum) < 0) {
        return Optional.of(match.getPort());
      }
    }
    return Optional.empty();
  }

  private List<DossierAttributes> listMatchesNear(Query query, long id) {
    List<DossierAttributes> matches = new ArrayList<>();
    LongStream.rangeClosed(
            Math.max(1, id - NEIGHBOR_COUNT), Math.min(data.getDossierCount(), id + NEIGHBOR_COUNT))
        .mapToObj(neighborId -> new RevisedDossier(data, neighborId, Revision.NONE))
        .filter(query::matches)
        .forEach(matches::add);
    return matches;
  }

  private static boolean precedes(Query query, DossierAttributes first, DossierAttributes second) {
    int comparison = Long.compare(query.getSortKey(first), query.getSortKey(second));
    return comparison > 0 || (comparison == 0 && first.getId() > second.getId());
  }

  /** The workload drops no dossier, so the lookup's own check fails if there is none. */
  private DossierAttributes readDossier(Query query, long id, long snapshot) throws IOException {
    Search lookup = Search.createLookup(id);
    byte[] body = sender.sendQuery(lookup, false, snapshot);
    AnswerChecker checker = new AnswerChecker(data);
    checker.checkAnswer(lookup, query.getItemFilter(), body, body.length);
    return checker.getLastDossier();
  }
}
