package io.docfed.model.config;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.ShardLineage;
import io.docfed.model.catalog.ShardRange;
import io.docfed.model.id.DocumentId;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardLineageTest {
  private static final String FEDERATION =
      """
    document: orders
    identity: {id: %s}
    fields: {total: INTEGER}
    sources:
      shop: {view: "SELECT * FROM orders", shards: %s}
    """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"BIGINT|1", "BIGINT|[{shards: 3}, {from: 500000, shards: 2}]", "VARCHAR|3"})
  void everyIdHasOneShardAndStaysInItsLineageThroughRandomSplits(
      String identityType, String shards) {
    Random random = new Random(1);
    Federation federation = FederationLoader.parse(FEDERATION.formatted(identityType, shards));
    List<DocumentId> ids =
        random
            .longs(5000, -100_000, 1_000_000)
            .mapToObj(
                id -> identityType.equals("BIGINT") ? DocumentId.of(id) : DocumentId.of("id" + id))
            .toList();
    for (int round = 0; round < 8; round++) {
      Federation before = federation;
      Shard parent = before.getShards().get(random.nextInt(before.getShards().size()));
      federation =
          FederationLoader.applyPlacement(
              before,
              source ->
                  source.withPlacement(ShardRange.splitShard(source.ranges(), parent.number()), 1));
      Multiset<Shard> children = HashMultiset.create();
      for (DocumentId id : ids) {
        Shard earlier = before.getShard(parent.source(), id);
        Shard shard = federation.getShard(federation.getSources().getFirst(), id);
        assertThat(federation.getShards().stream().filter(other -> other.covers(id)))
            .containsExactly(shard);
        assertThat(shard.listLineage())
            .allMatch(
                ancestor ->
                    ancestor.covers(id)
                        && ShardLineage.inherits(shard.getName(), ancestor.getName()));
        boolean isSplit = earlier.equals(parent);
        assertThat(shard.listLineage().get(isSplit ? 1 : 0).getName()).isEqualTo(earlier.getName());
        if (isSplit) {
          children.add(shard);
        }
      }
      assertThat(children.entrySet())
          .hasSize(2)
          .allMatch(child -> child.getCount() > children.size() / 4);
      assertThat(federation.getShards())
          .hasSize(federation.getSources().getFirst().getShardCount());
    }
  }

  /** Logs and backups store the names. */
  @Test
  void namesAndNumbersAreFixed() {
    int number = ShardLineage.getChild(ShardLineage.getChild(3, 1), 0);
    assertThat(number).isEqualTo(50_003);
    assertThat(ShardLineage.formatName("shop", ShardRange.createSingle(4), number))
        .isEqualTo("shop.s3.h1.h0");
    assertThat(ShardLineage.inherits("shop.s3.h1", "shop")).isFalse();
    assertThat(ShardLineage.findParentName("h0")).isNull();
  }
}
