package io.docfed.source.node.baseline;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.HashCode;
import com.google.common.reflect.Reflection;
import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.AmendmentInfo.Kind;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.CommitPage;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.ShardChange;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Shard;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdRange;
import io.docfed.source.testing.Orders;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The log has only the id bounds of an earlier release's file import. */
class ReimportedIdsTest {
  private static final Shard SHARD = new Shard(0, Orders.createSource(1), 0);
  private static final DocumentId ID = DocumentId.of(5);
  private static final Commit.Import IMPORT =
      new Commit.Import(
          LogPosition.createUnverified(3),
          Instant.EPOCH,
          "file",
          Map.of(SHARD.getName(), new byte[0]),
          IdRange.closed(DocumentId.of(1), DocumentId.of(9)));

  private final Commit.Amendment itemDelete = createDelete(1, Kind.UPDATE, SHARD.getName());

  @Test
  void excludesAnExistingDocument() {
    assertThat(collectIds(List.of(itemDelete)).precedesReuse(itemDelete)).isFalse();
  }

  @Test
  void includesADocumentThatWasDroppedAtAnotherShard() {
    Commit.Amendment drop = createDelete(2, Kind.DROP, "headers");
    assertThat(collectIds(List.of(drop, itemDelete)).precedesReuse(itemDelete)).isTrue();
  }

  @Test
  void excludesADocumentThatWasDroppedAfterTheImport() {
    Commit.Amendment drop = createDelete(4, Kind.DROP, "headers");
    assertThat(collectIds(List.of(drop, itemDelete)).precedesReuse(itemDelete)).isFalse();
  }

  /** The shard has itemDelete and IMPORT. history is that of all shards, the latest first. */
  private ReimportedIds collectIds(List<Commit.Amendment> history) {
    LogPosition head = LogPosition.createUnverified(4);
    CommitLog log =
        Reflection.newProxy(
            CommitLog.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "readCommits" ->
                      new CommitPage(
                          List.of(
                              new Commit.Transaction(
                                  itemDelete.position(), Instant.EPOCH, List.of(itemDelete)),
                              IMPORT),
                          head,
                          0,
                          head.number());
                  case "readHistory" ->
                      history.stream()
                          .filter(amendment -> amendment.getNumber() < (long) arguments[1])
                          .limit((int) arguments[2])
                          .toList();
                  default -> throw new UnsupportedOperationException(method.getName());
                });
    return ReimportedIds.collect(
        Orders.SCHEMA, SHARD, log, head.number(), Deadline.createUnlimited());
  }

  private static Commit.Amendment createDelete(long number, Kind kind, String shardName) {
    RowChange row =
        new RowChange(Orders.ITEMS.index(), new Orders(new Random(1)).drawItem(1), null);
    return new Commit.Amendment(
        LogPosition.createUnverified(number),
        Instant.EPOCH,
        ID,
        new AmendmentInfo("amendment-" + number, HashCode.fromLong(number), kind, "admin", null),
        List.of(new ShardChange(shardName, new DocumentChange(ID, List.of(row)))),
        0,
        0);
  }
}
