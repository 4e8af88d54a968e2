package io.docfed.cli.placement;

import io.docfed.cli.cluster.ClusterDirectory;
import io.docfed.cli.cluster.DataDirectoryOption;
import io.docfed.cli.cluster.LocalCluster;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.NodeConfig;
import io.docfed.cli.node.PlacementFile;
import io.docfed.cli.plan.HostsFile;
import io.docfed.definition.placement.ClusterState;
import io.docfed.definition.placement.Host;
import io.docfed.definition.placement.PlacementState;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.config.ConfigNode;
import io.docfed.rpc.CertificateAuthority;
import io.docfed.rpc.Topology;
import io.docfed.storage.DurableFiles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code docfed cluster join}. Each step can be repeated. */
@Command(
    name = "join",
    description =
        "Add a machine to a running cluster: write its directory, and start it if it is this machine.")
public final class JoinCommand implements Callable<Integer> {
  @Mixin private DataDirectoryOption dataDirectory = new DataDirectoryOption();
  @Mixin private WaitOption waitOption = new WaitOption();

  @Option(
      names = "--from",
      required = true,
      paramLabel = "CLIENT",
      description = "The plan's client directory, which has the authority's key.")
  private Path clientPath = Path.of("");

  @Option(
      names = "--host",
      required = true,
      paramLabel = "HOST",
      description = "The machine's name or address, as the others reach it.")
  private String hostName = "";

  @Option(
      names = "--site",
      paramLabel = "SITE",
      description = "Required if the other hosts have sites.")
  private String site = "";

  @Option(
      names = "--roles",
      split = ",",
      paramLabel = "ROLE",
      description = "Any of source, view, mediator and commit-log. Default: source.")
  private List<String> roleNames = new ArrayList<>();

  @Option(
      names = "--sources",
      split = ",",
      paramLabel = "SOURCE",
      description = "The sources that it is reserved for.")
  private List<String> sourceNames = new ArrayList<>();

  @Option(
      names = "--capacity",
      paramLabel = "C",
      description = "Its size relative to the other machines. Default: 1.")
  private double capacity = 1;

  @Option(
      names = "--spare",
      description = "Give it only the replicas of failed or drained machines.")
  private boolean isSpare;

  @Override
  public Integer call() throws IOException, InterruptedException, GeneralSecurityException {
    Host host = createHost();
    ClusterDirectory directory = new ClusterDirectory(dataDirectory.getPath());
    try (PlacementSession session = new PlacementSession(clientPath)) {
      boolean isWritten = checkDirectory(directory, session.getDirectory());
      CertificateAuthority authority = isWritten ? null : session.findAuthority();
      try {
        session.submit(requests -> requests.joinHost(host));
      } catch (DocfedException e) {
        if (e.getCode() != ErrorCode.COMMIT_LOG_UNAVAILABLE && e.getCode() != ErrorCode.TIMEOUT) {
          throw e;
        }
        // The log may need this machine's member to start, and a restore needs the directory.
        if (!isWritten) {
          writeDirectory(directory, session, authority);
        }
        throw new CommandException(
            "%s. The directory %s is written, but the join is not recorded. If %s has joined before, restore its nodes or run `docfed cluster start` there; otherwise repeat this command once the log answers"
                .formatted(e.getMessage(), directory.path(), hostName));
      }
      if (!isWritten) {
        session.refreshPlacementFile();
        writeDirectory(directory, session, authority);
      }
      if (!isThisMachine()) {
        System.out.printf(
            "Copy %s to %s, and there run: docfed cluster start --data-dir COPY%n",
            directory.path(), hostName);
        return 0;
      }
      try (LocalCluster cluster = LocalCluster.open(directory.path())) {
        cluster.startNodes(cluster.listLocalNodesAndAgent());
      }
      if (waitOption.shouldWait()) {
        session.waitUntil("Joining", this::hasJoined);
        session.refreshPlacementFile();
      }
    }
    return 0;
  }

