package io.docfed.definition.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import com.google.common.hash.HashCode;
import com.google.common.primitives.Ints;
import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.ChangePart;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.Decision;
import io.docfed.commitlog.DefinitionPrecondition;
import io.docfed.commitlog.DocumentWrite;
import io.docfed.commitlog.LogHead;
import io.docfed.commitlog.TestAmendments;
import io.docfed.commitlog.TransactionRequest;
import io.docfed.commitlog.client.InMemoryCommitLogs;
import io.docfed.definition.change.ChangeCoordinator;
import io.docfed.definition.change.ChangeStateMachine;
import io.docfed.definition.change.ChangeStateMachine.ActivationResult;
import io.docfed.definition.change.ChangeStateMachine.Outcome;
import io.docfed.definition.change.Quorum;
import io.docfed.definition.change.Vote;
import io.docfed.definition.host.CallAdmission;
import io.docfed.model.Deadline;
import io.docfed.model.id.DocumentId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Runs the real coordinator, call admission and commit log over a network that loses, repeats and
 * reorders messages, while processes crash. Each proposal adds a partition that has some ids, and
 * mediators create ids meanwhile. The invariants are those of journal/cluster-definition.md.
 */
final class ChangeSimulation {
  /** A fault in the protocol, which the invariants must expose. */
  enum Defect {
    NONE,
    ACTIVATES_WITHOUT_PRECONDITION,
    TAKES_NO_ANSWER_FOR_REJECTION,
    SERVES_LATER_VERSION
  }

  private static final Deadline NO_DEADLINE = Deadline.createUnlimited();
  private static final int FAULTY_STEP_COUNT = 1500;
  private static final int ID_COUNT = 400;
  private static final List<String> NODE_NAMES = List.of("a", "b", "c");

  private record Change(int id, long version, Set<Long> addedIds) {
    byte[] encode() {
      return Ints.toByteArray(id);
    }
  }

  private final CommitLog log = InMemoryCommitLogs.create(TestAmendments.FEDERATION, () -> 0);
  private final Random random;
  private final Defect defect;
  private final List<Runnable> messages = new ArrayList<>();
  private final List<Change> changes = new ArrayList<>();
  private final List<Coordinator> coordinators = new ArrayList<>();
  private final Map<Change, ChangeStateMachine.Outcome> outcomes = new HashMap<>();
  private final Map<String, Node> nodes = new HashMap<>();
  private final Set<Long> createdIds = new HashSet<>();
  private boolean hasFaults = true;
  private int amendmentCount;

  ChangeSimulation(long seed, Defect defect) {
    random = new Random(seed);
    this.defect = defect;
    NODE_NAMES.forEach(name -> nodes.put(name, new Node()));
  }

  /** Throws an AssertionError if an invariant is violated. Returns the last version. */
  long run() {
    for (int step = 0; step < FAULTY_STEP_COUNT; step++) {
      Node node = nodes.get(NODE_NAMES.get(random.nextInt(NODE_NAMES.size())));
      int choice = random.nextInt(100);
      if (choice < 2) {
        startChange(drawIds());
      } else if (choice < 3 && !coordinators.isEmpty()) {
        coordinators.remove(random.nextInt(coordinators.size()));
      } else if (choice < 4 && !coordinators.isEmpty()) {
        coordinators
            .get(random.nextInt(coordinators.size()))
            .handle(machine -> machine.abandon(""));
      } else if (choice < 5) {
        node.crash();
      } else if (choice < 15) {
        node.advanceSwitch();
      } else if (choice < 27) {
        startCreate(node);
      } else {
        deliverMessage();
      }
    }

    hasFaults = false;
    deliverAllMessages();
    Change last = startChange(Set.of());
    deliverAllMessages();
    assertThat(outcomes.get(last)).as("a change without faults").isEqualTo(Outcome.ACTIVE);
    for (Node node : nodes.values()) {
      node.advanceSwitch();
      node.advanceSwitch();
      assertThat(node.admission.version()).as("a node's last version").isEqualTo(last.version());
    }
    checkOutcomes();
    return last.version();
  }

