package io.docfed.mediator.query;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import io.docfed.mediator.access.Principal;
import io.docfed.model.change.Snapshot;
import io.docfed.model.io.ByteWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The spooled results of one mediator. Losing one only makes a page recompute it. Thread-safe. */
final class ResultSpools {
  private static final long MAX_TOTAL_BYTES = 4L << 30;

  /** Each spool has an open file and a buffer. */
  private static final int MAX_SPOOL_COUNT = 256;

  /** A cursor's snapshot expires at about the same time. */
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

  private final Path directory;
  private final Cache<HashCode, ResultSpool> spools =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .scheduler(Scheduler.systemScheduler())
          .expireAfterAccess(IDLE_TIMEOUT)
          .maximumWeight(MAX_TOTAL_BYTES)
          .<HashCode, ResultSpool>weigher(
              (_, spool) ->
                  Ints.saturatedCast(
                      Math.max(spool.getByteCount(), MAX_TOTAL_BYTES / MAX_SPOOL_COUNT)))
          .removalListener((_, spool, _) -> Objects.requireNonNull(spool).release())
          .build();

  ResultSpools(Path directory) {
    this.directory = directory;
  }

  /** Identifies one run of a statement. A cursor is valid only for its user and policy. */
  static HashCode createKey(QueryRequest request, Snapshot snapshot, Principal user) {
    ByteWriter encoded = new ByteWriter();
    QueryRequestCodec.write(encoded, request);
    encoded.writeVarLong(snapshot.number());
    encoded.writeSignedVarLong(request.time().getEpochMicroseconds());
    encoded.writeString(user.name());
    encoded.writeByteArray(CursorCodec.hashPolicy(user.policy()));
    return Hashing.sha256().hashBytes(encoded.toByteArray());
  }

  ResultSpool create(long firstRowNumber) {
    return new ResultSpool(directory, firstRowNumber);
  }

  /** Takes over the caller's hold on the spool. */
  void put(HashCode key, ResultSpool spool) {
    spools.put(key, spool);
  }

  /** The caller must release the result. */
  @Nullable ResultSpool tryAcquire(HashCode key) {
    ResultSpool spool = spools.getIfPresent(key);
    return spool != null && spool.tryAcquire() ? spool : null;
  }

  void remove(HashCode key) {
    spools.invalidate(key);
  }
}
