package io.docfed.commitlog.raft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.rpc.Connection;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcContext;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.storage.FileService;
import com.alipay.sofa.jraft.util.Utils;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.docfed.commitlog.protocol.LogNodeStatus;
import io.docfed.commitlog.protocol.Membership;
import io.docfed.commitlog.protocol.Methods;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.rpc.Peer;
import io.docfed.rpc.PeerUnavailableException;
import io.docfed.rpc.ResponseListener;
import io.docfed.rpc.Routes;
import io.docfed.rpc.ServerCall;
import io.docfed.rpc.TrafficClass;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries JRaft's messages over docfed-rpc, and applies the {@link RecoveryGate} to them. */
final class RaftNetwork {
  private static final Logger LOG = LoggerFactory.getLogger(RaftNetwork.class);

  /**
   * JRaft gives a heartbeat half an election timeout, and on failure sends its entries again, which
   * adds load to a member that is merely slow. The transport detects an unreachable one.
   */
  private static final long MIN_CALL_TIMEOUT_MILLIS = 5000;

  private final Function<String, Peer> peerProvider;
  private final Supplier<Membership> membershipSupplier;
  private final RecoveryGate gate;
  private final PreVoteArbiter preVotes = new PreVoteArbiter();
  private final DiskMonitor monitor;
  private final ElectionHold electionHold;
  private final LongPredicate snapshotVerifier;
  private final AtomicInteger pendingInstallCount = new AtomicInteger();

  /** Distinguishes an install that a member has begun from an attempt on an unreachable one. */
  private volatile boolean hasServedSnapshotFile;

  /** The Raft index of the snapshot that was verified, and has not been sent since. */
  private volatile long verifiedSnapshotIndex;

  /** The verifier returns whether the snapshot that ends at a Raft index is intact. */
  RaftNetwork(
      Function<String, Peer> peerProvider,
      Supplier<Membership> membershipSupplier,
      RecoveryGate gate,
      DiskMonitor monitor,
      ElectionHold electionHold,
      LongPredicate snapshotVerifier) {
    this.electionHold = electionHold;
    this.monitor = monitor;
    this.snapshotVerifier = snapshotVerifier;
    this.peerProvider = peerProvider;
    this.membershipSupplier = membershipSupplier;
    this.gate = gate;
  }

  /** Returns whether another member is copying or loading this member's snapshot. */
  boolean isInstallingSnapshot() {
    return hasServedSnapshotFile && pendingInstallCount.get() > 0;
  }

  void send(String memberName, Message request, InvokeCallback callback, long timeoutMillis) {
    if (request instanceof RequestVoteRequest vote
        && (!permitsVote(vote)
            || (vote.getPreVote() && !preVotes.trySend(vote, Utils.monotonicMs())))) {
      runCallback(callback, createVoteRefusal(), null);
      return;
    }
    if (request instanceof AppendEntriesRequest append) {
      electionHold.recordLeader(append.getTerm());
    }
    if (monitor.shouldWithdraw()) {
      // Without heartbeats, the other members elect a leader.
      runCallback(callback, null, new RemotingException(LogMember.STALLED_REASON));
    } else if (request instanceof InstallSnapshotRequest install) {
      Thread.ofPlatform()
          .daemon()
          .name("snapshot-verifier")
          .start(() -> sendSnapshot(memberName, install, callback, timeoutMillis));
    } else if (request instanceof RequestVoteRequest vote && !vote.getPreVote()) {
      sendVoteRequest(memberName, vote, callback);
    } else if (request instanceof AppendEntriesRequest append && append.getEntriesCount() > 0) {
      // Followers learn of commits only from heartbeats, and so apply many in one wake-up.
      sendMessage(
          memberName, append.toBuilder().setCommittedIndex(0).build(), callback, timeoutMillis);
    } else {
      sendMessage(memberName, request, callback, timeoutMillis);
    }
  }

  /** The candidate waits for a majority's answers, each of which may follow slow saves. */
  private void sendVoteRequest(
      String memberName, RequestVoteRequest request, InvokeCallback callback) {
    electionHold.beginVoteRequest(
        request.getTerm(), membershipSupplier.get().listNames().size() / 2);
    InvokeCallback recordingCallback =
        new InvokeCallback() {
          @Override
          public void complete(@Nullable Object response, @Nullable Throwable failure) {
            electionHold.endVoteRequest(request.getTerm(), failure == null);
            callback.complete(response, failure);
          }

          @Override
          public Executor executor() {
            return callback.executor();
          }
        };
    sendMessage(memberName, request, recordingCallback, ElectionHold.MAX_WAIT.toMillis());
  }

