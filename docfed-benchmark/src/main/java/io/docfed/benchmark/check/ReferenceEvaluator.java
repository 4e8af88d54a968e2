package io.docfed.benchmark.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Longs;
import io.docfed.benchmark.customs.CustomsGenerator;
import io.docfed.benchmark.customs.Dossier;
import io.docfed.benchmark.customs.DossierJson;
import io.docfed.benchmark.workload.Amendment;
import io.docfed.benchmark.workload.DossierAttributes;
import io.docfed.benchmark.workload.Query;
import io.docfed.benchmark.workload.QueryClass;
import io.docfed.benchmark.workload.RevisedDossier;
import io.docfed.benchmark.workload.Revision;
import io.docfed.benchmark.workload.Search;
import io.docfed.model.Deadline;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Answers searches at any snapshot from the generator and the committed amendments, by testing each
 * id that the date window allows. It uses no engine code and keeps no data but the amendments.
 * Immutable.
 */
public final class ReferenceEvaluator {
  /** A dossier's state from {@code snapshot} on. {@code version} is 0 before any amendment. */
  private record State(long snapshot, long version, Revision revision) {}

  private record Match(long sortKey, long id) {}

  private static final int IDS_PER_DEADLINE_CHECK = 1 << 16;
  private static final State GENERATED = new State(0, 0, Revision.NONE);
  private static final Comparator<Match> MATCH_ORDER =
      Comparator.comparingLong(Match::sortKey).thenComparingLong(Match::id);

  private final CustomsGenerator data;
  private final Map<Long, TreeMap<Long, State>> statesById = new HashMap<>();
  private final long[] amendedIds;
  private final TreeMap<Long, AmendmentJournal.Entry> importsByFirstId = new TreeMap<>();

  public ReferenceEvaluator(CustomsGenerator data, List<AmendmentJournal.Entry> commits) {
    this.data = data;
    Comparator<AmendmentJournal.Entry> commitOrder =
        Comparator.comparingLong(AmendmentJournal.Entry::snapshot)
            .thenComparingLong(AmendmentJournal.Entry::version);
    for (AmendmentJournal.Entry commit : commits.stream().sorted(commitOrder).toList()) {
      if (commit.amendment().kind() == Amendment.Kind.IMPORT) {
        importsByFirstId.put(commit.amendment().dossierId(), commit);
        continue;
      }
      TreeMap<Long, State> states =
          statesById.computeIfAbsent(commit.amendment().dossierId(), _ -> new TreeMap<>());
      Revision previous =
          states.isEmpty() ? Revision.NONE : states.lastEntry().getValue().revision();
      states.put(
          commit.snapshot(),
          new State(
              commit.snapshot(),
              commit.version(),
              previous.merge(commit.amendment().computeRevision(data))));
    }
    amendedIds = statesById.keySet().stream().mapToLong(Long::longValue).sorted().toArray();
  }

  /** Returns the highest id that exists after all the amendments. */
  public long getMaxId() {
    return Longs.max(
        data.getDossierCount(),
        amendedIds.length == 0 ? 0 : amendedIds[amendedIds.length - 1],
        importsByFirstId.isEmpty()
            ? 0
            : importsByFirstId.lastEntry().getValue().amendment().computeLastId());
  }

  /** Returns the expected rows. Only dossiers that have been amended have {@code _version}. */
  public ArrayNode evaluateSearch(Query search, long snapshot) {
    return evaluateSearch(search, snapshot, Deadline.createUnlimited());
  }

