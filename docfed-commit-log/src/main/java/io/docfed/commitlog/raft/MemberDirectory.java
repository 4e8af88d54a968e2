package io.docfed.commitlog.raft;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.docfed.commitlog.client.MemberPeers;
import io.docfed.commitlog.protocol.LogNodeStatus;
import io.docfed.commitlog.protocol.MemberList;
import io.docfed.commitlog.protocol.Membership;
import io.docfed.commitlog.protocol.Methods;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.Codecs;
import io.docfed.rpc.ServerCall;
import io.docfed.rpc.Topology;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The membership in this member's Raft log, and the addresses of the others. Thread-safe.
 *
 * <p>The log stores no addresses. Of any two members, the one that joined later has the other in
 * its cluster file or its {@link MemberFile}, and tells it its own address.
 */
final class MemberDirectory {
  static final Duration EXCHANGE_INTERVAL = Duration.ofSeconds(2);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(10);

  /** One configuration entry, converted. */
  record Version(ConfigurationEntry entry, Membership membership, long fingerprint) {}

  private final Topology.Node self;
  private final MemberPeers peers;
  private final NodeImpl node;
  private volatile @Nullable Version version;

  MemberDirectory(Topology.Node self, MemberPeers peers, NodeImpl node) {
    this.self = self;
    this.peers = peers;
    this.node = node;
  }

  String getOwnName() {
    return self.name();
  }

  MemberPeers getPeers() {
    return peers;
  }

  /** An empty log has the members of this node's cluster file. Never blocks. */
  Version getVersion() {
    ConfigurationEntry entry = RaftInternals.getConfiguration(node);
    Version known = version;
    if (known == null || known.entry() != entry) {
      Membership membership =
          new Membership(listNames(entry.getConf()), listNames(entry.getOldConf()));
      known = new Version(entry, membership, membership.computeFingerprint());
      version = known;
    }
    return known;
  }

  Membership getMembership() {
    return getVersion().membership();
  }

  /** Returns null while a change of the members is in progress, or not yet applied here. */
  @Nullable MemberList findCommittedMembers() {
    Version current = getVersion();
    return current.membership().isChanging()
            || current.entry().getId().getIndex() > node.getLastAppliedLogIndex()
        ? null
        : peers.createList(current.membership());
  }

  boolean isMember() {
    return getMembership().listNames().contains(self.name());
  }

  Set<String> listOtherMembers() {
    return Sets.difference(getMembership().listNames(), Set.of(self.name()));
  }

  /** Includes former and future members. */
  Set<String> listOtherKnownNodes() {
    return Sets.difference(peers.listKnownNames(), Set.of(self.name()));
  }

  private static Set<String> listNames(Configuration configuration) {
    return Set.copyOf(Lists.transform(configuration.listPeers(), PeerId::getIp));
  }

  /** Starts to exchange addresses with each of the nodes. */
  void exchangeAddresses(Set<String> names) {
    byte[] request = encodeAddresses();
    for (String name : names) {
      var _ =
          peers
              .startCall(
                  name, Methods.EXCHANGE_ADDRESSES, request, Deadline.after(EXCHANGE_INTERVAL))
              .thenAccept(this::acceptAddresses);
    }
  }

  void answerExchange(ServerCall call) {
    acceptAddresses(call.getPayload());
    call.respond(encodeAddresses());
  }

  /** The first address is the sender's own. */
  private byte[] encodeAddresses() {
    MemberList members = peers.createList(getMembership());
    return Codecs.encode(
        new MemberList(
                members.membership(),
                Stream.concat(Stream.of(self), members.nodes().stream()).toList())
            ::write);
  }

  private void acceptAddresses(byte[] message) {
    List<Topology.Node> nodes = MemberList.read(new ByteReader(message)).nodes();
    peers.putAddress(nodes.getFirst());
    nodes.forEach(peers::putAddressIfAbsent);
  }

  /** Returns whether the node answers a call. May block for {@link #STATUS_TIMEOUT}. */
  boolean isResponsive(String name) {
    try {
      var _ = LogNodeStatus.fetch(peers.getPeer(name), Deadline.after(STATUS_TIMEOUT));
      return true;
    } catch (DocfedException _) {
      return false;
    }
  }
}
