package io.docfed.source.node;

import com.google.common.primitives.Longs;
import io.docfed.commitlog.CommitLog;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.config.ConfigException;
import io.docfed.model.config.FederationChange;
import io.docfed.source.client.DefinitionRegistry;
import io.docfed.source.client.ViewPoll;
import io.docfed.source.client.ViewRegistry;
import io.docfed.source.wire.SourceDefinition;
import io.docfed.source.wire.SourceViews;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Compares a node's federation file with the definition in effect, before the node applies a commit
 * or answers. Used by one thread.
 */
final class DefinitionCheck {
  private final Federation federation;
  private final Shard shard;
  private final String nodeName;
  private final CommitLog log;
  private final DefinitionFile file;
  private final ViewPoll.Client polls;
  private final SourceDefinition own;

  /** The recorded mapping that was last compared, which may have taken a scan, and the result. */
  private @Nullable Map<String, Object> comparedMapping;

  private @Nullable ConfigException mappingError;

  DefinitionCheck(
      Federation federation,
      Shard shard,
      String nodeName,
      CommitLog log,
      DefinitionFile file,
      ViewPoll.Client polls) {
    this.polls = polls;
    this.federation = federation;
    this.shard = shard;
    this.nodeName = nodeName;
    this.log = log;
    this.file = file;
    own = polls.definition();
  }

  DefinitionFile getFile() {
    return file;
  }

  /**
   * Throws a ConfigException unless the node may use its store with its federation file. Returns
   * false if it has changed the metadata, which the caller must then read again.
   */
  boolean tryVerify(Map<String, byte[]> metadata, Deadline deadline) throws IOException {
    DefinitionRegistry.Entry entry = DefinitionRegistry.findEntry(shard.source(), metadata);
    // The views can be decoded only with the field types that encoded them.
    if (entry == null) {
      verifyUnconfirmed(metadata, deadline);
    } else {
      entry.definition().checkSharedFields(federation.getSchema());
    }
    if (!ViewRegistry.areViewsKnown(federation, shard.source(), metadata)) {
      throw new ConfigException("its federation file is outdated: restart it with the current one");
    }
    if (entry == null) {
      return true;
    }
    SourceDefinition recorded = entry.definition();
    recorded.checkFits(federation);
    String pendingKey = formatPendingKey(entry);
    byte[] stored = metadata.get(pendingKey);
    SourceDefinition pending = stored == null ? null : SourceDefinition.decode(stored);
    boolean isEdited = MappingChange.exists(recorded, own);
    if (isEdited || (pending != null && MappingChange.exists(pending, own))) {
      if (Files.exists(file.getForceAdoptionFile())) {
        forceMapping(entry, metadata, deadline);
        return false;
      }
      checkMapping(recorded, pending, deadline);
    }
    byte[] next = isEdited ? own.encode() : null;
    if (!Arrays.equals(stored, next)) {
      log.putMetadata(pendingKey, next, deadline);
    }
    file.writePending(next);
    return true;
  }

  /**
   * A node applies commits with its own mapping before the edit is recorded. This key holds its
   * definition until then, so that a later start compares with the columns that have those commits.
   */
  private String formatPendingKey(DefinitionRegistry.Entry entry) {
    return "pending-definition/" + nodeName + "/" + entry.generation();
  }

  /** Uses an earlier release's copy of the federation file, as far as the log confirms it. */
  private void verifyUnconfirmed(Map<String, byte[]> metadata, Deadline deadline)
      throws IOException {
    Source source = shard.source();
    SourceDefinition earlier = file.readUnconfirmed(source);
    SourceViews registered =
        earlier == null ? null : ViewRegistry.findViews(earlier.schema(), source, metadata);
    if (earlier == null || registered == null) {
      return;
    }
    boolean isUnadopted =
        earlier.source().store().getProperties().hasExternalDatabase()
            && !metadata.containsKey(ViewRegistry.formatAdoptionKey(shard, 1));
    SourceDefinition confirmed =
        earlier.withViews(registered.views(), earlier.source().readOnly() || isUnadopted);
    FederationChange.checkSource(
        confirmed.schema(), confirmed.source(), federation, FederationChange.Nullability.WIDENED);
    if (MappingChange.exists(confirmed, own) && !Files.exists(file.getForceAdoptionFile())) {
      checkMapping(confirmed, null, deadline);
    }
  }

  private void checkMapping(
      SourceDefinition recorded, @Nullable SourceDefinition pending, Deadline deadline) {
    if (!recorded.getMappingOptions().equals(comparedMapping)) {
      mappingError = null;
      try {
        new MappingChange(recorded, federation.getSchema(), shard, deadline)
            .checkKeepsValues(pending, file.getForceAdoptionFile());
      } catch (ConfigException e) {
        mappingError = e;
      }
      comparedMapping = recorded.getMappingOptions();
    }
    if (mappingError != null) {
      throw mappingError;
    }
  }

  /** The adoption deletes the operator's file, so the entry is replaced before the node starts. */
  private void forceMapping(
      DefinitionRegistry.Entry entry, Map<String, byte[]> metadata, Deadline deadline) {
    List<String> outdatedNames = polls.pollSourceNodes().outdatedNames();
    if (!outdatedNames.isEmpty()) {
      throw new DocfedException(
          ErrorCode.SOURCE_UNREACHABLE,
          "it adopts its new mapping after the stop of " + String.join(", ", outdatedNames));
    }
    log.putMetadata(
        formatForcedKey(shard.source(), entry.generation() + 1),
        Longs.toByteArray(log.commitFence(deadline)),
        deadline);
    DefinitionRegistry.replaceEntry(
        log,
        metadata,
        entry.createSuccessor(entry.definition().withOptions(own.getMappingOptions()), true, true),
        deadline);
  }

  /** Returns the log's head when the source's mapping was last forced, or -1. */
  static long findForcedSnapshot(Source source, Map<String, byte[]> metadata) {
    DefinitionRegistry.Entry entry = DefinitionRegistry.findEntry(source, metadata);
    byte[] snapshot =
        entry == null ? null : metadata.get(formatForcedKey(source, entry.generation()));
    return snapshot == null ? -1 : Longs.fromByteArray(snapshot);
  }

  private static String formatForcedKey(Source source, int generation) {
    return CommitLog.WRITE_ONCE_PREFIX + "forced-mapping/" + source.name() + "/" + generation;
  }
}
