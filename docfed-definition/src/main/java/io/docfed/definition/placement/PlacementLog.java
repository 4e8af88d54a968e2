package io.docfed.definition.placement;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.FeatureLevel;
import io.docfed.definition.StoredJson;
import io.docfed.model.Deadline;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The {@link PlacementState} in the commit log. Thread-safe; methods fail as the log's do. */
public record PlacementLog(CommitLog log) {
  private static final String KEY = "cluster-placement";

  /** The id of the log's history in which the state was written. */
  private static final String HISTORY_KEY = "cluster-placement-history";

  /**
   * The rollout number of the state that a cluster without agents stores only for its feature
   * level, which a node of release 0.3.0 reads nowhere else.
   */
  private static final long NO_AGENTS_ROLLOUT_NUMBER = -1;

  /** Returns null in a cluster without agents. */
  public @Nullable PlacementState findState(Deadline deadline) {
    return decode(log.readMetadata(deadline));
  }

  /**
   * Returns the state, which is {@code initial} at the cluster's feature level if the log has none.
   */
  public PlacementState readOrInitialize(Supplier<PlacementState> initial, Deadline deadline) {
    PlacementState state = findState(deadline);
    if (state == null) {
      log.updateMetadata(
          metadata ->
              decode(metadata) != null
                  ? Map.of()
                  : createEdit(withRollout(initial.get(), 0, FeatureLevel.read(metadata))),
          deadline);
      state = requireNonNull(findState(deadline));
    }
    return state;
  }

  /** Stores {@code next}, and returns false if another write has followed {@code expected}. */
  public boolean tryReplace(PlacementState expected, PlacementState next, Deadline deadline) {
    AtomicBoolean isStored = new AtomicBoolean();
    log.updateMetadata(
        metadata -> {
          PlacementState current = decode(metadata);
          isStored.set(expected.equals(current) || next.equals(current));
          return isStored.get() && !next.equals(current) ? createEdit(next) : Map.of();
        },
        deadline);
    return isStored.get();
  }

  /**
   * Returns a backup's metadata with a later state, which may also be later than the restored
   * definition. So the result has no operation in progress, and keeps those of the definition's
   * hosts that have been removed.
   */
  public static Map<String, byte[]> restoreState(
      Map<String, byte[]> metadata, PlacementState later, Collection<String> usedHostNames) {
    PlacementState.Builder restored = later.toBuilder();
    restored.moves.clear();
    restored.reshards.clear();
    restored.retiredNodes.clear();
    byte[] earlier = metadata.get(KEY);
    if (earlier != null) {
      StoredJson.decode(earlier, PlacementState.class).hosts().stream()
          .filter(
              host -> usedHostNames.contains(host.name()) && later.findHost(host.name()) == null)
          .forEach(restored.hosts::add);
    }
    Map<String, byte[]> edited = new HashMap<>(metadata);
    edited.put(KEY, StoredJson.encode(restored.build()));
    return edited;
  }

  /** Returns the level that a starting node must support, which the controller raises first. */
  public static int readFeatureLevel(Map<String, byte[]> metadata) {
    PlacementState state = decodeStored(metadata);
    return Math.max(
        FeatureLevel.read(metadata), state == null ? 0 : state.rollout().featureLevel());
  }

  /**
   * Returns the edit of {@code metadata} that gives the cluster the feature level of this build.
   */
  public static Map<String, Optional<byte[]>> createFeatureLevelEdit(Map<String, byte[]> metadata) {
    int level = Math.max(FeatureLevel.read(metadata), FeatureLevel.SUPPORTED);
    Map<String, Optional<byte[]>> edit = new HashMap<>();
    edit.put(FeatureLevel.KEY, Optional.of(FeatureLevel.encode(level)));
    if (decodeStored(metadata) == null) {
      PlacementState empty =
          PlacementState.createInitial(List.of(), PlacementState.RepairSettings.DEFAULT, level);
      edit.put(
          KEY, Optional.of(StoredJson.encode(withRollout(empty, NO_AGENTS_ROLLOUT_NUMBER, level))));
    }
    return edit;
  }

  private static PlacementState withRollout(PlacementState state, long number, int featureLevel) {
    PlacementState.Builder next = state.toBuilder();
    next.rollout = new PlacementState.Rollout(number, false, List.of(), featureLevel);
    return next.build();
  }

  private static @Nullable PlacementState decodeStored(Map<String, byte[]> metadata) {
    byte[] encoded = metadata.get(KEY);
    PlacementState state =
        encoded == null ? null : StoredJson.decode(encoded, PlacementState.class);
    return state == null || state.rollout().number() == NO_AGENTS_ROLLOUT_NUMBER ? null : state;
  }

  private Map<String, Optional<byte[]>> createEdit(PlacementState state) {
    return Map.of(
        KEY, Optional.of(StoredJson.encode(state)), HISTORY_KEY, Optional.of(encodeHistoryId()));
  }

  private byte[] encodeHistoryId() {
    return Longs.toByteArray(log.getKnownHistoryId());
  }

  /** A restore replaces the replicas that were current when a retired node became deletable. */
  private @Nullable PlacementState decode(Map<String, byte[]> metadata) {
    PlacementState state = decodeStored(metadata);
    if (state == null || Arrays.equals(metadata.get(HISTORY_KEY), encodeHistoryId())) {
      return state;
    }
    PlacementState.Builder restored = state.toBuilder();
    restored.retiredNodes.replaceAll(
        retired -> new PlacementState.RetiredNode(retired.node(), false));
    return restored.build();
  }
}
