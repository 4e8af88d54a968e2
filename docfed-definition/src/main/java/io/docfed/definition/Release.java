package io.docfed.definition;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What this build can do in a cluster with other releases. */
public final class Release {
  /**
   * A release that adds a stored format or a call between nodes raises this number, and uses the
   * addition only once the placement's feature level has reached it. It supports the level before.
   */
  public static final int FEATURE_LEVEL = 2;

  /** The level from which shards are split, and ranges rolled over. */
  public static final int RESHARD_LEVEL = 2;

  private Release() {}

  public static String getVersion() {
    return Objects.requireNonNullElse(
        Release.class.getPackage().getImplementationVersion(), "unpackaged build");
  }

  /** Returns why this build cannot run in a cluster at that feature level, or null. */
  public static @Nullable String findIncompatibility(int clusterLevel) {
    return clusterLevel == FEATURE_LEVEL || clusterLevel == FEATURE_LEVEL - 1
        ? null
        : "the cluster has feature level %d, and this release supports %d and %d; %s"
            .formatted(
                clusterLevel,
                FEATURE_LEVEL - 1,
                FEATURE_LEVEL,
                clusterLevel > FEATURE_LEVEL
                    ? "install the newer release"
                    : "upgrade one release at a time");
  }
}
