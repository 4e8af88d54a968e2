package io.docfed.mediator.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.client.InMemoryCommitLogs;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdRange;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.source.client.ReservationRegistry;
import io.docfed.source.client.ShardImport;
import io.docfed.source.client.ShardWriter;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class StagedImportTest {
  private final Federation federation =
      FederationLoader.parse(
          "{document: orders, identity: {id: BIGINT}, fields: {total: INTEGER}, sources: {shop: {view: 'SELECT * FROM orders'}}}");

  @Test
  void renewsTheLeaseOfItsChunksInTheLog() throws InterruptedException {
    CountDownLatch renewals = new CountDownLatch(1);
    CommitLog log =
        Reflection.newProxy(
            CommitLog.class,
            (_, method, _) -> {
              if (method.getName().equals("renewImportLease")) {
                renewals.countDown();
              }
              return null;
            });
    ShardWriter writer = new StagingShards(federation);

    try (StagedImport staged =
        new StagedImport(
            federation, writer, log, "id", ViewImport.NONE, Deadline.createUnlimited())) {
      staged.addDocument(
          new Document(DocumentId.of(1), List.of(List.of(Row.of(0L, 5L)))),
          new Location("orders.csv", 1));

      assertThat(renewals.await(1, TimeUnit.MINUTES)).isTrue();
    }
  }

  @Test
  void renewsTheLeaseOfEachPart() throws InterruptedException {
    CountDownLatch renewals = new CountDownLatch(2);
    ShardImport part =
        Reflection.newProxy(
            ShardImport.class,
            (_, method, _) -> {
              if (method.getName().equals("renewLease")) {
                renewals.countDown();
              }
              return null;
            });
    ShardWriter writer = Reflection.newProxy(ShardWriter.class, (_, _, _) -> part);

    try (StagedImport staged =
        new StagedImport(
            federation,
            writer,
            InMemoryCommitLogs.create(federation),
            "id",
            ViewImport.NONE,
            Deadline.createUnlimited())) {
      var _ = staged.restartPart(federation.getShards().getFirst());

      assertThat(renewals.await(1, TimeUnit.MINUTES)).isTrue();
    }
  }

  @Test
  void commitsAfterAnInvalidationOnlyIfTheShardAcceptsItsPartAgain() {
    StagingShards shards = new StagingShards(federation);
    Shard shard = federation.getShards().getFirst();
    Deadline deadline = Deadline.createUnlimited();
    IdRange ids = IdRange.closed(DocumentId.of(1), DocumentId.of(1));

    try (StagedImport staged =
        new StagedImport(federation, shards, shards.log, "id", ViewImport.NONE, deadline)) {
      staged.addDocument(
          new Document(DocumentId.of(1), List.of(List.of(Row.of(0L, 5L)))),
          new Location("orders.csv", 1));
      staged.finishShard(shard);
      long fenceNumber = ReservationRegistry.invalidateReservations(shards.log, shard, deadline);
      shards.beforePartFinish =
          () -> {
            throw new DocfedException(ErrorCode.SOURCE_UNREACHABLE, "the part is missing");
          };

      assertThatThrownBy(() -> staged.commit(0, ids, ids::contains))
          .hasMessage("the part is missing");
      assertThat(shards.log.readSnapshot(deadline).number()).isEqualTo(fenceNumber);

      shards.beforePartFinish = () -> {};
      assertThat(staged.commit(0, ids, ids::contains)).isEqualTo(fenceNumber + 1);
    }
  }
}
