package io.docfed.source.client;

import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.commitlog.CommitLog;
import io.docfed.model.Deadline;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The ids of the unfinished imports that a repeated command continues, in the commit log's
 * metadata. An id that has committed or was abandoned cannot be used again, so it leaves this list.
 */
public final class ResumableImports {
  private static final String KEY_PREFIX = "resumable-import/";
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private ResumableImports() {}

  /** Returns the id of the unfinished import with that description, or registers a new one. */
  public static String resolveId(CommitLog log, String description, Deadline deadline) {
    byte[] hash = Hashing.sha256().hashString(description, StandardCharsets.UTF_8).asBytes();
    AtomicReference<String> key = new AtomicReference<>();
    log.updateMetadata(
        metadata -> {
          key.set(
              metadata.entrySet().stream()
                  .filter(
                      entry ->
                          entry.getKey().startsWith(KEY_PREFIX)
                              && Arrays.equals(entry.getValue(), hash))
                  .map(Map.Entry::getKey)
                  .findFirst()
                  .orElse(KEY_PREFIX + "generated-" + UUID.randomUUID()));
          return Map.of(key.get(), Optional.of(hash));
        },
        deadline);
    return Objects.requireNonNull(key.get()).substring(KEY_PREFIX.length());
  }

  /** Like {@link CommitLog#abandonImport}. In either case, no command resumes the import. */
  @CanIgnoreReturnValue
  public static long abandonImport(CommitLog log, String importId) {
    removeId(log, importId);
    return log.abandonImport(importId, Deadline.after(TIMEOUT));
  }

  public static void removeId(CommitLog log, String importId) {
    Deadline deadline = Deadline.after(TIMEOUT);
    if (log.readMetadata(deadline).containsKey(KEY_PREFIX + importId)) {
      log.putMetadata(KEY_PREFIX + importId, null, deadline);
    }
  }
}
