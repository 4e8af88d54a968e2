package io.docfed.mediator.amendment;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.commitlog.ChangePart;
import io.docfed.mediator.access.Principal;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.rpc.Credentials;
import io.docfed.rpc.Routes;
import io.docfed.rpc.RpcServer;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class AmendmentOutcomeTest extends AmendmentFixture {
  private static final String UPDATE = "'set': {'total': 1.5}, 'expected_version': 1";
  private static final AmendmentOutcome UNKNOWN_ID = new AmendmentOutcome.Aborted(null);

  @BeforeEach
  void createOrder() {
    commit(ORDER);
  }

  @Test
  void resentIdReturnsItsFirstResultEvenIfNowInvalid() {
    AmendmentOutcome first = amend("id", UPDATE);
    assertThat(first).isEqualTo(new AmendmentOutcome.Committed(2));

    assertThat(amend("id", "'expected_version': '1',  'set': {'total': '1.50'}")).isEqualTo(first);
    sources.unreachable.add("north");
    assertThat(amend("id", UPDATE)).isEqualTo(first);
    assertThat(coordinator.getStatus("id")).isEqualTo(first);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"'set': {'total': 2}", "'set': {'total': 'x'}", "'delete': {'items': [9]}"})
  void committedIdWithAnotherBodyAlreadyExists(String otherFields) {
    assertThat(amend("id", UPDATE)).isInstanceOf(AmendmentOutcome.Committed.class);
    assertThat(describeRefusal(amend("id", otherFields))).startsWith("ALREADY_EXISTS");
  }

  @Test
  void requestThatReadTheHeadBeforeThePreviousBatchCommittedDoesNotConflict() {
    AtomicBoolean isFirstRead = new AtomicBoolean(true);
    losesResponse =
        method -> {
          if (method.equals("readHead") && isFirstRead.getAndSet(false)) {
            commit("'set': {'total': 1}");
            // Lets the worker remove the document's queue.
            LockSupport.parkNanos(20_000_000);
          }
          return false;
        };
    commitCallCount.set(0);
    commit("'set': {'total': 2}");
    assertThat(commitCallCount).hasValue(2);
  }

  @Test
  void moveReadsAllItsRowsBeforeItsSnapshotArrives() {
    log.readHead(Deadline.createUnlimited());
    sources.queriedSources.clear();
    List<String> expectedCalls = List.of("old", "new", "north", "north", "notes");
    losesRequest =
        method -> {
          Deadline deadline = Deadline.after(Duration.ofSeconds(10));
          while (method.equals("readHead")
              && sources.queriedSources.size() < expectedCalls.size()) {
            deadline.check();
            LockSupport.parkNanos(100_000);
          }
          return false;
        };

    commit("'set': {'region': 'S'}, 'upsert': {'items': [{'number': 1, 'price': 5}]}");

    assertThat(sources.queriedSources).containsExactlyInAnyOrderElementsOf(expectedCalls);
    assertThat(listRows("south")).hasSize(3);
  }

  @Test
  void rowsReadBeforeTheSnapshotAreReadAgainIfTheDocumentHasChanged() {
    commit("'upsert': {'items': [{'number': 1, 'price': 5}]}");
    assertThat(log.getKnownHead().snapshot().number()).isEqualTo(1);
    commitCallCount.set(0);

    commit("'upsert': {'items': [{'number': 1, 'shipped': '2019-01-02'}]}, 'expected_version': 2");

    assertThat(commitCallCount).hasValue(1);
    assertThat(listRows("old")).containsExactly("[1, 17898, 500]");
  }

  @Test
  void dryRunValidatesButNeitherCommitsNorAborts() {
    AmendmentService dryRun =
        AmendmentCoordinator.createDryRun(federation, reader, log, (_, _) -> null);

    assertThat(send(dryRun, createBody("id", UPDATE), Principal.ADMINISTRATOR))
        .isInstanceOf(AmendmentOutcome.Committed.class);
    assertThat(describeRefusal(send(dryRun, createBody("id", ORDER), Principal.ADMINISTRATOR)))
        .startsWith("ALREADY_EXISTS");

    assertThat(log.readHead(Deadline.createUnlimited()).epoch()).isZero();
    assertThat(amend("id", UPDATE)).isEqualTo(new AmendmentOutcome.Committed(2));
  }

  @Test
  void onlyOneOfTwoInsertsOfAKeyCommits() {
    String insert = "'insert': {'items': [{'number': 3, 'shipped': '2020-01-01', 'price': %d}]}";
    List<AmendmentOutcome> outcomes =
        amendTogether(List.of("'set': {'total': 1}", insert.formatted(1), insert.formatted(2)));

    assertThat(outcomes.get(1)).isEqualTo(new AmendmentOutcome.Committed(3));
    assertThat(describeRefusal(outcomes.get(2))).startsWith("ALREADY_EXISTS: insert: items");
    assertThat(listRows("new")).containsExactly("[3, 18262, 100]");
  }

  @Test
  void resentInsertReturnsItsFirstResultAndDiffersFromAnUpsert() {
    String edits = "{'tags': [{'tag': 'c'}]}";
    AmendmentOutcome expected = new AmendmentOutcome.Committed(2);

    assertThat(amend("id", "'insert': " + edits)).isEqualTo(expected);
    assertThat(amend("id", "'insert': " + edits)).isEqualTo(expected);
    assertThat(describeRefusal(amend("id", "'upsert': " + edits))).contains("different body");
  }

  @Test
  void unreachableSourceLeavesTheAmendmentsThatDoNotNeedItInOneBatch() {
    sources.unreachable.add("old");
    List<String> requests = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      requests.add(i % 2 == 0 ? "'set': {'total': " + i + "}" : "'delete': {'items': [1]}");
    }
    commitCallCount.set(0);
    List<AmendmentOutcome> outcomes = amendTogether(requests);

    for (int i = 0; i < outcomes.size(); i += 2) {
      assertThat(outcomes.get(i)).isInstanceOf(AmendmentOutcome.Committed.class);
      assertThat(describeRefusal(outcomes.get(i + 1))).startsWith("SOURCE_UNREACHABLE");
    }
    assertThat(commitCallCount).as("the first amendment, and one batch").hasValue(2);
  }

  @Test
  void amendmentBlockedByAFailingSourceDoesNotDelayOthersOfItsDocument() throws Exception {
    String delete = "'delete': {'items': [1]}";
    sources.unreachable.add("old");
    assertThat(describeRefusal(amend(delete))).startsWith("SOURCE_UNREACHABLE");
    CompletableFuture<Void> delay = new CompletableFuture<>();
    sources.delays.put("old", delay);
    Future<AmendmentOutcome> waiting =
        CompletableFuture.supplyAsync(() -> amend(delete), Thread::startVirtualThread);
    while (delay.getNumberOfDependents() == 0) {
      Thread.sleep(1);
    }

    assertThat(
            CompletableFuture.supplyAsync(
                () -> amend("'set': {'total': 1}"), Thread::startVirtualThread))
        .succeedsWithin(Duration.ofSeconds(10))
        .isEqualTo(new AmendmentOutcome.Committed(2));
    delay.complete(null);
    assertThat(describeRefusal(waiting.get())).startsWith("SOURCE_UNREACHABLE");
    sources.unreachable.clear();
    assertThat(commit(delete)).isEqualTo(3);
  }

  @Test
  void abortedIdIsRetried() {
    sources.unreachable.add("north");
    assertThat(describeRefusal(amend("id", UPDATE))).startsWith("SOURCE_UNREACHABLE");
    assertThat(coordinator.getStatus("id")).isEqualTo(UNKNOWN_ID);
    sources.unreachable.clear();
    assertThat(amend("id", UPDATE)).isEqualTo(new AmendmentOutcome.Committed(2));
  }

  @Test
  void unknownOutcomeIsPendingUntilTheLogAnswers() {
    losesResponse = "commitAmendments"::equals;
    assertThat(amend("id", UPDATE)).isEqualTo(new AmendmentOutcome.Pending());
    losesRequest = _ -> true;
    assertThat(amend("id", UPDATE)).isEqualTo(new AmendmentOutcome.Pending());
    assertThat(coordinator.getStatus("id")).isEqualTo(new AmendmentOutcome.Pending());
    losesRequest = "abortUnlessCommitted"::equals;
    assertThat(amend("id", UPDATE))
        .as("a refusal that cannot be checked")
        .isEqualTo(new AmendmentOutcome.Pending());
    losesRequest = _ -> false;
    assertThat(coordinator.getStatus("id")).isEqualTo(new AmendmentOutcome.Committed(2));
  }

  @Test
  void statusQueryDuringAnAttemptAbortsItAndItsRetries() {
    AmendmentCoordinator other = createCoordinator(AmendmentCoordinator.Peers.NONE);
    List<AmendmentOutcome> statuses = new CopyOnWriteArrayList<>();
    runOnceAt(
        Step.PREPARED,
        () -> {
          statuses.add(other.getStatus("id"));
          send(other, createBody("rival", "'set': {'note': 'x'}"), Principal.ADMINISTRATOR);
        });

    assertThat(describeRefusal(amend("id", "'set': {'total': 1}")))
        .contains("aborted this attempt");
    assertThat(statuses).containsExactly(UNKNOWN_ID);
    assertThat(listRows("north")).first().isEqualTo("[2, N, 1000, null, null]");
  }

  @ParameterizedTest
  @EnumSource
  void crashAtAnyStepLeavesTheMoveWholeOrAbsent(Step step) {
    runOnceAt(
        step,
        () -> {
          losesRequest = _ -> true;
          throw new IllegalStateException("a simulated crash");
        });
    AmendmentOutcome outcome = amend("id", "'set': {'region': 'S'}");
    losesRequest = _ -> false;

    boolean committed = step == Step.COMMITTED;
    assertThat(outcome).isEqualTo(new AmendmentOutcome.Pending());
    assertThat(coordinator.getStatus("id"))
        .isEqualTo(committed ? new AmendmentOutcome.Committed(2) : UNKNOWN_ID);
    assertThat(listRows(committed ? "south" : "north")).hasSize(3);
    assertThat(listRows(committed ? "north" : "south")).isEmpty();
  }

  @Test
  void conflictIsRetriedOnTheNewStateUnlessTheExpectedVersionIsSuperseded() {
    AmendmentCoordinator other = createCoordinator(AmendmentCoordinator.Peers.NONE);
    runOnceAt(
        Step.PREPARED,
        () -> send(other, createBody("move", "'set': {'region': 'S'}"), Principal.ADMINISTRATOR));
    assertThat(commit("'set': {'total': 3}")).isEqualTo(3);
    assertThat(listRows("south")).first().isEqualTo("[3, S, 300, null, null]");

    runOnceAt(
        Step.PREPARED,
        () -> send(other, createBody("note", "'set': {'note': 'x'}"), Principal.ADMINISTRATOR));
    assertThat(describeRefusal(amend("'set': {'total': 4}, 'expected_version': 3")))
        .startsWith("VERSION_CONFLICT");
  }

  @Test
  void queuedAmendmentsCommitInBatchesAndFailIndependently() throws Exception {
    sources.unreachable.add("old");
    List<String> requests = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      requests.add("'upsert': {'tags': [{'tag': 'new" + i + "'}]}");
    }
    commitCallCount.set(0);
    assertThat(amendTogether(requests))
        .allMatch(AmendmentOutcome.Committed.class::isInstance)
        .doesNotHaveDuplicates();
    assertThat(commitCallCount).hasValue(2);

    List<AmendmentOutcome> outcomes =
        amendTogether(
            List.of(
                "'set': {'total': 1}",
                "'delete': {'tags': ['a']}",
                "'delete': {'tags': ['a']}",
                "'delete': {'items': [1]}",
                "'set': {'region': 'S'}",
                "'set': {'total': 2}"));
    assertThat(outcomes)
        .filteredOn(AmendmentOutcome.Aborted.class::isInstance)
        .map(outcome -> ((AmendmentOutcome.Aborted) outcome).error().getCode())
        .containsExactlyInAnyOrder(ErrorCode.INVALID_REQUEST, ErrorCode.SOURCE_UNREACHABLE);
    assertThat(listRows("south")).hasSize(102);
  }

  private static List<Topology.Node> createMediatorNodes() throws IOException {
    List<Topology.Node> nodes = new ArrayList<>();
    for (String name : List.of("mediator-1", "mediator-2", "mediator-3")) {
      try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
        nodes.add(
            new Topology.Node(
                name, Topology.Role.MEDIATOR, null, 0, "127.0.0.1", socket.getLocalPort()));
      }
    }
    return nodes;
  }

  @Test
  void largeAmendmentCommitsWhileAnotherMediatorKeepsAmendingItsDocument() throws Exception {
    Topology topology = new Topology(createMediatorNodes());
    try (Transport transport = new Transport(Credentials.ofSecret("the-secret-of-this-test"), 1);
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        AmendmentCoordinator slow =
            createCoordinator(
                AmendmentCoordinator.Peers.connect(topology, "mediator-1", transport))) {
      Routes routes = new Routes();
      coordinator.addRoutes(routes, admission);
      var _ = transport.listen(topology.getNode("mediator-2"), routes);
      List<CompletableFuture<AmendmentOutcome>> rivals = new CopyOnWriteArrayList<>();
      stepListener =
          step -> {
            if (step == Step.PREPARED && rivals.stream().allMatch(Future::isDone)) {
              CompletableFuture<AmendmentOutcome> rival = new CompletableFuture<>();
              rivals.add(rival);
              threads.execute(() -> rival.complete(amend("'set': {'total': 2}")));
              rival
                  .copy()
                  .completeOnTimeout(null, rivals.size() == 1 ? 60 : 1, TimeUnit.SECONDS)
                  .join();
            }
          };

      assertThat(
              send(
                  slow, createBody("large", formatTags("upsert", 10_000)), Principal.ADMINISTRATOR))
          .isInstanceOf(AmendmentOutcome.Committed.class);

      assertThat(rivals)
          .hasSizeGreaterThan(1)
          .map(CompletableFuture::join)
          .allMatch(AmendmentOutcome.Committed.class::isInstance);
    }
  }

  @Test
  void largeAmendmentUploadsNothingWhileOneOfItsSourcesIsUnreachable() {
    commit("'drop': true");
    String create =
        formatTags("create", 50_000)
            .replace("{'tags'", "{'region': 'N', 'total': 1, 'tags'")
            .replace("]}", "], 'items': [{'number': 1, 'shipped': '2019-01-01'}]}");
    Set<String> logMethods = ConcurrentHashMap.newKeySet();
    losesRequest =
        method -> {
          logMethods.add(method);
          return false;
        };
    sources.unreachable.add("old");

    assertThat(describeRefusal(amend(create))).startsWith("SOURCE_UNREACHABLE: unreachable: old");
    assertThat(logMethods).doesNotContain("uploadChunk");

    sources.unreachable.clear();
    sources.unreachable.add("new");
    commit(create);
    assertThat(logMethods).contains("uploadChunk");
  }

  @Test
  void largeAmendmentHoldsItsLeaseUntilItHasCommitted() {
    List<Boolean> cancellations = new ArrayList<>();
    runOnceAt(
        Step.PREPARED,
        () -> sources.leases.forEach(lease -> cancellations.add(lease.isCancelled())));

    commit(formatTags("upsert", 50_000));

    assertThat(cancellations).containsExactly(false);
    assertThat(sources.leases).allMatch(Deadline::isCancelled);
    assertThat(sources.uploadDeadlines).noneMatch(Deadline::isCancelled);
  }

  @Test
  void refusedLargeAmendmentCancelsItsLeaseAndItsPrepares() {
    sources.uploadRefusal = new DocfedException(ErrorCode.INVALID_REQUEST, "out of stock");

    assertThat(describeRefusal(amend(formatTags("upsert", 50_000)))).contains("out of stock");

    assertThat(sources.leases).hasSize(1).allMatch(Deadline::isCancelled);
    assertThat(sources.uploadDeadlines).hasSize(1).allMatch(Deadline::isCancelled);
  }

  @Test
  void refusedLargeCreateLeavesNoChunkInTheLog() {
    commit("'drop': true");
    stepListener =
        _ -> {
          if (!uploadedChunks.isEmpty()) {
            sources.unreachable.add("north");
          }
        };

    assertThat(describeRefusal(amend(formatLargeCreate()))).startsWith("SOURCE_UNREACHABLE");
    stepListener = _ -> {};
    sources.unreachable.clear();
    // The document's attempts run in order, so the failed one has ended after this.
    commit(ORDER);

    assertThat(uploadedChunks).isNotEmpty().noneMatch(this::isInLog);
  }

  @Test
  void largeCreateWhoseCommitIsInTransitKeepsItsChunks() {
    commit("'drop': true");
    losesRequest = "commitAmendments"::equals;

    assertThat(amend(formatLargeCreate())).isEqualTo(new AmendmentOutcome.Pending());
    losesRequest = _ -> false;
    commit(ORDER);

    assertThat(uploadedChunks).isNotEmpty().allMatch(this::isInLog);
  }

  private static String formatLargeCreate() {
    return formatTags("create", 50_000).replace("{'tags'", "{'region': 'N', 'total': 1, 'tags'");
  }

  private boolean isInLog(ChangePart chunk) {
    try {
      return !log.readChange(chunk, Deadline.createUnlimited()).rows().isEmpty();
    } catch (DocfedException e) {
      assertThat(e.getCode()).isEqualTo(ErrorCode.SNAPSHOT_EXPIRED);
      return false;
    }
  }

  private static String formatTags(String operation, int count) {
    return IntStream.range(0, count)
        .mapToObj("{'tag': 'tag %d'}"::formatted)
        .collect(Collectors.joining(",", "'" + operation + "': {'tags': [", "]}"));
  }

  @Test
  void mediatorsRouteContendedDocumentToOneOwnerAndSurviveItsLoss() throws Exception {
    List<Topology.Node> nodes = createMediatorNodes();
    Topology topology = new Topology(nodes);
    try (Transport transport = new Transport(Credentials.ofSecret("the-secret-of-this-test"), 1);
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<AmendmentCoordinator> mediators = new ArrayList<>();
      List<RpcServer> servers = new ArrayList<>();
      for (Topology.Node node : nodes) {
        mediators.add(
            createCoordinator(
                AmendmentCoordinator.Peers.connect(topology, node.name(), transport)));
        Routes routes = new Routes();
        mediators.getLast().addRoutes(routes, admission);
        servers.add(transport.listen(node, routes));
      }
      AtomicInteger tagCount = new AtomicInteger();
      Function<AmendmentCoordinator, Callable<AmendmentOutcome>> addTag =
          mediator ->
              () -> {
                String tag = "tag" + tagCount.incrementAndGet();
                String fields = "'upsert': {'tags': [{'tag': '" + tag + "'}]}";
                return send(mediator, createBody(tag, fields), Principal.ADMINISTRATOR);
              };
      // Each mediator loses one race, against a mediator that has no peers.
      for (AmendmentCoordinator mediator : mediators) {
        runOnceAt(Step.PREPARED, () -> commit("'set': {'total': 1}"));
        addTag.apply(mediator).call();
      }
      List<Callable<AmendmentOutcome>> tasks =
          IntStream.range(0, 150).mapToObj(i -> addTag.apply(mediators.get(i % 3))).toList();
      commitCallCount.set(0);
      AtomicInteger acceptedCount = new AtomicInteger();
      stepListener = step -> acceptedCount.addAndGet(step == Step.COMMITTED ? 1 : 0);

      assertThat(threads.invokeAll(tasks))
          .map(Future::resultNow)
          .allMatch(AmendmentOutcome.Committed.class::isInstance);
      assertThat(commitCallCount)
          .as("commits sent, so none conflicted")
          .hasValue(acceptedCount.get());
      assertThat(
              describeRefusal(
                  send(mediators.getFirst(), createBody("late", UPDATE), Principal.ADMINISTRATOR)))
          .startsWith("VERSION_CONFLICT");

      for (AmendmentCoordinator mediator : mediators) {
        String amendmentId = "aborted-" + mediators.indexOf(mediator);
        assertThat(coordinator.getStatus(amendmentId)).isEqualTo(UNKNOWN_ID);
        assertThat(
                send(
                    mediator,
                    createBody(amendmentId, "'set': {'total': 2}"),
                    Principal.ADMINISTRATOR))
            .as("a request whose id was aborted after the epoch that its mediator knew")
            .isInstanceOf(AmendmentOutcome.Committed.class);
      }

      servers.forEach(RpcServer::close);
      assertThat(threads.invokeAll(tasks))
          .map(Future::resultNow)
          .allMatch(AmendmentOutcome.Committed.class::isInstance);
      assertThat(listRows("north")).hasSize(3 + tagCount.get());
    }
  }

  private void runOnceAt(Step target, Runnable action) {
    AtomicBoolean ran = new AtomicBoolean();
    stepListener =
        step -> {
          if (step == target && !ran.getAndSet(true)) {
            action.run();
          }
        };
  }

  /** Holds the first request's attempt until all others wait in the document's queue. */
  private List<AmendmentOutcome> amendTogether(List<String> requests) {
    List<CompletableFuture<AmendmentOutcome>> outcomes = new ArrayList<>();
    runOnceAt(
        Step.READ,
        () -> {
          for (String fields : requests.subList(1, requests.size())) {
            CompletableFuture<AmendmentOutcome> outcome = new CompletableFuture<>();
            outcomes.add(outcome);
            Thread thread = Thread.startVirtualThread(() -> outcome.complete(amend(fields)));
            while (!isQueued(thread)) {
              LockSupport.parkNanos(100_000);
            }
          }
        });
    AmendmentOutcome first = amend(requests.getFirst());
    return Stream.concat(Stream.of(first), outcomes.stream().map(CompletableFuture::join)).toList();
  }

  /** A thread also joins other futures before it has entered the document's queue. */
  private static boolean isQueued(Thread thread) {
    List<String> methodNames =
        Arrays.stream(thread.getStackTrace()).map(StackTraceElement::getMethodName).toList();
    return methodNames.indexOf("runInQueue") > 0
        && methodNames.get(methodNames.indexOf("runInQueue") - 1).equals("join");
  }

  @Test
  void resendIsPendingIfItsListenerCannotReachTheLog() throws IOException {
    String change = "'set': {'note': 'resent'}";
    assertThat(amend("resent", change)).isInstanceOf(AmendmentOutcome.Committed.class);
    assertThat(
            coordinator.amend(
                toStream(createBody("resent", change)),
                Principal.ADMINISTRATOR,
                (_, _) -> {
                  throw new DocfedException(ErrorCode.COMMIT_LOG_UNAVAILABLE, "down");
                }))
        .isInstanceOf(AmendmentOutcome.Pending.class);
  }
}
