package io.docfed.definition;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.time.Duration;

/**
 * The announcement of a change in progress. It lets added nodes start and the console show the
 * change, and decides nothing: the expiry may use any clock.
 */
public record Proposal(ClusterDefinition definition, long expiryMillis) {
  /** How long an announcement lasts without a renewal. */
  public static final Duration LEASE = Duration.ofSeconds(30);

  @JsonIgnore
  public String getId() {
    return definition.origin().proposalId();
  }
}
