package io.docfed.cli.bench;

import io.docfed.benchmark.customs.CodeLists;
import io.docfed.benchmark.driver.ClientTrust;
import io.docfed.benchmark.driver.Target;
import io.docfed.benchmark.owner.OwnerDatabases;
import io.docfed.benchmark.report.CpuMeter;
import io.docfed.cli.cluster.ClusterDirectory;
import io.docfed.cli.cluster.DataDirectoryOption;
import io.docfed.cli.cluster.NodeProcesses;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.NodeConfig;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.rpc.Topology;
import io.docfed.store.postgresql.MappedDatabase;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that choose the cluster under test. */
final class TargetOptions {
  private static final Duration OWNER_SOCKET_TIMEOUT = Duration.ofSeconds(30);

  @Mixin private DataDirectoryOption dataDirectory = new DataDirectoryOption();

  @Option(
      names = "--url",
      split = ",",
      paramLabel = "URL",
      description = "Mediators, as http://HOST:PORT. Default: those of DIR.")
  private List<URI> urls = new ArrayList<>();

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description =
          "One token a line; they are assigned to the connections round-robin. Default: DIR/admin.token.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      description = "The certificate authority of https URLs, as PEM. Default: that of DIR.")
  private @Nullable Path authority;

  @Option(
      names = "--process",
      paramLabel = "NAME=PID",
      description = "Also count the CPU time of this process and its children, such as a database.")
  private Map<String, Long> otherPids = new HashMap<>();

  @Option(
      names = "--owner-url",
      paramLabel = "URL",
      description = OwnerDatabases.URL_DESCRIPTION + " Default: those of DIR.")
  private @Nullable String ownerUrl;

  ClusterDirectory getDirectory() {
    return new ClusterDirectory(dataDirectory.getPath());
  }

  /** CPU time is measured for the nodes of DIR that run on this machine. */
  Target buildTarget() throws IOException {
    List<URI> mediators = urls;
    OwnerDatabases owners = OwnerDatabases.NONE;
    List<Path> authorities = authority == null ? List.of() : List.of(authority);
    Map<String, List<Long>> pidsByRole = new HashMap<>();
    otherPids.forEach((name, pid) -> pidsByRole.put(name, new ArrayList<>(List.of(pid))));
    if (urls.isEmpty() || getDirectory().holdsCluster()) {
      ClusterDirectory directory = ClusterDirectory.open(dataDirectory.getPath());
      ClusterConfig config = directory.loadConfig();
      owners = listOwnerDatabases(config.federation());
      if (authorities.isEmpty()) {
        authorities = config.listTrustedCertificates();
      }
      if (urls.isEmpty()) {
        mediators = config.getNodes(Topology.Role.MEDIATOR).stream().map(config::getUrl).toList();
      }
      NodeProcesses processes = new NodeProcesses(directory, config);
      for (NodeConfig node : directory.listLocalNodes(config)) {
        processes
            .findProcess(node.getName())
            .ifPresent(
                process ->
                    pidsByRole
                        .computeIfAbsent(
                            node.getRole().name().toLowerCase(Locale.ROOT), _ -> new ArrayList<>())
                        .add(process.pid()));
      }
    }
    if (!authorities.isEmpty()) {
      SSLContext.setDefault(ClientTrust.createSslContext(authorities));
    }
    List<String> tokens =
        Files.readAllLines(
                Objects.requireNonNullElse(tokenFile, getDirectory().getAdminTokenFile()))
            .stream()
            .map(String::strip)
            .filter(token -> !token.isEmpty())
            .toList();
    try {
      return new Target(
          mediators,
          tokens,
          new CpuMeter(pidsByRole, otherPids.keySet()),
          ownerUrl == null
              ? owners
              : OwnerDatabases.fromUrlTemplate(ownerUrl, CodeLists.PORTS.size()));
    } catch (IllegalArgumentException e) {
      throw new CommandException(String.valueOf(e.getMessage()));
    }
  }

  private static OwnerDatabases listOwnerDatabases(Federation federation) {
    Map<String, OwnerDatabases.Connector> connectors = new HashMap<>();
    for (Source source : federation.listLiveSources()) {
      connectors.put(
          source.name(),
          () ->
              new MappedDatabase(federation.getSchema(), source)
                  .connectWithoutSettings(OWNER_SOCKET_TIMEOUT));
    }
    return new OwnerDatabases(connectors);
  }
}
