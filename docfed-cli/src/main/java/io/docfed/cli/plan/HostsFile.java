package io.docfed.cli.plan;

import io.docfed.cli.cluster.ClusterDirectory;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.definition.Release;
import io.docfed.definition.placement.Host;
import io.docfed.definition.placement.PlacementState;
import io.docfed.model.catalog.Source;
import io.docfed.model.config.ConfigNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** What the agents of a running cluster take from the hosts file of its plan. */
public final class HostsFile {
  public static final Pattern HOST_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9.:-]{0,252}");
  public static final int MAX_COPY_COUNT = 1000;

  private HostsFile() {}

  /** Returns the placement with which a cluster begins. */
  public static PlacementState createPlacement(ClusterDirectory directory, ClusterConfig config) {
    ConfigNode root;
    try {
      root = ConfigNode.load(directory.getHostsFile());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    List<Host> hosts =
        Inventory.readHosts(root, config.federation()).stream()
            .map(
                host ->
                    new Host(
                        host.name(),
                        host.site(),
                        host.roles().stream().sorted().toList(),
                        host.sources().stream().map(Source::name).sorted().toList(),
                        host.capacity(),
                        host.isSpare(),
                        false,
                        false,
                        0))
            .toList();
    return PlacementState.createInitial(hosts, readRepairSettings(root), Release.FEATURE_LEVEL);
  }

  static PlacementState.RepairSettings readRepairSettings(ConfigNode root) {
    PlacementState.RepairSettings defaults = PlacementState.RepairSettings.DEFAULT;
    Optional<ConfigNode> section =
        root.find("repair").map(node -> node.checkKeys("timeout", "max_copies", "max_shard_mib"));
    return new PlacementState.RepairSettings(
        section
            .flatMap(node -> node.find("timeout"))
            .map(node -> node.asDuration().toMillis())
            .orElse(defaults.timeoutMillis()),
        section
            .flatMap(node -> node.find("max_copies"))
            .map(node -> node.asInt(0, MAX_COPY_COUNT))
            .orElse(defaults.maxCopyCount()),
        section
            .flatMap(node -> node.find("max_shard_mib"))
            .map(node -> node.asInt(1, Integer.MAX_VALUE))
            .orElse(null));
  }
}
