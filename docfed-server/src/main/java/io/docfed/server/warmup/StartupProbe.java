package io.docfed.server.warmup;

import io.docfed.server.runtime.ClusterMonitor;
import io.docfed.view.node.ViewMonitor;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Checks whether the nodes behind a mediator are still starting, so that its warm-up must continue.
 * A minority that is not ready counts as an outage, which a mediator does not wait for.
 *
 * @param minViewReadyTime how long a view node needs searches after it has become ready
 */
public record StartupProbe(
    Supplier<ClusterMonitor.State> cluster, ViewMonitor views, Duration minViewReadyTime)
    implements BooleanSupplier {
  /** May block for a few seconds. */
  @Override
  public boolean getAsBoolean() {
    List<Optional<Duration>> readyTimes = views.listNodeReadyTimes();
    return lacksMajority(readyTimes.stream().map(Optional::isPresent).toList())
        || readyTimes.stream()
            .flatMap(Optional::stream)
            .anyMatch(time -> time.compareTo(minViewReadyTime) < 0)
        || lacksMajority(
            cluster.get().sourceNodes().stream()
                .map(node -> node.state().equals("ready"))
                .toList());
  }

  private static boolean lacksMajority(List<Boolean> readyFlags) {
    return 2 * readyFlags.stream().filter(isReady -> isReady).count() < readyFlags.size();
  }
}
