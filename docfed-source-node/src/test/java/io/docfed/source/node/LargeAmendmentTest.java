package io.docfed.source.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.commitlog.ChangePart;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.LogHead;
import io.docfed.model.Deadline;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.source.client.SourceClient;
import io.docfed.source.testing.Orders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class LargeAmendmentTest {
  private static final DocumentId ID = DocumentId.of(7);
  private static final int ITEM_COUNT = 2000;

  private final AtomicInteger writeCount = new AtomicInteger();
  private ShardCluster cluster;
  private Document document;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new ShardCluster(directory, 1);
    document = cluster.orders.drawDocument(7, ITEM_COUNT);
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void manyUncommittedCreatesExpireAlthoughNothingCommits() throws Exception {
    for (int i = 0; i < 17; i++) {
      var _ = prepare(createChange(true));
    }

    ShardCluster.waitUntil(() -> cluster.getStore(0).getStagedImports().isEmpty());

    prepare(createChange(true)).run();
    cluster.assertServesExpectedData();
  }

  @Test
  void preparedCreateAndDropEachCommitInOneWrite() {
    for (boolean isInsert : List.of(true, false, true)) {
      Snapshot before = cluster.readSnapshot();
      List<Row> expected = readItems(before);
      prepare(createChange(isInsert)).run();

      cluster.assertServesExpectedData();
      assertThat(writeCount).hasValue(1);
      assertThat(readItems(before)).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restartBetweenPrepareAndCommitLosesAndLeaksNothing(boolean isInsert) throws Exception {
    if (!isInsert) {
      cluster.importDocuments("first", List.of(document));
    }
    Snapshot before = cluster.readSnapshot();
    List<Row> expected = readItems(before);
    int journalSize = cluster.getStore(0).getJournalSize();
    Runnable commit = prepare(createChange(isInsert));
    restartNode();
    assertThat(cluster.getStore(0).getStagedImports()).isEmpty();
    assertThat(cluster.getStore(0).getJournalSize()).isEqualTo(journalSize);

    commit.run();
    cluster.assertServesExpectedData();
    restartNode();
    assertThat(readItems(before)).isEqualTo(expected);
  }

  @Test
  void deleteOfMostRowsKeepsTheOthers() {
    cluster.importDocuments("first", List.of(document));
    prepare(
            new DocumentChange(
                ID,
                createChange(false).rows().stream()
                    .filter(row -> row.fragmentIndex() != 0)
                    .skip(1)
                    .toList()))
        .run();

    cluster.assertServesExpectedData();
    assertThat(readItems(cluster.readSnapshot())).hasSize(1);
  }

  @Test
  void uncommittedCreateIsInvisibleAndExpires() throws Exception {
    var _ = prepare(createChange(true));
    assertThat(cluster.getStore(0).getStagedImports()).hasSize(1);
    cluster.assertServesExpectedData();

    while (!cluster.getStore(0).getStagedImports().isEmpty()) {
      cluster.clockMillis.addAndGet(CommitLog.SNAPSHOT_RETENTION.toMillis());
      cluster.amend(1);
      Thread.sleep(100);
    }
    cluster.assertServesExpectedData();
  }

  /** Returns the insert or delete of every row, in random order. */
  private DocumentChange createChange(boolean isInsert) {
    if (isInsert) {
      Row header =
          document.getHeader().with(Schema.VERSION_FIELD, cluster.readSnapshot().number() + 1);
      document = new Document(ID, List.of(List.of(header), document.getRows(Orders.ITEMS)));
    }
    List<RowChange> rows = new ArrayList<>();
    for (Fragment fragment : Orders.SCHEMA.fragments()) {
      for (Row row : document.getRows(fragment)) {
        rows.add(new RowChange(fragment.index(), isInsert ? null : row, isInsert ? row : null));
      }
    }
    Collections.shuffle(rows, cluster.random);
    return new DocumentChange(ID, rows);
  }

  /** Returns the commit, from whose start {@link #writeCount} counts. */
  private Runnable prepare(DocumentChange change) {
    Deadline deadline = Deadline.createUnlimited();
    LogHead head = cluster.log.readHead(deadline);
    List<ChangePart> parts = cluster.uploadChange(head, change);
    deadline.await(
        cluster.sources.prepareUploaded(cluster.shard, ID, parts, head.snapshot(), deadline));
    return () -> {
      writeCount.set(0);
      cluster.getStore(0).writeHook = writeCount::incrementAndGet;
      cluster.commitParts(head, change, parts);
    };
  }

  private List<Row> readItems(Snapshot snapshot) {
    Deadline deadline = Deadline.createUnlimited();
    RowProjection projection = RowProjection.of(Orders.ITEMS, Orders.ITEMS.fields());
    Subquery.Fetch fetch = new Subquery.Fetch(IdList.of(ID), List.of(projection), null, 1 << 20);
    FetchResult result =
        deadline
            .await(
                cluster.sources.send(
                    cluster.shard,
                    fetch,
                    new SourceClient.CallOptions(snapshot, deadline, false, 0)))
            .result();
    return result.getIds().isEmpty() ? List.of() : result.readRows(0, 0, projection);
  }

  private void restartNode() throws Exception {
    cluster.nodes[0].close();
    cluster.startNode(0);
    ShardCluster.waitUntil(cluster.nodes[0]::isReady);
    ShardCluster.waitUntil(() -> cluster.sources.isReachable(cluster.shard));
  }
}
