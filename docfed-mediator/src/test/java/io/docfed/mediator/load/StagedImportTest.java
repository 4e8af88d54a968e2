package io.docfed.mediator.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.docfed.commitlog.client.InMemoryCommitLogs;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.config.FederationLoader;
import io.docfed.source.client.ShardImport;
import io.docfed.source.client.ShardWriter;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class StagedImportTest {
  @Test
  void renewsTheLeaseOfEachPart() throws InterruptedException {
    Federation federation =
        FederationLoader.parse(
            "{document: orders, identity: {id: BIGINT}, fields: {total: INTEGER}, sources: {shop: {view: 'SELECT * FROM orders'}}}");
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
            Deadline.createUnlimited())) {
      var _ = staged.restartPart(federation.getShards().getFirst());

      assertThat(renewals.await(1, TimeUnit.MINUTES)).isTrue();
    }
  }
}
