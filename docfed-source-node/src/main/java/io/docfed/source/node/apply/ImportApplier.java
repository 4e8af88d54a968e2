package io.docfed.source.node.apply;

import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.definition.ClusterDefinition;
import io.docfed.definition.DefinitionLog;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.source.client.StatusReason;
import io.docfed.source.client.StatusReason.Code;
import io.docfed.source.node.lifecycle.ReplicaContext;
import io.docfed.source.node.storage.ShardData;
import io.docfed.source.node.transfer.ParentCopier;
import io.docfed.source.wire.GeneratedImport;
import io.docfed.source.wire.ImportDigest;
import io.docfed.source.wire.LoggedImport;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Attaches committed imports, and stages those again that the log can supply. For one thread. */
final class ImportApplier {
  private static final Logger LOG = LoggerFactory.getLogger(ImportApplier.class);

  private final Shard shard;
  private final CommitLog log;
  private final Deadline lifetime;
  private final boolean canCopyFiles;
  private final ParentCopier parentCopier;
  private final Consumer<StatusReason> stagingListener;
  private final LogPrefetcher prefetcher;
  private final Set<String> irreproducibleImportIds = new HashSet<>();
  private final Set<String> copyAttemptedImportIds = new HashSet<>();

  /** The listener runs before a staging begins, which takes too long for queries to wait. */
  ImportApplier(
      ReplicaContext context,
      boolean canCopyFiles,
      ParentCopier parentCopier,
      LogPrefetcher prefetcher,
      Consumer<StatusReason> stagingListener) {
    shard = context.shard();
    log = context.log();
    lifetime = context.lifetime();
    this.canCopyFiles = canCopyFiles;
    this.parentCopier = parentCopier;
    this.prefetcher = prefetcher;
    this.stagingListener = stagingListener;
  }

  /** Returns false if only a replica's copy has the import's documents. */
  boolean tryApplyImport(ShardData data, Commit.Import committed) {
    Shard origin =
        shard.listLineage().stream()
            .filter(ancestor -> committed.manifestsByShard().containsKey(ancestor.getName()))
            .findFirst()
            .orElse(shard);
    byte[] manifest = committed.manifestsByShard().get(origin.getName());
    LoggedImport loggedImport = manifest == null ? null : LoggedImport.tryDecode(manifest);
    if (loggedImport != null) {
      stageLoggedImport(data, committed.importId(), origin, loggedImport);
    } else if (!tryStageFromParent(data, committed) && manifest != null && manifest.length > 0) {
      stageGeneratedImport(data, committed, origin, GeneratedImport.decode(manifest));
    }
    if (data.imports.findFinished(committed.importId()) != null) {
      prefetcher.listImportedIds(data.store, committed);
    }
    return data.imports.tryAttach(committed, data.sharedCommits);
  }

  private boolean tryStageFromParent(ShardData data, Commit.Import committed) {
    if (!parentCopier.hasParent()) {
      return false;
    }
    stagingListener.accept(
        Code.COPYING.withMessage(
            "it is copying import " + committed.importId() + " from its parent"));
    return parentCopier.tryStageImport(data.imports, committed);
  }

  private void stageLoggedImport(
      ShardData data, String importId, Shard origin, LoggedImport loggedImport) {
    if (data.imports.findFinished(importId) == null) {
      stagingListener.accept(
          Code.COPYING.withMessage("it is loading import " + importId + " from the commit log"));
      data.imports.discard(importId);
      loggedImport.readLoad(log, importId, origin.getName(), lifetime, data.imports::addChunk);
      data.imports.finish(importId, loggedImport.documentCount());
    }
  }

  /**
   * Leaves the import staged only if this node holds, or can compute, the original documents. A
   * copy of files is tried once before that.
   */
  private void stageGeneratedImport(
      ShardData data, Commit.Import committed, Shard origin, GeneratedImport generatedImport) {
    String importId = committed.importId();
    ImportDigest staged = data.imports.findFinished(importId);
    if (irreproducibleImportIds.contains(importId)
        || (staged != null && generatedImport.matches(staged))) {
      return;
    }
    data.imports.discard(importId);
    if (canCopyFiles && copyAttemptedImportIds.add(importId)) {
      return;
    }
    stagingListener.accept(
        Code.COPYING.withMessage("it is generating import " + importId + " again"));
    try {
      ImportDigest digest = generateUnderOwnDefinition(data, committed, origin, generatedImport);
      if (generatedImport.matches(digest)) {
        data.imports.finish(importId, digest.documentCount());
        return;
      }
      LOG.warn(
          "Generator {} no longer computes the documents of import {}: the checksum is {}, expected {}",
          generatedImport.generatorName(),
          importId,
          digest.checksum(),
          generatedImport.checksum());
    } catch (DocfedException e) {
      if (e.getCode() != ErrorCode.INVALID_REQUEST) {
        throw e;
      }
      LOG.warn("Import {} cannot be generated again: {}", importId, e.getMessage());
    }
    data.imports.discard(importId);
    irreproducibleImportIds.add(importId);
  }

  /** A later definition may have other fields, views and ranges, and so give other documents. */
  private ImportDigest generateUnderOwnDefinition(
      ShardData data, Commit.Import committed, Shard origin, GeneratedImport generatedImport) {
    ClusterDefinition definition =
        new DefinitionLog(log).findVersionAt(committed.getNumber(), lifetime);
    Federation federation = definition == null ? null : definition.createFederation();
    Source source = federation == null ? null : federation.findSource(origin.source().name());
    return data.imports.generate(
        committed.importId(),
        generatedImport,
        source == null ? origin : new Shard(origin.index(), source, origin.number()),
        federation == null ? null : federation.getSchema(),
        _ -> lifetime.check());
  }
}
