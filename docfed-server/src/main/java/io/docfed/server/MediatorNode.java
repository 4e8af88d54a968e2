package io.docfed.server;

import com.google.common.io.Closer;
import io.docfed.commitlog.CommitLog;
import io.docfed.mediator.Mediator;
import io.docfed.mediator.admission.AdmissionController;
import io.docfed.mediator.amendment.AmendmentCoordinator;
import io.docfed.model.catalog.Federation;
import io.docfed.rpc.Credentials;
import io.docfed.rpc.Peer;
import io.docfed.rpc.Routes;
import io.docfed.rpc.RpcServer;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import io.docfed.server.runtime.ClusterMonitor;
import io.docfed.server.runtime.MediatorRuntime;
import io.docfed.server.runtime.RuntimeHolder;
import io.docfed.source.client.RemoteSources;
import io.docfed.storage.DurableFiles;
import io.docfed.view.build.BuildSettings;
import io.docfed.view.build.ViewEnvironment;
import io.docfed.view.node.MediatorViews;
import io.docfed.view.query.ViewPlanner;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;

/** One running mediator: its connections to the cluster, its services and its client protocols. */
public final class MediatorNode implements AutoCloseable {
  private final Closer resources;
  private final Mediator mediator;
  private final ClientServer server;

  private MediatorNode(Closer resources, Mediator mediator, ClientServer server) {
    this.resources = resources;
    this.mediator = mediator;
    this.server = server;
  }

  /**
   * Starts to listen. The node becomes ready once it reaches the commit log, and its stored views
   * have caught up.
   *
   * @param logFactory returns the log that the node uses and finally closes
   */
  public static MediatorNode start(
      Federation federation,
      Topology topology,
      String nodeName,
      Credentials credentials,
      Path directory,
      MediatorSettings settings,
      Function<Transport, CommitLog> logFactory)
      throws IOException {
    Closer resources = Closer.create();
    try {
      Transport transport =
          new Transport(credentials, Math.max(1, Runtime.getRuntime().availableProcessors() / 8));
      resources.register(transport::close);
      CommitLog commitLog = logFactory.apply(transport);
      resources.register(commitLog::close);
      RemoteSources sources = new RemoteSources(federation, topology, transport);
      resources.register(sources::close);
      for (String obsolete : List.of("cache", "workload-profile")) {
        DurableFiles.deleteDirectory(directory.resolve(obsolete));
      }
      MediatorViews views =
          new MediatorViews(
              new ViewEnvironment(federation, sources, commitLog),
              topology,
              nodeName,
              transport,
              directory.resolve("views"),
              BuildSettings.createDefault(),
              null);
      resources.register(views::close);
      Mediator mediator =
          new Mediator(
              federation,
              commitLog,
              new Mediator.Sources(
                  sources, sources, new ViewPlanner(federation, views.getHost(), views)),
              AmendmentCoordinator.Peers.connect(topology, nodeName, transport),
              new Mediator.Settings(credentials.deriveKey("cursor"), directory.resolve("tmp")));
      resources.register(mediator::close);
      AdmissionController admission =
          new AdmissionController(settings.options().limits(), transport::hasStalledPeer);
      Routes routes = mediator.createPeerRoutes(admission);
      views.getHost().addRoutes(routes);
      RpcServer peerServer = transport.listen(topology.getNode(nodeName), routes);
      resources.register(peerServer::close);
      List<Peer> sourcePeers =
          topology.getNodes(Topology.Role.SOURCE).stream().map(transport::connect).toList();
      RuntimeHolder runtimes = new RuntimeHolder();
      runtimes.publish(
          new MediatorRuntime(
              mediator, new ClusterMonitor(federation, commitLog, sourcePeers), views));
      ClientServer server = new ClientServer(runtimes, commitLog, settings, admission, directory);
      resources.register(server::close);
      return new MediatorNode(resources, mediator, server);
    } catch (IOException | RuntimeException e) {
      resources.close();
      throw e;
    }
  }

  public boolean isReady() {
    return server.isHealthy();
  }

  public Mediator getMediator() {
    return mediator;
  }

  public ClientServer getServer() {
    return server;
  }

  /** Drains the clients, then stops. */
  @Override
  public void close() throws IOException {
    resources.close();
  }
}
