package io.docfed.view.node;

import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.MaterializedView;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import io.docfed.model.schema.DataType;
import io.docfed.rpc.Topology;
import io.docfed.view.build.IdDistribution;
import io.docfed.view.build.ViewEnvironment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The id ranges of the view shards. Shard 0 has the newest ids, and the newest shards are the
 * smallest, because they get the most searches and amendments. The commit log's metadata holds one
 * layout for each shard count.
 *
 * @param boundaries the first id of each shard but the last, so they descend
 */
public record ViewLayout(List<DocumentId> boundaries) {
  public static final ViewLayout SINGLE_SHARD = new ViewLayout(List.of());

  private static final String KEY_PREFIX = "view-layout/";

  /** Shard i has min(i + 1, 3) shares of the documents. */
  private static final int MAX_SHARES = 3;

  /** A new layout moves data, so it must lower the imbalance by this factor. */
  private static final double MIN_IMPROVEMENT = 2;

  public int getShardCount() {
    return boundaries.size() + 1;
  }

  public IdRange getRange(int shardIndex) {
    return new IdRange(
        shardIndex < boundaries.size() ? boundaries.get(shardIndex) : null,
        shardIndex > 0 ? boundaries.get(shardIndex - 1) : null);
  }

  /** Returns the stored layout, or null. */
  static @Nullable ViewLayout findStored(Map<String, byte[]> metadata, int shardCount) {
    byte[] bytes = metadata.get(KEY_PREFIX + shardCount);
    return shardCount == 1 ? SINGLE_SHARD : bytes == null ? null : read(new ByteReader(bytes));
  }

  /** Stores a layout for the distribution, unless the stored one is nearly as balanced. */
  static void rebalance(
      ViewEnvironment environment, IdDistribution distribution, int shardCount, Deadline deadline) {
    ViewLayout proposed =
        compute(distribution, shardCount, environment.federation().getSchema().identityType());
    if (proposed.improves(environment.log().readMetadata(deadline), distribution)) {
      environment
          .log()
          .updateMetadata(
              metadata ->
                  proposed.improves(metadata, distribution)
                      ? Map.of(KEY_PREFIX + shardCount, Optional.of(Codecs.encode(proposed::write)))
                      : Map.of(),
              deadline);
    }
  }

  /** Without documents, shard 0 gets all ids. */
  static ViewLayout compute(IdDistribution distribution, int shardCount, DataType identityType) {
    List<DocumentId> boundaries = new ArrayList<>();
    double olderFraction = 1;
    for (int index = 0; index < shardCount - 1; index++) {
      olderFraction -= getShare(index, shardCount);
      boundaries.add(
          Objects.requireNonNullElse(
              distribution.findQuantile(olderFraction), IdRange.empty(identityType).start()));
    }
    return new ViewLayout(List.copyOf(boundaries));
  }

  private boolean improves(Map<String, byte[]> metadata, IdDistribution distribution) {
    ViewLayout stored = findStored(metadata, getShardCount());
    return stored == null
        || stored.computeImbalance(distribution) > MIN_IMPROVEMENT * computeImbalance(distribution);
  }

  /** Returns the largest ratio of a shard's documents to its share. */
  private double computeImbalance(IdDistribution distribution) {
    return IntStream.range(0, getShardCount())
        .mapToDouble(
            index ->
                distribution.estimateFraction(getRange(index)) / getShare(index, getShardCount()))
        .max()
        .orElseThrow();
  }

  private static double getShare(int shardIndex, int shardCount) {
    return (double) Math.min(shardIndex + 1, MAX_SHARES)
        / IntStream.rangeClosed(1, shardCount).map(number -> Math.min(number, MAX_SHARES)).sum();
  }

  void write(ByteWriter output) {
    Codecs.writeList(output, boundaries, DocumentId::write);
  }

  static ViewLayout read(ByteReader input) {
    return new ViewLayout(Codecs.readList(input, DocumentId::read));
  }

  /** Returns the number of view shards in the cluster, which may be 0. */
  public static int countShards(Topology topology) {
    return topology.getNodes(Topology.Role.VIEW).stream()
        .mapToInt(node -> node.shardIndex() + 1)
        .max()
        .orElse(0);
  }

  /** Returns the views that the nodes of a role store. */
  public static List<MaterializedView> listViews(
      Federation federation, Topology topology, Topology.Role role) {
    boolean hasViewNodes = countShards(topology) > 0;
    return federation.getMaterializedViews().stream()
        .filter(
            view ->
                role
                    == (hasViewNodes && view.placement() != MaterializedView.Placement.MEDIATORS
                        ? Topology.Role.VIEW
                        : Topology.Role.MEDIATOR))
        .toList();
  }
}
