package io.docfed.commitlog.raft;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.Task;
import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.protocol.Command;
import io.docfed.commitlog.protocol.HeadRequest;
import io.docfed.commitlog.protocol.LogNodeStatus;
import io.docfed.commitlog.protocol.MemberList;
import io.docfed.commitlog.protocol.MemberReport;
import io.docfed.commitlog.protocol.Methods;
import io.docfed.commitlog.state.Archive;
import io.docfed.commitlog.state.ArchiveAnswers;
import io.docfed.commitlog.state.LogState;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.io.ByteReader;
import io.docfed.rpc.Routes;
import io.docfed.rpc.ServerCall;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the calls of clients and of recovering members, and tunes elections. */
final class LogMember {
  /** Far below the transport's frame limit, so that a batch of entries always fits an append. */
  static final int MAX_COMMAND_BYTES = 16 << 20;

  static final String STALLED_REASON = "its disk has not completed a write for several seconds";

  static final String NOT_MEMBER_REASON =
      "it is not a member of the commit log; `docfed cluster apply` adds it";
  private static final Logger LOG = LoggerFactory.getLogger(LogMember.class);

  private final MemberDirectory directory;
  private final MemberDisks disks;
  private final NodeImpl node;
  private final RaftStorage storage;
  private final RaftStateMachine stateMachine;
  private final RecoveryGate gate;
  private final GroupCommit groupCommit;
  private final ElectionBackoff backoff = new ElectionBackoff();

  /** Stands for the archive's position while that has neither an id nor a commit. */
  private final LogPosition firstUnappliedCommit;

  private volatile boolean caughtUp;
  private volatile String recoveryProblem = "";
  private boolean wasStalled;

  LogMember(
      NodeImpl node,
      RaftStorage storage,
      RaftStateMachine stateMachine,
      RecoveryGate gate,
      GroupCommit groupCommit,
      MemberDisks disks,
      MemberDirectory directory) {
    this.directory = directory;
    this.disks = disks;
    this.groupCommit = groupCommit;
    this.node = node;
    this.storage = storage;
    this.stateMachine = stateMachine;
    this.gate = gate;
    firstUnappliedCommit =
        isUnidentified(stateMachine.getArchive().getState())
            ? RaftLogSummary.findFirstCommit(storage)
            : LogPosition.START;
  }

  void addRoutes(Routes routes) {
    routes
        .addInline(Methods.READ_HEAD, call -> call.respond(createReport(call).encode()))
        .addInline(Methods.PROPOSE, this::proposeCommand)
        .addInline(Methods.QUERY, this::answerQuery)
        .addInline(Methods.EXCHANGE_ADDRESSES, directory::answerExchange)
        .addInline(
            Methods.CHANGE_MEMBERS,
            call -> Thread.startVirtualThread(() -> call.runHandler(this::changeMembers)))
        .addBlocking(Methods.PROBE, call -> answerProbe(call).encode())
        .addBlocking(
            Methods.DISK_REPORT,
            _ -> new DiskReport(disks.readOwnFreeBytes(), node.getLastAppliedLogIndex()).encode())
        .addBlocking(
            Methods.ENTRY_DIGEST,
            call -> readEntryDigest(Longs.fromByteArray(call.getPayload())).encode())
        .addBlocking(Methods.STATUS, _ -> getStatus().encode());
  }

  LogNodeStatus getStatus() {
    long commitNumber = stateMachine.getArchive().getLastCommit(null);
    // A blocked write may hold the node's lock.
    if (storage.getDiskMonitor().isStalled()) {
      return new LogNodeStatus(
          false, findLeadership() != null, storage.getTerm(), commitNumber, 0, STALLED_REASON);
    }
    boolean isLeader = findLeadership() != null;
    return new LogNodeStatus(
        caughtUp
            && directory.isMember()
            && (isLeader || (node.getLeaderId() != null && !node.isLeader())),
        isLeader,
        storage.getTerm(),
        commitNumber,
        storage.countEntries(),
        !caughtUp ? recoveryProblem : directory.isMember() ? "" : NOT_MEMBER_REASON);
  }

  private void changeMembers(ServerCall call) {
    getLeadership();
    new MemberChanger(node, directory).changeMembers(call);
  }

