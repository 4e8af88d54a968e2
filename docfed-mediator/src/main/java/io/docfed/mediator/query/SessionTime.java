package io.docfed.mediator.query;

import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/**
 * The time zone and the current time of a query.
 *
 * @param now the value of now(), or null for the time at which the first page starts
 */
public record SessionTime(ZoneId zone, @Nullable Instant now) {
  public static final SessionTime DEFAULT = new SessionTime(ZoneOffset.UTC, null);
}
