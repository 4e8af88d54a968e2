package io.docfed.source.node.definition;

import io.docfed.definition.DefinitionLog;
import io.docfed.definition.NodeDefinition;
import io.docfed.definition.Proposal;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Shard;
import io.docfed.model.schema.Schema;
import io.docfed.source.node.storage.ShardData;
import io.docfed.source.store.StoreProvider;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Returns a database to its owner if the proposal for which a node has adopted it is aborted. Used
 * by one thread at a time.
 */
final class TentativeAdoption {
  private static final Logger LOG = LoggerFactory.getLogger(TentativeAdoption.class);
  private static final Duration LOG_TIMEOUT = Duration.ofSeconds(2);

  private record Adopted(NodeDefinition proposed, Shard shard) {}

  private @Nullable Adopted adopted;

  /** Must precede the opening of the store under a proposal that adds the shard's source. */
  void begin(NodeDefinition proposed, Shard shard) {
    boolean isRepeated =
        adopted != null && adopted.shard().source().store().equals(shard.source().store());
    if (StoredMapping.hasManagedDatabase(shard)
        && (isRepeated || !StoredMapping.isAdopted(proposed.federation().getSchema(), shard))) {
      adopted = new Adopted(proposed, shard);
    }
  }

  /** Keeps the database, because an active definition has the node. */
  void confirm() {
    adopted = null;
  }

  /** Releases the database if its proposal has been withdrawn. The store must be closed. */
  void releaseIfAborted(DefinitionLog definitions) {
    if (adopted == null) {
      return;
    }
    Shard shard = adopted.shard();
    Schema schema = adopted.proposed().federation().getSchema();
    long previousVersion = adopted.proposed().getVersion() - 1;
    StoreProvider provider = StoreProvider.forSource(shard.source());
    try {
      Deadline deadline = Deadline.after(LOG_TIMEOUT);
      Proposal announced = definitions.findProposal(previousVersion, deadline);
      // The announcement is also withdrawn after its activation, so the version is read last.
      if (announced == null
          && definitions.getCommitLog().readHead(deadline).definitionVersion() == previousVersion
          && ShardData.readLogPosition(provider, schema, shard).number() == 0) {
        provider.releaseDatabase(schema, shard);
        LOG.info("Released the database of {}, because the change that adds it was aborted", shard);
        adopted = null;
      }
    } catch (DocfedException e) {
      LOG.warn("Cannot release the database of {}: {}", shard, e.getMessage());
    }
  }
}
