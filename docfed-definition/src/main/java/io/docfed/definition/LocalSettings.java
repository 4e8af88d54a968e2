package io.docfed.definition;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.config.FederationLoader;
import io.docfed.rpc.Topology;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a process knows without the commit log.
 *
 * <p>An address or a database's connection options in its files override the definition's, unless
 * an earlier version had them: then the files are merely outdated.
 *
 * @param topology at least the commit log's nodes and, for a node, that node
 * @param files the whole cluster, from which its first definition is made, or null
 */
public record LocalSettings(Topology topology, @Nullable ClusterFiles files) {
  /** The keys of {@code store.options} that may differ between machines. */
  private static final Set<String> CONNECTION_OPTIONS =
      Set.of("url", "user", "password_file", "password_env", "token_file", "token_env");

  public static LocalSettings of(ClusterFiles files) {
    return new LocalSettings(files.topology(), files);
  }

  /**
   * Returns the definition with this process's overrides.
   *
   * @param earlierVersions is called only if the files differ from the definition
   */
  public NodeDefinition resolve(
      ClusterDefinition definition, Supplier<List<ClusterDefinition>> earlierVersions) {
    Supplier<List<ClusterDefinition>> versions = Suppliers.memoize(earlierVersions::get);
    return new NodeDefinition(
        definition, resolveFederation(definition, versions), resolveTopology(definition, versions));
  }

  /**
   * Like {@link #resolve}, but reuses the federation of {@code previous} if only replicas change,
   * and parses no text again.
   */
  NodeDefinition resolveAfter(
      NodeDefinition previous,
      ClusterDefinition definition,
      Supplier<List<ClusterDefinition>> earlierVersions) {
    // The store of an external database depends on its number of replicas.
    boolean keepsFederation =
        definition.changesOnlyReplicasOf(previous.definition())
            && Sets.symmetricDifference(
                    Set.copyOf(definition.nodes()), Set.copyOf(previous.definition().nodes()))
                .stream()
                .flatMap(node -> Stream.ofNullable(node.source()))
                .noneMatch(
                    name ->
                        requireNonNull(previous.federation().findSource(name))
                            .store()
                            .getProperties()
                            .hasExternalDatabase());
    return keepsFederation
        ? new NodeDefinition(
            definition,
            previous.federation(),
            resolveTopology(definition, Suppliers.memoize(earlierVersions::get)),
            true)
        : definition.federationText().equals(previous.definition().federationText())
            ? new NodeDefinition(
                definition,
                definition.applyPlacement(previous.federation()),
                resolveTopology(definition, Suppliers.memoize(earlierVersions::get)))
            : resolve(definition, earlierVersions);
  }

  private Topology resolveTopology(
      ClusterDefinition definition, Supplier<List<ClusterDefinition>> versions) {
    List<Topology.Node> nodes = new ArrayList<>(topology.getNodes(Topology.Role.COMMIT_LOG));
    definition.nodes().forEach(node -> nodes.add(resolveAddress(node, versions)));
    return new Topology(nodes);
  }

  private Topology.Node resolveAddress(
      Topology.Node node, Supplier<List<ClusterDefinition>> versions) {
    return topology.nodes().stream()
        .filter(own -> own.name().equals(node.name()) && !own.equals(node))
        .filter(own -> versions.get().stream().noneMatch(old -> old.nodes().contains(own)))
        .findFirst()
        .map(node::withAddressOf)
        .orElse(node);
  }

  private Federation resolveFederation(
      ClusterDefinition definition, Supplier<List<ClusterDefinition>> versions) {
    if (files == null) {
      return definition.createFederation();
    }
    if (files.federationText().equals(definition.federationText())) {
      return definition.applyPlacement(files.federation());
    }
    Supplier<List<Federation>> earlierFederations =
        Suppliers.memoize(
            () -> versions.get().stream().map(ClusterDefinition::createFederation).toList());
    Federation own = files.federation();
    return FederationLoader.applyPlacement(
        definition.createFederation(),
        source -> resolveOptions(source, own.findSource(source.name()), earlierFederations));
  }

  private static Source resolveOptions(
      Source source, @Nullable Source own, Supplier<List<Federation>> earlierFederations) {
    if (own == null
        || !own.getDatabase().type().equals(source.getDatabase().type())
        || hasSameConnection(own, source)
        || earlierFederations.get().stream()
            .anyMatch(earlier -> hasSameConnection(own, earlier.findSource(own.name())))) {
      return source;
    }
    Map<String, Object> options = new LinkedHashMap<>(source.getDatabase().options());
    options.keySet().removeAll(CONNECTION_OPTIONS);
    options.putAll(selectConnectionOptions(own));
    return source.withDatabaseOptions(options);
  }

  private static boolean hasSameConnection(Source source, @Nullable Source other) {
    return other != null && selectConnectionOptions(source).equals(selectConnectionOptions(other));
  }

  private static Map<String, Object> selectConnectionOptions(Source source) {
    return Maps.filterKeys(source.getDatabase().options(), CONNECTION_OPTIONS::contains);
  }
}
