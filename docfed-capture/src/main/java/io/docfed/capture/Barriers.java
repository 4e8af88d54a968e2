package io.docfed.capture;

import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.capture.amendment.AttemptRegistry;
import io.docfed.commitlog.capture.LeaderTime;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.source.capture.ChangeStream;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The barriers of one session. A token is the session's random prefix and a growing number. */
final class Barriers {
  private static final Duration INTERVAL = Duration.ofMillis(250);

  private final CaptureEnvironment environment;
  private final ChangeStream stream;
  private final AttemptRegistry attempts;
  private final String prefix =
      HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong()) + "/";

  /** A call of {@link ChangeStream#verifyPrimary}, and the time before it. */
  private record PrimaryCheck(LeaderTime time, CompletableFuture<Boolean> result) {}

  /** For each barrier that has not arrived, the time of the last check before it that passed. */
  private final NavigableMap<Long, Optional<LeaderTime>> timesByNumber = new TreeMap<>();

  private @Nullable PrimaryCheck runningCheck;
  private Optional<LeaderTime> verifiedTime = Optional.empty();

  private long lastNumber;
  private long requiredNumber;
  private long lastEmissionNanos;

  Barriers(CaptureEnvironment environment, ChangeStream stream, AttemptRegistry attempts) {
    this.attempts = attempts;
    this.environment = environment;
    this.stream = stream;
  }

  void emitIfDue() {
    if (runningCheck == null
        && (lastNumber == 0
            || environment.clock().getAsLong() - lastEmissionNanos >= INTERVAL.toNanos())) {
      runningCheck = startCheck();
    }
    if (runningCheck != null && (lastNumber == 0 || runningCheck.result().isDone())) {
      emitBarrier();
    } else if (attempts.needsBarrier()) {
      emitUntimedBarrier();
    }
  }

  /**
   * Keeps the batch open until it has every transaction that a read has seen before the last call
   * of {@link #emitBarrier}.
   */
  void requireLastBarrier() {
    requiredNumber = lastNumber;
  }

  /** Returns the token. */
  @CanIgnoreReturnValue
  String emitBarrier() {
    PrimaryCheck check = runningCheck == null ? startCheck() : runningCheck;
    runningCheck = check;
    // A first load should not commit without a time.
    if (check.result().isDone() || lastNumber == 0) {
      runningCheck = null;
      verifiedTime = awaitResult(check) ? Optional.of(check.time()) : verifiedTime;
    }
    timesByNumber.put(lastNumber + 1, verifiedTime);
    emitUntimedBarrier();
    return prefix + lastNumber;
  }

  private PrimaryCheck startCheck() {
    lastEmissionNanos = environment.clock().getAsLong();
    return new PrimaryCheck(readLeaderTime(), stream.verifyPrimary());
  }

  private static boolean awaitResult(PrimaryCheck check) {
    try {
      return check.result().join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof DocfedException cause ? cause : e;
    }
  }

  private void emitUntimedBarrier() {
    attempts.beginBarrier(++lastNumber);
    stream.emitBarrier(prefix + lastNumber);
  }

  /** An older time than the current one understates the freshness, which is safe. */
  private LeaderTime readLeaderTime() {
    try {
      return environment.log().readHead(environment.lifetime()).mirrors().time();
    } catch (DocfedException e) {
      if (e.getCode() != ErrorCode.COMMIT_LOG_UNAVAILABLE) {
        throw e;
      }
      return environment.log().getKnownHead().mirrors().time();
    }
  }

  boolean isAwaitingRequiredBarrier() {
    return timesByNumber.containsKey(requiredNumber);
  }

  /**
   * Returns the time as of which the stream is complete, or null for an untimed barrier or another
   * session's.
   */
  @Nullable LeaderTime receiveBarrier(String token) {
    Long number =
        token.startsWith(prefix) ? Longs.tryParse(token.substring(prefix.length())) : null;
    if (number == null) {
      return null;
    }
    attempts.receiveBarrier(number);
    Map.Entry<Long, Optional<LeaderTime>> newest = timesByNumber.floorEntry(number);
    timesByNumber.headMap(number, true).clear();
    return newest == null ? null : newest.getValue().orElse(null);
  }
}
