package io.docfed.source.node;

import static io.docfed.source.node.ShardCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.docfed.model.Deadline;
import io.docfed.model.id.DocumentId;
import io.docfed.rpc.Peer;
import io.docfed.source.node.storage.ShardStorage;
import io.docfed.source.node.transfer.ReplicaCopier;
import io.docfed.source.testing.MemoryStore;
import io.docfed.source.testing.MemoryStoreProvider;
import io.docfed.source.testing.Orders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Copies of files to a replica whose disk has little free space. */
@Timeout(300)
class ReplicaCopierTest {
  @TempDir Path directory;
  private ShardCluster cluster;

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void outdatedStoreIsDeletedOnceAMajorityOfReplicasIsCurrent() throws Exception {
    startWithOutdatedReplica(3);
    cluster.nodes[2].close();
    assertCopyIsRefused();

    cluster.startNode(2);
    waitUntil(() -> catchThrowable(() -> copyFiles(1)) == null);

    assertThat(cluster.getDirectory(0).resolve("store.previous")).doesNotExist();
    assertThat(cluster.getStore(0).findDocument(DocumentId.of(1000))).isNotNull();
    cluster.startNode(0);
    waitUntil(cluster.nodes[0]::isReady);
  }

  @Test
  void oneOfTwoReplicasKeepsItsStoreUntilTheCopyFits() throws Exception {
    startWithOutdatedReplica(2);
    assertCopyIsRefused();

    copyFiles(1 << 20);

    assertThat(cluster.getDirectory(0).resolve("store.previous")).exists();
  }

  @Test
  void outdatedStoreIsKeptIfTheCopyFits() throws Exception {
    startWithOutdatedReplica(3);

    copyFiles(1 << 30);

    assertThat(cluster.getDirectory(0).resolve("store.previous")).exists();
  }

  @Test
  void copyEndsOnceAnotherProcessHasTakenItsSpace() throws Exception {
    startWithOutdatedReplica(2);
    AtomicLong freeBytes = new AtomicLong(1 << 30);

    assertThatThrownBy(() -> copyFiles(() -> freeBytes.getAndSet(1)))
        .hasMessageContaining("disk has 1 MiB free");
    assertThat(cluster.getStore(0).getPosition()).isZero();

    copyFiles(1 << 30);
    assertThat(cluster.getStore(0).findDocument(DocumentId.of(1000))).isNotNull();
  }

  private void startWithOutdatedReplica(int replicaCount) throws Exception {
    cluster = new ShardCluster(directory, replicaCount);
    cluster.importDocuments("first", List.of(cluster.orders.drawDocument(1000, 1)));
    for (SourceNode node : cluster.nodes) {
      waitUntil(() -> node.getStatus().appliedCommit() > 0 && node.isReady());
    }
    cluster.nodes[0].close();
    MemoryStoreProvider.setStore(cluster.getDirectory(0).resolve("store"), new MemoryStore());
  }

  private void assertCopyIsRefused() {
    assertThatThrownBy(() -> copyFiles(1)).hasMessageContaining("disk has 1 MiB free");
    assertThat(cluster.getStore(0).getPosition()).isZero();
  }

  private void copyFiles(long freeBytes) throws IOException, InterruptedException {
    copyFiles(() -> freeBytes);
  }

  /** Copies node 1 into the directory of node 0. */
  private void copyFiles(LongSupplier freeBytesSupplier) throws IOException, InterruptedException {
    List<Peer> replicas =
        IntStream.range(1, cluster.nodes.length)
            .mapToObj(index -> cluster.transport.connect(cluster.topology.getNode("shop-" + index)))
            .toList();
    try (ShardStorage storage =
        new ShardStorage(Orders.SCHEMA, cluster.shard, cluster.getDirectory(0))) {
      new ReplicaCopier(
              cluster.shard,
              cluster.log,
              storage,
              replicas,
              Deadline.createUnlimited(),
              freeBytesSupplier)
          .copyFiles(replicas.getFirst(), 0, () -> {});
    }
  }
}
