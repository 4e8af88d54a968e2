package io.docfed.capture;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.docfed.capture.amendment.DivergenceException;
import io.docfed.capture.amendment.OwnerAmendments;
import io.docfed.capture.batch.Batch;
import io.docfed.commitlog.AmendmentBatch;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.Decision;
import io.docfed.commitlog.capture.CaptureLog;
import io.docfed.commitlog.capture.CaptureRequest;
import io.docfed.commitlog.capture.CaptureStatus;
import io.docfed.commitlog.client.InMemoryCommitLogs;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowKey;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.id.DocumentId;
import io.docfed.source.capture.ContinuityException;
import io.docfed.source.capture.TableReader;
import io.docfed.source.wire.OwnerCall.Reconcile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Runs the real sessions, leases and log state machine for two partitions and an item source, with
 * two competing nodes each. During any call of one node, owners commit, other nodes take steps, and
 * the call may fail. Requests to the log are lost, repeated and delayed.
 */
final class CaptureSimulation implements SimulatedAttempt.Cluster {
  /** A safeguard that a run lacks, to show that the checks notice. */
  enum Defect {
    NONE,
    SKIPS_BARRIER,
    SKIPS_VERIFICATION,
    REPORTS_UPDATES_AS_INSERTS,
    TRUSTS_POSITION,
    IGNORES_SEQUENCE,
    IGNORES_OTHER_PARTITIONS,
    IGNORES_ROW_LOCKS,
    COMMITS_BEFORE_RELEASE,
    KEEPS_LEDGER_IN_RESTORE
  }

  private static final int MAX_LOST_ATTEMPT_COUNT = 4;
  private static final Deadline NO_DEADLINE = Deadline.createUnlimited();
  private static final Federation FEDERATION =
      FederationLoader.parse(
          """
          document: orders
          identity: {order_id: BIGINT}
          fields: {region: VARCHAR, remark: VARCHAR, total: BIGINT}
          collections:
            tags: {number: INTEGER, weight: BIGINT, text: VARCHAR}
            lines: {number: INTEGER, quantity: BIGINT, text: VARCHAR}
          templates:
            live: {mode: live, amendments: true, store: {type: simulated}}
          sources:
            north: {template: live, view: "SELECT order_id, region, remark, total, tags FROM orders WHERE region = 'north'"}
            south: {template: live, view: "SELECT order_id, region, remark, total, tags FROM orders WHERE region = 'south'"}
            stock: {template: live, view: "SELECT order_id, lines FROM orders", shards: 2}
          """);

  private final Random random;
  private final Defect defect;
  private final CommitLog log = InMemoryCommitLogs.create(FEDERATION);
  private final SimulatedMirrors mirrors =
      new SimulatedMirrors(FEDERATION, log, this::interruptCall);
  private final Map<Source, SimulatedDatabase> databases = new LinkedHashMap<>();
  private final SimulationChecker checker =
      new SimulationChecker(log.getCaptureLog(), mirrors, databases);
  private final List<Node> nodes = new ArrayList<>();
  private final List<Supplier<Decision>> delayedRequests = new ArrayList<>();
  private final boolean hasAmendments;
  private final List<SimulatedAttempt> attempts = new ArrayList<>();
  private int divergenceCount;
  private long nextSharedId = 10_000;
  private boolean hasPassedEarly;
  private boolean hasUnloggedWrites;
  private boolean injectsFaults = true;
  private Runnable ownerTraffic = () -> {};
  private long nanos;

  /** A node's part of {@link CaptureService}, with random timeouts. */
  private final class Node implements MirrorVerifier.Pacer {
    final CaptureEnvironment environment;
    final OwnerAmendments amendments;
    CaptureLease lease;
    CaptureSession session;
    String resynchronizationReason;
    boolean isRunning;

    Node(CaptureEnvironment environment) {
      this.environment = environment;
      amendments = new OwnerAmendments(environment);
    }

    void runStep() {
      isRunning = true;
      try {
        if (session == null) {
          lease =
              CaptureLease.acquire(
                  environment, checker.readState(environment.source()), CaptureStatus.INITIAL);
          if (injectsFaults && random.nextInt(20) == 0) {
            MirrorReset.commitReset(environment, lease);
            return;
          }
          session = new CaptureSession(environment, lease, amendments, resynchronizationReason);
        }
        if (!injectsFaults || random.nextInt(10) == 0) {
          renewLease();
        }
        session.runStep();
        resynchronizationReason = session.isPositionLogged() ? null : resynchronizationReason;
      } catch (ContinuityException e) {
        assertThat(e.getMessage().contains("sql_log_bin") && !hasUnloggedWrites)
            .as("a verification has found a difference without a cause")
            .isFalse();
        resynchronizationReason = e.getMessage();
        stopSession();
      } catch (DivergenceException _) {
        divergenceCount++;
        actAsOperator();
      } catch (DocfedException _) {
        stopSession();
      } finally {
        isRunning = false;
      }
    }

