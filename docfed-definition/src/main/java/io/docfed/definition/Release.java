package io.docfed.definition;

import io.docfed.commitlog.FeatureLevel;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What this build can do in a cluster with other releases. */
public final class Release {
  public static final int FEATURE_LEVEL = FeatureLevel.SUPPORTED;

  /** The level from which shards are split, and ranges rolled over. */
  public static final int RESHARD_LEVEL = FeatureLevel.RELEASE_0_3;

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