  void setRecoveryProblem(String problem) {
    recoveryProblem = problem;
  }

  /** Logs the start and the end of a stall. One thread calls this periodically. */
  void logDiskStall() {
    boolean isStalled = storage.getDiskMonitor().isStalled();
    if (isStalled != wasStalled) {
      wasStalled = isStalled;
      LOG.warn(isStalled ? "Not ready: " + STALLED_REASON : "The disk completes writes again");
    }
  }

  MemberHistory readHistory() {
    // Entries follow a snapshot, so reading them first never pairs them with an older archive.
    boolean hasRaftEntries = storage.countEntries() > 0;
    LogState state = stateMachine.getArchive().getState();
    return new MemberHistory(
        state.getIdentity(),
        isUnidentified(state) ? firstUnappliedCommit : state.getPosition(),
        hasRaftEntries,
        new RaftLogSummary(
            RaftLogSummary.hashFirstCommand(storage),
            state.getAppliedIndex(),
            createProbe().logEnd()));
  }

  EntryDigest readEntryDigest(long index) {
    return EntryDigest.of(storage.findEntry(index));
  }

  private static boolean isUnidentified(LogState state) {
    return state.getIdentity().id() == 0 && state.getPosition().number() == 0;
  }

  /** Returns whether this member has reached the position's number, and does not contain it. */
  boolean hasDivergedFrom(LogPosition position) {
    Archive archive = stateMachine.getArchive();
    return position.number() <= archive.getLastCommit(null) && !archive.contains(position);
  }

  private ProbeAnswer answerProbe(ServerCall call) {
    ByteReader input = new ByteReader(call.getPayload());
    LogPosition position = LogPosition.read(input);
    raiseTerm(input.readVarLong());
    MemberHistory history = readHistory();
    return new ProbeAnswer(readState(history), history, hasDivergedFrom(position));
  }

  RecoveryProtocol.Answer readState(MemberHistory history) {
    RaftStateMachine.Leadership leadership = findLeadership();
    long appliedIndex = node.getLastAppliedLogIndex();
    RecoveryGate.Probe probe = createProbe();
    // Read last, so that it is no older than the log's end.
    MemberDirectory.Version members = directory.getVersion();
    RecoveryProtocol.Leadership role = RecoveryProtocol.Leadership.NONE;
    if (leadership != null && leadership.term() == storage.getTerm()) {
      boolean isSettled =
          !members.membership().isChanging() && members.entry().getId().getIndex() <= appliedIndex;
      role = isSettled ? RecoveryProtocol.Leadership.SETTLED : RecoveryProtocol.Leadership.LEADING;
    }
    return new RecoveryProtocol.Answer(probe, members.membership(), role, history.hasJoined());
  }

  private void raiseTerm(long term) {
    if (term > storage.getTerm()) {
      RaftInternals.raiseTerm(node, term);
    }
  }

  /** Returns whether the log holds, or has held, all that the others had when this node started. */
  boolean checkCaughtUp() {
    if (!caughtUp) {
      // Another member may later rely on this term, also after this one has restarted.
      raiseTerm(gate.getEffectiveTerm(0));
      caughtUp = gate.isCaughtUp(createProbe().logEnd());
    }
    return caughtUp;
  }

  /** Applies the {@link ElectionBackoff}. One thread calls this periodically. */
  void adjustElectionTimeout() {
    // The fences of a recovery raise the term without a failed election.
    if (!gate.isOpen()) {
      return;
    }
    boolean hasLeader = node.getLeaderId() != null;
    int timeoutMillis =
        backoff.observeTerm(
            TimeUnit.NANOSECONDS.toMillis(System.nanoTime()), storage.getTerm(), hasLeader);
    MemberOptions options = (MemberOptions) node.getOptions();
    if (timeoutMillis != options.getElectionTimeoutMs()) {
      LOG.info("The election timeout is now {} ms", timeoutMillis);
      options.setElectionTiming(timeoutMillis);
      node.resetElectionTimeoutMs(timeoutMillis);
    }
  }

