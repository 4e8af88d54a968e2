package io.docfed.definition.change;

import com.google.common.collect.Maps;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.Decision;
import io.docfed.commitlog.DefinitionPrecondition;
import io.docfed.definition.ClusterDefinition;
import io.docfed.definition.DefinitionLog;
import io.docfed.definition.NodeDefinition;
import io.docfed.definition.Proposal;
import io.docfed.definition.host.CallGate;
import io.docfed.definition.host.DefinitionHost;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.rpc.DefinitionBinding;
import io.docfed.rpc.Peer;
import io.docfed.rpc.ResponseListener;
import io.docfed.rpc.Topology;
import io.docfed.rpc.TrafficClass;
import io.docfed.rpc.Transport;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Performs the effects of a {@link ChangeStateMachine} on a cluster. Used by one thread, once. */
public final class ChangeCoordinator {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);
  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(10);
  private static final Duration PRELOAD_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration SWITCH_TIMEOUT = Duration.ofSeconds(10);

  private final DefinitionLog definitions;
  private final ClusterDefinition proposed;
  private final boolean changesOnlyReplicas;
  private final Topology topology;
  private final Transport transport;
  private final Map<String, Supplier<Vote>> localVoters;
  private final ChangeStateMachine machine;
  private final Map<String, Peer> peers = new ConcurrentHashMap<>();
  private final Set<String> askedNames = ConcurrentHashMap.newKeySet();
  private final BlockingQueue<Supplier<List<ChangeStateMachine.Effect>>> events =
      new LinkedBlockingQueue<>();
  private final Deadline lifetime = Deadline.createUnlimited();

  /**
   * Prepares the change.
   *
   * @param localVoters the checks that run in this process, by a name that no node has
   */
  public ChangeCoordinator(
      DefinitionLog definitions,
      NodeDefinition proposed,
      List<Quorum> quorums,
      Map<String, Supplier<Vote>> localVoters,
      Transport transport) {
    this.definitions = definitions;
    this.proposed = proposed.definition();
    this.localVoters = localVoters;
    this.transport = transport;
    changesOnlyReplicas = proposed.changesOnlyReplicas();
    topology = proposed.topology();
    machine =
        new ChangeStateMachine(
            Stream.concat(quorums.stream(), localVoters.keySet().stream().map(Quorum::ofVoter))
                .toList());
  }

  /** Lets the added nodes start, and ends any other change in progress. */
  public void announce() {
    definitions.announce(createProposal(), lifetime);
  }

  /**
   * Runs the announced change to its end.
   *
   * @param unreachableTimeout how long to wait for a quorum of which no voter makes progress
   * @param progress receives what the change waits for, and may throw to abandon it
   */
  public ChangeStateMachine.Finish run(
      Deadline deadline, Duration unreachableTimeout, Consumer<String> progress)
      throws InterruptedException {
    try {
      Deadline renewal = Deadline.after(RENEWAL_INTERVAL);
      Deadline unreachableExpiry = Deadline.after(unreachableTimeout);
      for (List<ChangeStateMachine.Effect> effects = machine.start(); ; ) {
        for (ChangeStateMachine.Effect effect : effects) {
          switch (effect) {
            case ChangeStateMachine.Finish finish -> {
              return finish;
            }
            case ChangeStateMachine.RequestVote request -> startVote(request);
            case ChangeStateMachine.Activate activate -> startActivation(activate);
          }
        }

        Map<String, Vote> blocking = machine.listBlockingVotes();
        String failure = reportProgress(progress, describeVotes(blocking));
        if (blocking.isEmpty()
            || !blocking.values().stream().allMatch(Vote.Unreachable.class::isInstance)) {
          unreachableExpiry = Deadline.after(unreachableTimeout);
        }
        if (failure != null) {
          effects = machine.abandon(failure);
        } else if (deadline.isExpired() || unreachableExpiry.isExpired()) {
          effects = machine.abandon("its timeout ended: " + describeVotes(blocking));
        } else if (renewal.isExpired()) {
          renewal = Deadline.after(RENEWAL_INTERVAL);
          effects = tryRenew() ? List.of() : machine.abandon("another change has replaced it");
        } else {
          var event = events.poll(RETRY_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
          effects = event == null ? List.of() : event.get();
        }
      }
    } finally {
      lifetime.cancel();
      peers.values().forEach(Peer::close);
      withdraw();
    }
  }

  /**
   * Has the running nodes parse the proposal. Otherwise requests wait for that after the
   * activation.
   */
  public void preload() {
    var _ =
        callNodes(
            DefinitionBinding.UNBOUND_VERSION,
            DefinitionHost.PRELOAD_METHOD,
            proposed.encode(),
            PRELOAD_TIMEOUT);
  }

  /** Waits until the nodes serve the activated version. Returns those that do not. */
  public List<String> awaitSwitch() {
    return callNodes(
        proposed.version(), CallGate.AWAIT_VERSION_METHOD, new byte[0], SWITCH_TIMEOUT);
  }

  /** Returns the nodes whose call has failed. */
  private List<String> callNodes(long version, int method, byte[] payload, Duration timeout) {
    try (Transport bound = transport.bindTo(DefinitionBinding.of(version))) {
      Map<String, CompletableFuture<byte[]>> answers = new LinkedHashMap<>();
      for (Topology.Node node : proposed.nodes()) {
        CompletableFuture<byte[]> answer = new CompletableFuture<>();
        answers.put(node.name(), answer);
        bound
            .connect(topology.getNode(node.name()))
            .send(
                TrafficClass.INTERACTIVE,
                method,
                payload,
                Deadline.after(timeout),
                ResponseListener.createCompleting(answer));
      }
      return List.copyOf(
          Maps.filterValues(answers, answer -> answer.handle((_, error) -> error != null).join())
              .keySet());
    }
  }

  private static @Nullable String reportProgress(Consumer<String> progress, String status) {
    try {
      progress.accept(status);
      return null;
    } catch (RuntimeException e) {
      return String.valueOf(e.getMessage());
    }
  }

  private static String describeVotes(Map<String, Vote> votes) {
    return votes.entrySet().stream()
        .map(
            entry ->
                "waiting for "
                    + entry.getKey()
                    + switch (entry.getValue()) {
                      case Vote.Deferred(String reason) -> ": " + reason;
                      case Vote.Unreachable(String reason) -> ": " + reason;
                      case Vote.Accepted _, Vote.Refused _ -> "";
                    })
        .sorted()
        .findFirst()
        .orElse("waiting for the nodes and the commit log");
  }

  private void startVote(ChangeStateMachine.RequestVote request) {
    String name = request.voterName();
    if (!askedNames.add(name)) {
      return;
    }
    Thread.startVirtualThread(
        () -> {
          if (request.isRetry()) {
            LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
          }
          Vote vote = fetchVote(name);
          events.add(
              () -> {
                askedNames.remove(name);
                return machine.receiveVote(name, vote);
              });
        });
  }

  private Vote fetchVote(String name) {
    try {
      Supplier<Vote> localVoter = localVoters.get(name);
      return localVoter != null
          ? localVoter.get()
          : Vote.decode(
              peers
                  .computeIfAbsent(name, _ -> transport.connect(topology.getNode(name)))
                  .call(TrafficClass.INTERACTIVE, Vote.METHOD, proposed.encode(), lifetime));
    } catch (DocfedException e) {
      return e.getCode() == ErrorCode.INTERNAL
          ? new Vote.Refused(e.getMessage())
          : new Vote.Unreachable(e.getMessage());
    } catch (RuntimeException e) {
      return new Vote.Refused(e.toString());
    }
  }

  private void startActivation(ChangeStateMachine.Activate activate) {
    Thread.startVirtualThread(
        () -> {
          ChangeStateMachine.ActivationResult result = commit(activate.precondition());
          events.add(() -> machine.receiveResult(activate.attempt(), result));
        });
  }

  private ChangeStateMachine.ActivationResult commit(DefinitionPrecondition precondition) {
    try {
      return commitDefinition(
          definitions.getCommitLog(),
          proposed.version(),
          proposed.encode(),
          changesOnlyReplicas ? precondition.withKeptFederation() : precondition,
          lifetime);
    } catch (DocfedException _) {
      LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
      return ChangeStateMachine.ActivationResult.NO_ANSWER;
    }
  }

  /** Sends one activation to the log, and throws if that does not answer. */
  public static ChangeStateMachine.ActivationResult commitDefinition(
      CommitLog log,
      long version,
      byte[] encoded,
      DefinitionPrecondition precondition,
      Deadline deadline) {
    if (!(log.commitDefinition(version, encoded, precondition, deadline)
        instanceof Decision.Conflict)) {
      return ChangeStateMachine.ActivationResult.ACCEPTED;
    }
    return log.readHead(deadline).definitionVersion() < version
        ? ChangeStateMachine.ActivationResult.PRECONDITION_FAILED
        : ChangeStateMachine.ActivationResult.SUPERSEDED;
  }

  private Proposal createProposal() {
    return new Proposal(proposed, System.currentTimeMillis() + Proposal.LEASE.toMillis());
  }

  private boolean tryRenew() {
    try {
      return definitions.tryRenew(createProposal(), lifetime);
    } catch (DocfedException _) {
      return true;
    }
  }

  private void withdraw() {
    try {
      definitions.withdraw(proposed.origin().proposalId(), Deadline.after(SWITCH_TIMEOUT));
    } catch (DocfedException _) {
      // The announcement expires.
    }
  }
}
