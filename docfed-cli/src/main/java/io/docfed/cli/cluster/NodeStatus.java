package io.docfed.cli.cluster;

import io.docfed.cli.node.NodeConfig;
import org.jspecify.annotations.Nullable;

/**
 * What {@code cluster status} reports about a node.
 *
 * @param pid null if the node is down or on another machine
 * @param state {@code ready}, {@code recovering} or {@code down}
 * @param detail why the node is not ready, or what limits a ready one, or null
 */
public record NodeStatus(
    NodeConfig node, @Nullable Long pid, String state, @Nullable String detail) {
  public boolean isReady() {
    return state.equals("ready");
  }
}
