package io.docfed.cli;

import io.docfed.cli.cluster.ClusterDirectory;
import io.docfed.cli.cluster.DataDirectoryOption;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.io.MediatorClient;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.NodeConfig;
import io.docfed.rpc.Topology;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * The options that choose a mediator and a token. A token is never an argument, which other users
 * could read.
 */
public final class ConnectionOptions {
  @Mixin private DataDirectoryOption dataDirectory = new DataDirectoryOption();

  @Option(
      names = "--url",
      defaultValue = "${env:DOCFED_URL}",
      paramLabel = "URL",
      description = "A mediator. Default: DOCFED_URL, or the first mediator of DIR.")
  private @Nullable URI url;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "Holds the token. Default: DOCFED_TOKEN, or DIR/admin.token.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      description = "The certificate authority of an https URL, as PEM.")
  private @Nullable Path authority;

  public MediatorClient connect() throws IOException {
    if (url != null) {
      return new MediatorClient(
          url, readToken(), authority == null ? List.of() : List.of(authority));
    }
    ClusterConfig config = ClusterDirectory.open(dataDirectory.getPath()).loadConfig();
    return config.createClient(config.getNodes(Topology.Role.MEDIATOR).getFirst(), readToken());
  }

  /**
   * Returns the mediator that the URL names, or else all of the cluster's. The caller closes them.
   */
  public Map<URI, MediatorClient> connectToAll() throws IOException {
    if (url != null) {
      return Map.of(url, connect());
    }
    ClusterDirectory directory = ClusterDirectory.open(dataDirectory.getPath());
    directory.tryRefreshPlacement();
    ClusterConfig config = directory.loadConfig();
    Map<URI, MediatorClient> clients = new LinkedHashMap<>();
    for (NodeConfig mediator : config.getNodes(Topology.Role.MEDIATOR)) {
      clients.put(config.getUrl(mediator), config.createClient(mediator, readToken()));
    }
    return clients;
  }

  public String readToken() throws IOException {
    if (tokenFile != null) {
      return Files.readString(tokenFile).strip();
    }
    String token = System.getenv("DOCFED_TOKEN");
    ClusterDirectory directory = new ClusterDirectory(dataDirectory.getPath());
    if (token == null && !Files.exists(directory.getAdminTokenFile())) {
      throw new CommandException("no token: pass --token-file or --data-dir, or set DOCFED_TOKEN");
    }
    return token != null ? token.strip() : directory.readAdminToken();
  }
}
