package io.docfed.definition.change;

import com.google.common.collect.Maps;
import io.docfed.commitlog.DefinitionPrecondition;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator of one proposal, without I/O and without a clock. Each event returns the effects
 * to perform. Events may be late or repeated.
 *
 * <pre>
 * VALIDATING -> ACTIVATING  every voter has answered, and every quorum has accepted
 * VALIDATING -> FINISHED    a voter refuses, or the proposal is abandoned
 * ACTIVATING -> ACTIVATING  the log's decision is unknown
 * ACTIVATING -> VALIDATING  the precondition was not met: its voters vote again
 * ACTIVATING -> FINISHED    the log has accepted this or another proposal, or does not answer
 * </pre>
 */
public final class ChangeStateMachine {
  /** Bounds the rounds that steady creates or amendments can force. */
  static final int MAX_ACTIVATION_COUNT = 500;

  /** What the driver must do. */
  public sealed interface Effect {}

  /** Asks a voter, after a pause if {@code isRetry}. */
  public record RequestVote(String voterName, boolean isRetry) implements Effect {}

  /** Commits the proposal. Its result must name the attempt. */
  public record Activate(int attempt, DefinitionPrecondition precondition) implements Effect {}

  /** The last effect. */
  public record Finish(Outcome outcome, String reason) implements Effect {}

  /** How a change has ended. */
  public enum Outcome {
    ACTIVE,
    /** The proposal is not active, and never will be. */
    ABORTED,
    /** The log did not answer an activation, which may still take effect. */
    UNKNOWN
  }

  /** The log's answer to an {@link Activate}. */
  public enum ActivationResult {
    ACCEPTED,
    PRECONDITION_FAILED,
    /** Another proposal has the version. */
    SUPERSEDED,
    NO_ANSWER
  }

  private enum State {
    VALIDATING,
    ACTIVATING,
    FINISHED
  }

  private final List<Quorum> quorums;
  private final Set<String> voterNames = new LinkedHashSet<>();
  private final Map<String, Vote> votes = new HashMap<>();
  private State state = State.VALIDATING;
  private Activate activation = new Activate(0, DefinitionPrecondition.NONE);

  public ChangeStateMachine(List<Quorum> quorums) {
    this.quorums = quorums;
    quorums.forEach(quorum -> voterNames.addAll(quorum.voterNames()));
  }

  public List<Effect> start() {
    return requestMissingVotes();
  }

  public List<Effect> receiveVote(String voterName, Vote vote) {
    if (state != State.VALIDATING) {
      return List.of();
    }
    if (vote instanceof Vote.Refused(String reason)) {
      return finish(Outcome.ABORTED, voterName + " refuses it: " + reason);
    }
    votes.put(voterName, vote);
    if (votes.keySet().containsAll(voterNames) && findUnmetQuorum() == null) {
      return activate();
    }
    return vote instanceof Vote.Accepted ? List.of() : List.of(new RequestVote(voterName, true));
  }

  public List<Effect> receiveResult(int attempt, ActivationResult result) {
    if (state != State.ACTIVATING || attempt != activation.attempt()) {
      return List.of();
    }
    return switch (result) {
      case ACCEPTED -> finish(Outcome.ACTIVE, "");
      case SUPERSEDED -> finish(Outcome.ABORTED, "another change was applied meanwhile");
      // A rejection is permanent, so only the same command can settle the outcome.
      case NO_ANSWER -> List.of(activation);
      case PRECONDITION_FAILED -> repeatConditionalVotes();
    };
  }

  /** Ends the change, as after a timeout. */
  public List<Effect> abandon(String reason) {
    return switch (state) {
      case VALIDATING -> finish(Outcome.ABORTED, reason);
      case ACTIVATING -> finish(Outcome.UNKNOWN, reason);
      case FINISHED -> List.of();
    };
  }

  /** Returns the last votes of a quorum that has not accepted yet, or an empty map. */
  public Map<String, Vote> listBlockingVotes() {
    Quorum quorum = state == State.VALIDATING ? findUnmetQuorum() : null;
    return quorum == null
        ? Map.of()
        : Map.copyOf(
            Maps.filterEntries(
                votes,
                vote ->
                    quorum.voterNames().contains(vote.getKey()) && !hasAccepted(vote.getKey())));
  }

  private @Nullable Quorum findUnmetQuorum() {
    return quorums.stream()
        .filter(
            quorum ->
                quorum.voterNames().stream().filter(this::hasAccepted).count()
                    < quorum.minAcceptedCount())
        .findFirst()
        .orElse(null);
  }

  private boolean hasAccepted(String voterName) {
    return votes.get(voterName) instanceof Vote.Accepted;
  }

  private List<Effect> requestMissingVotes() {
    if (votes.keySet().containsAll(voterNames) && findUnmetQuorum() == null) {
      return activate();
    }
    return voterNames.stream()
        .filter(name -> !hasAccepted(name))
        .<Effect>map(name -> new RequestVote(name, votes.containsKey(name)))
        .toList();
  }

  private List<Effect> activate() {
    if (activation.attempt() == MAX_ACTIVATION_COUNT) {
      return finish(Outcome.ABORTED, "writes kept changing the data that it depends on");
    }
    DefinitionPrecondition precondition = DefinitionPrecondition.NONE;
    for (Vote vote : votes.values()) {
      if (vote instanceof Vote.Accepted accepted) {
        precondition = precondition.and(accepted.precondition());
      }
    }
    state = State.ACTIVATING;
    activation = new Activate(activation.attempt() + 1, precondition);
    return List.of(activation);
  }

  private List<Effect> repeatConditionalVotes() {
    state = State.VALIDATING;
    votes
        .values()
        .removeIf(
            vote -> vote instanceof Vote.Accepted && !vote.equals(Vote.Accepted.UNCONDITIONAL));
    return requestMissingVotes();
  }

  private List<Effect> finish(Outcome outcome, String reason) {
    state = State.FINISHED;
    return List.of(new Finish(outcome, reason));
  }
}
