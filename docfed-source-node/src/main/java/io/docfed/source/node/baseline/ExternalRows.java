package io.docfed.source.node.baseline;

import io.docfed.commitlog.CommitLog;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.rpc.Routes;
import io.docfed.source.node.lifecycle.ReplicaContext;
import io.docfed.source.node.migration.ReplicaComparison;
import io.docfed.source.node.rebaseline.ReplacedRows;
import io.docfed.source.node.storage.ShardStorage;

/** The parts of a replica that verify the rows that its database holds without a commit. */
public record ExternalRows(
    Adoption adoption,
    AdoptionCommits commits,
    AdoptionPoll poll,
    AdoptedVersions versions,
    ReplacedRows replacedRows,
    ReplicaComparison replicaComparison) {
  public static ExternalRows create(
      Federation federation, ReplicaContext context, AdoptionPoll poll) {
    Shard shard = context.shard();
    CommitLog log = context.log();
    ShardStorage storage = context.storage();
    AdoptionCommits commits =
        new AdoptionCommits(federation.getSchema(), shard, log, context.state(), storage, poll);
    AdoptedVersions versions = new AdoptedVersions(federation, shard, log, storage);
    return new ExternalRows(
        new Adoption(
            shard,
            poll.isOnlyReplica(),
            log,
            context.state(),
            storage,
            commits,
            context.lifetime()),
        commits,
        poll,
        versions,
        new ReplacedRows(context, versions),
        new ReplicaComparison(shard, storage, poll));
  }

  /** Answers the questions of the other replicas. */
  public void addRoutes(Routes routes) {
    AdoptionPoll.addRoutes(
        routes,
        adoptionId ->
            adoptionId.equals(AdoptionPoll.INITIAL_ADOPTION_ID)
                ? adoption.hasInitialRows()
                : commits.mayHaveValues(adoptionId));
    replicaComparison.addRoutes(routes);
  }
}
