package io.docfed.benchmark.history;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.benchmark.owner.OwnerDatabases;
import io.docfed.benchmark.owner.OwnerSession;
import java.io.IOException;
import java.net.URI;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * Owners, officers and analysts of the {@link Ledger} dossiers. Each ledger of a dossier has one
 * writer of each kind.
 */
public final class OwnerWorkload implements AutoCloseable {
  private static final int DOSSIER_COUNT = 4;
  private static final int READER_COUNT = 4;
  private static final Duration OWNER_INTERVAL = Duration.ofMillis(40);
  private static final Duration CLIENT_INTERVAL = Duration.ofMillis(100);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
  private static final int ROLLBACK_PERCENT = 5;

  private final Workload.Target target;
  private final OwnerDatabases databases;
  private final HistoryFile history;
  private final RecordingClient client;
  private final Duration maxStaleness;
  private final String carrier;
  private final Map<Long, ObjectNode> documentsById = new TreeMap<>();

  /** The databases' sources must allow amendments. */
  public OwnerWorkload(
      Workload.Target target,
      OwnerDatabases databases,
      RequestGenerator generator,
      HistoryFile history,
      Duration maxStaleness) {
    this.target = target;
    this.databases = databases;
    this.history = history;
    this.maxStaleness = maxStaleness;
    client = new RecordingClient(target.token(), history);
    List<ObjectNode> documents = generator.createLedgerDocuments(DOSSIER_COUNT);
    documents.forEach(
        document -> documentsById.put(document.path("dossier_id").asLong(), document));
    carrier = documents.getFirst().path("carrier").asText();
  }

  public void createInitialDocuments() throws InterruptedException {
    for (Map.Entry<Long, ObjectNode> document : documentsById.entrySet()) {
      ObjectNode request =
          RequestGenerator.createRequest(carrier + "-" + document.getKey(), document.getKey())
              .set("create", document.getValue());
      Event.Outcome outcome = sendUntilCommitted(request);
      if (outcome.status() != Event.Status.COMMITTED) {
        throw new IllegalStateException(
            "cannot create dossier " + document.getKey() + ": " + outcome);
      }
    }
  }

  /** Returns once isRunning is false, and every amendment has committed. */
  public void runClients(BooleanSupplier isRunning)
      throws InterruptedException, ExecutionException {
    List<Callable<Boolean>> clients = new ArrayList<>();
    for (long id : documentsById.keySet()) {
      clients.add(() -> runOfficer(id, isRunning));
      for (Ledger ledger : Ledger.values()) {
        if (hasOwner(id, ledger)) {
          clients.add(() -> runOwner(id, ledger, isRunning));
        }
      }
    }
    for (int index = 0; index < READER_COUNT; index++) {
      clients.add(() -> runReader(isRunning));
    }
    Workload.invokeAll(clients);
  }

  private String getSource(long id, Ledger ledger) {
    return ledger.part.getSource(requireNonNull(documentsById.get(id)).path("port").asText());
  }

  private boolean hasOwner(long id, Ledger ledger) {
    return databases.getSourceNames().contains(getSource(id, ledger));
  }

  private boolean runOwner(long id, Ledger ledger, BooleanSupplier isRunning)
      throws InterruptedException {
    try (OwnerSession session = new OwnerSession(databases, getSource(id, ledger))) {
      for (long sequence = 1; isRunning.getAsBoolean(); sequence++) {
        long number = sequence;
        long start = history.getTimeMicros();
        Event.Status status;
        try {
          status = session.call(connection -> runTransaction(connection, id, ledger, number));
        } catch (SQLException _) {
          status = Event.Status.UNKNOWN;
        }
        history.append(
            new Event.LedgerWrite(
                new Event.Call(start, history.getTimeMicros(), getSource(id, ledger)),
                id,
                ledger.name(),
                sequence,
                status));
        pause(OWNER_INTERVAL);
      }
    }
    return true;
  }

  /** Always changes the first row, which officers amend too. */
  private static Event.Status runTransaction(
      Connection connection, long id, Ledger ledger, long sequence) throws SQLException {
    RandomGenerator random = ThreadLocalRandom.current();
    int otherCount = random.nextInt(1, ledger.rowCount);
    long increment = random.nextLong(1, 1_000_000);
    connection.setAutoCommit(false);
    for (int number = 1; number <= otherCount + 1; number++) {
      var _ =
          OwnerSession.executeUpdate(
              connection,
              ledger.formatUpdate(),
              sequence,
              number == 1 ? -otherCount * increment : increment,
              id,
              ledger.formatKey(number));
    }
    boolean rollsBack = random.nextInt(100) < ROLLBACK_PERCENT;
    if (rollsBack) {
      connection.rollback();
    }
    connection.setAutoCommit(true);
    return rollsBack ? Event.Status.ABORTED : Event.Status.COMMITTED;
  }