  /** Verifies the snapshot first, so that damage stops its holder and not its receiver. */
  private void sendSnapshot(
      String memberName,
      InstallSnapshotRequest request,
      InvokeCallback callback,
      long timeoutMillis) {
    long index = request.getMeta().getLastIncludedIndex();
    if (index != verifiedSnapshotIndex
        && !(isReachable(memberName) && snapshotVerifier.test(index))) {
      runCallback(callback, null, new RemotingException("snapshot " + index + " was not sent"));
      return;
    }
    verifiedSnapshotIndex = index;
    sendMessage(memberName, request, callback, timeoutMillis);
  }

  /** Saves reading each new snapshot while a member is down. */
  private boolean isReachable(String memberName) {
    try {
      var _ =
          LogNodeStatus.fetch(
              peerProvider.apply(memberName), Deadline.afterMillis(MIN_CALL_TIMEOUT_MILLIS));
      return true;
    } catch (DocfedException e) {
      return !(e instanceof PeerUnavailableException);
    }
  }

  private void sendMessage(
      String memberName, Message request, InvokeCallback callback, long timeoutMillis) {
    Peer peer;
    try {
      peer = peerProvider.apply(memberName);
    } catch (PeerUnavailableException e) {
      runCallback(callback, null, new RemotingException(e.getMessage()));
      return;
    }
    RaftMethod method = RaftMethod.getForRequest(request);
    if (method == RaftMethod.INSTALL_SNAPSHOT && pendingInstallCount.getAndIncrement() == 0) {
      hasServedSnapshotFile = false;
    }
    ResponseListener listener =
        new ResponseListener() {
          @Override
          public void onResponse(byte[] payload) {
            recordCompletion(method);
            try {
              runCallback(callback, method.parseResponse(payload), null);
            } catch (InvalidProtocolBufferException e) {
              runCallback(callback, null, e);
            }
          }

          @Override
          public void onFailure(DocfedException failure) {
            recordCompletion(method);
            runCallback(callback, null, new RemotingException(failure.getMessage()));
          }
        };
    peer.send(
        method == RaftMethod.GET_FILE ? TrafficClass.BULK : TrafficClass.INTERACTIVE,
        method.getNumber(),
        request.toByteArray(),
        Deadline.afterMillis(Math.max(timeoutMillis, MIN_CALL_TIMEOUT_MILLIS)),
        listener);
  }

  private void recordCompletion(RaftMethod method) {
    if (method == RaftMethod.INSTALL_SNAPSHOT) {
      pendingInstallCount.decrementAndGet();
    }
  }

  /** JRaft sends while it holds its locks, so a callback never runs in the sending thread. */
  private static void runCallback(
      InvokeCallback callback, @Nullable Message response, @Nullable Throwable failure) {
    try {
      callback.executor().execute(() -> callback.complete(response, failure));
    } catch (RejectedExecutionException e) {
      LOG.debug("A Raft response arrived during shutdown", e);
    }
  }

  void addRoutes(
      Routes routes, NodeImpl node, SnapshotCopyMonitor copyMonitor, LeaderMonitor leaderMonitor) {
    routes.addInline(Methods.PING_LEADER, leaderMonitor::answerPing);
    for (RaftMethod method : RaftMethod.values()) {
      Routes.Handler handler = call -> serveRequest(node, copyMonitor, leaderMonitor, method, call);
      // Appends must keep their order, and do not wait for the disk in the handler.
      routes.addInline(
          method.getNumber(),
          method == RaftMethod.APPEND_ENTRIES
              ? handler
              : call -> Thread.startVirtualThread(() -> call.runHandler(handler)));
    }
  }

