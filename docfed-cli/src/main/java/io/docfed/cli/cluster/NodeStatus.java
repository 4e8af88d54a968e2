package io.docfed.cli.cluster;

import io.docfed.cli.node.NodeConfig;
import io.docfed.source.client.StatusReason;
import org.jspecify.annotations.Nullable;

/**
 * What {@code cluster status} reports about a node.
 *
 * @param pid null if the node is down or on another machine
 * @param state {@code ready}, {@code recovering} or {@code down}
 * @param detail why the node is not ready, or what limits a ready one, or null
 * @param code the kind of that detail, or null if the node has not answered
 */
public record NodeStatus(
    NodeConfig node,
    @Nullable Long pid,
    String state,
    @Nullable String detail,
    StatusReason.@Nullable Code code) {
  public boolean isReady() {
    return state.equals("ready");
  }

  NodeStatus withDetail(String newDetail) {
    return new NodeStatus(node, pid, state, newDetail, code);
  }
}
