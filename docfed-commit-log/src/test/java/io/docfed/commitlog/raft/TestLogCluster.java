package io.docfed.commitlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.TestAmendments;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.commitlog.client.CommitWitness;
import io.docfed.commitlog.client.LogMembers;
import io.docfed.model.Deadline;
import io.docfed.rpc.Credentials;
import io.docfed.rpc.DefinitionBinding;
import io.docfed.rpc.Peer;
import io.docfed.rpc.Routes;
import io.docfed.rpc.RpcServer;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import io.docfed.storage.StoredObject;
import io.docfed.testing.TestPorts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Log nodes in this process, on real sockets and directories. The first three are the members. */
final class TestLogCluster implements AutoCloseable {
  static final Credentials CREDENTIALS = Credentials.ofSecret("the-secret-of-this-test");
  static final int MEMBER_COUNT = 3;
  private static final int MEMBER_CAPACITY = 6;

  final Topology topology;
  private final Path root;
  private long snapshotIntervalBytes;
  private final CommitLogNode[] nodes = new CommitLogNode[MEMBER_CAPACITY];
  private final Topology allNodes = createTopology(MEMBER_CAPACITY);
  private final Transport transport = new Transport(CREDENTIALS, 1);

  TestLogCluster(Path root, long snapshotIntervalBytes) {
    this.root = root;
    this.snapshotIntervalBytes = snapshotIntervalBytes;
    topology = selectNodes(0, 1, 2);
  }

  Topology selectNodes(int... indexes) {
    return new Topology(IntStream.of(indexes).mapToObj(allNodes.nodes()::get).toList());
  }

  static Topology createTopology(int nodeCount) {
    List<Topology.Node> members = new ArrayList<>();
    for (int index = 0; index < nodeCount; index++) {
      members.add(
          new Topology.Node(
              "log-" + index,
              Topology.Role.COMMIT_LOG,
              null,
              0,
              "127.0.0.1",
              TestPorts.allocatePort()));
    }
    return new Topology(members);
  }

  Path getDirectory(int index) {
    return root.resolve("log-" + index);
  }

  CommitLogNode getNode(int index) {
    return nodes[index];
  }

  CommitLog connect() {
    return CommitLogs.connect(TestAmendments.FEDERATION, topology, transport);
  }

  CommitLog connectAtVersion(long definitionVersion) {
    return CommitLogs.connect(
        TestAmendments.FEDERATION,
        topology,
        transport.bindTo(DefinitionBinding.of(definitionVersion)));
  }

  /** Returns a client that reports the commits that it sees. */
  CommitLog connectWithWitness(CommitWitness witness) {
    return CommitLogs.connect(
        TestAmendments.FEDERATION,
        topology,
        transport.bindTo(
            new DefinitionBinding(
                DefinitionBinding.UNBOUND_VERSION, 0, () -> {}, witness::recordCommit)));
  }

  RpcServer listenAsWitness(Topology.Node node, CommitWitness witness) throws IOException {
    Routes routes = new Routes();
    witness.addRoute(routes);
    return transport.listen(node, routes);
  }

  LogMembers connectToMembers() {
    return LogMembers.connect(topology, transport);
  }

  void writeBackup(Path file) throws IOException {
    CommitLogBackup.write(
        TestAmendments.FEDERATION, topology, transport, StoredObject.ofFile(file), () -> {});
  }

  Peer connectTo(int index) {
    return transport.connect(topology.getNode("log-" + index));
  }

  void startNode(int index) throws IOException {
    startNode(index, new RecoveryGate());
  }

  void startNode(int index, RecoveryGate gate) throws IOException {
    startNode(index, gate, topology);
  }

  /** Starts a node with its own cluster file. */
  void startNode(int index, Topology clusterFile) throws IOException {
    startNode(index, new RecoveryGate(), clusterFile);
  }

  private void startNode(int index, RecoveryGate gate, Topology clusterFile) throws IOException {
    nodes[index] =
        new CommitLogNode(
            clusterFile,
            "log-" + index,
            CREDENTIALS,
            getDirectory(index),
            gate,
            null,
            snapshotIntervalBytes);
  }

  void startAll() throws IOException {
    for (int i = 0; i < MEMBER_COUNT; i++) {
      startNode(i);
    }
    waitUntil(() -> Arrays.stream(nodes).limit(MEMBER_COUNT).allMatch(CommitLogNode::isReady));
  }

  /** Restarts the members, which then neither save a snapshot nor have one in progress. */
  void restartWithSnapshotsDisabled() throws IOException {
    stopAll();
    snapshotIntervalBytes = Long.MAX_VALUE;
    startAll();
  }

  void stopNode(int index) {
    nodes[index].close();
  }

  void stopAll() {
    Arrays.stream(nodes).filter(Objects::nonNull).forEach(CommitLogNode::close);
  }

  void eraseNode(int index) throws IOException {
    MoreFiles.deleteRecursively(getDirectory(index), RecursiveDeleteOption.ALLOW_INSECURE);
  }

  int waitForLeader() {
    IntFunction<Boolean> isLeader =
        index -> nodes[index] != null && nodes[index].getStatus().leader();
    AtomicInteger leader = new AtomicInteger();
    waitUntil(
        () -> {
          leader.set(
              IntStream.range(0, MEMBER_CAPACITY).filter(isLeader::apply).findAny().orElse(-1));
          return leader.get() >= 0;
        });
    return leader.get();
  }

  static void waitUntil(BooleanSupplier condition) {
    Deadline deadline = Deadline.after(Duration.ofSeconds(90));
    while (!condition.getAsBoolean()) {
      assertThat(deadline.isExpired()).as("the condition never held").isFalse();
      LockSupport.parkNanos(10_000_000);
    }
  }

  @Override
  public void close() {
    transport.close();
    stopAll();
  }
}
