package io.docfed.source.node.definition;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.CommitPage;
import io.docfed.commitlog.DefinitionPrecondition;
import io.docfed.commitlog.LogHead;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.definition.NodeDefinition;
import io.docfed.definition.change.Vote;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.Snapshot;
import io.docfed.model.config.ConfigException;
import io.docfed.model.schema.Schema;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import io.docfed.source.capture.CaptureProvider;
import io.docfed.source.client.SourceNodeStatus;
import io.docfed.source.client.StatusReason;
import io.docfed.source.mapping.FieldMapping;
import io.docfed.source.mapping.FragmentMapping;
import io.docfed.source.node.SourceNode;
import io.docfed.source.node.apply.ShardCommits;
import io.docfed.source.node.baseline.Adoption;
import io.docfed.source.node.baseline.AdoptionCommits;
import io.docfed.source.node.baseline.MappingChange;
import io.docfed.source.node.baseline.PartitionCheck;
import io.docfed.source.node.storage.ShardData;
import io.docfed.source.node.storage.ShardStorage;
import io.docfed.source.store.StoreProvider;
import io.docfed.source.wire.SourceDefinition;
import io.docfed.source.wire.SourceViews;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A source node's validation of one proposal. It only reads the database, and remembers what has
 * passed, so that a repeated vote checks just the commits in between. Thread-safe.
 */
final class ShardValidation implements AutoCloseable {
  /** Amendments that keep passing a comparison of two mappings would repeat it without end. */
  private static final int MAX_COMPARISON_COUNT = 5;

  private final NodeDefinition active;
  private final NodeDefinition proposed;
  private final Shard shard;
  private final Schema schema;
  private final Path directory;
  private final Transport transport;
  private final CommitLog log;
  private final StoreProvider provider;

  /** The source in the active definition, or null if it is added. */
  private final @Nullable Source before;

  private boolean isDatabaseChecked;
  private int comparisonCount;
  private @Nullable Snapshot comparedSnapshot;

  /** No document up to this position has one of the database's ids. */
  private @Nullable LogPosition checkedPosition;

  /** Takes ownership of the transport, which is bound to the active version. */
  ShardValidation(
      NodeDefinition active,
      NodeDefinition proposed,
      String nodeName,
      Path directory,
      Transport transport) {
    this.active = active;
    this.proposed = proposed;
    this.directory = directory;
    this.transport = transport;
    shard = SourceNode.getShard(proposed.federation(), proposed.topology().getNode(nodeName));
    schema = proposed.federation().getSchema();
    before = active.federation().findSource(shard.source().name());
    provider = StoreProvider.forSource(shard.source());
    log = CommitLogs.connectAsFollower(proposed.federation(), proposed.topology(), transport);
  }

  NodeDefinition getProposed() {
    return proposed;
  }

  /** Throws unless the store can open under the proposal, with ids that no other partition has. */
  synchronized void checkDatabase(Deadline deadline) {
    if (isDatabaseChecked || (before != null && before.hasSameDefinition(shard.source()))) {
      return;
    }
    boolean adoptsValues =
        before != null
            && StoredMapping.hasManagedDatabase(shard)
            && (before.readOnly()
                || AdoptionCommits.showsFurtherValues(
                    getActiveDefinition(), getProposedDefinition()));
    var _ =
        shard.source().isLive()
            ? CaptureProvider.forSource(schema, shard.source()).checkPrerequisites(false)
            : provider.checkSource(schema, shard, adoptsValues);
    checkReplacedDatabase(deadline);
    checkUnmappedColumns();
    if (addsIds()) {
      try (ShardStorage storage = openReadOnly()) {
        if (storage != null) {
          PartitionCheck check = createCheck(storage);
          // An added partition answers only after this check of its own.
          check.retainPartitions(
              other -> active.federation().findSource(other.source().name()) != null);
          checkIds(check, log.readSnapshot(deadline), deadline);
        }
      }
    }
    isDatabaseChecked = true;
  }

