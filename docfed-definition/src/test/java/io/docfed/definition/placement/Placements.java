package io.docfed.definition.placement;

import com.google.common.collect.Maps;
import io.docfed.model.catalog.ShardRange;
import io.docfed.rpc.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Builds the hosts and nodes of placement tests. */
final class Placements {
  static final PortAssigner PORTS = _ -> IntStream.range(1000, 2000);

  private Placements() {}

  static Host createHost(String name, String site, Topology.Role role, String... sources) {
    return new Host(name, site, List.of(role), List.of(sources), 1, false, false, false, 0);
  }

  /** The node's source is the part of its name before the first dot, and "view" is no source. */
  static Topology.Node createNode(String name, String host) {
    String source = name.replaceFirst("\\..*", "");
    return source.equals("view")
        ? new Topology.Node(name, Topology.Role.VIEW, null, 0, host, 1)
        : new Topology.Node(name, Topology.Role.SOURCE, source, 0, host, 1);
  }

  /** Returns embedded sources with one shard each. */
  static Map<String, SourceState> createSources(String... names) {
    return new HashMap<>(
        Maps.toMap(
            List.of(names), _ -> new SourceState(ShardRange.createSingle(1), true, true, null)));
  }
}
