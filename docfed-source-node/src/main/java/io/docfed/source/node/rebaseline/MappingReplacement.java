package io.docfed.source.node.rebaseline;

import static java.util.Objects.requireNonNull;

import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.DefinitionPrecondition;
import io.docfed.definition.ClusterDefinition;
import io.docfed.definition.ClusterFiles;
import io.docfed.definition.DefinitionLog;
import io.docfed.definition.plan.DefinitionPlan;
import io.docfed.definition.plan.DefinitionPlanner;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.config.ConfigException;
import io.docfed.model.config.FederationLoader;
import io.docfed.rpc.Topology;
import io.docfed.source.node.baseline.MappingChange;
import io.docfed.source.node.migration.SourceRecords;
import io.docfed.source.wire.SourceDefinition;
import java.time.Instant;
import java.util.Set;

/**
 * Activates a mapping that may change a managed source's values. From then on, no shard of the
 * source answers before it has a new baseline.
 *
 * @param files this machine's, which may differ from the active definition in the source's options
 */
record MappingReplacement(ClusterFiles files, Source source, CommitLog log) {
  /** The steps that change the source's options, and that require its baselines. */
  private static final int STEP_COUNT = 2;

  /** A baseline's checksum must cover the views that are in effect. */
  void checkOnlyMappingDiffers(Deadline deadline) {
    ClusterDefinition active = readActive(deadline);
    Source inEffect = active.createFederation().findSource(source.name());
    if (inEffect == null
        || !inEffect.withDatabaseOptions(source.store().options()).hasSameDefinition(source)
        || (differsFrom(active) && createPlan(active).steps().size() != STEP_COUNT)) {
      throw new ConfigException(
          ("the federation file differs from version %d of the cluster definition in more than the mapping of %s;"
                  + " rebaseline it with the file that `docfed cluster versions --show %d` prints, and apply other edits afterwards")
              .formatted(active.version(), source, active.version()));
    }
  }

  boolean isPending(Deadline deadline) {
    return differsFrom(readActive(deadline));
  }

  /** Does nothing if the source's mapping is the active one. */
  void activate(Deadline deadline) {
    for (ClusterDefinition active = readActive(deadline);
        differsFrom(active);
        active = readActive(deadline)) {
      checkOnlyMappingDiffers(deadline);
      ClusterDefinition proposed = createPlan(active).proposed();
      var _ =
          log.commitDefinition(
              proposed.version(), proposed.encode(), DefinitionPrecondition.NONE, deadline);
    }
  }

  private ClusterDefinition readActive(Deadline deadline) {
    return new DefinitionLog(log).readOrInitialize(files, SourceRecords::checkFits, deadline);
  }

  private DefinitionPlan createPlan(ClusterDefinition active) {
    DefinitionPlanner planner = new DefinitionPlanner(active, _ -> true);
    String text = planner.continueLayout(ClusterDefinition.FILE_NAME, files.federationText());
    Federation federation =
        FederationLoader.applyPlacement(
            FederationLoader.parse(text),
            declared ->
                declared.withPlacement(
                    active.rangesBySource().getOrDefault(declared.name(), declared.ranges()),
                    declared.replicaCount()));
    return planner.createPlan(
        ClusterDefinition.FILE_NAME,
        new ClusterFiles(text, federation, new Topology(active.nodes())),
        Set.of(source.name()),
        Instant.now());
  }

  private boolean differsFrom(ClusterDefinition active) {
    Federation federation = active.createFederation();
    return MappingChange.exists(
        SourceDefinition.of(
            federation.getSchema(), requireNonNull(federation.findSource(source.name()))),
        SourceDefinition.of(files.federation().getSchema(), source));
  }
}