  /** Refuses another database for a managed shard, unless the log can bring it up to date. */
  private void checkReplacedDatabase(Deadline deadline) {
    Map<String, Object> options = shard.source().store().options();
    if (before == null
        || before.readOnly()
        || !StoredMapping.hasManagedDatabase(shard)
        || Stream.of("url", "database")
            .allMatch(key -> Objects.equals(before.store().options().get(key), options.get(key)))) {
      return;
    }
    if (StoredMapping.isAdopted(schema, shard)
        ? !log.containsPosition(ShardData.readLogPosition(provider, schema, shard), deadline)
        : !(provider.isDatabaseEmpty(schema, shard) && holdsAllRowsInLog(deadline))) {
      throw new ConfigException(
          "the new database of shard %s is no copy of its present one, and the commit log cannot fill it; first restore a dump with docfed's side tables into it"
              .formatted(shard));
    }
  }

  /**
   * Refuses to drop the field of a column without which no insert, new or replayed, can be written.
   */
  private void checkUnmappedColumns() {
    if (before == null || before.readOnly() || !StoredMapping.hasManagedDatabase(shard)) {
      return;
    }
    Map<Integer, List<String>> requiredByFragment = provider.listRequiredColumns(schema, shard);
    for (FragmentMapping fragment :
        MappingChange.readFragments(SourceDefinition.of(active.federation().getSchema(), before))) {
      List<String> required =
          requiredByFragment.getOrDefault(fragment.getFragment().index(), List.of());
      for (FieldMapping field : fragment.fields()) {
        if (!field.isConstant()
            && required.contains(field.getName())
            && schema
                    .getFragment(fragment.getFragment().index())
                    .findField(field.getField().index())
                == null) {
          throw new ConfigException(
              "source %s would no longer write the required column %s.%s, so that table would refuse new rows; first give the column a default, or drop its NOT NULL"
                  .formatted(shard.source(), fragment.name(), field.getName()));
        }
      }
    }
  }

  private boolean holdsAllRowsInLog(Deadline deadline) {
    long lastCommit = log.readSnapshot(deadline).getLastCommit(shard);
    return Adoption.beganEmpty(shard, log, deadline)
        && Iterables.all(
            new ShardCommits(log, shard, LogPosition.START, lastCommit, deadline),
            commit ->
                switch (commit) {
                  case Commit.Baseline _ -> false;
                  case Commit.Import imported ->
                      imported.manifestsByShard().getOrDefault(shard.getName(), new byte[0]).length
                          > 0;
                  default -> true;
                });
  }

  /**
   * Returns the vote after {@link #checkDatabase}.
   *
   * @param node the running one, or null if its store does not open
   */
  synchronized Vote vote(@Nullable SourceNode node, Deadline deadline) {
    Snapshot snapshot = log.readSnapshot(deadline);
    boolean isCurrent = node != null && node.isReady();
    if (isCurrent) {
      requireNonNull(node).awaitCommit(snapshot.getLastCommit(shard), deadline);
    } else if (changesReplicas()) {
      return describeUnready(node);
    }

    DefinitionPrecondition precondition = DefinitionPrecondition.NONE;
    if (changesReplicas() && before != null) {
      // An import that only the previous replicas hold must not follow.
      precondition = DefinitionPrecondition.forImports(snapshot.number());
    }
    if (addsIds()) {
      precondition = precondition.and(DefinitionPrecondition.forIds(recheckIds(node, deadline)));
    }
    return new Vote.Accepted(precondition.and(compareMappings(snapshot, deadline)));
  }

  private static Vote describeUnready(@Nullable SourceNode node) {
    if (node == null) {
      return new Vote.Deferred("it is opening its store");
    }
    SourceNodeStatus status = node.getStatus();
    return switch (status.reasonCode()) {
      case ID_CONFLICT, ROWS_DIFFER, DEFINITION_REFUSED, STORE_FAILED ->
          new Vote.Refused(status.reason());
      case STORE_UNAVAILABLE, ROWS_MISSING, LOG_DIVERGED, ID_CHECK_PENDING, AWAITING_REPLICA ->
          new Vote.Unreachable(status.reason());
      default -> new Vote.Deferred(status.reason());
    };
  }

  private boolean changesReplicas() {
    return !listReplicaNames(active).equals(listReplicaNames(proposed));
  }

  /** Omits a learner, which only its own topology has. */
  private Set<String> listReplicaNames(NodeDefinition definition) {
    return new Topology(definition.definition().nodes())
        .getReplicas(shard.source().name(), shard.number()).stream()
            .map(Topology.Node::name)
            .collect(Collectors.toSet());
  }

