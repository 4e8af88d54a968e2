package io.docfed.mediator.query;

import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The time zone and the current time of a query.
 *
 * @param now the value of now(), or null for the time at which the first page starts
 */
public record SessionTime(ZoneId zone, @Nullable Instant now) {
  public static final SessionTime DEFAULT = new SessionTime(ZoneOffset.UTC, null);

  /** Returns the value of now(), which must be set, in microseconds since 1970. */
  long getEpochMicroseconds() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Objects.requireNonNull(now));
  }
}
