package io.docfed.benchmark.history;

import static io.docfed.benchmark.history.Event.ABSENT;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.benchmark.history.Event.Outcome;
import io.docfed.benchmark.history.Event.Read;
import io.docfed.benchmark.history.Event.Status;
import io.docfed.benchmark.history.RecordingClient.QueryOptions;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Concurrent clients that amend and search a few dossiers, recording all that they see. */
public final class Workload implements AutoCloseable {
  private static final int CLIENT_COUNT = 48;
  private static final int AMENDMENT_PERCENT = 25;
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  /**
   * The mediators' HTTP addresses, and a token that may query and amend.
   *
   * @param jdbcUrls addresses for the PostgreSQL protocol, possibly none
   */
  public record Target(List<URI> mediators, List<String> jdbcUrls, String token) {
    URI drawMediator() {
      return mediators.get(ThreadLocalRandom.current().nextInt(mediators.size()));
    }
  }

  private final Target target;
  private final RequestGenerator generator;
  private final HistoryFile history;
  private final RecordingClient client;
  private final PostgresClient postgresClient;
  private final String runId = Long.toHexString(ThreadLocalRandom.current().nextLong());
  private final Queue<String> amendmentIds = new ConcurrentLinkedQueue<>();
  private final Map<Long, Long> knownVersions = new ConcurrentHashMap<>();

  /** A committed request that its client no longer sends. */
  private final AtomicReference<@Nullable ObjectNode> lastCommittedRequest =
      new AtomicReference<>();

  /** Creates a workload that appends to {@code history}. */
  public Workload(Target target, RequestGenerator generator, HistoryFile history) {
    this.target = target;
    this.generator = generator;
    this.history = history;
    client = new RecordingClient(target.token(), history);
    postgresClient = new PostgresClient(target.token(), history);
  }

  /** Creates the initial dossiers by amendments, for a cluster that has not imported them. */
  public void createInitialDocuments() throws InterruptedException {
    for (ObjectNode document : generator.createInitialDocuments()) {
      long id = document.path("dossier_id").asLong();
      ObjectNode request =
          RequestGenerator.createRequest(runId + "-create-" + id, id).set("create", document);
      amendmentIds.add(request.path("amendment_id").asText());
      long deadline = history.getTimeMicros() + RECOVERY_TIMEOUT.toNanos() / 1000;
      Outcome outcome =
          retryUntil(deadline, () -> sendAmendment(request), result -> !isTransient(result));
      if (outcome.status() != Status.COMMITTED) {
        throw new IllegalStateException(
            "cannot create dossier " + id + " (each run needs a new seed): " + outcome);
      }
    }
  }

  /** Sends up to {@code operationsPerSecond} requests a second while {@code isRunning} holds. */
  public void runClients(long seed, int operationsPerSecond, BooleanSupplier isRunning)
      throws InterruptedException, ExecutionException {
    double meanGapMicros = 1e6 * CLIENT_COUNT / operationsPerSecond;
    runConcurrently(
        clientIndex -> {
          SplittableRandom random = new SplittableRandom(seed * CLIENT_COUNT + clientIndex);
          // A client pages through older snapshots too: its own latest one, seconds old at most.
          long previousSnapshot = ABSENT;
          for (long sequence = 0; isRunning.getAsBoolean(); sequence++) {
            long nextStart =
                history.getTimeMicros() + (long) (random.nextExponential() * meanGapMicros);
            if (random.nextInt(100) < AMENDMENT_PERCENT) {
              runAmendment(runId + "-" + clientIndex + "-" + sequence, random);
            } else {
              Read read = runSearch(random, previousSnapshot);
              history.append(read);
              previousSnapshot =
                  read.pages().isEmpty() ? ABSENT : read.pages().getFirst().snapshot();
            }
            Thread.sleep(Duration.ofNanos(1000 * Math.max(0, nextStart - history.getTimeMicros())));
          }
        });
  }

  /**
   * Reads every dossier on every mediator, then the outcome of every amendment, and then every
   * dossier's history. Call it after all faults have ended: what still fails after the recovery
   * timeout is a violation.
   */
  public void recordFinalState() throws InterruptedException, ExecutionException {
    long deadline = history.getTimeMicros() + RECOVERY_TIMEOUT.toNanos() / 1000;
    for (URI mediator : target.mediators()) {
      for (Search search : generator.createFullScan()) {
        QueryOptions options = new QueryOptions(search.limit(), false, true, ABSENT, true);
        history.append(
            retryUntil(
                deadline,
                () -> client.runQuery(() -> mediator, search, options),
                read -> read.errorCode() == null));
      }
    }
    long pollDeadline = history.getTimeMicros() + RECOVERY_TIMEOUT.toNanos() / 1000;
    runConcurrently(
        _ -> {
          String amendmentId;
          while ((amendmentId = amendmentIds.poll()) != null) {
            String polledId = amendmentId;
            history.append(
                retryUntil(
                    pollDeadline,
                    () -> client.pollStatus(drawMediator(), polledId),
                    poll -> isFinal(poll.outcome())));
          }
        });
    long historyDeadline = history.getTimeMicros() + RECOVERY_TIMEOUT.toNanos() / 1000;
    for (long id : generator.getIds()) {
      history.append(
          retryUntil(
              historyDeadline,
              () -> client.readDocumentHistory(drawMediator(), id),
              read -> read.errorCode() == null));
    }
  }