  /** A read-only source that is widened fails only the subqueries that return a shared id. */
  private boolean addsIds() {
    if (!shard.source().store().getProperties().hasExternalDatabase()) {
      return false;
    }
    if (before == null) {
      return true;
    }
    SourceViews views = SourceViews.of(getActiveDefinition().source());
    return !shard.source().readOnly()
        && (before.readOnly() || !views.coversRows(shard.source().views().getFirst()));
  }

  /** Returns the snapshot up to which no other partition has one of the database's ids. */
  private long recheckIds(@Nullable SourceNode node, Deadline deadline) {
    if (before == null) {
      return recheckIds(createCheck(requireNonNull(node).getStorage()), deadline);
    }
    try (ShardStorage storage = openReadOnly()) {
      return storage == null ? Long.MAX_VALUE : recheckIds(createCheck(storage), deadline);
    }
  }

  private long recheckIds(PartitionCheck check, Deadline deadline) {
    if (!check.isNeeded()) {
      return Long.MAX_VALUE;
    }
    while (true) {
      LogHead head = log.readHead(deadline);
      LogPosition position = checkedPosition;
      if (position == null) {
        checkIds(check, head.snapshot(), deadline);
        checkedPosition = head.position();
        continue;
      }
      if (position.number() >= head.snapshot().number()) {
        return position.number();
      }

      CommitPage page = log.readCommits(null, position, deadline);
      checkedPosition =
          page.commits().stream()
                  .anyMatch(commit -> mayCollide(commit, check, head.snapshot(), deadline))
              ? null
              : page.position();
      if (checkedPosition != null && page.position().number() >= page.headNumber()) {
        return page.position().number();
      }
    }
  }

  private static boolean mayCollide(
      Commit commit, PartitionCheck check, Snapshot snapshot, Deadline deadline) {
    return commit.changesUnlistedIds(_ -> true)
        || commit.amendments().stream()
            .anyMatch(
                amendment ->
                    amendment.info().kind() == AmendmentInfo.Kind.CREATE
                        && check.collidesWith(amendment.documentId(), snapshot, deadline));
  }

  private static void checkIds(PartitionCheck check, Snapshot snapshot, Deadline deadline) {
    check.restartPass();
    StatusReason problem = check.isNeeded() ? check.findMisplacedId(snapshot, deadline) : null;
    if (problem != null) {
      throw new ConfigException(
          problem.message() + ". `docfed config check --values` lists all such conflicts");
    }
  }

  private PartitionCheck createCheck(ShardStorage storage) {
    return new PartitionCheck(
        proposed.federation(), shard, proposed.topology(), transport, storage);
  }

  /** Returns the database under the proposal, without guarding it. Returns null if it is empty. */
  private @Nullable ShardStorage openReadOnly() {
    if (!shard.source().readOnly() && provider.isDatabaseEmpty(schema, shard)) {
      return null;
    }
    return ShardStorage.openReadOnly(schema, shard, directory);
  }

  /** Two columns that are equal now stay so only until the next amendment of the mapped one. */
  private DefinitionPrecondition compareMappings(Snapshot snapshot, Deadline deadline) {
    MappingChange change =
        before == null || !MappingChange.exists(getActiveDefinition(), getProposedDefinition())
            ? null
            : new MappingCheck(schema, shard, directory, log, this::getActiveDefinition)
                .findChange(deadline);
    if (change == null) {
      return DefinitionPrecondition.NONE;
    }
    if (comparedSnapshot == null
        || (change.needsScan()
            && comparedSnapshot.getLastCommit(shard) != snapshot.getLastCommit(shard))) {
      if (++comparisonCount > MAX_COMPARISON_COUNT) {
        throw new ConfigException(
            "shard "
                + shard
                + " was amended during each comparison of its two mappings; pause its amendments");
      }
      change.checkKeepsValues();
      comparedSnapshot = snapshot;
    }
    return change.needsScan()
        ? DefinitionPrecondition.forShard(shard.getName(), snapshot.number())
        : DefinitionPrecondition.NONE;
  }

  private SourceDefinition getActiveDefinition() {
    return SourceDefinition.of(active.federation().getSchema(), requireNonNull(before))
        .translateTo(schema);
  }

  private SourceDefinition getProposedDefinition() {
    return SourceDefinition.of(schema, shard.source());
  }

  @Override
  public void close() {
    log.close();
    transport.close();
  }
}
