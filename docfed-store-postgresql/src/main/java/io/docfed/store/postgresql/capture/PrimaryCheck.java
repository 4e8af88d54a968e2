package io.docfed.store.postgresql.capture;

import io.docfed.store.postgresql.MappedDatabase;
import io.docfed.store.postgresql.PrimaryProbe;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Verifies that the server of a control connection is the only primary that the URL denotes. */
final class PrimaryCheck {
  private static final Logger LOG = LoggerFactory.getLogger(PrimaryCheck.class);

  private final MappedDatabase database;
  private final PrimaryProbe probe;
  private final @Nullable String serverId;
  private volatile @Nullable String lastProblem;

  private PrimaryCheck(ControlConnection control) {
    database = control.getDatabase();
    probe = database.createPrimaryProbe();
    serverId =
        control
            .call(connection -> Optional.ofNullable(PrimaryProbe.readServerId(connection)))
            .orElse(null);
  }

  /**
   * Throws SOURCE_UNREACHABLE unless a first check passes. {@link Prerequisites} refuses a standby.
   */
  static PrimaryCheck createVerified(ControlConnection control) {
    PrimaryCheck check = new PrimaryCheck(control);
    String problem =
        check.serverId == null ? null : check.findProblem(check.probe.startRound().join());
    if (problem != null) {
      throw check.database.createUnreachable(problem);
    }
    return check;
  }

  /** Implements {@link io.docfed.source.capture.ChangeStream#verifyPrimary}. */
  CompletableFuture<Boolean> startCheck() {
    probe.keepConnections();
    return probe
        .startRound()
        .thenApply(
            result -> {
              String problem = findProblem(result);
              if (problem != null && !problem.equals(lastProblem)) {
                LOG.warn("Source {} grows stale, because {}", database.getSource(), problem);
              }
              lastProblem = problem;
              return problem == null;
            });
  }

  void releaseConnections() {
    probe.releaseConnections();
  }

  /** Returns why the result proves nothing, or null. Throws if it shows another primary. */
  private @Nullable String findProblem(PrimaryProbe.Result result) {
    if (result.hostsByServerId().keySet().stream().anyMatch(id -> !id.equals(serverId))) {
      throw database.createUnreachable(
          Objects.requireNonNullElse(
              result.findConflict(), "url now denotes another server, or that one has restarted"));
    }
    return result.problem();
  }
}