  private MemberReport createReport(ServerCall call) {
    if (!gate.isOpen()) {
      throw new DocfedException(
          ErrorCode.COMMIT_LOG_UNAVAILABLE,
          "member %s is recovering in term %d".formatted(node.getServerId(), storage.getTerm()));
    }
    HeadRequest request = HeadRequest.decode(call.getPayload());
    // Read before the term, so that a deposed leader never reports its successor's membership.
    MemberDirectory.Version version = directory.getVersion();
    MemberList members =
        version.fingerprint() == request.membershipFingerprint()
            ? null
            : directory.getPeers().createList(version.membership());
    RaftStateMachine.Leadership leadership = stateMachine.getLeadership();
    Archive archive = stateMachine.getArchive();
    long term = gate.getEffectiveTerm(storage.getTerm());
    boolean isLeader = leadership != null && leadership.term() == term;
    return new MemberReport(
        term,
        isLeader ? ArchiveAnswers.computeHeadUpdate(archive, request.position()) : null,
        members);
  }

  private void proposeCommand(ServerCall call) {
    byte[] command = call.getPayload();
    if (command.length > MAX_COMMAND_BYTES) {
      throw new DocfedException(
          ErrorCode.LIMIT_EXCEEDED,
          "a log entry has %d bytes, the limit is %d".formatted(command.length, MAX_COMMAND_BYTES));
    }
    // A malformed entry would stop every member, so it is refused before it is appended.
    Command decoded = Command.read(new ByteReader(command));
    disks.checkFreeSpace(decoded);
    Task task =
        getLeadership()
            .createTask(
                stateMachine.getArchive().getLastCommit(null),
                command,
                new RaftStateMachine.Proposal(call));
    // A large amendment sends its chunks one after another, so a delay would add up.
    if (decoded.isUpload()) {
      node.apply(task);
    } else {
      groupCommit.submit(task);
    }
  }

  /** Has the leader abandon the imports whose importer has stopped. */
  void abandonExpiredImports() {
    RaftStateMachine.Leadership leadership = findLeadership();
    if (leadership == null) {
      return;
    }
    Archive archive = stateMachine.getArchive();
    long number = archive.getLastCommit(null);
    for (String importId :
        ImportLeases.listExpiredImports(
            archive.listPendingImports(),
            leadership.readTime(number).logMillis(),
            disks::estimateMinFreeBytes)) {
      LOG.info("Abandoning import {}, whose lease has expired", importId);
      node.apply(leadership.createTask(number, new Command.AbandonImport(importId).encode(), null));
    }
  }

  private void answerQuery(ServerCall call) {
    CompletableFuture<?> _ =
        stateMachine
            .getQueryServer()
            .answerQuery(call.getPayload(), this::getLeadership)
            .thenAccept(call::respond)
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    call.fail(requireNonNull(failure.getCause()));
                  }
                });
  }

  private RecoveryGate.Probe createProbe() {
    long term = storage.getTerm();
    RecoveryGate.LogEnd logEnd = storage.readLogEnd().max(stateMachine.getSnapshotEnd());
    // A leader counts acknowledgements for entries that it has not yet written itself.
    if (node.isLeader()) {
      logEnd = logEnd.max(new RecoveryGate.LogEnd(term, node.getLastLogIndex()));
    }
    if (storage.getTerm() != term) {
      throw new DocfedException(
          ErrorCode.COMMIT_LOG_UNAVAILABLE,
          "an election is in progress: the term changed from %d to %d"
              .formatted(term, storage.getTerm()));
    }
    return new RecoveryGate.Probe(gate.isOpen() ? gate.getEffectiveTerm(term) : term, logEnd);
  }

  private RaftStateMachine.@Nullable Leadership findLeadership() {
    RaftStateMachine.Leadership leadership = stateMachine.getLeadership();
    return leadership != null
            && leadership.term() == storage.getTerm()
            && !storage.getDiskMonitor().shouldWithdraw()
        ? leadership
        : null;
  }

  @CanIgnoreReturnValue
  private RaftStateMachine.Leadership getLeadership() {
    RaftStateMachine.Leadership leadership = findLeadership();
    if (leadership == null) {
      throw new DocfedException(
          ErrorCode.COMMIT_LOG_UNAVAILABLE,
          "member %s is not the leader of term %d"
              .formatted(node.getServerId(), storage.getTerm()));
    }
    return leadership;
  }
}
