package io.docfed.peers;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.benchmark.check.AmendmentJournal;
import io.docfed.benchmark.check.Json;
import io.docfed.benchmark.check.ReferenceEvaluator;
import io.docfed.benchmark.customs.CustomsGenerator;
import io.docfed.benchmark.workload.Amendment;
import io.docfed.benchmark.workload.AmendmentGenerator;
import io.docfed.benchmark.workload.RevisedDossier;
import io.docfed.benchmark.workload.Revision;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;

/**
 * Substitutes for the sources and the pipeline that copies their changes to OpenSearch. It commits
 * an amendment to the journal, and then indexes the whole dossier with the commit's number as its
 * external version, so that concurrent writes end in commit order. Thread-safe.
 */
final class OpenSearchPipeline {
  /** The bulk load gives each document this version. */
  private static final long LOADED_VERSION = 1;

  private record State(long id, long version, Revision revision) {}

  private final CustomsGenerator data;
  private final AmendmentJournal journal;
  private final AmendmentGenerator amendments;
  private final Map<Long, State> statesById = new HashMap<>();

  /** The committed states that OpenSearch has not acknowledged. */
  private final Set<State> pendingStates = ConcurrentHashMap.newKeySet();

  /** {@code journal} holds all amendments since the load. */
  OpenSearchPipeline(CustomsGenerator data, AmendmentJournal journal) {
    this.data = data;
    this.journal = journal;
    amendments = new AmendmentGenerator(data.getDossierCount(), journal.getLastUsedId());
    journal.listCommits().forEach(commit -> applyCommit(commit.amendment(), commit.version()));
  }

  void sendAmendment(OpenSearchConnection connection, RandomGenerator random) throws IOException {
    State state = commitAmendment(amendments.drawAmendment(random));
    pendingStates.add(state);
    indexDossier(connection, state);
  }

  /**
   * Repeats the failed writes and makes all writes searchable. Returns the reference, whose newest
   * snapshot OpenSearch then holds. No amendment may be in progress.
   */
  ReferenceEvaluator flushAmendments(OpenSearchConnection connection) throws IOException {
    for (State state : pendingStates) {
      indexDossier(connection, state);
    }
    connection.sendRequest("POST", "/_refresh", "");
    return new ReferenceEvaluator(data, journal.listCommits());
  }

  private synchronized State commitAmendment(Amendment amendment) {
    long version = Math.max(LOADED_VERSION, journal.getLastSnapshot()) + 1;
    journal.recordSending(amendment);
    journal.recordCommit(
        amendment,
        Json.MAPPER
            .createObjectNode()
            .put("status", "committed")
            .put("snapshot", version)
            .put("version", version));
    return applyCommit(amendment, version);
  }

  @CanIgnoreReturnValue
  private State applyCommit(Amendment amendment, long version) {
    Revision change = amendment.computeRevision(data);
    return statesById.compute(
        amendment.dossierId(),
        (id, previous) ->
            new State(id, version, previous == null ? change : previous.revision().merge(change)));
  }

  private void indexDossier(OpenSearchConnection connection, State state) throws IOException {
    try {
      connection.sendRequest(
          "PUT",
          "/_doc/" + state.id() + "?version_type=external&version=" + state.version(),
          OpenSearchDocument.encodeDossier(
              new RevisedDossier(data, state.id(), state.revision()).toDossier()));
    } catch (OpenSearchConnection.StatusException e) {
      // A conflict means that a later version, which includes this one, arrived first.
      if (e.getStatus() != HttpURLConnection.HTTP_CONFLICT) {
        throw e;
      }
    }
    pendingStates.remove(state);
  }
}
