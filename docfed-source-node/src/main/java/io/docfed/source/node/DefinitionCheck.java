package io.docfed.source.node;

import com.google.common.base.Stopwatch;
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
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Compares a node's federation file with the definition in effect, before the node applies a commit
 * or answers. Used by one thread, except for {@link #checkStoredMapping}.
 */
final class DefinitionCheck {
  private static final Duration MIN_RETRY_INTERVAL = Duration.ofSeconds(1);

  /** Limits the share of the time in which a refused node scans the owner's database. */
  private static final int RETRY_INTERVAL_FACTOR = 4;

  private final Federation federation;
  private final Shard shard;
  private final CommitLog log;
  private final DefinitionFile file;
  private final ViewPoll.Client polls;
  private final SourceDefinition own;

  /** The recorded mapping that was last compared, which may have taken a scan, and the result. */
  private @Nullable Map<String, Object> comparedMapping;

  private @Nullable ConfigException mappingError;

  /** When mappingError expires, because the owner may have restored or corrected the database. */
  private Deadline mappingErrorExpiry = Deadline.createUnlimited();

  /** A forced return to the recorded mapping changes only this, and outdates the result too. */
  private long comparedForcedSnapshot;

  /** Whether the first opening of the store waits for the comparison of {@link #tryVerify}. */
  private volatile boolean isOpenPending;

  private volatile @Nullable Map<String, byte[]> verifiedMetadata;

  DefinitionCheck(
      Federation federation,
      Shard shard,
      CommitLog log,
      DefinitionFile file,
      ViewPoll.Client polls) {
    this.polls = polls;
    this.federation = federation;
    this.shard = shard;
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
    if (entry != null) {
      SourceDefinition recorded = entry.definition();
      recorded.checkFits(federation);
      boolean isEdited = MappingChange.exists(recorded, own);
      if (Files.exists(file.getForceAdoptionFile())
          && (isEdited || isOtherMapping(readStoredMapping(metadata)))) {
        forceMapping(entry, metadata, deadline);
        return false;
      }
      checkMapping(recorded, metadata, deadline);
    }
    verifiedMetadata = metadata;
    return true;
  }

  /** Throws SOURCE_UNREACHABLE until {@link #tryVerify} has returned true. */
  Map<String, byte[]> getVerifiedMetadata() {
    Map<String, byte[]> metadata = verifiedMetadata;
    if (metadata == null) {
      throw new DocfedException(
          ErrorCode.SOURCE_UNREACHABLE, "it is comparing its mapping with that of its database");
    }
    return metadata;
  }

  /**
   * Throws unless the node's mapping gives the rows that the database was written with. An opened
   * store takes the node's columns for current, and the owner may restore a dump at any time.
   */
  void checkStoredMapping() {
    if (isOpenPending) {
      isOpenPending = false;
      return;
    }
    if (!isOtherMapping(StoredMapping.read(federation.getSchema(), shard))) {
      return;
    }
    isOpenPending = verifiedMetadata == null;
    Map<String, byte[]> metadata = getVerifiedMetadata();
    DefinitionRegistry.Entry entry = DefinitionRegistry.findEntry(shard.source(), metadata);
    try {
      if (entry != null && !entry.definition().source().readOnly()) {
        compareMappings(entry.definition(), metadata, Deadline.createUnlimited());
      }
    } catch (ConfigException e) {
      throw new DocfedException(ErrorCode.SOURCE_ERROR, String.valueOf(e.getMessage()));
    }
  }

  boolean isOpenPending() {
    return isOpenPending;
  }

  private boolean isOtherMapping(@Nullable StoredMapping stored) {
    return stored != null && MappingChange.exists(stored.definition(), own);
  }

  /** Returns null if the database has no record, or the operator has forced a mapping since. */
  private @Nullable StoredMapping readStoredMapping(Map<String, byte[]> metadata) {
    StoredMapping stored = StoredMapping.read(federation.getSchema(), shard);
    return stored == null || stored.snapshot() < findForcedSnapshot(shard.source(), metadata)
        ? null
        : stored;
  }

  private void compareMappings(
      SourceDefinition recorded, Map<String, byte[]> metadata, Deadline deadline) {
    new MappingChange(recorded, federation.getSchema(), shard, deadline)
        .checkKeepsValues(readStoredMapping(metadata), file.getForceAdoptionFile());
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
    if (!Files.exists(file.getForceAdoptionFile())) {
      checkMapping(confirmed, metadata, deadline);
    }
  }

  private void checkMapping(
      SourceDefinition recorded, Map<String, byte[]> metadata, Deadline deadline) {
    if (recorded.source().readOnly() || !(isOpenPending || MappingChange.exists(recorded, own))) {
      return;
    }
    long forcedSnapshot = findForcedSnapshot(shard.source(), metadata);
    if (!recorded.getMappingOptions().equals(comparedMapping)
        || forcedSnapshot != comparedForcedSnapshot
        || (mappingError != null && mappingErrorExpiry.isExpired())) {
      Stopwatch stopwatch = Stopwatch.createStarted();
      try {
        compareMappings(recorded, metadata, deadline);
        mappingError = null;
      } catch (ConfigException e) {
        mappingError = e;
        mappingErrorExpiry =
            Deadline.after(
                MIN_RETRY_INTERVAL.plus(stopwatch.elapsed().multipliedBy(RETRY_INTERVAL_FACTOR)));
      }
      comparedMapping = recorded.getMappingOptions();
      comparedForcedSnapshot = forcedSnapshot;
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
