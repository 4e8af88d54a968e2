package io.docfed.capture;

import static java.util.Objects.requireNonNull;

import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.io.ByteReader;
import io.docfed.rpc.Routes;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import io.docfed.source.capture.OwnerDatabase;
import io.docfed.source.client.RemoteSources;
import io.docfed.source.node.definition.Companion;
import io.docfed.source.retention.LogRetention;
import io.docfed.source.wire.OwnerCall;
import io.docfed.source.wire.SourceMethods;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The {@link CaptureService} and the {@link LogRetention} of one source node, under one federation.
 */
public final class CaptureNode implements Companion.Session {

  private final CommitLog log;
  private final RemoteSources sources;
  private final MirrorMonitor monitor;
  private final CaptureService service;
  private final Function<Topology, Closeable> retentionStarter;
  private Closeable retention;

  private CaptureNode(
      Federation federation,
      Topology topology,
      Topology.Node node,
      Transport transport,
      Path directory,
      EarlierDatabase earlierDatabase) {
    Source source = requireNonNull(federation.findSource(requireNonNull(node.source())));
    Supplier<OwnerDatabase> database = earlierDatabase.advanceTo(federation, source);

    log = CommitLogs.connectAsFollower(federation, topology, transport);
    sources = new RemoteSources(federation, topology, transport);
    CaptureEnvironment environment =
        new CaptureEnvironment(
            federation,
            source,
            database,
            log,
            sources,
            sources::beginImport,
            CaptureEnvironment.Limits.createDefault(directory),
            System::nanoTime,
            Deadline.createUnlimited());
    monitor = new MirrorMonitor(federation, source, topology, transport);
    service =
        CaptureService.start(
            environment,
            node.name(),
            topology.getReplicas(source.name(), node.shardIndex()).size() > 1,
            monitor::isShardLost,
            earlierDatabase);
    retentionStarter = current -> LogRetention.startIfNeeded(federation, current, node, transport);
    retention = retentionStarter.apply(topology);
  }

  /**
   * Starts capture if the node is a replica of a live source's first shard. One stream serves all
   * shards of the source.
   *
   * @param transport stays open until the caller has closed the result
   * @param directory holds temporary files, which are unlinked as soon as they are open
   * @param earlierDatabase the same for all definitions that the node runs
   */
  public static Optional<CaptureNode> startIfNeeded(
      Federation federation,
      Topology topology,
      Topology.Node node,
      Transport transport,
      Path directory,
      EarlierDatabase earlierDatabase) {
    boolean isNeeded =
        federation.listLiveSources().stream()
            .anyMatch(
                source ->
                    source.name().equals(node.source())
                        && federation.getShards(source).getFirst().number() == node.shardIndex());
    return isNeeded
        ? Optional.of(
            new CaptureNode(federation, topology, node, transport, directory, earlierDatabase))
        : Optional.empty();
  }

  /** Serves the mediators' calls of the source's database. */
  @Override
  public void addRoutes(Routes routes) {
    routes.addBlocking(
        SourceMethods.CALL_OWNER_DATABASE,
        call ->
            service.getAmendments().serveCall(OwnerCall.read(new ByteReader(call.getPayload()))));
  }

  @Override
  public void adoptTopology(Topology topology) throws IOException {
    retention.close();
    retention = retentionStarter.apply(topology);
    sources.adoptTopology(topology);
  }

  @Override
  public void close() throws IOException {
    retention.close();
    service.close();
    monitor.close();
    sources.close();
    log.close();
  }
}
