package io.docfed.store.postgresql;

import io.docfed.source.capture.PrimaryProbe;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a read-only source off a standby that its URL does not request, and off a deposed primary
 * beside its successor. Thread-safe.
 */
final class StandbyGuard {
  static final String PROBLEM =
      "it is a standby; name the primary in url, or add targetServerType=any to accept outdated answers";

  private static final long MAX_ROUND_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Round(long startNanos, CompletableFuture<PrimaryProbe.Result> result) {}

  private final PostgresSettings settings;
  private final PrimaryProbe probe;
  private @Nullable Round previousRound;
  private @Nullable Round lastRound;

  StandbyGuard(PostgresSettings settings) {
    this.settings = settings;
    probe = RoleQuery.createProbe(settings.endpoint());
  }

  /** Returns the statement, possibly empty, that refuses a new session on such a standby. */
  static String formatSessionCheck(Endpoint endpoint) {
    return endpoint.allowsStandby()
        ? ""
        : "DO $$ BEGIN IF pg_is_in_recovery() THEN RAISE EXCEPTION '%s'; END IF; END $$"
            .formatted(PROBLEM);
  }

  /** Throws SOURCE_UNREACHABLE if the URL has had several primaries within the last second. */
  void checkSinglePrimary() {
    String conflict = getRecentRound().result().join().findConflict();
    if (conflict != null) {
      throw Database.createUnreachable(settings, conflict);
    }
  }

  /** Starts each round early, so that continuous reads do not wait for it. */
  private synchronized Round getRecentRound() {
    long nowNanos = System.nanoTime();
    if (lastRound == null
        || (lastRound.result().isDone()
            && nowNanos - lastRound.startNanos() > MAX_ROUND_AGE_NANOS / 2)) {
      previousRound = lastRound;
      lastRound = new Round(nowNanos, probe.startRound());
    }
    return !lastRound.result().isDone()
            && previousRound != null
            && nowNanos - previousRound.startNanos() <= MAX_ROUND_AGE_NANOS
        ? previousRound
        : lastRound;
  }

  static boolean isStandby(Connection connection) throws SQLException {
    return Sql.of("SELECT WHERE pg_is_in_recovery()").queryExists(connection);
  }
}
