package io.docfed.cli.node;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.definition.ClusterDefinition;
import io.docfed.definition.DefinitionLog;
import io.docfed.definition.LocalSettings;
import io.docfed.definition.NodeDefinition;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.rpc.DefinitionBinding;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/**
 * Advances a command's binding over the versions that only move replicas, so that the controller
 * interrupts no import and no backup. Any other version ends it, and the command fails as before.
 */
final class ReplicaFollower implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final DefinitionBinding binding;
  private final Semaphore wakeUps = new Semaphore(0);
  private final Deadline lifetime = Deadline.createUnlimited();
  private final List<Consumer<Topology>> listeners = new ArrayList<>();
  private NodeDefinition current;

  ReplicaFollower(NodeDefinition initial, LocalSettings settings, Transport transport) {
    current = initial;
    binding = new DefinitionBinding(initial.getVersion(), 0, wakeUps::release, _ -> {});
    binding.setMayAdvance(true);
    Thread.startVirtualThread(() -> followVersions(settings, transport));
  }

  DefinitionBinding getBinding() {
    return binding;
  }

  /** The listener gets the present topology, and each later one before the binding advances. */
  synchronized void addListener(Consumer<Topology> listener) {
    listener.accept(current.topology());
    listeners.add(listener);
  }

  private void followVersions(LocalSettings settings, Transport transport) {
    try (CommitLog log = CommitLogs.connectWithoutFederation(settings.topology(), transport)) {
      DefinitionLog definitions = new DefinitionLog(log);
      while (binding.mayAdvance()) {
        var _ = Uninterruptibles.tryAcquireUninterruptibly(wakeUps, POLL_INTERVAL);
        wakeUps.drainPermits();
        try {
          while (binding.mayAdvance()
              && log.readHead(lifetime).definitionVersion() > binding.getVersion()) {
            adopt(
                definitions,
                requireNonNull(definitions.findVersion(binding.getVersion() + 1, lifetime)),
                settings);
          }
        } catch (DocfedException _) {
          // The command's own calls report an outage of the log.
        }
      }
    }
  }

  private synchronized void adopt(
      DefinitionLog definitions, ClusterDefinition next, LocalSettings settings) {
    NodeDefinition resolved = definitions.resolveAfter(current, next, settings, lifetime);
    if (!resolved.changesOnlyReplicas()) {
      binding.setMayAdvance(false);
      return;
    }
    current = resolved;
    listeners.forEach(listener -> listener.accept(resolved.topology()));
    binding.advanceTo(resolved.getVersion());
  }

  @Override
  public void close() {
    binding.setMayAdvance(false);
    lifetime.cancel();
    wakeUps.release();
  }
}
