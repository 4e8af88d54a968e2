package io.docfed.server.auth;

import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A small key-value map that all mediators share. Its methods block, and may throw. */
public interface AccountStore {
  /** Returns all entries, including every write that was acknowledged before the call. */
  Map<String, byte[]> readAll();

  /** Changes entries atomically, as {@link io.docfed.commitlog.CommitLog#updateMetadata} does. */
  void update(Function<Map<String, byte[]>, Map<String, Optional<byte[]>>> editor);

  /** Sets an entry, or removes it if value is null. It conflicts with no other write. */
  void put(String key, byte @Nullable [] value);
}