    void verifyMirror() {
      try (TableReader reader =
          environment.database().openVerificationReader(NO_DEADLINE).orElseThrow()) {
        new MirrorVerifier(environment, amendments, this).runPass(reader);
      } catch (DocfedException _) {
        // The node does not stream, or a fault has interrupted the pass.
      }
    }

    @Override
    public void pauseAfterRead() {}

    @Override
    public void awaitBarrier(CompletableFuture<Boolean> barrier) {
      for (int step = 0; step < 30 && !barrier.isDone(); step++) {
        if (injectsFaults) {
          runRandomNode();
        }
        nanos += TimeUnit.MILLISECONDS.toNanos(20);
        runStep();
      }
      if (!barrier.isDone() || barrier.isCompletedExceptionally()) {
        throw new DocfedException(ErrorCode.TIMEOUT, "the barrier has not passed");
      }
    }

    void actAsOperator() {
      Reconcile.Action action = Reconcile.Action.values()[random.nextInt(3)];
      boolean keepsNewer = random.nextBoolean();
      boolean includesUnlisted = random.nextInt(4) == 0;
      if (keepsNewer) {
        checker.allowNewerAmendments(environment.source());
      }
      try {
        SimulatedDatabase database = databases.get(environment.source());
        int earlierCount = database.countSettledAttempts();
        var _ =
            amendments.serveCall(new Reconcile(action, List.of(), includesUnlisted, keepsNewer));
        // With faults, other nodes run during the call.
        assertThat(
                injectsFaults || includesUnlisted
                    ? 0
                    : database.countSettledAttempts() - earlierCount)
            .as("the attempts that one decision has settled")
            .isLessThanOrEqualTo(MAX_LOST_ATTEMPT_COUNT);
      } catch (DocfedException _) {
        // The source stays diverged.
      }
    }

    void renewLease() {
      try {
        lease.renew();
      } catch (DocfedException _) {
        // The service's renewal thread ignores a failure too.
      }
    }

    void stopSession() {
      if (session != null) {
        session.close();
        session = null;
      }
    }
  }

  CaptureSimulation(long seed, Defect defect, boolean hasAmendments, Path directory) {
    this(seed, defect, hasAmendments, new Batch.Settings(directory, 6000));
  }

  CaptureSimulation(long seed, Defect defect, boolean hasAmendments, Batch.Settings batchSettings) {
    this.hasAmendments = hasAmendments;
    this.defect = defect;
    random = new Random(seed);
    CaptureLog captureLog =
        new FaultyCaptureLog(log.getCaptureLog(), defect, this::sendRequest, this::checkCommit);
    CommitLog faultyLog =
        Reflection.newProxy(
            CommitLog.class,
            (_, method, arguments) ->
                method.getName().equals("getCaptureLog")
                    ? captureLog
                    : method.invoke(log, arguments));
    CaptureEnvironment.Limits limits =
        new CaptureEnvironment.Limits(
            batchSettings,
            batchSettings.maxHeapBytes() * 2 / 3,
            400,
            150,
            3,
            MAX_LOST_ATTEMPT_COUNT,
            2,
            Runnable::run);
    for (Source source : FEDERATION.getSources()) {
      SimulatedDatabase database =
          new SimulatedDatabase(source, random, this::interruptDatabaseCall, defect);
      databases.put(source, database);
      IntStream.range(0, random.nextInt(10)).forEach(_ -> database.commitRandomTransaction());
      for (int i = 0; i < 2; i++) {
        nodes.add(
            new Node(
                new CaptureEnvironment(
                    FEDERATION,
                    source,
                    () -> database,
                    faultyLog,
                    mirrors,
                    mirrors,
                    limits,
                    () -> nanos,
                    NO_DEADLINE)));
      }
    }
  }

  /**
   * Throws an AssertionError if an invariant is violated, and returns the count of bulk captures.
   */
  int run() {
    try {
      for (int step = 0; step < (hasAmendments ? 900 : 400); step++) {
        runRandomNode();
        injectFault();
      }
      injectsFaults = false;
      delayedRequests.clear();
      for (int step = 0; step < 600; step++) {
        nanos += TimeUnit.MILLISECONDS.toNanos(100);
        if (hasAmendments && step == 250) {
          drawDatabase().restoreLedger();
        }
        nodes.get(step % 3 * 2).runStep();
        nodes.get(step % nodes.size()).amendments.expireAttempts();
      }
      databases.keySet().forEach(checker::checkConverged);
      repairUnloggedWrites();
      assertThat(hasPassedEarly)
          .as("a barrier has passed before a change of its document")
          .isFalse();
      return mirrors.getBulkCaptureCount();
    } finally {
      nodes.forEach(Node::stopSession);
    }
  }