  /** Throws TIMEOUT soon after {@code deadline}, since a scan of billions of ids takes minutes. */
  ArrayNode evaluateSearch(Query search, long snapshot, Deadline deadline) {
    ArrayNode rows = Json.MAPPER.createArrayNode();
    if (search.getKind() == QueryClass.COUNT_BY_PORT) {
      Map<String, Integer> counts = new TreeMap<>();
      scanMatches(
          search,
          snapshot,
          deadline,
          () -> 1,
          dossier -> counts.merge(dossier.getPort(), 1, Integer::sum));
      counts.forEach(
          (port, count) -> rows.addObject().put("port", port).put("dossier_count", count));
      return rows;
    }
    TreeSet<Match> best = new TreeSet<>(MATCH_ORDER);
    scanMatches(
        search,
        snapshot,
        deadline,
        () -> best.size() < Search.RESULT_LIMIT ? 1 : computeMinCompetitiveId(search, best.first()),
        dossier -> {
          best.add(new Match(search.getSortKey(dossier), dossier.getId()));
          if (best.size() > Search.RESULT_LIMIT) {
            best.pollFirst();
          }
        });
    best.descendingSet().forEach(match -> rows.add(buildRow(match.id(), snapshot)));
    return rows;
  }

  private long computeMinCompetitiveId(Query search, Match lastMatch) {
    return switch (search.getOrder()) {
      case LODGED_DESCENDING ->
          Math.min(data.getDossierCount(), data.computeMinId(lastMatch.sortKey()));
      case LODGED_ASCENDING, VALUE_DESCENDING -> 1;
      case ID_DESCENDING -> lastMatch.id();
    };
  }

  /** Visits matches by descending id. After each, {@code minIdSupplier} may raise the last id. */
  private void scanMatches(
      Query search,
      long snapshot,
      Deadline deadline,
      LongSupplier minIdSupplier,
      Consumer<DossierAttributes> visitor) {
    Search.Window window = search.getLodgedWindow();
    long minId =
        window == null ? 1 : Math.min(data.getDossierCount(), data.computeMinId(window.start()));
    long maxId =
        window == null ? getMaxId() : Math.min(getMaxId(), data.computeMaxId(window.end()));
    if (search instanceof Search lookup && lookup.queryClass() == QueryClass.LOOKUP) {
      minId = lookup.dossierId();
      maxId = minId;
    }
    int position = Arrays.binarySearch(amendedIds, maxId);
    int amendedIndex = position >= 0 ? position : -position - 2;
    for (long id = maxId; id >= minId; id--) {
      if (id % IDS_PER_DEADLINE_CHECK == 0) {
        deadline.check();
      }
      Revision revision = Revision.NONE;
      boolean exists =
          id <= data.getDossierCount() || findImportedState(id, snapshot).snapshot() > 0;
      if (amendedIndex >= 0 && amendedIds[amendedIndex] == id) {
        amendedIndex--;
        State state = findState(id, snapshot);
        revision = state.revision();
        exists |= state.snapshot() > 0;
      }
      RevisedDossier dossier = new RevisedDossier(data, id, revision);
      if (exists && search.matches(dossier)) {
        visitor.accept(dossier);
        minId = Math.max(minId, minIdSupplier.getAsLong());
      }
    }
  }

  private State findState(long id, long snapshot) {
    TreeMap<Long, State> states = statesById.get(id);
    Map.Entry<Long, State> entry = states == null ? null : states.floorEntry(snapshot);
    return entry == null ? findImportedState(id, snapshot) : entry.getValue();
  }

  private State findImportedState(long id, long snapshot) {
    Map.Entry<Long, AmendmentJournal.Entry> floor = importsByFirstId.floorEntry(id);
    AmendmentJournal.Entry commit = floor == null ? null : floor.getValue();
    return commit != null
            && id <= commit.amendment().computeLastId()
            && commit.snapshot() <= snapshot
        ? new State(commit.snapshot(), commit.version(), Revision.NONE)
        : GENERATED;
  }

  private JsonNode buildRow(long id, long snapshot) {
    State state = findState(id, snapshot);
    Dossier dossier = new RevisedDossier(data, id, state.revision()).toDossier();
    ObjectNode row =
        (ObjectNode)
            Json.parseTree(
                DossierJson.toBytes(
                    json -> DossierJson.writeDossier(json, dossier, Search.MAX_COLLECTION_SIZE)));
    return state.snapshot() == 0 ? row : row.put("_version", state.version());
  }
}
