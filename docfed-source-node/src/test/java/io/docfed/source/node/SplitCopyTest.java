package io.docfed.source.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.ChangePart;
import io.docfed.commitlog.LogHead;
import io.docfed.commitlog.ShardChange;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.ShardLineage;
import io.docfed.model.catalog.ShardRange;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Document;
import io.docfed.source.backup.ShardBackup;
import io.docfed.source.client.ShardExport;
import io.docfed.source.testing.Orders;
import io.docfed.source.wire.SubqueryCodec;
import io.docfed.storage.StoredObject;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SplitCopyTest {
  private static final int STRIPE_SIZE = 1 << Source.STRIPE_BITS;

  @TempDir private Path directory;

  @Test
  void childCopiesAtTheHorizonAndReadsEveryLaterSnapshotAsItsParent() throws Exception {
    try (ShardCluster cluster = new ShardCluster(directory, 2)) {
      importStripes(cluster, "expired", 0);
      cluster.amend(30);
      for (int minute = 0; minute < 12; minute++) {
        cluster.clockMillis.addAndGet(60_000);
        cluster.amend(3);
      }
      importStripes(cluster, "recent", 1);
      cluster.amend(10);
      LogHead head = cluster.log.readHead(Deadline.createUnlimited());
      assertThat(head.horizon()).isGreaterThan(30);
      cluster.nodes[0].awaitCommit(head.snapshot().number(), Deadline.createUnlimited());

      for (int bit = 0; bit < 2; bit++) {
        try (SourceNode child = cluster.startChild(bit)) {
          ShardCluster.waitUntil(child::isReady);
          assertThat(child.getStatus().oldestSnapshot()).isEqualTo(head.horizon());
          Shard shard = child.getStorage().getShard();
          for (long snapshot = head.horizon(); snapshot <= head.snapshot().number(); snapshot++) {
            IdList ids = shard.selectIds(findIds(cluster.nodes[0], snapshot));
            assertThat(ids.isEmpty()).isFalse();
            assertThat(findIds(child, snapshot)).containsExactlyElementsOf(ids);
            assertThat(fetchRows(child, ids, snapshot))
                .isEqualTo(fetchRows(cluster.nodes[0], ids, snapshot));
          }
        }
      }
    }
  }

  @Test
  void backupOfTheParentFillsAChildDirectlyOrThroughTheRestoredParent() throws Exception {
    try (ShardCluster cluster = new ShardCluster(directory, 1)) {
      importStripes(cluster, "first", 0);
      StoredObject file = writeBackup(cluster);
      cluster.amend(10);
      cluster.emptyDisk(0);

      ShardBackup.restore(
          file,
          Orders.SCHEMA,
          cluster.splitFederation.getShards().get(1),
          directory.resolve("child-1"));
      try (SourceNode child = cluster.startChild(1)) {
        ShardCluster.waitUntil(child::isReady);
        assertThat(findIds(child, cluster.readSnapshot().number()))
            .containsExactly(DocumentId.of(STRIPE_SIZE), DocumentId.of(3 * STRIPE_SIZE));
      }

      // The restored parent cannot read the snapshot of the horizon, which precedes the backup.
      ShardBackup.restore(file, Orders.SCHEMA, cluster.shard, cluster.getDirectory(0));
      cluster.startNode(0);
      try (SourceNode child = cluster.startChild(0)) {
        ShardCluster.waitUntil(child::isReady);
        long snapshot = cluster.readSnapshot().number();
        assertThat(findIds(child, snapshot))
            .containsExactlyElementsOf(
                child.getStorage().getShard().selectIds(findIds(cluster.nodes[0], snapshot)));
      }
    }
  }

  @Test
  void childWithAnOldDiskReplaysTheDropOfAnIdThatALaterRangeHasTaken() throws Exception {
    try (ShardCluster cluster = new ShardCluster(directory, 1)) {
      Document document = cluster.orders.drawDocument(ShardCluster.ADDED_RANGE_START, 0);
      cluster.importDocuments("large", List.of(document));
      Source source = cluster.shard.source();
      ShardBackup.restore(
          writeBackup(cluster),
          Orders.SCHEMA,
          new Shard(
              0,
              source.withPlacement(ShardRange.splitShard(source.ranges(), 0), 1),
              ShardLineage.getChild(0, 0)),
          directory.resolve("child-0"));
      DocumentChange drop =
          new DocumentChange(document.id(), List.of(new RowChange(0, document.getHeader(), null)));
      cluster.commitParts(
          cluster.log.readHead(Deadline.createUnlimited()),
          drop,
          List.of(ChangePart.encode(new ShardChange(cluster.shard.getName(), drop))),
          AmendmentInfo.Kind.DROP);

      try (SourceNode child = cluster.startChild(0)) {
        ShardCluster.waitUntil(
            () -> child.isReady() || child.getStatus().reason().contains("belongs to shard"));
        assertThat(child.isReady()).as(child.getStatus().reason()).isTrue();
        assertThat(findIds(child, cluster.readSnapshot().number())).isEmpty();
      }
    }
  }

  private StoredObject writeBackup(ShardCluster cluster) throws IOException {
    LogHead head = cluster.log.readHead(Deadline.createUnlimited());
    StoredObject file = StoredObject.ofFile(directory.resolve("backup"));
    try (ShardExport export =
        ShardExport.open(
            cluster.transport.connect(cluster.topology.getNode("shop-0")),
            cluster.shard,
            head.snapshot())) {
      ShardBackup.write(file, cluster.shard, head.position(), export);
    }
    return file;
  }

  /** Imports one document into each of four stripes, above the ids that the cluster amends. */
  private static void importStripes(ShardCluster cluster, String importId, int offset) {
    cluster.importDocuments(
        importId,
        IntStream.rangeClosed(1, 4)
            .mapToObj(stripe -> cluster.orders.drawDocument(stripe * STRIPE_SIZE + offset, 3))
            .toList());
  }

  private static IdList findIds(SourceNode node, long snapshot) {
    return execute(
            node,
            new Subquery.Find(
                Selection.of(), Order.IDENTITY_ASCENDING, Subquery.MAX_IDS, List.of()),
            snapshot)
        .ids();
  }

  private static byte[] fetchRows(SourceNode node, IdList ids, long snapshot) {
    List<RowProjection> projections =
        Orders.SCHEMA.fragments().stream()
            .map(fragment -> RowProjection.of(fragment, fragment.fields()))
            .toList();
    return SubqueryCodec.encodeResult(
        execute(node, new Subquery.Fetch(ids, projections, null, 16 << 20), snapshot));
  }

  private static <R> R execute(SourceNode node, Subquery<R> subquery, long snapshot) {
    return node.getStorage()
        .call(data -> data.versions.execute(subquery, snapshot, Deadline.createUnlimited()));
  }
}