  private void repairUnloggedWrites() {
    Node node = nodes.get(2 * random.nextInt(databases.size()));
    hasUnloggedWrites = true;
    databases.get(node.environment.source()).commitUnloggedTransaction();
    if (defect != Defect.SKIPS_VERIFICATION) {
      node.verifyMirror();
    }
    for (int step = 0; step < 60; step++) {
      nanos += TimeUnit.MILLISECONDS.toNanos(100);
      node.runStep();
    }
    checker.checkConverged(node.environment.source());
  }

  /**
   * Runs one node without faults. Every tenth id has an item without a header. In each call of the
   * database, the owner inserts a header, gives the previous one an item, and updates both rows of
   * the one before, each in its own transaction.
   *
   * @return the count of inserted headers that the mirror lacks at the end
   */
  long runWithHeaderInserts(int headerCount) {
    injectsFaults = false;
    Node node = nodes.getFirst();
    Source source = node.environment.source();
    SimulatedDatabase database = databases.get(source);
    int itemIndex = source.views().getLast().fragment().index();
    long firstId = nextSharedId;
    for (long id = firstId; id < firstId + 2L * headerCount; id += 10) {
      database.writeRow(RowKey.of(DocumentId.of(id), itemIndex, 1L));
    }
    try {
      while (!checker.readCondition(source).isAvailable()) {
        nanos += TimeUnit.MILLISECONDS.toNanos(100);
        node.runStep();
      }
      ownerTraffic =
          () -> {
            long id = nextSharedId++;
            database.writeRow(RowKey.ofHeader(DocumentId.of(id)));
            database.writeRow(RowKey.of(DocumentId.of(id - 1), itemIndex, 2L));
            database.writeRow(RowKey.ofHeader(DocumentId.of(id - 2)));
            database.writeRow(RowKey.of(DocumentId.of(id - 2), itemIndex, 2L));
          };
      while (nextSharedId < firstId + headerCount) {
        nanos += TimeUnit.MILLISECONDS.toNanos(100);
        node.runStep();
      }
      Set<RowKey> mirrorKeys = mirrors.readRows(source).keySet();
      return LongStream.range(firstId, nextSharedId)
          .filter(id -> !mirrorKeys.contains(RowKey.ofHeader(DocumentId.of(id))))
          .count();
    } finally {
      node.stopSession();
    }
  }

  /** The second node of a source rarely takes the lease, and then the first does not know. */
  private void runRandomNode() {
    if (hasAmendments) {
      runRandomAttempt();
    }
    nanos += TimeUnit.MILLISECONDS.toNanos(random.nextInt(60));
    int index = random.nextInt(nodes.size());
    Node node = nodes.get(index);
    boolean isRivalIdle = nodes.get(index ^ 1).session == null;
    if (!node.isRunning && (node.session != null || isRivalIdle || random.nextInt(40) == 0)) {
      node.runStep();
    }
  }

  int getDivergenceCount() {
    return divergenceCount;
  }

  int countCommittedParts() {
    return checker.countCommittedParts();
  }

  /** An attempt that is not put back has lost its mediator. */
  private void runRandomAttempt() {
    if (attempts.size() < 3 && random.nextInt(4) == 0) {
      DocumentId id = DocumentId.of(random.nextInt(8) * 128L);
      Source holder =
          databases.keySet().stream()
              .filter(source -> mirrors.readRows(source).containsKey(RowKey.ofHeader(id)))
              .findFirst()
              .orElse(null);
      if (databases.keySet().stream()
          .allMatch(source -> checker.readCondition(source).isAvailable())) {
        attempts.add(
            new SimulatedAttempt(
                FEDERATION,
                this,
                random,
                defect != Defect.COMMITS_BEFORE_RELEASE,
                log.readHead(NO_DEADLINE),
                id,
                holder));
      }
    } else if (!attempts.isEmpty()) {
      SimulatedAttempt attempt = attempts.remove(random.nextInt(attempts.size()));
      if (attempt.runStep() && random.nextInt(150) > 0) {
        attempts.add(attempt);
      }
    }
    if (random.nextInt(10) == 0) {
      requestBarrier(FEDERATION.getSources().get(random.nextInt(databases.size())));
    }
    if (random.nextInt(30) == 0) {
      nodes.get(random.nextInt(nodes.size())).amendments.expireAttempts();
    }
  }

