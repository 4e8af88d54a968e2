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
import java.util.TreeMap;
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

  /** For each barrier that has not arrived, the time before it was emitted. */
  private final NavigableMap<Long, LeaderTime> timesByNumber = new TreeMap<>();

  private long lastNumber;
  private long requiredNumber;
  private long lastEmissionNanos;

  Barriers(CaptureEnvironment environment, ChangeStream stream, AttemptRegistry attempts) {
    this.attempts = attempts;
    this.environment = environment;
    this.stream = stream;
  }

  void emitIfDue() {
    if (lastNumber == 0
        || environment.clock().getAsLong() - lastEmissionNanos >= INTERVAL.toNanos()) {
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
    lastEmissionNanos = environment.clock().getAsLong();
    timesByNumber.put(lastNumber + 1, readLeaderTime());
    emitUntimedBarrier();
    return prefix + lastNumber;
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
    Map.Entry<Long, LeaderTime> newest = timesByNumber.floorEntry(number);
    timesByNumber.headMap(number, true).clear();
    return newest == null ? null : newest.getValue();
  }
}