  private boolean runOfficer(long id, BooleanSupplier isRunning) throws InterruptedException {
    Event.Status status = Event.Status.COMMITTED;
    for (long sequence = 1;
        status == Event.Status.COMMITTED && isRunning.getAsBoolean();
        sequence++) {
      ObjectNode request = RequestGenerator.createRequest(carrier + "-" + id + "-" + sequence, id);
      for (Ledger ledger : Ledger.values()) {
        JsonNode key =
            requireNonNull(documentsById.get(id))
                .path(ledger.part.field)
                .path(0)
                .path(ledger.part.keyField);
        request
            .withObjectProperty("upsert")
            .putArray(ledger.part.field)
            .addObject()
            .put(ledger.officerField, String.valueOf(sequence))
            .set(ledger.part.keyField, key);
      }
      long start = history.getTimeMicros();
      status =
          sendUntilCommitted(request).status() == Event.Status.COMMITTED
              ? Event.Status.COMMITTED
              : Event.Status.UNKNOWN;
      history.append(
          new Event.LedgerWrite(
              new Event.Call(start, history.getTimeMicros(), ""),
              id,
              Ledger.OFFICER,
              sequence,
              status));
      pause(CLIENT_INTERVAL);
    }
    return true;
  }

  /** No earlier amendment is then in transit when the next one is sent. */
  private Event.Outcome sendUntilCommitted(ObjectNode request) throws InterruptedException {
    long deadline = history.getTimeMicros() + RECOVERY_TIMEOUT.toNanos() / 1000;
    while (true) {
      Event.Outcome outcome = client.sendAmendment(target.drawMediator(), request).outcome();
      if (!Workload.isTransient(outcome) || history.getTimeMicros() >= deadline) {
        return outcome;
      }
      pause(CLIENT_INTERVAL);
    }
  }

  private boolean runReader(BooleanSupplier isRunning) throws InterruptedException {
    while (isRunning.getAsBoolean()) {
      history.append(readDossiers(ThreadLocalRandom.current().nextInt(3) == 0, false));
      pause(CLIENT_INTERVAL);
    }
    return true;
  }

  private Event.LedgerRead readDossiers(boolean requiresCurrentData, boolean isFinal)
      throws InterruptedException {
    ObjectNode request =
        HistoryFile.JSON
            .createObjectNode()
            .put("sql", "SELECT * FROM dossiers WHERE carrier = '" + carrier + "'")
            .put("use_views", ThreadLocalRandom.current().nextBoolean());
    if (requiresCurrentData) {
      request.put("freshness", "current");
    }
    URI mediator = target.drawMediator();
    long start = history.getTimeMicros();
    RecordingClient.Response response = client.send(mediator, "/v1/query", request);
    Event.Call call = new Event.Call(start, history.getTimeMicros(), mediator.getAuthority());
    Map<Long, Map<String, Event.LedgerState>> states = new TreeMap<>();
    for (JsonNode dossier : response.body().path("rows")) {
      for (Ledger ledger : Ledger.values()) {
        states
            .computeIfAbsent(dossier.path("dossier_id").asLong(), _ -> new TreeMap<>())
            .put(ledger.name(), ledger.parseState(dossier.path(ledger.part.field)));
      }
    }
    return new Event.LedgerRead(
        call,
        response.body().path("snapshot").asLong(Event.ABSENT),
        requiresCurrentData ? 0 : maxStaleness.toNanos() / 1000,
        states,
        response.getErrorCode(),
        isFinal);
  }

  /**
   * Reads the databases and then the mirrors. Call it after all faults and all amendments have
   * ended.
   */
  public void recordFinalState() throws InterruptedException {
    long deadline = history.getTimeMicros() + RECOVERY_TIMEOUT.toNanos() / 1000;
    Event.DatabaseState state = readDatabases();
    while (!state.problems().isEmpty() && history.getTimeMicros() < deadline) {
      pause(CLIENT_INTERVAL);
      state = readDatabases();
    }
    history.append(state);
    Event.LedgerRead read = readDossiers(true, true);
    while (read.errorCode() != null && history.getTimeMicros() < deadline) {
      pause(CLIENT_INTERVAL);
      read = readDossiers(true, true);
    }
    history.append(read);
  }

  private Event.DatabaseState readDatabases() {
    Map<Long, Map<String, Event.LedgerState>> states = new TreeMap<>();
    List<String> problems = new ArrayList<>();
    for (String source : databases.getSourceNames()) {
      try (Connection connection = databases.connect(source)) {
        queryTexts(
                connection, "SELECT gid FROM pg_prepared_xacts WHERE database = current_database()")
            .forEach(name -> problems.add(source + " still has the prepared transaction " + name));
        for (long id : documentsById.keySet()) {
          for (Ledger ledger : Ledger.values()) {
            if (getSource(id, ledger).equals(source)) {
              String rows =
                  Objects.requireNonNullElse(
                      queryTexts(connection, ledger.formatSelect(), id).getFirst(), "[]");
              states
                  .computeIfAbsent(id, _ -> new TreeMap<>())
                  .put(ledger.name(), ledger.parseState(HistoryFile.JSON.readTree(rows)));
            }
          }
        }
      } catch (SQLException | IOException e) {
        problems.add(source + " cannot be read: " + e.getMessage());
      }
    }
    return new Event.DatabaseState(history.getTimeMicros(), states, problems);
  }

  private static List<String> queryTexts(Connection connection, String sql, Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = OwnerSession.prepareStatement(connection, sql, parameters);
        ResultSet rows = statement.executeQuery()) {
      List<String> texts = new ArrayList<>();
      while (rows.next()) {
        texts.add(rows.getString(1));
      }
      return texts;
    }
  }

  private static void pause(Duration meanInterval) throws InterruptedException {
    Thread.sleep(
        Duration.ofNanos(
            (long) (ThreadLocalRandom.current().nextExponential() * meanInterval.toNanos())));
  }

  @Override
  public void close() {
    client.close();
  }
}
