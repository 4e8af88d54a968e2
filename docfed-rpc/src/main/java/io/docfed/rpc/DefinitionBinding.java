package io.docfed.rpc;

import io.docfed.model.DefinitionChangedException;
import java.util.function.LongConsumer;

/**
 * The version of the cluster definition under which some clients work. Their calls carry it, and
 * their commit log client returns nothing of a later version. Thread-safe.
 */
public final class DefinitionBinding {
  /** The version of a client that depends on no definition. */
  public static final long UNBOUND_VERSION = 0;

  private final Runnable changeListener;
  private final long oldestSnapshot;
  private final LongConsumer commitListener;
  private volatile long version;
  private volatile long reportedVersion;
  private volatile boolean mayAdvance;

  /**
   * Creates a binding.
   *
   * @param oldestSnapshot the clients refuse an earlier one as expired
   * @param changeListener runs whenever a client meets another version, and must not block
   * @param commitListener receives the numbers of commits that a client sees, and must not block
   */
  public DefinitionBinding(
      long version, long oldestSnapshot, Runnable changeListener, LongConsumer commitListener) {
    this.commitListener = commitListener;
    this.version = version;
    this.oldestSnapshot = oldestSnapshot;
    this.changeListener = changeListener;
  }

  public long getOldestSnapshot() {
    return oldestSnapshot;
  }

  public static DefinitionBinding of(long version) {
    return new DefinitionBinding(version, 0, () -> {}, _ -> {});
  }

  public long getVersion() {
    return version;
  }

  /** Adopts a later version, which changes nothing that the clients' owner uses. */
  public void advanceTo(long laterVersion) {
    version = laterVersion;
  }

  /** While set, a client that reads the head of a later version waits for the owner's decision. */
  public void setMayAdvance(boolean isPossible) {
    mayAdvance = isPossible;
  }

  public boolean mayAdvance() {
    return mayAdvance;
  }

  /** Returns whether the clients may see the commits that {@code activeVersion} governs. */
  public boolean covers(long activeVersion) {
    long current = version;
    return current == UNBOUND_VERSION || activeVersion <= current;
  }

  /** Throws a {@link DefinitionChangedException} unless this {@link #covers} activeVersion. */
  public void checkCovers(long activeVersion) {
    if (!covers(activeVersion)) {
      reportChange(activeVersion);
      throw new DefinitionChangedException(version, activeVersion);
    }
  }

  /** Returns whether a client has met a later version. */
  public boolean isOutdated() {
    return !covers(reportedVersion);
  }

  public void reportCommit(long number) {
    commitListener.accept(number);
  }

  public void reportChange(long activeVersion) {
    reportedVersion = activeVersion;
    changeListener.run();
  }
}
