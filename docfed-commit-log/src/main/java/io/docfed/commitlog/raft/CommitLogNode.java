package io.docfed.commitlog.raft;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.google.common.annotations.VisibleForTesting;
import com.google.common.util.concurrent.Uninterruptibles;
import io.docfed.commitlog.FeatureLevel;
import io.docfed.commitlog.client.MemberPeers;
import io.docfed.commitlog.client.MemberRecord;
import io.docfed.commitlog.protocol.LogNodeStatus;
import io.docfed.commitlog.protocol.Methods;
import io.docfed.commitlog.protocol.Query;
import io.docfed.rpc.Credentials;
import io.docfed.rpc.DiskUsage;
import io.docfed.rpc.Routes;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import io.docfed.storage.DurableFiles;
import io.docfed.storage.RocksKeyValueStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running member of the commit log. */
public final class CommitLogNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CommitLogNode.class);

  /** The Raft log keeps one to two such intervals, and older entries remain in the archive. */
  private static final long SNAPSHOT_INTERVAL_BYTES = 128 << 20;

  private static final String REMEDY =
      "Free disk space, or empty the directory if it is corrupt, and start the node again";

  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(15);

  private static final int EVENT_LOOP_COUNT = 2;
  private static final long BACKOFF_SAMPLE_MILLIS = 200;

  /** JRaft registers nodes by group in a static map, so each node of a process has its own. */
  private static final AtomicInteger GROUP_COUNTER = new AtomicInteger();

  private final Path directory;
  private final CompletableFuture<IOException> failure = new CompletableFuture<>();

  /** In the order of closing. */
  private final Deque<Runnable> closers = new ArrayDeque<>();

  private final CountDownLatch constructed = new CountDownLatch(1);
  private final RaftStorage storage = new RaftStorage(this::stopOnFailure);
  private final NodeImpl node;
  private final RecoveryGate gate;
  private final RaftStateMachine stateMachine;
  private final MemberDisks disks;
  private final LogMember member;
  private volatile @Nullable SnapshotCopyMonitor copyMonitor;
  private volatile boolean isRaftStarted;
  private volatile boolean closing;

  /**
   * Opens the directory, which may be absent, empty or old, and starts to listen. The node recovers
   * in the background.
   */
  public static CommitLogNode start(
      Topology topology, String nodeName, Credentials credentials, Path directory)
      throws IOException {
    return start(topology, nodeName, credentials, directory, new RecoveryGate(), null);
  }

  /** Starts a node with the gate that a {@link CommitLogSupervisor} provides. */
  public static CommitLogNode start(
      Topology topology,
      String nodeName,
      Credentials credentials,
      Path directory,
      RecoveryGate gate,
      @Nullable MemberFile memberFile)
      throws IOException {
    return new CommitLogNode(
        topology, nodeName, credentials, directory, gate, memberFile, SNAPSHOT_INTERVAL_BYTES);
  }

  CommitLogNode(
      Topology topology,
      String nodeName,
      Credentials credentials,
      Path directory,
      RecoveryGate gate,
      @Nullable MemberFile memberFile,
      long snapshotIntervalBytes)
      throws IOException {
    this.directory = directory;
    this.gate = gate;
    List<String> memberNames =
        topology.getNodes(Topology.Role.COMMIT_LOG).stream().map(Topology.Node::name).toList();
    checkArgument(memberNames.contains(nodeName), "%s is not a commit-log node", nodeName);
    LogDirectory.prepare(directory, nodeName);
    PeerId peerId = MemberOptions.createPeerId(nodeName);
    NodeManager.getInstance().addAddress(peerId.getEndpoint());
    node = new NodeImpl("docfed-" + GROUP_COUNTER.incrementAndGet(), peerId);
    try {
      Transport transport = new Transport(credentials, EVENT_LOOP_COUNT);
      closers.push(transport::close);
      MemberPeers peers = new MemberPeers(topology, transport);
      List<Topology.Node> recordedNodes = memberFile == null ? List.of() : memberFile.readNodes();
      recordedNodes.forEach(peers::putAddressIfAbsent);
      MemberDirectory members = new MemberDirectory(topology.getNode(nodeName), peers, node);
      RocksKeyValueStore store =
          ArchiveStores.open(LogDirectory.getArchive(directory), this::stopOnFailure);
      closers.push(store::close);
      disks = new MemberDisks(members, directory.toFile()::getUsableSpace);
      CompactionThrottle throttle = new CompactionThrottle(store, disks::readOwnFreeBytes);
      closers.push(
          Thread.ofPlatform().daemon().name("compaction-throttle").start(throttle)::interrupt);

      RaftNetwork network =
          new RaftNetwork(
              peers::getPeer,
              members::getMembership,
              gate,
              storage.getDiskMonitor(),
              storage.getElectionHold(),
              this::verifySnapshot);
      stateMachine =
          new RaftStateMachine(
              store, snapshotIntervalBytes, storage.getDiskMonitor(), createOwner(network));
      MemberOptions options = new MemberOptions(memberNames, directory, network);
      options.setServiceFactory(storage);
      options.setFsm(stateMachine);
      closers.push(this::stopRaft);
      if (!TicklessTimerFactory.initializeNode(node, options, storage.getElectionHold())) {
        IOException cause = failure.getNow(null);
        throw new IOException(
            cause == null
                ? "Raft cannot load its log, vote or snapshot"
                : requireNonNull(cause.getCause()).getMessage(),
            cause);
      }
      isRaftStarted = true;
      // JRaft and RocksDB sync the files in their directories, but not those directories' entries.
      DurableFiles.syncFile(directory);

      ScheduledExecutorService timer =
          Executors.newSingleThreadScheduledExecutor(
              Thread.ofPlatform().daemon().name("log-timer").factory());
      closers.push(timer::shutdownNow);
      member =
          new LogMember(
              node, storage, stateMachine, gate, new GroupCommit(node, timer), disks, members);
      Future<?> _ =
          timer.scheduleWithFixedDelay(
              () -> members.exchangeAddresses(members.listOtherMembers()),
              0,
              MemberDirectory.EXCHANGE_INTERVAL.toMillis(),
              TimeUnit.MILLISECONDS);
      Future<?> _ =
          timer.scheduleWithFixedDelay(
              member::adjustElectionTimeout, 0, BACKOFF_SAMPLE_MILLIS, TimeUnit.MILLISECONDS);
      Future<?> _ =
          timer.scheduleAtFixedRate(
              stateMachine.getQueryServer()::endPolls, 0, Query.POLL_MILLIS, TimeUnit.MILLISECONDS);
      Future<?> _ =
          timer.scheduleWithFixedDelay(
              member::logDiskStall, 0, BACKOFF_SAMPLE_MILLIS, TimeUnit.MILLISECONDS);
      Thread formatThread = Thread.startVirtualThread(() -> raiseFormatWithFeatureLevel(nodeName));
      closers.push(
          () -> {
            formatThread.interrupt();
            Uninterruptibles.joinUninterruptibly(formatThread);
          });
      Routes routes = new Routes();
      member.addRoutes(routes);
      SnapshotCopyMonitor monitor =
          new SnapshotCopyMonitor(
              disks::readOwnFreeBytes,
              storage::getLastLogIndex,
              () -> stateMachine.getArchive().getState().getAppliedIndex(),
              () -> members.listOtherMembers().stream().allMatch(members::isResponsive),
              this::stop);
      copyMonitor = monitor;
      LeaderMonitor leaderMonitor = new LeaderMonitor(node, members, storage);
      network.addRoutes(routes, node, monitor, leaderMonitor);
      closers.push(
          Thread.ofPlatform().daemon().name("leader-monitor").start(leaderMonitor)::interrupt);
      routes.addStream(
          Methods.BACKUP_COMMITS,
          call -> CommitArchiver.sendCommits(call, stateMachine::getArchive));
      routes.addStream(
          Methods.BACKUP,
          call ->
              CommitLogBackup.sendArchive(
                  call, stateMachine.getArchive(), store, directory, this::stopOnFailure));
      DiskUsage.addRoute(routes, directory);
      FeatureLevel.addRoute(routes);
      LostCommitCheck lostCommits =
          new LostCommitCheck(
              members,
              new RaftLogReplay(storage, store, stateMachine::getArchive, directory),
              topology,
              transport);
      lostCommits.addRoute(routes);
      if (memberFile != null) {
        memberFile.addRoute(routes);
      }
      closers.push(transport.listen(topology.getNode(nodeName), routes)::close);
      SpaceReclaimer reclaimer =
          new SpaceReclaimer(node, store, stateMachine, disks, member, peers);
      closers.push(
          Thread.ofPlatform().daemon().name("space-reclaimer").start(reclaimer)::interrupt);
      Thread recovery =
          Thread.startVirtualThread(
              () -> {
                new Recovery(
                        members,
                        gate,
                        member,
                        recordedNodes,
                        () -> MemberRecord.fetchAll(topology.nodes(), transport),
                        lostCommits,
                        this::stopAsForeign)
                    .run();
                if (memberFile != null) {
                  memberFile.recordMembers(members);
                }
              });
      closers.push(
          () -> {
            recovery.interrupt();
            Uninterruptibles.joinUninterruptibly(recovery);
          });
    } catch (IOException | RuntimeException e) {
      close();
      throw new IOException(
          "commit-log node %s cannot start in %s: %s%s"
              .formatted(nodeName, directory, e.getMessage(), isRaftStarted ? "" : ". " + REMEDY),
          e);
    } finally {
      constructed.countDown();
    }
  }

  /** Returns whether the node has caught up since its start, and knows a leader. */
  public boolean isReady() {
    return getStatus().ready();
  }

  public synchronized LogNodeStatus getStatus() {
    return closing ? new LogNodeStatus(false, false, 0, 0, 0) : member.getStatus();
  }

  /** Returns a future that completes once a full or corrupt disk has stopped the node. */
  public CompletableFuture<IOException> getFailure() {
    return failure;
  }

  /** Returns the gate for the node that replaces this one. Call it after {@link #close}. */
  RecoveryGate createSuccessorGate() {
    return gate.createSuccessor(
        storage.getTerm(), storage.getMaxAppendedEnd().max(stateMachine.getSnapshotEnd()));
  }

  @VisibleForTesting
  DiskMonitor getDiskMonitor() {
    return storage.getDiskMonitor();
  }

  @VisibleForTesting
  MemberDisks getMemberDisks() {
    return disks;
  }

  private RaftStateMachine.NodeCallbacks createOwner(RaftNetwork network) {
    return new RaftStateMachine.NodeCallbacks() {
      @Override
      public void requestSnapshot() {
        // Compaction would delete the entries that follow the copy, which would then start again.
        if (network.isInstallingSnapshot()) {
          return;
        }
        Thread.startVirtualThread(
            () -> node.snapshot(status -> LOG.debug("Snapshot ended with {}", status)));
      }

      @Override
      public void propose(Task task) {
        node.apply(task);
      }

      @Override
      public void stopOnFailure(Throwable cause) {
        CommitLogNode.this.stopOnFailure(cause);
      }
    };
  }

  /** Returns once the directory has this release's format, or when the thread is interrupted. */
  private void raiseFormatWithFeatureLevel(String nodeName) {
    while (!Thread.currentThread().isInterrupted()) {
      try {
        if (stateMachine.getArchive().readFeatureLevel() >= FeatureLevel.SUPPORTED) {
          LogDirectory.raiseFormat(directory, nodeName);
          return;
        }
      } catch (IOException | RuntimeException e) {
        LOG.debug("Cannot raise the format of {} yet: {}", directory, e.getMessage());
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(BACKOFF_SAMPLE_MILLIS));
    }
  }

  private boolean verifySnapshot(long index) {
    try {
      SnapshotFiles.verifySnapshot(directory, index);
      return true;
    } catch (IOException e) {
      // JRaft releases the snapshot if the node stops leading, and a newer one then replaces it.
      if (Files.exists(SnapshotFiles.getPath(directory, index))) {
        stopOnFailure(e);
      }
      return false;
    }
  }

  private void stopAsForeign(Set<String> memberNames) {
    stop(
        new IOException(
            ("%s holds another history of the commit log than %s: it is from another cluster, or"
                    + " from before a restore. Move it away, and start the node again")
                .formatted(directory, String.join(" and ", memberNames))));
  }

  private void stopOnFailure(Throwable cause) {
    SnapshotCopyMonitor monitor = copyMonitor;
    if (monitor != null && monitor.isCopyLowOnSpace()) {
      IOException error = new SnapshotCopyMonitor.NoRoomException();
      error.initCause(cause);
      stop(error);
      return;
    }
    stop(
        new IOException(
            "the commit log's storage in %s failed: %s. %s"
                .formatted(directory, cause.getMessage(), REMEDY),
            cause));
  }

  private void stop(IOException error) {
    if (!closing && failure.complete(error)) {
      LOG.error("Stopping: {}", error.getMessage(), error.getCause());
      Thread.ofPlatform()
          .name("commit-log-stop")
          .start(
              () -> {
                Uninterruptibles.awaitUninterruptibly(constructed);
                close();
              });
    }
  }

  /** A leader transfers leadership to its most current follower. */
  private void stopRaft() {
    node.shutdown();
    // JRaft waits without end for a thread that never started, or that its storage blocks.
    if (isRaftStarted) {
      Uninterruptibles.joinUninterruptibly(
          Thread.ofPlatform().daemon().name("raft-stop").start(this::joinRaft), STOP_TIMEOUT);
    } else {
      storage.closeLog();
    }
  }

  private void joinRaft() {
    try {
      node.join();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public synchronized void close() {
    closing = true;
    while (!closers.isEmpty()) {
      closers.pop().run();
    }
  }
}
