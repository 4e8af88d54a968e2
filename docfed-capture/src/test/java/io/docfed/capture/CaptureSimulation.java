package io.docfed.capture;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.reflect.Reflection;
import io.docfed.capture.amendment.DivergenceException;
import io.docfed.capture.amendment.OwnerAmendments;
import io.docfed.capture.batch.Batch;
import io.docfed.commitlog.AmendmentBatch;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.Decision;
import io.docfed.commitlog.capture.CaptureChunk;
import io.docfed.commitlog.capture.CaptureLog;
import io.docfed.commitlog.capture.CaptureRequest;
import io.docfed.commitlog.capture.CaptureState;
import io.docfed.commitlog.capture.CaptureStatus;
import io.docfed.commitlog.capture.CommittedAttempt;
import io.docfed.commitlog.capture.InvalidRow;
import io.docfed.commitlog.capture.MirrorCondition;
import io.docfed.commitlog.capture.MirrorHead;
import io.docfed.commitlog.client.InMemoryCommitLogs;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.change.RowKey;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import io.docfed.source.capture.ContinuityException;
import io.docfed.source.wire.OwnerCall.Reconcile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Runs the real sessions, leases and log state machine for two partitions and an item source, with
 * two competing nodes each. During any call of one node, owners commit, other nodes take steps, and
 * the call may fail. Requests to the log are lost, repeated and delayed.
 */
final class CaptureSimulation implements CaptureLog, SimulatedAttempt.Cluster {
  /** A safeguard that a run lacks, to show that the checks notice. */
  enum Defect {
    NONE,
    SKIPS_BARRIER,
    TRUSTS_POSITION,
    IGNORES_SEQUENCE,
    IGNORES_OTHER_PARTITIONS,
    IGNORES_ROW_LOCKS,
    COMMITS_BEFORE_RELEASE,
    KEEPS_LEDGER_IN_RESTORE
  }

  /** An attempt's part that the log has committed while the source followed this slot. */
  private record CommittedPart(Source source, int slot, String attemptId, DocumentChange change) {}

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
  private final List<Node> nodes = new ArrayList<>();
  private final List<Supplier<Decision>> delayedRequests = new ArrayList<>();
  private final boolean hasAmendments;
  private final List<SimulatedAttempt> attempts = new ArrayList<>();
  private final List<CommittedPart> committedParts = new ArrayList<>();

  /** The sources whose databases' uncommitted amendments an operator has accepted. */
  private final Set<Source> sourcesWithNewerAmendments = new HashSet<>();

  private int divergenceCount;
  private long nextSharedId = 10_000;
  private boolean hasPassedEarly;
  private boolean injectsFaults = true;
  private long nanos;

