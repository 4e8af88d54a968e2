package io.docfed.cli.plan;

import io.docfed.cli.node.NodeConfig;
import io.docfed.commitlog.protocol.MemberChange;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.config.ConfigNode;
import io.docfed.model.schema.DataType;
import io.docfed.rpc.Topology;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A hosts file: the machines, and the relative size and load of the sources.
 *
 * @param demands the size and the load of each source, each in any unit
 */
record Inventory(List<Host> hosts, Map<Source, ResourceDemand> demands, RangePolicy rangePolicy) {
  private static final DataType WEIGHT_TYPE = DataType.decimal(18, 3);
  private static final Pattern HOST_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9.:-]{0,252}");

  /**
   * A machine.
   *
   * @param roles none for a standby machine, which gets a directory and a certificate for later
   * @param capacity relative to the other machines of its pool
   * @param sources those that it is reserved for. If empty, it runs any that no host names
   */
  record Host(String name, Set<Topology.Role> roles, double capacity, Set<Source> sources) {}

  /** Machines that run the same sources, and are balanced among themselves. */
  record Pool(List<Host> hosts, List<Source> sources) {}

  /** Amounts of disk and of CPU. */
  record ResourceDemand(double size, double load) {
    static final ResourceDemand NONE = new ResourceDemand(0, 0);

    ResourceDemand plus(ResourceDemand other) {
      return new ResourceDemand(size + other.size, load + other.load);
    }

    ResourceDemand times(double factor) {
      return new ResourceDemand(size * factor, load * factor);
    }

    double getMax() {
      return Math.max(size, load);
    }
  }

  static Inventory read(ConfigNode root, Federation federation) {
    root.checkKeys("hosts", "sources", "largest_id", "newest_replicas");
    List<Host> hosts =
        root.get("hosts").asMap().entrySet().stream()
            .map(entry -> readHost(entry.getKey(), entry.getValue(), federation))
            .toList();
    Map<Source, ResourceDemand> weights = new LinkedHashMap<>();
    root.getMap("sources")
        .forEach(
            (name, entry) -> {
              double size =
                  readWeight(entry.checkKeys("size", "load", "shards_per_range").get("size"));
              weights.put(
                  NodeConfig.getSource(federation, name, entry),
                  new ResourceDemand(
                      size, entry.find("load").map(Inventory::readWeight).orElse(0.0)));
            });
    boolean isUniform = weights.isEmpty();
    for (Source source : federation.getSources()) {
      if (weights.putIfAbsent(source, new ResourceDemand(1, 0)) == null && !isUniform) {
        throw root.get("sources").createError("no size is given for " + source);
      }
    }
    Inventory inventory =
        new Inventory(hosts, weights, RangePolicy.read(root, federation.getSchema()));
    if (!MemberChange.MEMBER_COUNTS.contains(inventory.listHosts(Topology.Role.COMMIT_LOG).size())
        || inventory.listHosts(Topology.Role.MEDIATOR).isEmpty()) {
      throw root.get("hosts")
          .createError(
              "expected 3 or 5 hosts with the role commit-log, and at least one with the role mediator");
    }
    for (Source source : federation.getSources()) {
      long poolCount =
          inventory.listPools().stream().filter(pool -> pool.sources().contains(source)).count();
      if (poolCount != 1) {
        throw root.get("hosts")
            .createError(
                poolCount == 0
                    ? "no host runs " + source
                    : "all hosts that name " + source + " must have the same list of sources");
      }
    }
    return inventory;
  }

  List<Pool> listPools() {
    Map<Set<Source>, List<Host>> hostsBySources =
        listHosts(Topology.Role.SOURCE).stream()
            .collect(Collectors.groupingBy(Host::sources, LinkedHashMap::new, Collectors.toList()));
    Set<Source> named =
        hostsBySources.keySet().stream().flatMap(Set::stream).collect(Collectors.toSet());
    return hostsBySources.entrySet().stream()
        .map(
            entry ->
                new Pool(
                    entry.getValue(),
                    demands.keySet().stream()
                        .filter(
                            source ->
                                entry.getKey().isEmpty()
                                    ? !named.contains(source)
                                    : entry.getKey().contains(source))
                        .toList()))
        .filter(pool -> !pool.sources().isEmpty())
        .toList();
  }

  List<Host> listHosts(Topology.Role role) {
    return hosts.stream().filter(host -> host.roles().contains(role)).toList();
  }

  private static Host readHost(String name, ConfigNode entry, Federation federation) {
    if (!HOST_NAME.matcher(name).matches()) {
      throw entry.createError("expected a host name or an IP address");
    }
    Set<Topology.Role> roles =
        entry.checkKeys("roles", "capacity", "sources", "spare").getList("roles").stream()
            .map(NodeConfig::readRole)
            .collect(Collectors.toSet());
    Set<Source> sources =
        entry.getList("sources").stream()
            .map(source -> NodeConfig.getSource(federation, source.asString(), source))
            .collect(Collectors.toSet());
    if (!sources.isEmpty() && !roles.isEmpty() && !roles.contains(Topology.Role.SOURCE)) {
      throw entry.createError("a host with sources needs the role source");
    }
    return new Host(
        name,
        entry.find("spare").map(ConfigNode::asBoolean).orElse(false)
            ? Set.of()
            : roles.isEmpty() ? Set.of(Topology.Role.SOURCE) : roles,
        entry.find("capacity").map(Inventory::readWeight).orElse(1.0),
        sources);
  }

  private static double readWeight(ConfigNode node) {
    long thousandths = (Long) node.parseAs(WEIGHT_TYPE);
    if (thousandths <= 0) {
      throw node.createError("expected a positive number, not " + node.asString());
    }
    return thousandths / 1000.0;
  }
}
