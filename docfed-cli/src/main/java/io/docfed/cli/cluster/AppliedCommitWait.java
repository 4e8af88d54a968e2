package io.docfed.cli.cluster;

import io.docfed.model.DocfedException;
import io.docfed.source.client.SourceNodeStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Waits until the replicas of one shard have applied a commit.
 *
 * @param statusFetcher takes a node's name, and throws if the node is down
 */
record AppliedCommitWait(
    Function<String, SourceNodeStatus> statusFetcher,
    Consumer<String> progress,
    Consumer<String> warnings) {
  /**
   * A node that is down or has failed applies the commit when it restarts. One that is not ready
   * may have a stalled disk, so it is awaited only while no other replica has the commit.
   */
  void waitUntilApplied(List<String> nodeNames, long commit) throws InterruptedException {
    List<String> pendingNames = new ArrayList<>(nodeNames);
    boolean isAppliedByAny = false;
    while (true) {
      for (String name : List.copyOf(pendingNames)) {
        try {
          SourceNodeStatus status = statusFetcher.apply(name);
          if (status.appliedCommit() >= commit) {
            isAppliedByAny = true;
            pendingNames.remove(name);
          } else if (status.state() == SourceNodeStatus.State.FAILED
              || (isAppliedByAny && status.state() != SourceNodeStatus.State.READY)) {
            warnOfMissingCommit(name, status.reason());
            pendingNames.remove(name);
          }
        } catch (DocfedException e) {
          warnOfMissingCommit(name, e.getMessage());
          pendingNames.remove(name);
        }
      }
      if (pendingNames.isEmpty()) {
        return;
      }
      progress.accept("committed, waiting for " + pendingNames.getFirst());
      Thread.sleep(50);
    }
  }

  private void warnOfMissingCommit(String name, String reason) {
    warnings.accept(name + " has not applied the committed import yet: " + reason);
  }
}