  private Host createHost() {
    if (!HostsFile.HOST_NAME.matcher(hostName).matches()
        || hostName.equals(ClusterDirectory.CLIENT_HOST)) {
      throw new CommandException(
          "--host is " + hostName + ", expected a host name or an IP address");
    }
    if (!(capacity > 0 && Double.isFinite(capacity))) {
      throw new CommandException("--capacity is " + capacity + ", expected a positive number");
    }
    List<Topology.Role> roles =
        roleNames.isEmpty()
            ? List.of(Topology.Role.SOURCE)
            : roleNames.stream()
                .map(name -> NodeConfig.readRole(ConfigNode.parse("--roles", name)))
                .distinct()
                .sorted()
                .toList();
    if (!sourceNames.isEmpty() && !roles.contains(Topology.Role.SOURCE)) {
      throw new CommandException("--sources needs the role source");
    }
    return new Host(
        hostName, site, roles, List.copyOf(sourceNames), capacity, isSpare, !isSpare, false, 0);
  }

  /** Returns whether the directory is already this host's. Throws if it is another's. */
  private boolean checkDirectory(ClusterDirectory directory, ClusterDirectory client)
      throws IOException {
    if (!directory.holdsCluster()) {
      if (Files.exists(directory.path().resolve("nodes"))) {
        throw new CommandException(
            directory.path() + " holds nodes, but no cluster; choose another --data-dir");
      }
      return false;
    }
    if (Files.mismatch(directory.getSecretFile(), client.getSecretFile()) >= 0
        || !Files.exists(directory.getHostFile())
        || !Files.readString(directory.getHostFile()).strip().equals(hostName)) {
      throw new CommandException(
          directory.path() + " belongs to another cluster or host; choose another --data-dir");
    }
    return true;
  }

  private void writeDirectory(
      ClusterDirectory directory,
      PlacementSession session,
      @Nullable CertificateAuthority authority)
      throws IOException, GeneralSecurityException {
    ClusterDirectory client = session.getDirectory();
    DurableFiles.writeString(directory.getSecretFile(), Files.readString(client.getSecretFile()));
    DurableFiles.writeString(directory.getHostFile(), hostName + "\n");
    DurableFiles.writeString(directory.getHostsFile(), Files.readString(client.getHostsFile()));
    PlacementFile.read(client.path()).write(directory.path());
    ClusterConfig.TlsFiles tls = session.getConfig().tls();
    if (authority != null && tls != null) {
      CertificateAuthority.HostCertificate issued = authority.issueCertificate(List.of(hostName));
      Map<Path, String> textsByFile =
          Map.of(
              tls.authority(),
              Files.readString(tls.authority()),
              tls.certificate(),
              issued.certificate(),
              tls.privateKey(),
              issued.privateKey());
      for (Map.Entry<Path, String> entry : textsByFile.entrySet()) {
        Path file = entry.getKey().toAbsolutePath().normalize();
        if (!file.startsWith(client.path())) {
          throw new CommandException(
              "the TLS file "
                  + file
                  + " is outside "
                  + client.path()
                  + ", so the new machine's would replace it");
        }
        DurableFiles.writeString(
            directory.path().resolve(client.path().relativize(file)), entry.getValue());
      }
    }
    directory.writeConfig(
        Files.readString(client.getClusterFile()), session.getConfig().federationText());
  }

  private boolean isThisMachine() {
    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(new InetSocketAddress(hostName, 0));
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private boolean hasJoined(ClusterState cluster) {
    PlacementState placement = cluster.placement();
    Host host = placement.findHost(hostName);
    if (host == null) {
      throw new CommandException("another command has removed " + hostName);
    }
    return cluster.reportsByHost().containsKey(hostName)
        && !host.joining()
        && (isSpare || !placement.rebalancing())
        && placement.listLearners().stream().noneMatch(learner -> learner.host().equals(hostName));
  }
}
