package io.docfed.commitlog.raft;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.docfed.commitlog.protocol.Membership;
import java.util.Map;
import java.util.Set;

/**
 * Decides when the answers to a restarted member bound all that it may have promised before, and
 * then opens its {@link RecoveryGate}. Has no I/O. journal/log-membership.md has the argument.
 *
 * <p>If every member has answered and one is a settled leader, each promise was made to one of
 * them. Otherwise a silent node may still hold a vote or an acknowledgement, and complete a
 * majority with it later. So the answering members are first <em>fenced</em>: they move to a term
 * in which those promises no longer count.
 */
public final class RecoveryProtocol {
  /** Whether a member leads. */
  public enum Leadership {
    NONE,
    LEADING,
    /** It has committed an entry of its term, and the last change of the membership. */
    SETTLED
  }

  /**
   * One member's state.
   *
   * @param membership that of its last entry, or of its cluster file if its log is empty
   * @param hasJoined whether it has followed a leader since its creation or restore
   */
  public record Answer(
      RecoveryGate.Probe probe, Membership membership, Leadership leadership, boolean hasJoined) {}

  private final String ownName;
  private final RecoveryGate gate;
  private long fenceTerm;

  public RecoveryProtocol(String ownName, RecoveryGate gate) {
    this.ownName = ownName;
    this.gate = gate;
  }

  /** Returns the term that each member must save before it answers in the next round, or 0. */
  public long getFenceTerm() {
    return fenceTerm;
  }

  /** The greatest log among sufficient answers has every committed change of the membership. */
  public static Membership selectMembership(Answer own, Map<String, Answer> answers) {
    Answer newest = own;
    for (Answer answer : answers.values()) {
      if (answer.probe().logEnd().compareTo(newest.probe().logEnd()) > 0) {
        newest = answer;
      }
    }
    return newest.membership();
  }

  /** Returns the members whose answers are lacking, or none if the answers suffice. */
  public Set<String> listMissingMembers(Answer own, Map<String, Answer> answers) {
    Membership membership = selectMembership(own, answers);
    Set<String> others = Sets.difference(membership.listNames(), Set.of(ownName));
    if (answers.keySet().containsAll(others)) {
      // The members of a new log must agree on who they are.
      boolean isNew = isNewLog(own, answers);
      return Sets.filter(
          others,
          name -> isNew && !requireNonNull(answers.get(name)).membership().equals(membership));
    }
    Set<String> joined = Maps.filterValues(answers, Answer::hasJoined).keySet();
    return membership.intersectsEveryMajority(joined::contains)
        ? Set.of()
        : Sets.difference(others, joined);
  }

  /** Returns whether no answer has a Raft entry. */
  static boolean isNewLog(Answer own, Map<String, Answer> answers) {
    return isEmpty(own) && answers.values().stream().allMatch(RecoveryProtocol::isEmpty);
  }

  private static boolean isEmpty(Answer answer) {
    return answer.probe().logEnd().equals(RecoveryGate.LogEnd.EMPTY);
  }

  /**
   * Takes one round of answers, all requested with the current {@link #getFenceTerm}.
   *
   * @param answers by name, without this member's own
   */
  public void acceptRound(Answer own, Map<String, Answer> answers) {
    if (!listMissingMembers(own, answers).isEmpty()) {
      return;
    }
    long maxTerm =
        answers.values().stream().mapToLong(answer -> answer.probe().term()).max().orElse(0);
    if (fenceTerm != 0
        || answers.values().stream()
            .anyMatch(answer -> isConclusive(answer, maxTerm, answers.keySet()))) {
      // A removed leader may hold uncommitted entries, which it can never pass on.
      Set<String> memberNames = selectMembership(own, answers).listNames();
      gate.acceptProbes(
          Maps.filterKeys(answers, memberNames::contains).values().stream()
              .map(Answer::probe)
              .toList());
    } else if (!gate.isOpen()
        || answers.values().stream().allMatch(answer -> answer.leadership() == Leadership.NONE)) {
      // A pre-vote raises a majority to the term before the candidate's, so no vote is in a later
      // one.
      fenceTerm = maxTerm + 1;
    }
  }

  private boolean isConclusive(Answer answer, long maxTerm, Set<String> answeredNames) {
    return answer.leadership() == Leadership.SETTLED
        && answer.probe().term() == maxTerm
        && answer.membership().listNames().stream()
            .allMatch(name -> name.equals(ownName) || answeredNames.contains(name));
  }
}