  /** A node's part of {@link CaptureService}, with random timeouts. */
  private final class Node {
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
                  environment, readState(environment.source()), CaptureStatus.INITIAL);
          if (injectsFaults && random.nextInt(20) == 0) {
            MirrorReset.commitReset(environment, lease);
            return;
          }
          session = new CaptureSession(environment, lease, amendments, resynchronizationReason);
        }
        if (injectsFaults && random.nextInt(10) == 0) {
          renewLease();
        }
        session.runStep();
        resynchronizationReason = session.isPositionLogged() ? null : resynchronizationReason;
      } catch (ContinuityException e) {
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

    void actAsOperator() {
      Reconcile.Action action = Reconcile.Action.values()[random.nextInt(3)];
      boolean keepsNewer = random.nextBoolean();
      if (keepsNewer) {
        sourcesWithNewerAmendments.add(environment.source());
      }
      try {
        var _ = amendments.serveCall(new Reconcile(action, List.of(), keepsNewer));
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
    this.hasAmendments = hasAmendments;
    this.defect = defect;
    random = new Random(seed);
    CommitLog faultyLog =
        Reflection.newProxy(
            CommitLog.class,
            (_, method, arguments) ->
                method.getName().equals("getCaptureLog") ? this : method.invoke(log, arguments));
    CaptureEnvironment.Limits limits =
        new CaptureEnvironment.Limits(
            new Batch.Settings(directory, 6000), 4000, 400, 150, 3, 2, Runnable::run);
    for (Source source : FEDERATION.getSources()) {
      SimulatedDatabase database =
          new SimulatedDatabase(source, random, this::interruptCall, defect);
      databases.put(source, database);
      IntStream.range(0, random.nextInt(10)).forEach(_ -> database.commitRandomTransaction());
      for (int i = 0; i < 2; i++) {
        nodes.add(
            new Node(
                new CaptureEnvironment(
                    FEDERATION,
                    source,
                    database,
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
        nodes.get(step % 3 * 2).runStep();
        nodes.get(step % nodes.size()).amendments.expireAttempts();
      }
      databases.keySet().forEach(this::checkConverged);
      assertThat(hasPassedEarly)
          .as("a barrier has passed before a change of its document")
          .isFalse();
      return mirrors.getBulkCaptureCount();
    } finally {
      nodes.forEach(Node::stopSession);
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
    return committedParts.size();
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
      if (databases.keySet().stream().allMatch(source -> readCondition(source).isAvailable())) {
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
                    byte[] position = Checkpoint.decode(readState(source).checkpoint()).position();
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
            changes.forEach(
                (source, change) ->
                    committedParts.add(
                        new CommittedPart(source, readSlot(source), batch.attemptId(), change)));
            changes.keySet().forEach(this::checkMirror);
          }
          return decision;
        });
  }

  private int readSlot(Source source) {
    byte[] position = Checkpoint.decode(readState(source).checkpoint()).position();
    return position.length == 0 ? 0 : SimulatedDatabase.getSlot(position);
  }

  /** Acts as an operator who commits or rolls back a prepared transaction by hand. */
  private void endPreparedTransaction() {
    Source source = FEDERATION.getSources().get(random.nextInt(databases.size()));
    SimulatedWriter writer = databases.get(source).openWriter();
    writer.dropOpenTransactions();
    for (String name : writer.listPreparedNames()) {
      writer.endPrepared(name, random.nextBoolean());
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
            .forEach(name -> databases.get(FEDERATION.findSource(name)).insertHeader(id));
      }
      case 2 -> drawDatabase().rewriteRows();
      case 3, 4 -> nodes.get(random.nextInt(nodes.size())).stopSession();
      default -> {}
    }
    if (!delayedRequests.isEmpty() && random.nextInt(3) == 0) {
      var _ = delayedRequests.remove(random.nextInt(delayedRequests.size())).get();
    }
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

  @Override
  public Decision commitCapture(CaptureRequest request, Deadline deadline) {
    return sendRequest(
        () -> {
          Decision decision = log.getCaptureLog().commitCapture(applyDefect(request), deadline);
          if (injectsFaults || request.change() != null) {
            checkMirror(FEDERATION.findSource(request.sourceName()));
          }
          return decision;
        });
  }

  private CaptureRequest applyDefect(CaptureRequest request) {
    CaptureRequest.Change change = request.change();
    return new CaptureRequest(
        request.sourceName(),
        defect == Defect.IGNORES_SEQUENCE
            ? readState(FEDERATION.findSource(request.sourceName())).sequence()
            : request.sequence(),
        request.requestId(),
        request.holderId(),
        request.definitionVersion(),
        request.checkpoint(),
        request.status(),
        request.freshAsOf(),
        defect == Defect.IGNORES_OTHER_PARTITIONS && change != null
            ? new CaptureRequest.Change(change.body(), CaptureRequest.UNCHECKED, change.condition())
            : change);
  }

  @Override
  public Decision uploadChunk(CaptureChunk chunk, Deadline deadline) {
    return sendRequest(() -> log.getCaptureLog().uploadChunk(chunk, deadline));
  }

  @Override
  public Map<String, CaptureState> readStates(Deadline deadline) {
    return log.getCaptureLog().readStates(deadline);
  }

  @Override
  public Map<String, MirrorHead> readHeads(long snapshot, Deadline deadline) {
    return log.getCaptureLog().readHeads(snapshot, deadline);
  }

  @Override
  public List<CommittedAttempt> readAttempts(
      String sourceName, long firstNumber, Deadline deadline) {
    List<CommittedAttempt> page =
        log.getCaptureLog().readAttempts(sourceName, firstNumber, deadline);
    return page.subList(0, Math.min(3, page.size()));
  }

  @Override
  public long readHistoryId(Deadline deadline) {
    return log.getCaptureLog().readHistoryId(deadline);
  }

  @Override
  public MirrorCondition readCondition(String sourceName, MirrorHead head, Deadline deadline) {
    return log.getCaptureLog().readCondition(sourceName, head, deadline);
  }

  private CaptureState readState(Source source) {
    return readStates(NO_DEADLINE).getOrDefault(source.name(), CaptureState.INITIAL);
  }

  private MirrorCondition readCondition(Source source) {
    return readCondition(source.name(), readState(source).head(), NO_DEADLINE);
  }

  /** L1, L4 and L6: the mirror and its invalid rows are the database after the logged position. */
  private void checkMirror(Source source) {
    byte[] position = Checkpoint.decode(readState(source).checkpoint()).position();
    if (position.length > 0) {
      assertThat(databases.get(source).retainsChangesAfter(position))
          .as("the slot of %s is not ahead of the log", source)
          .isTrue();
      checkRows(source, computeExpectedRows(source, position));
      checkAmendments(source, databases.get(source).findTransaction(position), readSlot(source));
    }
    List<RowKey> headers =
        databases.keySet().stream()
            .filter(
                partition -> partition.views().size() > 1 && readCondition(partition).isAvailable())
            .flatMap(
                partition -> mirrors.readRows(partition).keySet().stream().filter(RowKey::isHeader))
            .toList();
    assertThat(headers).as("the headers of the available partitions").doesNotHaveDuplicates();
  }

  /**
   * D1 and D2: a mirror that has resynchronized has each earlier amendment, unless an operator has
   * discarded it, and no mirror has an aborted one, unless an operator has accepted it.
   */
  private void checkAmendments(Source source, SimulatedDatabase.Transaction last, int slot) {
    Set<String> attemptIds =
        last.preparedNames().stream()
            .map(name -> SimulatedDatabase.parseAttemptId(name))
            .collect(Collectors.toCollection(HashSet::new));
    for (CommittedPart part : committedParts) {
      if (part.source().equals(source)) {
        assertThat(
                attemptIds.remove(part.attemptId())
                    || part.slot() == slot
                    || part.change().rows().isEmpty())
            .as("the mirror of %s has %s", source, part)
            .isTrue();
      }
    }
    if (!sourcesWithNewerAmendments.contains(source)) {
      assertThat(last.ledger().keySet())
          .as("the aborted attempts in the mirror of %s", source)
          .noneMatch(name -> attemptIds.contains(SimulatedDatabase.parseAttemptId(name)));
    }
  }

  /** L1 and L3: adds the committed amendments whose transactions follow the position. */
  private SortedMap<RowKey, Row> computeExpectedRows(Source source, byte[] position) {
    SimulatedDatabase.Transaction last = databases.get(source).findTransaction(position);
    SortedMap<RowKey, Row> rows = new TreeMap<>(last.rows());
    for (CommittedPart part : committedParts) {
      if (part.source().equals(source)
          && part.slot() == SimulatedDatabase.getSlot(position)
          && last.preparedNames().stream()
              .noneMatch(name -> SimulatedDatabase.parseAttemptId(name).equals(part.attemptId()))) {
        for (RowChange row : part.change().rows()) {
          rows.compute(
              RowKey.ofChange(part.change().id(), row),
              (key, _) ->
                  row.after() != null && key.isHeader()
                      ? row.after().with(Schema.VERSION_FIELD, null)
                      : row.after());
        }
      }
    }
    return rows;
  }

  private void checkRows(Source source, SortedMap<RowKey, Row> ownerRows) {
    List<InvalidRow> invalidRows = readCondition(source).invalidRows();
    Set<RowKey> sharedKeys =
        invalidRows.stream()
            .filter(InvalidRow::hasSharedId)
            .map(InvalidRow::key)
            .collect(Collectors.toSet());
    SortedMap<RowKey, Row> expectedRows = new TreeMap<>();
    List<RowKey> expectedInvalidKeys = new ArrayList<>();
    ownerRows.forEach(
        (key, row) -> {
          boolean isSelected =
              key.isHeader()
                  ? row.get(1).equals(source.name())
                  : source.views().size() == 1
                      || expectedRows.containsKey(RowKey.ofHeader(key.id()));
          if (isSelected && (SimulatedDatabase.isInvalid(key, row) || sharedKeys.contains(key))) {
            expectedInvalidKeys.add(key);
          } else if (isSelected) {
            expectedRows.put(key, row);
          }
        });
    assertThat(mirrors.readRows(source)).as("the mirror of %s", source).isEqualTo(expectedRows);
    assertThat(Lists.transform(invalidRows, InvalidRow::key))
        .as("the invalid rows of %s", source)
        .isEqualTo(expectedInvalidKeys);
  }

  private void checkConverged(Source source) {
    MirrorCondition condition = readCondition(source);
    assertThat(condition.isAvailable()).as("%s is available", source).isTrue();
    checkRows(source, databases.get(source).getRows());
    assertThat(databases.get(source).openWriter().hasTransactions())
        .as("%s has a leftover transaction", source)
        .isFalse();
    assertThat(committedParts)
        .filteredOn(part -> part.source().equals(source) && !part.change().rows().isEmpty())
        .allMatch(
            part -> databases.get(source).hasCommitted(part.attemptId()), "is in the database");
    for (InvalidRow row : condition.invalidRows()) {
      assertThat(
              !row.hasSharedId()
                  || databases.keySet().stream()
                      .anyMatch(other -> mirrors.readRows(other).containsKey(row.key())))
          .as("another partition holds the withheld %s", row.key())
          .isTrue();
    }
  }
}