  private void checkOutcomes() {
    List<Change> activeChanges = listActiveChanges(readVersion());
    outcomes.forEach(
        (change, outcome) -> {
          if (outcome != Outcome.UNKNOWN) {
            assertThat(activeChanges.contains(change))
                .as("D1: %s was reported as %s", change, outcome)
                .isEqualTo(outcome == Outcome.ACTIVE);
          }
        });
    for (Change change : activeChanges) {
      assertThat(Sets.intersection(change.addedIds(), createdIds))
          .as("D6: ids that two partitions hold")
          .isEmpty();
    }
  }

  private Set<Long> drawIds() {
    return random.longs(12, 0, ID_COUNT).boxed().collect(Collectors.toSet());
  }

  private long readVersion() {
    return log.readHead(NO_DEADLINE).definitionVersion();
  }

  private List<Change> listActiveChanges(long lastVersion) {
    return LongStream.rangeClosed(2, lastVersion)
        .mapToObj(version -> log.readDefinition(version, NO_DEADLINE).definition())
        .map(encoded -> changes.get(Ints.fromByteArray(encoded)))
        .toList();
  }

  private void send(Runnable message) {
    messages.add(message);
    if (hasFaults && random.nextInt(10) == 0) {
      messages.add(message);
    }
  }

  private boolean isLost() {
    return hasFaults && random.nextInt(6) == 0;
  }

  private void deliverMessage() {
    if (!messages.isEmpty()) {
      messages.remove(random.nextInt(messages.size())).run();
    }
  }

  private void deliverAllMessages() {
    while (!messages.isEmpty()) {
      nodes.values().forEach(Node::advanceSwitch);
      deliverMessage();
    }
  }

  private Change startChange(Set<Long> addedIds) {
    Change change = new Change(changes.size(), readVersion() + 1, addedIds);
    changes.add(change);
    Coordinator coordinator = new Coordinator(change);
    coordinators.add(coordinator);
    coordinator.handle(ChangeStateMachine::start);
    return change;
  }

  /** A mediator that has the active version creates an id that no partition of it holds. */
  private void startCreate(Node node) {
    LogHead head = log.readHead(NO_DEADLINE);
    long id = random.nextInt(ID_COUNT);
    if (listActiveChanges(head.definitionVersion()).stream()
        .noneMatch(change -> change.addedIds().contains(id))) {
      String amendmentId = "create-" + amendmentCount++;
      send(
          () ->
              node.prepare(
                  head.definitionVersion(), () -> send(() -> commitCreate(head, amendmentId, id))));
    }
  }

  private void commitCreate(LogHead head, String amendmentId, long id) {
    DocumentWrite write =
        new DocumentWrite(
            DocumentId.of(id),
            new AmendmentInfo(
                amendmentId, HashCode.fromInt(1), AmendmentInfo.Kind.CREATE, "ann", null),
            List.of(ChangePart.encode(TestAmendments.createChange("east", id, amendmentId))));
    TransactionRequest request =
        new TransactionRequest(head.snapshot().number(), head.epoch(), List.of(write));
    if (log.commitTransaction(request, NO_DEADLINE) instanceof Decision.Accepted) {
      assertThat(readVersion())
          .as("D3: the version at a commit")
          .isEqualTo(head.definitionVersion());
      createdIds.add(id);
    }
  }

  /** Keeps nothing across a crash, so an old or an empty disk makes no difference to it. */
  private final class Node {
    private final List<Runnable> heldCalls = new ArrayList<>();
    private CallAdmission admission = CallAdmission.CLOSED;
    private long nextVersion;

    void crash() {
      admission = CallAdmission.CLOSED;
      heldCalls.clear();
      nextVersion = 0;
    }

