package io.docfed.definition;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.definition.placement.PlacementLog;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The versions of the definition in the commit log. Thread-safe; methods fail as the log's do. */
public final class DefinitionLog {
  private static final String INITIAL_KEY = CommitLog.WRITE_ONCE_PREFIX + "cluster-definition";
  private static final String PROPOSAL_KEY = "cluster-definition-proposal";

  private final CommitLog log;
  private @Nullable Long seenExpiryMillis;
  private Deadline announcementExpiry = Deadline.afterMillis(0);

  /** The log must not be bound to a version. */
  public DefinitionLog(CommitLog log) {
    this.log = log;
  }

  public CommitLog getCommitLog() {
    return log;
  }

  /** Returns null until {@link #readOrInitialize} has run. */
  public @Nullable ClusterDefinition findActive(Deadline deadline) {
    return findVersion(log.readHead(deadline).definitionVersion(), deadline);
  }

  public @Nullable ClusterDefinition findVersion(long version, Deadline deadline) {
    if (version == CommitLog.INITIAL_DEFINITION_VERSION) {
      byte[] encoded = log.readMetadata(deadline).get(INITIAL_KEY);
      return encoded == null ? null : ClusterDefinition.decode(encoded);
    }
    Commit.DefinitionChange change = log.readDefinition(version, deadline);
    return change == null
        ? null
        : ClusterDefinition.decode(change.definition()).resolveOwnCommit(change.getNumber());
  }

  /** Returns the version under which a commit was made, or null in a log without a definition. */
  public @Nullable ClusterDefinition findVersionAt(long commitNumber, Deadline deadline) {
    long version = log.readHead(deadline).definitionVersion();
    while (version > CommitLog.INITIAL_DEFINITION_VERSION
        && requireNonNull(log.readDefinition(version, deadline)).getNumber() > commitNumber) {
      version--;
    }
    return findVersion(version, deadline);
  }

  /** Returns the versions below {@code endVersion}, oldest first. */
  public List<ClusterDefinition> listVersionsBefore(long endVersion, Deadline deadline) {
    return LongStream.range(CommitLog.INITIAL_DEFINITION_VERSION, endVersion)
        .mapToObj(version -> requireNonNull(findVersion(version, deadline)))
        .toList();
  }

  /**
   * Returns the active definition. A log without one gets the files as its first version, unless
   * another process is faster.
   *
   * @param migrationCheck throws a ConfigException if the files contradict the log's metadata,
   *     which an earlier release may have written
   */
  public ClusterDefinition readOrInitialize(
      ClusterFiles files, MigrationCheck migrationCheck, Deadline deadline) {
    ClusterDefinition active = findActive(deadline);
    if (active != null) {
      return active;
    }
    migrationCheck.checkFits(files.federation(), log.readMetadata(deadline));
    byte[] initial = ClusterDefinition.createInitial(files, Instant.now()).encode();
    // No release that lacks definitions runs beside this one, so the cluster has this one's level.
    log.updateMetadata(
        metadata ->
            metadata.containsKey(INITIAL_KEY)
                ? Map.of()
                : ImmutableMap.<String, Optional<byte[]>>builder()
                    .put(INITIAL_KEY, Optional.of(initial))
                    .putAll(PlacementLog.createFeatureLevelEdit(metadata))
                    .buildOrThrow(),
        deadline);
    return requireNonNull(findActive(deadline));
  }

  /** Compares the first definition with what an earlier release has recorded. */
  public interface MigrationCheck {
    void checkFits(Federation federation, Map<String, byte[]> metadata);
  }

  /** Returns the definition with the overrides of {@code settings}. */
  public NodeDefinition resolve(
      ClusterDefinition definition, LocalSettings settings, Deadline deadline) {
    return settings.resolve(definition, () -> listVersionsBefore(definition.version(), deadline));
  }

  /** Like {@link #resolve}, for a process that has {@code previous}. */
  public NodeDefinition resolveAfter(
      NodeDefinition previous,
      ClusterDefinition definition,
      LocalSettings settings,
      Deadline deadline) {
    return settings.resolveAfter(
        previous, definition, () -> listVersionsBefore(definition.version(), deadline));
  }

  /** Returns the unexpired proposal that would follow activeVersion, or null. */
  public @Nullable Proposal findProposal(long activeVersion, Deadline deadline) {
    Proposal proposal = decodeProposal(log.readMetadata(deadline));
    boolean isRenewed = recordAnnouncement(proposal == null ? 0 : proposal.expiryMillis());
    return proposal != null && proposal.definition().version() == activeVersion + 1 && isRenewed
        ? proposal
        : null;
  }

  /**
   * Returns whether the announcement is alive. Each renewal changes its expiry, so this process
   * times it by its own clock, and compares wall clocks only for the first one that it reads.
   */
  private synchronized boolean recordAnnouncement(long expiryMillis) {
    if (seenExpiryMillis == null || seenExpiryMillis != expiryMillis) {
      long leaseMillis = Proposal.LEASE.toMillis();
      announcementExpiry =
          Deadline.afterMillis(
              seenExpiryMillis == null
                  ? Math.clamp(expiryMillis - System.currentTimeMillis(), 0, leaseMillis)
                  : leaseMillis);
      seenExpiryMillis = expiryMillis;
    }
    return !announcementExpiry.isExpired();
  }

  /** Replaces any other announcement, whose command may have been killed. */
  public void announce(Proposal proposal, Deadline deadline) {
    log.putMetadata(PROPOSAL_KEY, StoredJson.encode(proposal), deadline);
  }

  /** Extends the announcement. Returns false if another one has replaced it. */
  public boolean tryRenew(Proposal proposal, Deadline deadline) {
    return replaceProposal(proposal.getId(), Optional.of(StoredJson.encode(proposal)), deadline);
  }

  public void withdraw(String proposalId, Deadline deadline) {
    var _ = replaceProposal(proposalId, Optional.empty(), deadline);
  }

  private boolean replaceProposal(String id, Optional<byte[]> replacement, Deadline deadline) {
    AtomicBoolean isCurrent = new AtomicBoolean();
    log.updateMetadata(
        metadata -> {
          Proposal current = decodeProposal(metadata);
          isCurrent.set(current != null && current.getId().equals(id));
          return isCurrent.get() ? Map.of(PROPOSAL_KEY, replacement) : Map.of();
        },
        deadline);
    return isCurrent.get();
  }

  private static @Nullable Proposal decodeProposal(Map<String, byte[]> metadata) {
    byte[] encoded = metadata.get(PROPOSAL_KEY);
    return encoded == null ? null : StoredJson.decode(encoded, Proposal.class);
  }
}