  /** Sends a committed amendment to {@code mediator} again. Returns false if there is none yet. */
  public boolean resendCommittedAmendment(URI mediator) throws InterruptedException {
    ObjectNode request = lastCommittedRequest.getAndSet(null);
    if (request != null) {
      history.append(client.sendAmendment(mediator, request));
    }
    return request != null;
  }

  private void runAmendment(String amendmentId, RandomGenerator random)
      throws InterruptedException {
    long id = generator.drawId(random);
    ObjectNode request = generator.drawAmendment(amendmentId, id, random);
    Long knownVersion = knownVersions.get(id);
    if (request.has("set") && knownVersion != null && random.nextInt(5) == 0) {
      request.put("expected_version", knownVersion);
    }
    amendmentIds.add(amendmentId);
    Outcome outcome = sendAmendment(request);
    // Amendments with a known outcome are repeated too: a retry must not apply twice or change the
    // result.
    for (int retry = 0; retry < 2 && random.nextInt(100) < (isFinal(outcome) ? 5 : 80); retry++) {
      if (random.nextBoolean()) {
        outcome = sendAmendment(request);
      } else {
        Event.StatusPoll poll = client.pollStatus(drawMediator(), amendmentId);
        history.append(poll);
        outcome = poll.outcome();
      }
    }
    if (outcome.status() == Status.COMMITTED) {
      knownVersions.merge(id, outcome.version(), Math::max);
      lastCommittedRequest.set(request);
      if (random.nextInt(4) == 0) {
        // The earliest read after an acknowledgement is the likeliest to be stale.
        history.append(
            client.getDocument(drawMediator(), new Search(Search.Kind.BY_ID, "", id, 1)));
      }
    }
  }

  private Outcome sendAmendment(ObjectNode request) throws InterruptedException {
    Event.Amendment attempt = client.sendAmendment(drawMediator(), request);
    history.append(attempt);
    return attempt.outcome();
  }

  private Read runSearch(RandomGenerator random, long previousSnapshot)
      throws InterruptedException {
    Search search = generator.drawSearch(random);
    if (!target.jdbcUrls().isEmpty() && random.nextInt(8) == 0) {
      String url = target.jdbcUrls().get(random.nextInt(target.jdbcUrls().size()));
      return postgresClient.runQuery(url, search, random.nextInt(3));
    }
    if (search.kind() == Search.Kind.BY_ID && random.nextBoolean()) {
      return client.getDocument(drawMediator(), search);
    }
    QueryOptions options =
        new QueryOptions(
            random.nextInt(5) == 0 ? random.nextInt(2, 8) : 1000,
            random.nextInt(3) == 0,
            random.nextInt(5) != 0,
            random.nextInt(10) == 0 ? previousSnapshot : ABSENT,
            false);
    return client.runQuery(this::drawMediator, search, options);
  }

  private URI drawMediator() {
    return target.drawMediator();
  }

  private static boolean isFinal(Outcome outcome) {
    return outcome.status() == Status.COMMITTED || outcome.status() == Status.ABORTED;
  }

  static boolean isTransient(Outcome outcome) {
    return !isFinal(outcome)
        || (outcome.errorCode() != null
            && ReadChecker.PERMITTED_ERRORS.contains(outcome.errorCode()));
  }

  private interface Request<T> {
    T send() throws InterruptedException;
  }

  private <T> T retryUntil(long deadline, Request<T> request, Predicate<T> isSuccess)
      throws InterruptedException {
    T result = request.send();
    while (!isSuccess.test(result) && history.getTimeMicros() < deadline) {
      Thread.sleep(RETRY_DELAY);
      result = request.send();
    }
    return result;
  }

  private interface ClientTask {
    void run(int clientIndex) throws InterruptedException;
  }

  private static void runConcurrently(ClientTask task)
      throws InterruptedException, ExecutionException {
    List<Callable<Boolean>> clients = new ArrayList<>();
    for (int index = 0; index < CLIENT_COUNT; index++) {
      int clientIndex = index;
      clients.add(
          () -> {
            task.run(clientIndex);
            return true;
          });
    }
    invokeAll(clients);
  }

  static void invokeAll(List<Callable<Boolean>> clients)
      throws InterruptedException, ExecutionException {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Boolean> result : executor.invokeAll(clients)) {
        result.get();
      }
    }
  }

  @Override
  public void close() {
    client.close();
    postgresClient.close();
  }
}
