package io.docfed.cli.node;

import static java.util.Objects.requireNonNull;

import com.google.common.net.HostAndPort;
import io.docfed.capture.CaptureNode;
import io.docfed.capture.EarlierDatabase;
import io.docfed.cli.io.CommandException;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.client.CommitWitness;
import io.docfed.commitlog.raft.CommitLogNode;
import io.docfed.commitlog.raft.CommitLogSupervisor;
import io.docfed.commitlog.raft.MemberFile;
import io.docfed.definition.NodeDefinition;
import io.docfed.definition.host.DefinitionHost;
import io.docfed.rpc.Credentials;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import io.docfed.server.MediatorNode;
import io.docfed.server.MediatorSettings;
import io.docfed.source.node.definition.SourceHost;
import io.docfed.source.node.migration.SourceRecords;
import io.docfed.view.build.BuildSettings;
import io.docfed.view.node.ViewNode;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node of any role, running in this process. */
public final class RunningNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RunningNode.class);

  private record Service(
      AutoCloseable resources, BooleanSupplier readiness, CompletableFuture<IOException> failure) {}

  private final NodeDirectory directory;
  private final Service service;

  private RunningNode(NodeDirectory directory, Service service) {
    this.directory = directory;
    this.service = service;
  }

  /**
   * Returns once the node listens. It becomes ready later, when it has caught up with its peers.
   */
  public static RunningNode start(ClusterConfig config, String name, Path path) throws IOException {
    return start(config, name, path, UnaryOperator.identity());
  }

  /**
   * Starts a node which, if it is a mediator, calls the log that logDecorator returns for its own.
   */
  public static RunningNode start(
      ClusterConfig config, String name, Path path, UnaryOperator<CommitLog> logDecorator)
      throws IOException {
    NodeConfig node = config.getNode(name);
    NodeDirectory directory = NodeDirectory.open(path, config, node);
    try {
      // A source node compares its store with the log, but an empty log passes for a new one.
      if (node.getRole() == Topology.Role.COMMIT_LOG && directory.isRestoring()) {
        throw new CommandException(
            "the restore of %s did not finish: run docfed restore --all again, or empty that directory"
                .formatted(path));
      }
      directory.endRestore();
      return new RunningNode(directory, startService(config, node, path, logDecorator));
    } catch (IOException | RuntimeException e) {
      directory.close();
      throw e;
    }
  }

  public boolean isReady() {
    return service.readiness().getAsBoolean();
  }

  /**
   * Returns a future that completes if the node has stopped permanently, so that its process should
   * exit.
   */
  public CompletableFuture<IOException> getFailure() {
    return service.failure();
  }

  /** Drains and stops the node. */
  @Override
  public void close() {
    try (directory) {
      service.resources().close();
    } catch (Exception e) {
      LOG.error("the node did not stop cleanly", e);
    }
  }

  private static Service startService(
      ClusterConfig config,
      NodeConfig node,
      Path nodeDirectory,
      UnaryOperator<CommitLog> logDecorator)
      throws IOException {
    Path path = NodeDirectory.resolveDataDirectory(nodeDirectory);
    // Other roles may lag, and must not overwrite the record that a member shares with commands.
    MemberFile memberFile =
        MemberFile.locate(
            node.getRole() == Topology.Role.COMMIT_LOG && Files.isWritable(config.baseDirectory())
                ? config.baseDirectory()
                : nodeDirectory);
    Credentials credentials = config.readCredentials();
    DefinitionHost.Bootstrap bootstrap =
        new DefinitionHost.Bootstrap(
            node.getName(),
            config.getLocalSettings(),
            credentials,
            SourceRecords::checkFits,
            memberFile,
            new CommitWitness(nodeDirectory));
    return switch (node.getRole()) {
      case AGENT -> throw new IllegalArgumentException("an agent runs no service");
      case COMMIT_LOG -> {
        CommitLogSupervisor log =
            new CommitLogSupervisor(
                path,
                gate ->
                    CommitLogNode.start(
                        config.getTopology(), node.getName(), credentials, path, gate, memberFile));
        yield new Service(log, log::isReady, log.getFailure());
      }
      case SOURCE -> {
        EarlierDatabase earlierDatabase = new EarlierDatabase();
        SourceHost source =
            SourceHost.start(
                bootstrap,
                path,
                (definition, transport) ->
                    startCapture(definition, node, transport, path, earlierDatabase));
        yield new Service(source, source::isReady, source.getFailure());
      }
      case VIEW -> {
        ViewNode view = ViewNode.start(bootstrap, path, BuildSettings.createDefault());
        yield new Service(view, view::isReady, view.getFailure());
      }
      case MEDIATOR -> {
        MediatorNode mediator =
            MediatorNode.start(bootstrap, path, createMediatorSettings(config, node), logDecorator);
        yield new Service(mediator, mediator::isReady, mediator.getFailure());
      }
    };
  }

  private static Optional<CaptureNode> startCapture(
      NodeDefinition definition,
      NodeConfig node,
      Transport transport,
      Path path,
      EarlierDatabase earlierDatabase) {
    Topology topology = definition.topology();
    return CaptureNode.startIfNeeded(
        definition.federation(),
        topology,
        topology.getNode(node.getName()),
        transport,
        path,
        earlierDatabase);
  }

  private static MediatorSettings createMediatorSettings(ClusterConfig config, NodeConfig node) {
    return new MediatorSettings(
        toSocketAddress(requireNonNull(node.http())),
        node.postgres() == null ? null : toSocketAddress(node.postgres()),
        config.adminTokenHash(),
        config.resolveServerOptions());
  }

  private static InetSocketAddress toSocketAddress(HostAndPort address) {
    return new InetSocketAddress(address.getHost(), address.getPort());
  }
}