  private void serveRequest(
      NodeImpl node,
      SnapshotCopyMonitor copyMonitor,
      LeaderMonitor leaderMonitor,
      RaftMethod method,
      ServerCall call)
      throws InvalidProtocolBufferException {
    if (monitor.shouldWithdraw()) {
      throw new DocfedException(ErrorCode.COMMIT_LOG_UNAVAILABLE, LogMember.STALLED_REASON);
    }
    CallContext context = new CallContext(call);
    RpcRequestClosure done = new RpcRequestClosure(context, method.getResponseType());
    Message response =
        switch (method.parseRequest(call.getPayload())) {
          case AppendEntriesRequest request
              when gate.isOpen() && !gate.permitsLeader(request.getTerm()) ->
              // The higher term makes the outdated leader step down.
              AppendEntriesResponse.newBuilder()
                  .setTerm(gate.getEffectiveTerm(0))
                  .setSuccess(false)
                  .build();
          case AppendEntriesRequest request -> {
            checkLeader(request.getTerm());
            Message answer = node.handleAppendEntriesRequest(request, done);
            electionHold.recordLeader(request.getTerm());
            leaderMonitor.recordAppend(request.getTerm(), request.getServerId());
            yield answer;
          }
          case InstallSnapshotRequest request -> {
            checkLeader(request.getTerm());
            Runnable stopMonitoring =
                copyMonitor.startMonitoring(request.getMeta().getLastIncludedIndex());
            try {
              // Returns once the copy has ended.
              yield node.handleInstallSnapshot(request, done);
            } finally {
              stopMonitoring.run();
            }
          }
          case TimeoutNowRequest request -> {
            checkLeader(request.getTerm());
            yield node.handleTimeoutNowRequest(request, done);
          }
          case RequestVoteRequest request when !permitsVote(request) -> createVoteRefusal();
          case RequestVoteRequest request -> {
            Message answer =
                request.getPreVote()
                    ? answerPreVote(node, request)
                    : node.handleRequestVoteRequest(request);
            if (answer instanceof RequestVoteResponse vote && vote.getGranted()) {
              leaderMonitor.recordGrantedVote(request);
            }
            yield answer;
          }

          case Message request -> {
            hasServedSnapshotFile = true;
            verifiedSnapshotIndex = 0;
            yield FileService.getInstance().handleGetFile((GetFileRequest) request, done);
          }
        };
    if (response != null) {
      context.sendResponse(response);
    }
  }

  /**
   * Takes the candidate's term first, which bounds the terms of all votes for {@link
   * RecoveryProtocol}. JRaft refuses a candidate whose addition this member's log lacks, although
   * only that candidate may be able to win. A leader grants none: JRaft's would as soon as one
   * follower is late.
   */
  private Message answerPreVote(NodeImpl node, RequestVoteRequest request) {
    RaftInternals.raiseTerm(node, request.getTerm() - 1);
    Set<String> names = membershipSupplier.get().listNames();
    Message answer =
        node.handlePreVoteRequest(
            names.contains(PeerId.parsePeer(request.getServerId()).getIp())
                ? request
                : request.toBuilder()
                    .setServerId(MemberOptions.createPeerId(names.iterator().next()).toString())
                    .build());
    return answer instanceof RequestVoteResponse vote
            && vote.getGranted()
            && (node.isLeader(false) || !preVotes.tryGrant(request, Utils.monotonicMs()))
        ? vote.toBuilder().setGranted(false).build()
        : answer;
  }

  private void checkLeader(long term) {
    if (!gate.permitsLeader(term)) {
      throw new DocfedException(
          ErrorCode.COMMIT_LOG_UNAVAILABLE,
          "the member is recovering, and does not accept a leader of term " + term);
    }
  }

  private boolean permitsVote(RequestVoteRequest request) {
    return gate.permitsVote(
        request.getTerm(),
        new RecoveryGate.LogEnd(request.getLastLogTerm(), request.getLastLogIndex()));
  }

  /** The term moves the candidate up, so that its next attempt is in a term not yet seen. */
  private Message createVoteRefusal() {
    long term = gate.isOpen() ? gate.getEffectiveTerm(0) : 0;
    return RequestVoteResponse.newBuilder().setTerm(term).setGranted(false).build();
  }

  private record CallContext(ServerCall call) implements RpcContext {
    @Override
    public void sendResponse(Object response) {
      if (response instanceof ErrorResponse error) {
        call.fail(new DocfedException(ErrorCode.COMMIT_LOG_UNAVAILABLE, error.getErrorMsg()));
      } else {
        call.respond(((Message) response).toByteArray());
      }
    }

    @Override
    public Connection getConnection() {
      throw new UnsupportedOperationException("only Bolt's processors use the connection");
    }

    @Override
    public String getRemoteAddress() {
      return "docfed-rpc";
    }
  }
}