    /** Begins a switch to the newest version, or ends it, by when that may be outdated. */
    void advanceSwitch() {
      if (nextVersion != 0) {
        admission = new CallAdmission(nextVersion, nextVersion, CallAdmission.Phase.OPEN);
        nextVersion = 0;
        List<Runnable> released = List.copyOf(heldCalls);
        heldCalls.clear();
        released.forEach(Runnable::run);
      } else if (readVersion() != admission.version()) {
        nextVersion = readVersion();
        admission = admission.withPhase(CallAdmission.Phase.SWITCHING);
      }
    }

    void prepare(long callVersion, Runnable response) {
      long seenVersion =
          defect == Defect.SERVES_LATER_VERSION
              ? Math.min(callVersion, admission.version())
              : callVersion;
      switch (admission.decide(seenVersion, true)) {
        case HOLD -> heldCalls.add(() -> prepare(callVersion, response));
        case REFUSE -> {}
        case SERVE -> {
          assertThat(admission.version()).as("D3: the version of a prepare").isEqualTo(callVersion);
          response.run();
        }
      }
    }

    Vote validate(Change change) {
      if (admission.phase() == CallAdmission.Phase.CLOSED) {
        return new Vote.Unreachable("down");
      }
      return Collections.disjoint(change.addedIds(), createdIds)
          ? new Vote.Accepted(DefinitionPrecondition.forIds(log.readSnapshot(NO_DEADLINE).number()))
          : new Vote.Refused("an id is in use");
    }
  }

  private final class Coordinator {
    private final Change change;
    private final ChangeStateMachine machine =
        new ChangeStateMachine(List.of(Quorum.ofVoter("a"), new Quorum(List.of("b", "c"), 1)));

    Coordinator(Change change) {
      this.change = change;
    }

    /** A killed coordinator gets no event, but its messages stay in the network. */
    void handle(Function<ChangeStateMachine, List<ChangeStateMachine.Effect>> event) {
      if (coordinators.contains(this)) {
        event.apply(machine).forEach(this::perform);
      }
    }

    private void perform(ChangeStateMachine.Effect effect) {
      switch (effect) {
        case ChangeStateMachine.RequestVote(String name, boolean _) -> requestVote(name);
        case ChangeStateMachine.Activate activate -> requestActivation(activate);
        case ChangeStateMachine.Finish finish -> {
          outcomes.put(change, finish.outcome());
          coordinators.remove(this);
        }
      }
    }

    private void requestVote(String name) {
      messages.add(
          () -> {
            Vote vote = isLost() ? new Vote.Unreachable("lost") : nodes.get(name).validate(change);
            Runnable response = () -> handle(machine -> machine.receiveVote(name, vote));
            if (vote instanceof Vote.Unreachable) {
              messages.add(response);
            } else {
              send(response);
            }
          });
    }

    /** After a timeout, the request may still reach the log. */
    private void requestActivation(ChangeStateMachine.Activate activate) {
      boolean timesOut = isLost();
      if (timesOut) {
        ActivationResult result =
            defect == Defect.TAKES_NO_ANSWER_FOR_REJECTION
                ? ActivationResult.PRECONDITION_FAILED
                : ActivationResult.NO_ANSWER;
        messages.add(() -> handle(machine -> machine.receiveResult(activate.attempt(), result)));
      }
      send(
          () -> {
            ActivationResult result = commit(activate.precondition());
            if (!timesOut) {
              send(() -> handle(machine -> machine.receiveResult(activate.attempt(), result)));
            }
          });
    }

    private ActivationResult commit(DefinitionPrecondition precondition) {
      return ChangeCoordinator.commitDefinition(
          log,
          change.version(),
          change.encode(),
          defect == Defect.ACTIVATES_WITHOUT_PRECONDITION
              ? DefinitionPrecondition.NONE
              : precondition,
          NO_DEADLINE);
    }
  }
}
