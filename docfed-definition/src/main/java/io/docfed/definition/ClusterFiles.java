package io.docfed.definition;

import io.docfed.model.catalog.Federation;
import io.docfed.rpc.Topology;

/**
 * A cluster as a federation file and a cluster file describe it.
 *
 * @param federation with the shard and replica counts of the cluster file
 */
public record ClusterFiles(String federationText, Federation federation, Topology topology) {}
