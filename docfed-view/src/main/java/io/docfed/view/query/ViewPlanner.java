package io.docfed.view.query;

import com.google.common.collect.Maps;
import io.docfed.mediator.fetch.BindJoin;
import io.docfed.mediator.load.ViewImport;
import io.docfed.mediator.read.QueryContext;
import io.docfed.mediator.search.FederatedSearch;
import io.docfed.mediator.search.ViewAccess;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.MaterializedView;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Row;
import io.docfed.planner.rewrite.Condition;
import io.docfed.rpc.Peer;
import io.docfed.source.client.ReplicaGroup;
import io.docfed.view.ViewDirectory;
import io.docfed.view.ViewReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A mediator's access to the materialized views. Thread-safe. */
public final class ViewPlanner implements ViewAccess {
  private static final int MAX_UNCOVERED_SEARCH_COUNT = 64;
  private static final int MAX_UNCOVERED_QUEUE_LENGTH = 256;

  /** An amendment asks the partitions once a view takes longer than this. */
  private static final Duration LOCATION_TIMEOUT = Duration.ofMillis(50);

  private final Federation federation;
  private final ViewDirectory directory;
  private final ShardEvaluator evaluator;
  private final Map<MaterializedView, Long> definitionHashes;

  /** What {@link #predictLocation} reads, best first. Empty if the header is not partitioned. */
  private final List<RowProjection> locationProjections;

  private final ReplicaGroups replicaGroups;
  private final ShardBounds bounds;
  private final FanOutHistory history = new FanOutHistory();
  private final UncoveredAdmission admission =
      new UncoveredAdmission(MAX_UNCOVERED_SEARCH_COUNT, MAX_UNCOVERED_QUEUE_LENGTH);

  /** The reader serves the shards that the directory calls local. */
  public ViewPlanner(Federation federation, ViewReader reader, ViewDirectory directory) {
    this.federation = federation;
    this.directory = directory;
    replicaGroups = new ReplicaGroups(directory);
    bounds = new ShardBounds(this, federation);
    evaluator = new ShardEvaluator(federation, reader);
    definitionHashes = Maps.toMap(federation.getMaterializedViews(), MaterializedView::hashContent);
    Fragment header = federation.getSchema().getHeader();
    List<Field> rootFields = federation.getRootGroup().fields();
    List<Field> partitioningFields =
        rootFields.stream().filter(federation.getPartitioningFields()::contains).toList();
    locationProjections =
        partitioningFields.isEmpty()
            ? List.of()
            : List.of(
                RowProjection.of(header, rootFields), RowProjection.of(header, partitioningFields));
  }

  @Override
  public @Nullable Session open(BindJoin bindJoin, FederatedSearch sources, Snapshot snapshot) {
    return definitionHashes.isEmpty() ? null : new ViewSession(this, bindJoin, sources, snapshot);
  }

  @Override
  public @Nullable Row predictLocation(DocumentId id, Snapshot snapshot) {
    for (RowProjection projection : locationProjections) {
      List<MaterializedView> views = listCopies(List.of(projection), Condition.All.TRUE);
      if (!views.isEmpty()) {
        return fetchHeader(views, projection, id, snapshot);
      }
    }
    return null;
  }

  @Override
  public ViewImport beginImport(String importId, Deadline deadline) {
    return directory.getImportFactory().beginImport(importId, deadline);
  }

  private @Nullable Row fetchHeader(
      List<MaterializedView> views, RowProjection projection, DocumentId id, Snapshot snapshot) {
    QueryContext context = QueryContext.createUnlimited(Deadline.after(LOCATION_TIMEOUT));
    Subquery.Fetch fetch =
        new Subquery.Fetch(IdList.of(id), List.of(projection), null, Integer.MAX_VALUE);
    try {
      return new ViewCopy(new ViewClient(this, snapshot, context, null), views)
          .startFetch(fetch).get().results().stream()
              .filter(result -> !result.getIds().isEmpty())
              .flatMap(result -> result.readRows(0, 0, projection).stream())
              .findFirst()
              .orElse(null);
    } catch (DocfedException _) {
      return null;
    }
  }

  /**
   * Returns the views that hold what the projections read of all documents that satisfy the
   * condition, the best first.
   */
  List<MaterializedView> listCopies(List<RowProjection> projections, Condition condition) {
    List<MaterializedView> views = new ArrayList<>();
    for (MaterializedView view : federation.getMaterializedViews()) {
      if (ConditionTranslator.holdsAllMatches(view, condition) && isServed(view)) {
        views.add(view);
      }
    }
    views.sort(this::compareViews);
    return ViewCopy.selectHolders(views, projections);
  }

  boolean isServed(MaterializedView view) {
    for (ViewDirectory.ViewShard shard : directory.listShards(view.name())) {
      if (shard.isServed()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Orders views from the cheapest to search. A filter makes a view cheaper whatever its size,
   * which is not meaningful while it is being built.
   */
  int compareViews(MaterializedView left, MaterializedView right) {
    if ((left.filter() == null) != (right.filter() == null)) {
      return left.filter() == null ? 1 : -1;
    }
    return Long.compare(countDocuments(left), countDocuments(right));
  }

  private long countDocuments(MaterializedView view) {
    long count = 0;
    for (ViewDirectory.ViewShard shard : directory.listShards(view.name())) {
      count += shard.documentCount();
    }
    return count;
  }

  ViewDirectory getDirectory() {
    return directory;
  }

  ShardEvaluator getEvaluator() {
    return evaluator;
  }

  ShardBounds getBounds() {
    return bounds;
  }

  FanOutHistory getFanOutHistory() {
    return history;
  }

  UncoveredAdmission getAdmission() {
    return admission;
  }

  long getDefinitionHash(MaterializedView view) {
    return Objects.requireNonNull(definitionHashes.get(view));
  }

  ReplicaGroup getReplicaGroup(List<Peer> replicas) {
    return replicaGroups.getGroup(replicas);
  }
}
