package io.docfed.definition.placement;

import static java.util.Objects.requireNonNull;

import io.docfed.commitlog.CommitLog;
import io.docfed.definition.StoredJson;
import io.docfed.model.Deadline;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The {@link PlacementState} in the commit log. Thread-safe; methods fail as the log's do. */
public record PlacementLog(CommitLog log) {
  private static final String KEY = "cluster-placement";

  /** Returns null in a cluster without agents. */
  public @Nullable PlacementState findState(Deadline deadline) {
    return decode(log.readMetadata(deadline));
  }

  /** Returns the state, which is {@code initial} unless the log has one. */
  public PlacementState readOrInitialize(Supplier<PlacementState> initial, Deadline deadline) {
    PlacementState state = findState(deadline);
    if (state == null) {
      log.updateMetadata(
          metadata -> metadata.containsKey(KEY) ? Map.of() : createEdit(initial.get()), deadline);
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

  private static Map<String, Optional<byte[]>> createEdit(PlacementState state) {
    return Map.of(KEY, Optional.of(StoredJson.encode(state)));
  }

  private static @Nullable PlacementState decode(Map<String, byte[]> metadata) {
    byte[] encoded = metadata.get(KEY);
    return encoded == null ? null : StoredJson.decode(encoded, PlacementState.class);
  }
}
