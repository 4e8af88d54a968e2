package io.docfed.source.node.transfer;

import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.LogHead;
import io.docfed.commitlog.LogPosition;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Shard;
import io.docfed.model.id.IdRange;
import io.docfed.rpc.Peer;
import io.docfed.source.client.ExportScope;
import io.docfed.source.client.ShardExport;
import io.docfed.source.client.SourceNodeStatus;
import io.docfed.source.node.storage.ShardStorage;
import io.docfed.source.wire.DocumentDecoder;
import io.docfed.source.wire.LoadChunk;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the learner of a split its part of the parent's documents. Used by one thread.
 *
 * @param parents the parent's replicas, of which none remains once the split is active
 */
public record ParentCopier(
    Shard shard, CommitLog log, ShardStorage storage, List<Peer> parents, Deadline lifetime) {
  private static final Logger LOG = LoggerFactory.getLogger(ParentCopier.class);

  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);

  public boolean hasParent() {
    return !parents.isEmpty();
  }

  /**
   * Like {@link ReplicaCopier#tryCopy}. The copy is as of the log's horizon, so that the replay
   * gives the store the before-images of every readable snapshot.
   */
  public @Nullable String tryCopy(long minCommit, Consumer<String> startListener)
      throws IOException {
    String problem = "has no replica to copy";
    for (Peer parent : listParents()) {
      LogHead head = log.readHead(lifetime);
      long snapshot = Math.max(head.horizon(), fetchOldestSnapshot());
      if (snapshot < minCommit) {
        return "no replica of its parent has sent them";
      }
      ExportScope scope = new ExportScope(shard.number(), IdRange.ALL, false);
      try (ShardExport export =
          ShardExport.openPart(parent, head.snapshot().getLastCommit(shard), snapshot, scope)) {
        startListener.accept(parent.getNode().name());
        Runnable canceller = export::close;
        lifetime.addCancelListener(canceller);
        storage.replaceWithCopy(LogPosition.createUnverified(snapshot), export);
        lifetime.removeCancelListener(canceller);
        return null;
      } catch (DocfedException e) {
        problem = "cannot copy them from " + parent.getNode().name() + " (" + e.getMessage() + ")";
      }
    }
    return problem;
  }

  /**
   * Stages the documents that the import has added to the parent. Returns false if no replica can
   * send them.
   */
  public boolean tryStageImport(ImportStaging imports, Commit.Import committed) {
    String importId = committed.importId();
    ExportScope scope = new ExportScope(shard.number(), committed.idBounds(), true);
    for (Peer parent : listParents()) {
      imports.discard(importId);
      try (ShardExport export =
          ShardExport.openPart(parent, committed.getNumber(), committed.getNumber(), scope)) {
        int sequence = 0;
        long documentCount = 0;
        while (export.hasNext()) {
          lifetime.check();
          byte[] chunk = export.next();
          documentCount += DocumentDecoder.listIds(chunk).size();
          imports.addChunk(new LoadChunk(importId, 0, sequence++, chunk));
        }
        imports.addChunk(new LoadChunk(importId, 0, sequence, new byte[0]));
        imports.finish(importId, documentCount);
        return true;
      } catch (DocfedException e) {
        LOG.debug(
            "Node {} cannot send import {}: {}", parent.getNode().name(), importId, e.getMessage());
        imports.discard(importId);
      }
    }
    return false;
  }

  /**
   * Replicas that were restored from a backup have no earlier snapshot. Returns 0 if none is ready.
   */
  private long fetchOldestSnapshot() {
    long oldestSnapshot = Long.MAX_VALUE;
    for (Peer parent : parents) {
      try {
        SourceNodeStatus status = SourceNodeStatus.fetch(parent, Deadline.after(STATUS_TIMEOUT));
        if (status.state() == SourceNodeStatus.State.READY) {
          oldestSnapshot = Math.min(oldestSnapshot, status.oldestSnapshot());
        }
      } catch (DocfedException e) {
        LOG.debug("Node {} does not answer: {}", parent.getNode().name(), e.getMessage());
      }
    }
    return oldestSnapshot == Long.MAX_VALUE ? 0 : oldestSnapshot;
  }

  /** A random order spreads the learners of a split over the parent's replicas. */
  private List<Peer> listParents() {
    List<Peer> shuffled = new ArrayList<>(parents);
    Collections.shuffle(shuffled);
    return shuffled;
  }
}
