package io.docfed.view.node;

import com.google.common.io.Closer;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.model.catalog.Federation;
import io.docfed.rpc.Credentials;
import io.docfed.rpc.Routes;
import io.docfed.rpc.RpcServer;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import io.docfed.source.client.RemoteSources;
import io.docfed.view.build.BuildSettings;
import io.docfed.view.build.Replicas;
import io.docfed.view.build.ViewEnvironment;
import io.docfed.view.query.ViewQueryService;
import java.io.IOException;
import java.nio.file.Path;

/** A process that stores one shard of the materialized views, and answers searches on it. */
public final class ViewNode implements AutoCloseable {
  private final Closer resources;
  private final ViewHost host;

  private ViewNode(Closer resources, ViewHost host) {
    this.resources = resources;
    this.host = host;
  }

  /** Starts to listen. The node becomes ready once its stored slices have caught up. */
  public static ViewNode start(
      Federation federation,
      Topology topology,
      String nodeName,
      Credentials credentials,
      Path directory,
      BuildSettings settings)
      throws IOException {
    Closer resources = Closer.create();
    try {
      Topology.Node node = topology.getNode(nodeName);
      Transport transport =
          new Transport(
              credentials, Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4));
      resources.register(transport::close);
      CommitLog log = CommitLogs.connect(federation, topology, transport);
      resources.register(log::close);
      RemoteSources sources = new RemoteSources(federation, topology, transport);
      resources.register(sources::close);
      ViewHost host =
          new ViewHost(
              new ViewEnvironment(federation, sources, log),
              new ViewHost.Assignment(
                  ViewLayout.listViews(federation, topology, Topology.Role.VIEW),
                  node.shardIndex(),
                  ViewLayout.countShards(topology),
                  Replicas.connect(topology, node, transport)),
              directory.resolve("views"),
              settings);
      resources.register(host::close);
      Routes routes = new Routes();
      host.addRoutes(routes);
      ViewQueryService queries = new ViewQueryService(federation, host);
      resources.register(queries::close);
      queries.addRoutes(routes);
      RpcServer server = transport.listen(node, routes);
      resources.register(server::close);
      return new ViewNode(resources, host);
    } catch (IOException | RuntimeException e) {
      resources.close();
      throw e;
    }
  }

  public ViewHost getHost() {
    return host;
  }

  @Override
  public void close() throws IOException {
    resources.close();
  }
}
