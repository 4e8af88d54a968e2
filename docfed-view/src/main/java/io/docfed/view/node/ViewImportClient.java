package io.docfed.view.node;

import io.docfed.commitlog.CommitLog;
import io.docfed.mediator.load.ViewImport;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.MaterializedView;
import io.docfed.model.id.IdRange;
import io.docfed.model.value.Document;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import io.docfed.view.load.StagingPeer;
import io.docfed.view.load.ViewUpload;
import io.docfed.view.storage.ViewFingerprints;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** Stages imports at the view nodes and mediators that store their ids. Thread-safe. */
public final class ViewImportClient implements ViewImport.Factory {
  private final Federation federation;
  private final Topology topology;
  private final CommitLog log;
  private final Function<Topology.Node, StagingPeer> peers;

  /** The transport closes the connections. */
  public ViewImportClient(
      Federation federation, Topology topology, Transport transport, CommitLog log) {
    this.federation = federation;
    this.topology = topology;
    this.log = log;
    Map<Topology.Node, StagingPeer> peersByNode = new ConcurrentHashMap<>();
    peers =
        node -> peersByNode.computeIfAbsent(node, _ -> new StagingPeer(transport.connect(node)));
  }

  @Override
  public ViewImport beginImport(String importId, Deadline deadline) {
    List<Target> targets = new ArrayList<>();
    addTargets(Topology.Role.MEDIATOR, ViewLayout.SINGLE_SHARD, targets);
    int shardCount = ViewLayout.countShards(topology);
    ViewLayout layout =
        shardCount == 0 ? null : ViewLayout.findStored(log.readMetadata(deadline), shardCount);
    if (layout != null) {
      addTargets(Topology.Role.VIEW, layout, targets);
    }
    return new Staging(importId, targets);
  }

  private void addTargets(Topology.Role role, ViewLayout layout, List<Target> targets) {
    List<MaterializedView> views =
        ViewLayout.listViews(federation, topology, role).stream()
            .filter(view -> !ViewFingerprints.mayReadOrphanRows(federation, view))
            .toList();
    for (int index = 0; !views.isEmpty() && index < layout.getShardCount(); index++) {
      int shardIndex = index;
      targets.add(
          new Target(
              layout.getRange(index),
              views,
              topology.getNodes(role).stream()
                  .filter(node -> role == Topology.Role.MEDIATOR || node.shardIndex() == shardIndex)
                  .toList()));
    }
  }

  /** The processes that store one id range of some views. */
  private record Target(IdRange range, List<MaterializedView> views, List<Topology.Node> nodes) {}

  /** A target without an imported id gets no message. */
  private final class Staging implements ViewImport {
    private final String importId;
    private final List<Target> targets;
    private final Map<Integer, List<ViewUpload>> uploadsByTarget = new ConcurrentHashMap<>();

    Staging(String importId, List<Target> targets) {
      this.importId = importId;
      this.targets = targets;
    }

    @Override
    public void addDocument(Document document) {
      for (int index = 0; index < targets.size(); index++) {
        if (targets.get(index).range().contains(document.id())) {
          uploadsByTarget
              .computeIfAbsent(index, this::createUploads)
              .forEach(upload -> upload.addDocument(document));
        }
      }
    }

    private List<ViewUpload> createUploads(int targetIndex) {
      Target target = targets.get(targetIndex);
      List<StagingPeer> receivers = target.nodes().stream().map(peers).toList();
      return target.views().stream()
          .map(view -> new ViewUpload(importId, view, target.range(), receivers))
          .toList();
    }

    @Override
    public void finish() {
      uploadsByTarget.values().stream()
          .flatMap(List::stream)
          .map(ViewUpload::startFinish)
          .toList()
          .forEach(CompletableFuture::join);
    }

    @Override
    public void discard() {
      try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
        uploadsByTarget.keySet().stream()
            .flatMap(index -> targets.get(index).nodes().stream())
            .forEach(node -> threads.execute(() -> peers.apply(node).discardImport(importId)));
      }
    }
  }
}
