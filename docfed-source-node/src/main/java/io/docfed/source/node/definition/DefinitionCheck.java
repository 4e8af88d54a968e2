package io.docfed.source.node.definition;

import com.google.common.base.Stopwatch;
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
import io.docfed.source.mapping.Remapping;
import io.docfed.source.node.baseline.MappingChange;
import io.docfed.source.wire.SourceDefinition;
import io.docfed.source.wire.SourceViews;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Compares a node's federation file with the definition in effect, before the node applies a commit
 * or answers. Used by one thread, except for {@link #checkStoredMapping}.
 */
public final class DefinitionCheck {
  private static final Duration MIN_RETRY_INTERVAL = Duration.ofSeconds(1);

  /** Limits the share of the time in which a refused node scans the owner's database. */
  private static final int RETRY_INTERVAL_FACTOR = 4;

  private final Federation federation;
  private final Shard shard;
  private final CommitLog log;
  private final DefinitionFile file;

  private final SourceDefinition own;

  /** The recorded mapping that was last compared, which may have taken a scan, and the result. */
  private @Nullable Map<String, Object> comparedMapping;

  private @Nullable ConfigException mappingError;

  /** When mappingError expires, because the owner may have restored or corrected the database. */
  private Deadline mappingErrorExpiry = Deadline.createUnlimited();

  /** Whether the first opening of the store waits for the comparison of {@link #tryVerify}. */
  private volatile boolean isOpenPending;

  private volatile @Nullable Map<String, byte[]> verifiedMetadata;

  public DefinitionCheck(
      Federation federation,
      Shard shard,
      CommitLog log,
      DefinitionFile file,
      ViewPoll.Client polls) {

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
    SourceDefinition earlier = null;
    if (entry == null) {
      earlier = verifyUnconfirmed(metadata);
    } else {
      entry.definition().checkSharedFields(federation.getSchema());
    }
    if (!ViewRegistry.areViewsKnown(federation, shard.source(), metadata)) {
      throw new ConfigException("its federation file is outdated: restart it with the current one");
    }
    if (earlier != null && MappingChange.exists(earlier, own)) {
      recordEarlierMapping(earlier, metadata, deadline);
      return false;
    }
    if (entry != null) {
      SourceDefinition recorded = entry.definition();
      recorded.checkFits(federation);
      if (tryRecordInitialMapping(recorded, metadata, deadline)) {
        return false;
      }
      checkMapping(recorded, metadata, deadline);
    }
    verifiedMetadata = metadata;
    return true;
  }

  /** Throws SOURCE_UNREACHABLE until {@link #tryVerify} has returned true. */
  public Map<String, byte[]> getVerifiedMetadata() {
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
  public Remapping checkStoredMapping() {
    boolean isCompared = isOpenPending;
    isOpenPending = false;
    StoredMapping stored = StoredMapping.read(federation.getSchema(), shard);
    if (stored == null
        ? hasEarlierReleaseMapping() || !StoredMapping.isAdopted(federation.getSchema(), shard)
        : !isOtherMapping(stored)) {
      return Remapping.NONE;
    }
    isOpenPending = verifiedMetadata == null;
    Map<String, byte[]> metadata = getVerifiedMetadata();
    if (stored == null) {
      stored = StoredMapping.findInitial(shard, metadata);
    }
    if (stored == null || !isOtherMapping(stored)) {
      return Remapping.NONE;
    }
    DefinitionRegistry.Entry entry = DefinitionRegistry.findEntry(shard.source(), metadata);
    try {
      if (!isCompared && entry != null && !entry.definition().source().readOnly()) {
        compareMappings(entry.definition(), metadata, Deadline.createUnlimited());
      }
    } catch (ConfigException e) {
      throw new DocfedException(ErrorCode.SOURCE_ERROR, String.valueOf(e.getMessage()));
    }
    return stored.toRemapping();
  }

  /**
   * Returns whether an earlier release last ran in the node's directory with the node's mapping.
   */
  private boolean hasEarlierReleaseMapping() {
    try {
      SourceDefinition earlier = readEarlierManagedDefinition();
      return earlier != null && !MappingChange.exists(earlier, own);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private @Nullable SourceDefinition readEarlierManagedDefinition() throws IOException {
    SourceDefinition earlier =
        StoredMapping.hasManagedDatabase(shard) ? file.readUnconfirmed(shard.source()) : null;
    return earlier == null || earlier.source().readOnly() ? null : earlier;
  }

  public boolean isOpenPending() {
    return isOpenPending;
  }

  private boolean isOtherMapping(@Nullable StoredMapping stored) {
    return stored != null && MappingChange.exists(stored.definition(), own);
  }

  private void compareMappings(
      SourceDefinition recorded, Map<String, byte[]> metadata, Deadline deadline) {
    new MappingChange(recorded, federation.getSchema(), shard, deadline)
        .checkKeepsValues(StoredMapping.readOrInitial(federation.getSchema(), shard, metadata));
  }

  /**
   * Checks the fields and views against an earlier release's copy of the federation file. Returns
   * that definition as far as the log confirms it, or null.
   */
  private @Nullable SourceDefinition verifyUnconfirmed(Map<String, byte[]> metadata)
      throws IOException {
    Source source = shard.source();
    SourceDefinition earlier = file.readUnconfirmed(source);
    SourceViews registered =
        earlier == null ? null : ViewRegistry.findViews(earlier.schema(), source, metadata);
    if (earlier == null || registered == null) {
      return null;
    }
    boolean isUnadopted =
        earlier.source().store().getProperties().hasExternalDatabase()
            && !metadata.containsKey(ViewRegistry.formatAdoptionKey(shard, 1));
    SourceDefinition confirmed =
        earlier.withViews(registered.views(), earlier.source().readOnly() || isUnadopted);
    FederationChange.checkSource(
        confirmed.schema(), confirmed.source(), federation, FederationChange.Nullability.WIDENED);
    return confirmed;
  }

  /** Creates the source's entry with the mapping of earlier, which makes the node's own an edit. */
  private void recordEarlierMapping(
      SourceDefinition earlier, Map<String, byte[]> metadata, Deadline deadline) {
    // Only the first shard's directory is certain to know the shard count of the stored data.
    if (shard.number() != 0) {
      throw new DocfedException(
          ErrorCode.SOURCE_UNREACHABLE,
          "it waits until the source's first shard has recorded the earlier mapping");
    }
    SourceViews registered =
        Objects.requireNonNull(ViewRegistry.findViews(own.schema(), shard.source(), metadata));
    SourceDefinition inEffect = own.withViews(registered.views(), false);
    Map<String, Object> options =
        new StoredMapping(earlier).restrictTo(inEffect).getMappingOptions();
    DefinitionRegistry.replaceEntry(
        log,
        metadata,
        new DefinitionRegistry.Entry(inEffect.withOptions(options), 0, 0, false),
        deadline);
  }

  /**
   * Writes the definition for {@link StoredMapping#findInitial}, once the node has another mapping.
   * Returns whether it has changed the metadata.
   */
  private boolean tryRecordInitialMapping(
      SourceDefinition recorded, Map<String, byte[]> metadata, Deadline deadline)
      throws IOException {
    String key = StoredMapping.formatInitialKey(shard);
    if (verifiedMetadata != null
        || recorded.source().readOnly()
        || !StoredMapping.hasManagedDatabase(shard)
        || metadata.containsKey(key)) {
      return false;
    }
    // A node with an empty directory may have recorded the edit as the source's first entry.
    SourceDefinition earlier = readEarlierManagedDefinition();
    SourceDefinition initial =
        earlier == null ? recorded : new StoredMapping(earlier).restrictTo(recorded);
    if (!MappingChange.exists(initial, own)) {
      return false;
    }
    log.putMetadata(key, initial.encode(), deadline);
    return true;
  }

  private void checkMapping(
      SourceDefinition recorded, Map<String, byte[]> metadata, Deadline deadline) {
    if (recorded.source().readOnly() || !(isOpenPending || MappingChange.exists(recorded, own))) {
      return;
    }
    if (!recorded.getMappingOptions().equals(comparedMapping)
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
    }
    if (mappingError != null) {
      throw mappingError;
    }
  }
}