  /** A barrier must not pass before the log has the document's earlier changes. */
  private void requestBarrier(Source source) {
    OwnerAmendments node = drawNode(source);
    DocumentId id = DocumentId.of(random.nextInt(8) * 128L);
    SimulatedDatabase database = databases.get(source);
    int transactionCount = database.countTransactions();
    if (node.isStreaming()) {
      var _ =
          node.requestBarrier(id)
              .thenRun(
                  () -> {
                    byte[] position =
                        Checkpoint.decode(checker.readState(source).checkpoint()).position();
                    hasPassedEarly |=
                        position.length > 0 && database.lacksChange(position, id, transactionCount);
                  });
    }
  }

  @Override
  public OwnerAmendments drawNode(Source source) {
    int index = 2 * FEDERATION.getSources().indexOf(source) + random.nextInt(2);
    return nodes.get(nodes.get(index).amendments.isStreaming() ? index : index ^ 1).amendments;
  }

  @Override
  public Decision commitBatch(AmendmentBatch batch, Map<Source, DocumentChange> changes) {
    return sendRequest(
        () -> {
          Decision decision = log.commitAmendments(batch, NO_DEADLINE);
          if (decision instanceof Decision.Accepted) {
            checker.recordAttempt(batch.attemptId(), changes);
          }
          return decision;
        });
  }

  /** Acts as an operator who commits or rolls back a prepared transaction by hand. */
  private void endPreparedTransaction() {
    Source source = FEDERATION.getSources().get(random.nextInt(databases.size()));
    SimulatedWriter writer = databases.get(source).openWriter();
    writer.dropOpenTransactions();
    for (String name : writer.listPreparedNames()) {
      boolean commits = random.nextBoolean();
      writer.endPrepared(name, commits);
      if (!commits) {
        databases.get(source).recordLoss(name);
      }
    }
  }

  private SimulatedDatabase drawDatabase() {
    return databases.get(FEDERATION.getSources().get(random.nextInt(databases.size())));
  }

  private void injectLoss() {
    switch (random.nextInt(8)) {
      case 0 -> drawDatabase().dropLedger();
      case 1, 2, 3 -> endPreparedTransaction();
      default -> drawDatabase().restoreBackup();
    }
  }

  private void injectFault() {
    switch (random.nextInt(250)) {
      case 0 -> drawDatabase().dropSlots();
      case 1 -> drawDatabase().restoreBackup();
      case 5 -> {
        if (hasAmendments) {
          endPreparedTransaction();
        }
      }
      case 6, 7, 8, 9 -> {
        if (hasAmendments && random.nextInt(2) == 0) {
          injectLoss();
        }
      }
      case 10, 11, 12, 13, 14, 15 -> {
        DocumentId id = DocumentId.of(nextSharedId++);
        List.of("north", "south")
            .forEach(
                name -> databases.get(FEDERATION.findSource(name)).writeRow(RowKey.ofHeader(id)));
      }
      case 2 -> drawDatabase().rewriteRows();
      case 16, 17, 18, 19, 20, 21 -> nodes.get(random.nextInt(nodes.size())).verifyMirror();
      case 3, 4 -> nodes.get(random.nextInt(nodes.size())).stopSession();
      default -> {}
    }
    if (!delayedRequests.isEmpty() && random.nextInt(3) == 0) {
      var _ = delayedRequests.remove(random.nextInt(delayedRequests.size())).get();
    }
  }

  private void interruptDatabaseCall() {
    ownerTraffic.run();
    interruptCall();
  }

  private void interruptCall() {
    if (!injectsFaults) {
      return;
    }
    if (random.nextInt(2) == 0) {
      drawDatabase().commitRandomTransaction();
    }
    if (random.nextInt(5) == 0) {
      runRandomNode();
    }
    if (random.nextInt(200) == 0) {
      throw DocfedException.createSourceUnreachable(List.of("any"), "an injected failure");
    }
  }

  private void checkCommit(CaptureRequest request) {
    if (injectsFaults || request.change() != null) {
      checker.checkMirror(FEDERATION.findSource(request.sourceName()));
    }
  }

  private Decision sendRequest(Supplier<Decision> request) {
    interruptCall();
    int choice = injectsFaults ? random.nextInt(100) : -1;
    if (choice >= 0 && choice < 10) {
      delayedRequests.add(request);
    }
    Decision decision = choice == 0 ? null : request.get();
    if (choice == 0 || choice == 1) {
      throw new DocfedException(ErrorCode.COMMIT_LOG_UNAVAILABLE, "the outcome is unknown");
    }
    return choice == 2 ? request.get() : decision;
  }
}
