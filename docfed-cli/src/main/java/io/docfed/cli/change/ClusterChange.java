package io.docfed.cli.change;

import com.google.common.io.Closer;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.DefinitionPrecondition;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.definition.ClusterDefinition;
import io.docfed.definition.DefinitionLog;
import io.docfed.definition.NodeDefinition;
import io.docfed.definition.change.ChangeCoordinator;
import io.docfed.definition.change.ChangeStateMachine;
import io.docfed.definition.change.Vote;
import io.docfed.definition.plan.DefinitionPlan;
import io.docfed.definition.plan.DefinitionPlanner;
import io.docfed.mediator.access.AccessPolicy;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.Snapshot;
import io.docfed.model.config.ConfigNode;
import io.docfed.rpc.DefinitionBinding;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import io.docfed.server.auth.Accounts;
import io.docfed.source.client.RemoteSources;
import io.docfed.source.node.definition.RangeValidation;
import io.docfed.source.store.StoreProvider;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Plans a change of a cluster's definition, and has it validated and activated. Starts no node. */
public final class ClusterChange implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(30);

  /** A log that has just started may be electing its leader. */
  private static final Duration LOG_TIMEOUT = Duration.ofSeconds(10);

  /** The steps of {@link #activate} that the caller takes. */
  public interface Listener {
    /** The added nodes may start now. */
    void onAnnounced() throws IOException, InterruptedException;

    /** Receives what the change waits for, several times a second. May throw to abort it. */
    void onProgress(String status);
  }

  private final Transport transport;
  private final DefinitionLog definitions;
  private final ClusterDefinition active;
  private final Federation federation;
  private final Topology topology;
  private final CommitLog log;
  private final DefinitionPlanner planner;
  private final Closer resources = Closer.create();

  /**
   * Reads the active definition.
   *
   * @param config the cluster's current files, which become its first definition if it has none
   */
  public ClusterChange(ClusterConfig config) throws IOException {
    try {
      transport = new Transport(config.readCredentials(), 1);
      resources.register(transport::close);
      definitions =
          new DefinitionLog(CommitLogs.connectWithoutFederation(config.getTopology(), transport));
      NodeDefinition resolved =
          config.readActiveDefinition(definitions, Deadline.after(LOG_TIMEOUT));
      active = resolved.definition();
      federation = resolved.federation();
      topology = resolved.topology();
      log = CommitLogs.connectAsFollower(federation, topology, transport);
      Snapshot snapshot = log.readSnapshot(Deadline.after(LOG_TIMEOUT));
      planner = new DefinitionPlanner(active, shard -> snapshot.getLastCommit(shard) > 0);
    } catch (IOException | RuntimeException e) {
      resources.close();
      throw e;
    }
  }

  public ClusterDefinition getActive() {
    return active;
  }

  public DefinitionPlanner getPlanner() {
    return planner;
  }

  /** Returns every version, oldest first. */
  public List<ClusterDefinition> listVersions() {
    return definitions.listVersionsBefore(active.version() + 1, Deadline.createUnlimited());
  }

  /**
   * Returns the plan, after the checks that need no node.
   *
   * @param desired has a federation text from {@link DefinitionPlanner#continueLayout}
   */
  public DefinitionPlan createPlan(String fileName, ClusterConfig desired) {
    DefinitionPlan plan = planner.createPlan(fileName, desired.getFiles(), Set.of(), Instant.now());
    Federation proposed = desired.federation();
    for (Source source : proposed.getSources()) {
      if (!source.store().getProperties().hasExternalDatabase()) {
        try {
          var _ =
              StoreProvider.forSource(source)
                  .checkSource(proposed.getSchema(), proposed.getShards(source).getFirst(), false);
        } catch (DocfedException e) {
          throw ConfigNode.parse(fileName, desired.federationText())
              .findClosest("sources", source.name(), "store")
              .createError(e.getMessage());
        }
      }
    }
    if (checkPolicies(proposed) instanceof Vote.Refused(String reason)) {
      throw new CommandException(fileName + ": " + reason);
    }
    return plan;
  }

  /**
   * Returns once the plan's version is active and the running nodes have switched to it.
   *
   * @param unreachableTimeout how long to wait for a node that must vote, and does not answer
   * @return the nodes that have not switched yet
   * @throws ChangeAbortedException if the previous version stays active
   */
  public List<String> activate(
      DefinitionPlan plan, ClusterConfig desired, Duration unreachableTimeout, Listener listener)
      throws IOException, InterruptedException {
    Federation proposed = desired.federation();
    try (Transport bound = transport.bindTo(DefinitionBinding.of(active.version()));
        RemoteSources sources = new RemoteSources(federation, topology, bound)) {
      RangeValidation ranges = new RangeValidation(federation, proposed, log, sources);
      ChangeCoordinator coordinator =
          new ChangeCoordinator(
              definitions,
              new NodeDefinition(
                  plan.proposed(),
                  proposed,
                  desired.getTopology(),
                  plan.proposed().changesOnlyReplicasOf(active)),
              plan.quorums(),
              Map.of(
                  "the check of the ids", () -> ranges.vote(Deadline.after(TIMEOUT)),
                  "the check of the removed shards", () -> checkEmptyShards(plan),
                  "the check of the policies", () -> checkPolicies(proposed)),
              transport);
      try {
        coordinator.announce();
        listener.onAnnounced();
      } catch (IOException | RuntimeException e) {
        throw new ChangeAbortedException(String.valueOf(e.getMessage()));
      }

      coordinator.preload();
      ChangeStateMachine.Finish finish =
          coordinator.run(Deadline.after(TIMEOUT), unreachableTimeout, listener::onProgress);
      return switch (finish.outcome()) {
        case ACTIVE -> coordinator.awaitSwitch();
        case ABORTED -> throw new ChangeAbortedException(finish.reason());
        case UNKNOWN ->
            throw new CommandException(
                "the commit log has not told whether version %d is active (%s); `docfed cluster versions` shows it"
                    .formatted(plan.proposed().version(), finish.reason()));
      };
    }
  }

  /** The operator has not agreed to discard the rows that a shard has got since the plan. */
  private Vote checkEmptyShards(DefinitionPlan plan) {
    DefinitionPrecondition precondition = DefinitionPrecondition.NONE;
    Snapshot snapshot = log.readSnapshot(Deadline.after(LOG_TIMEOUT));
    for (Shard shard : federation.getShards()) {
      if (plan.emptyShardNames().contains(shard.getName())) {
        if (snapshot.getLastCommit(shard) > 0) {
          return new Vote.Refused("shard " + shard + " is no longer empty");
        }
        precondition = precondition.and(DefinitionPrecondition.forShard(shard.getName(), 0));
      }
    }
    return new Vote.Accepted(precondition);
  }

  /**
   * A policy names its fields, so a change must neither break it nor give a broken one a meaning.
   */
  private Vote checkPolicies(Federation proposed) {
    Accounts accounts = Accounts.decode(log.readMetadata(Deadline.after(LOG_TIMEOUT)));
    Map<String, AccessPolicy> policiesByOwner = new TreeMap<>();
    accounts
        .usersByName()
        .forEach((name, user) -> policiesByOwner.put("user " + name, user.toPrincipal().policy()));
    accounts
        .policiesByRoleName()
        .forEach((name, role) -> policiesByOwner.put("role " + name, role.toPolicy()));
    for (Map.Entry<String, AccessPolicy> entry : policiesByOwner.entrySet()) {
      AccessPolicy policy = entry.getValue();
      String problem = findProblem(() -> policy.checkEnforceable(proposed));
      if (problem != null && findProblem(() -> policy.checkEnforceable(federation)) == null) {
        return new Vote.Refused(
            "the policy of %s would not fit: %s. Change that policy first"
                .formatted(entry.getKey(), problem));
      }
      problem = findProblem(() -> policy.compile(federation.getSchema()));
      if (problem != null && findProblem(() -> policy.compile(proposed.getSchema())) == null) {
        return new Vote.Refused(
            "the policy of %s is invalid, and would get another meaning: %s. Change that policy first"
                .formatted(entry.getKey(), problem));
      }
    }
    return Vote.Accepted.UNCONDITIONAL;
  }

  private static @Nullable String findProblem(Runnable check) {
    try {
      check.run();
      return null;
    } catch (DocfedException e) {
      return e.getMessage();
    }
  }

  @Override
  public void close() throws IOException {
    resources.close();
  }
}
