package io.docfed.definition.placement;

import io.docfed.rpc.Topology;
import java.util.List;

/**
 * A machine.
 *
 * @param name its address
 * @param site empty if the cluster has no sites
 * @param sources those that it is reserved for. If empty, it runs any that no host names
 * @param capacity relative to the other machines
 * @param spare whether it gets only the replicas that another machine loses
 * @param joining whether it has yet to get its first nodes
 * @param draining whether it must give up its nodes, and take none
 * @param failedCopyCount the learners that it has failed to bring up, which make it a later choice
 */
public record Host(
    String name,
    String site,
    List<Topology.Role> roles,
    List<String> sources,
    double capacity,
    boolean spare,
    boolean joining,
    boolean draining,
    int failedCopyCount) {

  /** With fewer sites, one has at least half of the commit log's members. */
  public static final int MIN_TOLERANT_SITE_COUNT = 3;

  public Host withDraining(boolean isDraining) {
    return new Host(
        name, site, roles, sources, capacity, spare, joining, isDraining, failedCopyCount);
  }

  Host addFailedCopy() {
    return new Host(
        name, site, roles, sources, capacity, spare, joining, draining, failedCopyCount + 1);
  }

  Host finishJoining() {
    return new Host(name, site, roles, sources, capacity, spare, false, draining, failedCopyCount);
  }
}
