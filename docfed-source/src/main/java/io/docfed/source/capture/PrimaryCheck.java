package io.docfed.source.capture;

import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Source;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Verifies that a stream's server is the only primary that the URL denotes. */
public final class PrimaryCheck {
  private static final Logger LOG = LoggerFactory.getLogger(PrimaryCheck.class);

  private final Source source;
  private final PrimaryProbe probe;
  private final @Nullable String serverId;
  private final Function<String, DocfedException> errorFactory;
  private volatile @Nullable String lastProblem;

  private PrimaryCheck(
      Source source,
      PrimaryProbe probe,
      @Nullable String serverId,
      Function<String, DocfedException> errorFactory) {
    this.source = source;
    this.probe = probe;
    this.serverId = serverId;
    this.errorFactory = errorFactory;
  }

  /**
   * Throws the errorFactory's exception unless a first check passes.
   *
   * @param serverId null for a standby, which the store's prerequisites refuse
   */
  public static PrimaryCheck createVerified(
      Source source,
      PrimaryProbe probe,
      @Nullable String serverId,
      Function<String, DocfedException> errorFactory) {
    PrimaryCheck check = new PrimaryCheck(source, probe, serverId, errorFactory);
    String problem = serverId == null ? null : check.findProblem(probe.startRound().join());
    if (problem != null) {
      throw errorFactory.apply(problem);
    }
    return check;
  }

  /** Implements {@link ChangeStream#verifyPrimary}. */
  public CompletableFuture<Boolean> startCheck() {
    probe.keepConnections();
    return probe
        .startRound()
        .thenApply(
            result -> {
              String problem = findProblem(result);
              if (problem != null && !problem.equals(lastProblem)) {
                LOG.warn("Source {} grows stale, because {}", source, problem);
              }
              lastProblem = problem;
              return problem == null;
            });
  }

  public void releaseConnections() {
    probe.releaseConnections();
  }

  /** Returns why the result proves nothing, or null. Throws if it shows another primary. */
  private @Nullable String findProblem(PrimaryProbe.Result result) {
    if (result.hostsByServerId().keySet().stream().anyMatch(id -> !id.equals(serverId))) {
      throw errorFactory.apply(
          Objects.requireNonNullElse(
              result.findConflict(), "url now denotes another server, or that one has restarted"));
    }
    return result.problem();
  }
}
