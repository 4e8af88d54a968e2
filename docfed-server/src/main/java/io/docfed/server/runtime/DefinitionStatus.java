package io.docfed.server.runtime;

import com.google.common.base.Suppliers;
import io.docfed.definition.ClusterDefinition;
import io.docfed.definition.DefinitionLog;
import io.docfed.definition.Proposal;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The active version of the definition as {@code GET /v1/cluster} shows it.
 *
 * @param activatedAt when its change began, which is the closest time that the log keeps
 * @param pending the change in progress, or null
 */
public record DefinitionStatus(
    long version, String activatedAt, List<String> steps, @Nullable Pending pending) {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** A change that the nodes are validating. */
  public record Pending(long version, String startedAt, List<String> steps) {}

  /** Returns a supplier that asks the log for a change in progress at most once a second. */
  public static Supplier<DefinitionStatus> createMonitor(
      DefinitionLog definitions, ClusterDefinition active) {
    return Suppliers.memoizeWithExpiration(
        () ->
            new DefinitionStatus(
                active.version(),
                formatTime(active),
                active.origin().steps(),
                findPending(definitions, active)),
        TIMEOUT);
  }

  private static @Nullable Pending findPending(
      DefinitionLog definitions, ClusterDefinition active) {
    try {
      Proposal proposal = definitions.findProposal(active.version(), Deadline.after(TIMEOUT));
      ClusterDefinition proposed = proposal == null ? null : proposal.definition();
      return proposed == null
          ? null
          : new Pending(proposed.version(), formatTime(proposed), proposed.origin().steps());
    } catch (DocfedException _) {
      return null;
    }
  }

  private static String formatTime(ClusterDefinition definition) {
    return Instant.ofEpochMilli(definition.origin().timeMillis()).toString();
  }

  /** The steps name fields that a policy may hide, and addresses. */
  public DefinitionStatus withoutSteps() {
    return new DefinitionStatus(
        version,
        activatedAt,
        List.of(),
        pending == null ? null : new Pending(pending.version(), pending.startedAt(), List.of()));
  }
}
