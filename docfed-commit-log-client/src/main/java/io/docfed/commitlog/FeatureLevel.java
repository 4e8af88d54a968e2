package io.docfed.commitlog;

import com.google.common.primitives.Ints;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.rpc.Peer;
import io.docfed.rpc.Routes;
import io.docfed.rpc.TrafficClass;
import java.time.Duration;
import java.util.Map;

/**
 * The highest level that every node of the cluster has been seen to support. A release that adds a
 * stored format or a call between nodes has a higher level, and uses the addition only once the
 * cluster has reached it. Only a restore lowers a cluster's level.
 */
public final class FeatureLevel {
  /** Also the level of a commit log whose metadata lacks {@link #KEY}. */
  public static final int RELEASE_0_3 = 2;

  public static final int RELEASE_0_4 = 3;

  /** The level of this build, which also supports the one before. */
  public static final int SUPPORTED = RELEASE_0_4;

  /** The key in the commit log's metadata. */
  public static final String KEY = "feature-level";

  private static final int METHOD = Short.MAX_VALUE - 2;
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private FeatureLevel() {}

  /** Returns the cluster's level. Outdated metadata gives a lower one. */
  public static int read(Map<String, byte[]> metadata) {
    byte[] encoded = metadata.get(KEY);
    return encoded == null ? RELEASE_0_3 : Ints.fromByteArray(encoded);
  }

  /** Reads the log only while the metadata that its client knows has a lower level. */
  public static boolean isReached(int level, CommitLog log, Deadline deadline) {
    return read(log.getKnownMetadata()) >= level || read(log.readMetadata(deadline)) >= level;
  }

  /** Returns the value of {@link #KEY}. */
  public static byte[] encode(int level) {
    return Ints.toByteArray(level);
  }

  /** Adds the method that {@link #fetchSupportedLevel} calls. */
  public static void addRoute(Routes routes) {
    routes.addInline(METHOD, call -> call.respond(encode(SUPPORTED)));
  }

  /** Returns 0 for a node that does not answer, or whose release lacks the method. */
  public static int fetchSupportedLevel(Peer peer) {
    try {
      return Ints.fromByteArray(
          peer.call(TrafficClass.INTERACTIVE, METHOD, new byte[0], Deadline.after(TIMEOUT)));
    } catch (DocfedException _) {
      return 0;
    }
  }
}
