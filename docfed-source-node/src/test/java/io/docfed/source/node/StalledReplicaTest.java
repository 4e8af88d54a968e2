package io.docfed.source.node;

import static io.docfed.source.node.ShardCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.docfed.commitlog.LogHead;
import io.docfed.model.Deadline;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Replicas that answer pings, but whose writes do not end. */
@Timeout(120)
class StalledReplicaTest {
  private static final Subquery.Count COUNT = new Subquery.Count(Selection.of());

  private final CountDownLatch resumed = new CountDownLatch(1);
  @TempDir Path directory;
  private ShardCluster cluster;

  @AfterEach
  void stopCluster() throws Exception {
    resumed.countDown();
    cluster.close();
  }

  @Test
  void replicaThatCannotApplyIsBypassedAndReportedUntilItResumes() throws Exception {
    cluster = new ShardCluster(directory, 2);
    for (int index = 0; index < 2; index++) {
      CountDownLatch release = new CountDownLatch(1);
      SourceNode node = cluster.nodes[index];
      cluster.getStore(index).writeHook = () -> Uninterruptibles.awaitUninterruptibly(release);
      try {
        cluster.amend(1);
        // Bulk calls are not hedged, and prefer one of the two replicas.
        for (int i = 0; i < 4; i++) {
          var _ = cluster.send(COUNT, Deadline.createUnlimited(), true).get();
        }
        waitUntil(() -> node.getStatus().reason().contains("behind another replica"));
        assertThat(node.isReady()).isFalse();
      } finally {
        release.countDown();
      }
      waitUntil(node::isReady);
    }
    cluster.assertServesExpectedData();
  }

  @Test
  void importCommitsWithoutTheStalledOneOfThreeReplicas() throws Exception {
    cluster = new ShardCluster(directory, 3);
    stallStore(2);
    cluster.importDocuments("import", List.of(cluster.orders.drawDocument(1, 4)));

    resumed.countDown();
    waitUntil(
        () -> cluster.nodes[2].isReady() && cluster.nodes[2].getStatus().appliedCommit() == 1);
    cluster.nodes[0].close();
    cluster.nodes[1].close();
    cluster.assertServesExpectedData();
  }

  @Test
  void onlyReplicaWithAStalledDiskRefusesAnImportAndReturns() throws Exception {
    cluster = new ShardCluster(directory, 1);
    Path probe = stallDisk();
    assertThatThrownBy(
            () -> cluster.importDocuments("refused", List.of(cluster.orders.drawDocument(1, 4))))
        .hasMessageContaining("its disk has not completed a write");
    assertThat(cluster.nodes[0].isReady()).isFalse();

    resumeDisk(probe);
    cluster.importDocuments("retried", List.of(cluster.orders.drawDocument(1, 4)));
    cluster.assertServesExpectedData();
  }

  @Test
  void onlyReplicaWithAStalledDiskFailsPreparesBeforeTheirDeadline() throws Exception {
    cluster = new ShardCluster(directory, 1);
    Deadline deadline = Deadline.createUnlimited();
    LogHead head = cluster.log.readHead(deadline);
    DocumentChange change = cluster.orders.drawChange(DocumentId.of(1), null);
    Supplier<List<CompletableFuture<Void>>> prepares =
        () ->
            List.of(
                cluster.sources.prepare(cluster.shard, List.of(change), head.snapshot(), deadline),
                cluster.sources.prepareUploaded(
                    cluster.shard,
                    change.id(),
                    cluster.uploadChange(head, change),
                    head.snapshot(),
                    deadline));
    Path probe = stallDisk();

    // The first prepares begin before the stall is detected.
    for (int i = 0; i < 2; i++) {
      for (CompletableFuture<Void> prepare : prepares.get()) {
        assertThatThrownBy(prepare::get).hasMessageContaining("its disk has not completed a write");
      }
    }

    resumeDisk(probe);
    cluster.amend(5);
    cluster.assertServesExpectedData();
  }

  /** Stalls the only replica, and returns its probe file. */
  private Path stallDisk() throws Exception {
    // Opening a pipe for writing blocks until it has a reader.
    Path probe = cluster.getDirectory(0).resolve("disk-probe");
    Files.deleteIfExists(probe);
    assertThat(new ProcessBuilder("mkfifo", probe.toString()).start().waitFor()).isZero();
    stallStore(0);
    return probe;
  }

  private void resumeDisk(Path probe) throws Exception {
    resumed.countDown();
    var _ = Files.readAllBytes(Files.move(probe, directory.resolve("pipe")));
    waitUntil(cluster.nodes[0]::isReady);
  }

  private void stallStore(int index) {
    cluster.getStore(index).writeHook = () -> Uninterruptibles.awaitUninterruptibly(resumed);
  }
}
