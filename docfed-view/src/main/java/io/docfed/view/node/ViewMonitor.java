package io.docfed.view.node;

import io.docfed.rpc.Topology;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The state of a cluster's views, as one mediator sees it. Never blocks. */
public interface ViewMonitor {
  /** One replica of a view. Its status is null if the node does not answer, or lacks the view. */
  record Replica(String viewName, Topology.Node node, Supplier<@Nullable ViewStatus> status) {}

  /** For a mediator without views. */
  ViewMonitor NONE =
      new ViewMonitor() {
        @Override
        public boolean isReady() {
          return true;
        }

        @Override
        public List<Replica> listReplicas() {
          return List.of();
        }

        @Override
        public List<Optional<Duration>> listNodeReadyTimes() {
          return List.of();
        }
      };

  /** Returns whether the mediator's stored views answer, and it has asked each view node once. */
  boolean isReady();

  /** Returns the mediator's own replicas, and those of the view nodes. */
  List<Replica> listReplicas();

  /** Returns how long each view node has been ready, or empty for one that is not. */
  List<Optional<Duration>> listNodeReadyTimes();
}
