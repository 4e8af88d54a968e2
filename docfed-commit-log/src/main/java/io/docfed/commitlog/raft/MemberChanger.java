package io.docfed.commitlog.raft;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.google.common.collect.Sets;
import io.docfed.commitlog.protocol.MemberChange;
import io.docfed.commitlog.protocol.MemberList;
import io.docfed.commitlog.protocol.Membership;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.rpc.ServerCall;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Serves a {@link MemberChange} at the leader. JRaft has the added members catch up, and then
 * commits a joint configuration and the final one. A later leader completes a joint configuration
 * by itself.
 */
record MemberChanger(NodeImpl node, MemberDirectory directory) {
  void changeMembers(ServerCall call) {
    MemberChange change = MemberChange.decode(call.getPayload());
    Set<String> target = change.target().membership().voters();
    MemberList current = directory.findCommittedMembers();
    if (current == null) {
      throw new DocfedException(
          ErrorCode.COMMIT_LOG_UNAVAILABLE, "a change of the members is committing");
    }
    Set<String> voters = current.membership().voters();
    if (voters.equals(target)) {
      call.respond(new byte[0]);
      return;
    }
    if (!voters.equals(change.expectedVoters().voters())) {
      throw new DocfedException(
          ErrorCode.VERSION_CONFLICT,
          "another command has changed the commit log's members to " + voters);
    }
    checkTarget(voters, target);
    change.target().nodes().forEach(directory.getPeers()::putAddress);
    checkResponsive(voters, target);
    directory.exchangeAddresses(directory.listOtherKnownNodes());
    node.changePeers(
        new Configuration(target.stream().map(MemberOptions::createPeerId).toList()),
        status -> {
          if (status.isOk()) {
            call.respond(new byte[0]);
          } else {
            call.fail(new DocfedException(ErrorCode.COMMIT_LOG_UNAVAILABLE, status.toString()));
          }
        });
  }

  private static void checkTarget(Set<String> voters, Set<String> target) {
    if (!MemberChange.MEMBER_COUNTS.contains(target.size())) {
      throw new DocfedException(
          ErrorCode.INVALID_REQUEST,
          "the commit log needs 3 or 5 members, and " + target + " are " + target.size());
    }
    if (Sets.intersection(voters, target).isEmpty()) {
      throw new DocfedException(
          ErrorCode.INVALID_REQUEST,
          "one of the members %s must remain, through which the other nodes find the added ones; change them in two steps"
              .formatted(voters));
    }
  }

  /** A joint configuration stops the log unless a majority of the target answers. */
  private void checkResponsive(Set<String> voters, Set<String> target) {
    Set<String> responsive =
        Sets.union(voters, target).stream()
            .filter(directory::isResponsive)
            .collect(Collectors.toSet());
    Set<String> silent = Sets.difference(target, responsive);
    if (!voters.containsAll(silent)) {
      throw new DocfedException(
          ErrorCode.COMMIT_LOG_UNAVAILABLE,
          "the added nodes " + Sets.difference(silent, voters) + " do not answer");
    }
    Set<String> removedResponsive = Sets.intersection(Sets.difference(voters, target), responsive);
    if (!silent.isEmpty()
        && (!removedResponsive.isEmpty()
            || !Membership.of(target).isQuorum(responsive::contains))) {
      throw new DocfedException(
          ErrorCode.INVALID_REQUEST,
          "the members %s do not answer, and the change would leave the commit log with only %s; start or replace them first"
              .formatted(silent, Sets.intersection(target, responsive)));
    }
  }
}
