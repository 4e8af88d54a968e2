package io.docfed.commitlog.client;

import com.google.common.collect.Lists;
import io.docfed.commitlog.protocol.MemberChange;
import io.docfed.commitlog.protocol.MemberList;
import io.docfed.commitlog.protocol.Membership;
import io.docfed.commitlog.protocol.Methods;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.rpc.DefinitionBinding;
import io.docfed.rpc.Topology;
import io.docfed.rpc.TrafficClass;
import io.docfed.rpc.Transport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** Reads and changes the members of a running log. Methods fail as those of {@link CommitLog}. */
public final class LogMembers implements AutoCloseable {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  /**
   * The members at one moment.
   *
   * @param nodes the members whose address is known
   */
  public record State(String leaderName, Membership membership, List<Topology.Node> nodes) {}

  private final MemberPeers peers;
  private final RemoteConnection connection;

  private LogMembers(MemberPeers peers) {
    this.peers = peers;
    connection =
        new RemoteConnection(
            peers, new HeadTracker(null, DefinitionBinding.of(DefinitionBinding.UNBOUND_VERSION)));
  }

  /** The topology needs one running member of the log. */
  public static LogMembers connect(Topology topology, Transport transport) {
    return new LogMembers(new MemberPeers(topology, transport));
  }

  public State readMembers(Deadline deadline) {
    return connection.readMembers(deadline);
  }

  /**
   * Makes the target nodes the only members, and returns once that has committed. An added node
   * must run, and votes only after it has caught up. The call can be repeated after any failure.
   *
   * @throws DocfedException INVALID_REQUEST if the change would endanger the log, or
   *     VERSION_CONFLICT if another change has intervened. At the deadline, the message says what
   *     the change awaited
   */
  public void changeMembers(List<Topology.Node> target, Deadline deadline) {
    target.forEach(peers::putAddress);
    MemberList targetList =
        new MemberList(Membership.of(Lists.transform(target, Topology.Node::name)), target);
    MemberChange change = null;
    String problem = "no leader has answered";
    while (!deadline.isExpired()) {
      try {
        State state = readMembers(deadline);
        if (change == null) {
          change = new MemberChange(Membership.of(state.membership().voters()), targetList);
        }
        var _ =
            peers
                .getPeer(state.leaderName())
                .call(TrafficClass.INTERACTIVE, Methods.CHANGE_MEMBERS, change.encode(), deadline);
        return;
      } catch (DocfedException e) {
        if (deadline.isExpired()) {
          break;
        }
        if (!RemoteConnection.isRetryable(e)) {
          throw e;
        }
        problem = e.getMessage();
        LockSupport.parkNanos(RETRY_DELAY.toNanos());
      }
    }
    throw new DocfedException(
        ErrorCode.TIMEOUT, "the change of the commit log's members has not ended: " + problem);
  }

  @Override
  public void close() {
    connection.close();
  }
}
