package io.docfed.cli.plan;

import static io.docfed.definition.placement.Host.MIN_TOLERANT_SITE_COUNT;

import com.google.common.collect.Sets;
import io.docfed.cli.node.NodeConfig;
import io.docfed.commitlog.protocol.MemberChange;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.config.ConfigNode;
import io.docfed.model.schema.DataType;
import io.docfed.rpc.Topology;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * A hosts file: the machines, and the relative size and load of the sources.
 *
 * @param demands the size and the load of each source, each in any unit
 */
record Inventory(List<Host> hosts, Map<Source, ResourceDemand> demands, RangePolicy rangePolicy) {
  /** With three members, none can restart while another is down. */
  static final int PREFERRED_LOG_MEMBER_COUNT = 5;

  private static final DataType WEIGHT_TYPE = DataType.decimal(18, 3);

  /**
   * A machine.
   *
   * @param site empty if the hosts have no sites
   * @param isSpare whether it gets no node now, and later those of failed machines
   * @param capacity relative to the other machines of its pool
   * @param sources those that it is reserved for. If empty, it runs any that no host names
   */
  record Host(
      String name,
      String site,
      Set<Topology.Role> roles,
      double capacity,
      Set<Source> sources,
      boolean isSpare) {}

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
    root.checkKeys("hosts", "sources", "largest_id", "newest_replicas", "repair");
    List<Host> hosts = readHosts(root, federation);
    var _ = HostsFile.readRepairSettings(root);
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
    inventory.checkSites(root.get("hosts"));
    for (Host host : hosts) {
      for (Source source : host.sources()) {
        if (inventory.listHosts(Topology.Role.SOURCE).stream()
            .noneMatch(other -> other.sources().contains(source))) {
          throw root.get("hosts")
              .get(host.name())
              .createError(
                  "only spare hosts name " + source + ", which would run on the shared ones");
        }
      }
    }
    return inventory;
  }

  static List<Host> readHosts(ConfigNode root, Federation federation) {
    List<Host> hosts =
        root.get("hosts").asMap().entrySet().stream()
            .map(entry -> readHost(entry.getKey(), entry.getValue(), federation))
            .toList();
    return hosts.stream().anyMatch(host -> host.roles().contains(Topology.Role.COMMIT_LOG))
        ? hosts
        : addLogRoles(hosts);
  }

  /**
   * Gives the role commit-log to five hosts, or to three of fewer, taking the sites in turn. Spares
   * get it too, and hosts that are reserved for sources do not.
   */
  private static List<Host> addLogRoles(List<Host> hosts) {
    List<Host> candidates =
        hosts.stream().filter(host -> host.sources().isEmpty() && !host.isSpare()).toList();
    Set<Host> members =
        candidates.stream()
            .sorted(
                Comparator.comparingLong(
                    host ->
                        candidates.subList(0, candidates.indexOf(host)).stream()
                            .filter(earlier -> earlier.site().equals(host.site()))
                            .count()))
            .limit(candidates.size() >= PREFERRED_LOG_MEMBER_COUNT ? PREFERRED_LOG_MEMBER_COUNT : 3)
            .collect(Collectors.toSet());
    return hosts.stream()
        .map(
            host ->
                members.contains(host) || (host.isSpare() && host.sources().isEmpty())
                    ? new Host(
                        host.name(),
                        host.site(),
                        Set.copyOf(Sets.union(host.roles(), Set.of(Topology.Role.COMMIT_LOG))),
                        host.capacity(),
                        host.sources(),
                        host.isSpare())
                    : host)
        .toList();
  }

  /**
   * With three sites or more, the loss of one must leave the commit log a majority, and a mediator.
   */
  private void checkSites(ConfigNode section) {
    Set<String> sites =
        hosts.stream().map(Host::site).collect(Collectors.toCollection(TreeSet::new));
    if (sites.size() > 1 && sites.contains("")) {
      throw section.createError("either all hosts have a site, or none");
    }
    if (sites.size() < MIN_TOLERANT_SITE_COUNT) {
      return;
    }
    List<Host> logHosts = listHosts(Topology.Role.COMMIT_LOG);
    for (String site : sites) {
      if (2 * logHosts.stream().filter(host -> host.site().equals(site)).count()
          > logHosts.size()) {
        throw section.createError(
            "site "
                + site
                + " has most of the hosts with the role commit-log, so its loss would stop the cluster");
      }
      if (listHosts(Topology.Role.MEDIATOR).stream().allMatch(host -> host.site().equals(site))) {
        throw section.createError(
            "site "
                + site
                + " has all hosts with the role mediator, so its loss would stop the cluster");
      }
    }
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
    return hosts.stream().filter(host -> !host.isSpare() && host.roles().contains(role)).toList();
  }

  private static Host readHost(String name, ConfigNode entry, Federation federation) {
    if (!HostsFile.HOST_NAME.matcher(name).matches()) {
      throw entry.createError("expected a host name or an IP address");
    }
    Set<Topology.Role> roles =
        entry.checkKeys("roles", "capacity", "sources", "spare", "site").getList("roles").stream()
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
        entry.find("site").map(ConfigNode::asString).orElse(""),
        roles.isEmpty() ? Set.of(Topology.Role.SOURCE) : roles,
        entry.find("capacity").map(Inventory::readWeight).orElse(1.0),
        sources,
        entry.find("spare").map(ConfigNode::asBoolean).orElse(false));
  }

  private static double readWeight(ConfigNode node) {
    long thousandths = (Long) node.parseAs(WEIGHT_TYPE);
    if (thousandths <= 0) {
      throw node.createError("expected a positive number, not " + node.asString());
    }
    return thousandths / 1000.0;
  }
}
