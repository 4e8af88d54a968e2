package io.docfed.view.node;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import io.docfed.model.catalog.MaterializedView;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.Subquery;
import io.docfed.rpc.Credentials;
import io.docfed.rpc.Peer;
import io.docfed.rpc.Routes;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import io.docfed.testing.TestPorts;
import io.docfed.view.build.BuildSettings;
import io.docfed.view.build.Replicas;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ViewReplicaTest extends ViewFixture {
  @Test
  void shardsAgreeOnALayoutAfterAnImportAndFollowOnlyTheirIds() throws IOException {
    startSources(Orders.CONFIG);
    List<ViewHost> hosts = new ArrayList<>();
    for (int shard = 0; shard < 3; shard++) {
      hosts.add(
          startHost(
              "shard" + shard,
              new ViewHost.Assignment(
                  sources.federation.getMaterializedViews(), shard, 3, Replicas.NONE),
              SETTINGS));
    }
    waitUntil(() -> hosts.stream().allMatch(host -> isBuilt(host, 0)));

    importOrders(LongStream.range(0, 600));

    waitUntil(
        () ->
            hosts.stream()
                .allMatch(
                    host ->
                        isBuilt(host, 1)
                            && host.getStatus().views().getFirst().documentCount() > 0));
    ViewLayout layout = requireNonNull(hosts.getFirst().getStatus().layout());
    assertThat((long) layout.boundaries().getFirst().getStoredValue()).isBetween(480L, 520L);
    assertThat((long) layout.boundaries().getLast().getStoredValue()).isBetween(280L, 320L);
    for (int step = 0; step < 30; step++) {
      DocumentId id = DocumentId.of(random.nextInt(540, 600));
      sources.amendDocument(id, Orders.createRandomOrder(id, random));
      for (int shard = 0; shard < 3; shard++) {
        assertThat(hosts.get(shard).getStatus().layout()).isEqualTo(layout);
        checkRead(hosts.get(shard), "all", sources.readSnapshot(), layout.getRange(shard));
      }
      assertThat(
              checkRead(hosts.getLast(), "all", sources.readSnapshot(), layout.getRange(2))
                  .isComplete())
          .isTrue();
    }
  }

  @Test
  void nothingIsPlannedFromTheStatisticsOfOnlySomeSources() throws IOException {
    startSources(Orders.CONFIG);
    importOrders(LongStream.range(0, 600));
    sources.stoppedSources.addAll(List.of("north", "south"));
    ViewHost host =
        startHost(
            "shard0",
            new ViewHost.Assignment(sources.federation.getMaterializedViews(), 0, 3, Replicas.NONE),
            SETTINGS);
    waitUntil(() -> host.getStatus().views().getFirst().problem() != null);
    assertThat(host.getStatus().layout()).isNull();

    sources.stoppedSources.clear();

    waitUntil(() -> isBuilt(host, 1));
    assertThat(host.getStatus().findView("all").orElseThrow().documentCount()).isBetween(50L, 120L);
  }

  @Test
  void replicaCopiesWhileAllOfItsBuildThreadsAreBusy() throws IOException {
    startSources(Orders.CONFIG);
    importOrders(LongStream.range(0, 300));
    Topology topology = createTopology();
    List<MaterializedView> views = sources.federation.getMaterializedViews();
    ViewHost first = startReplica(topology, 0, views.subList(0, 1), SETTINGS);
    waitUntil(() -> isBuilt(first, 1));
    CountDownLatch release = new CountDownLatch(1);
    sources.isRefused =
        subquery -> {
          if (subquery instanceof Subquery.Fetch) {
            Uninterruptibles.awaitUninterruptibly(release);
          }
          return false;
        };
    try {
      ViewHost second =
          startReplica(
              topology,
              1,
              views,
              new BuildSettings(50, 50, 1, Duration.ofMinutes(1), 1000, Long.MAX_VALUE));

      waitUntil(() -> checkRead(second, "all", 1).isComplete());
    } finally {
      release.countDown();
    }
  }

  @Test
  void emptiedReplicaCopiesItsPeersFilesWhileTheSourcesAreDown() throws IOException {
    startSources(Orders.CONFIG);
    importOrders(LongStream.range(0, 300));
    Topology topology = createTopology();
    ViewHost first = startReplica(topology, 0);
    waitUntilComplete(first);
    for (long index = 0; index < 20; index++) {
      DocumentId id = DocumentId.of(index * 15);
      sources.amendDocument(id, Orders.createRandomOrder(id, random));
    }
    waitUntilComplete(first);
    sources.isRefused = _ -> true;

    ViewHost second = startReplica(topology, 1);

    waitUntilComplete(second);
    assertThat(checkRead(second, "all", 1).isComplete()).isTrue();
    sources.amendDocument(DocumentId.of(1), null);
    waitUntilComplete(second);
  }

  @Test
  void idleReplicaRepeatsTheBuildOfAStalledPeer() throws IOException {
    startSources(Orders.CONFIG);
    importOrders(LongStream.range(0, 300));
    Topology topology = createTopology();
    AtomicBoolean hasStalled = new AtomicBoolean();
    CountDownLatch release = new CountDownLatch(1);
    sources.isRefused =
        subquery -> {
          if (subquery instanceof Subquery.Fetch && hasStalled.compareAndSet(false, true)) {
            Uninterruptibles.awaitUninterruptibly(release);
          }
          return false;
        };
    try {
      startReplica(
          topology,
          0,
          sources.federation.getMaterializedViews(),
          new BuildSettings(50, 50, 1, Duration.ofMinutes(1), 1000, Long.MAX_VALUE));
      waitUntil(hasStalled::get);

      waitUntilComplete(startReplica(topology, 1));
    } finally {
      release.countDown();
    }
  }

  @Test
  void replicasReadEachDocumentFromTheSourcesAboutOnce() throws IOException {
    startSources(Orders.CONFIG);
    importOrders(LongStream.range(0, 600));
    try (ViewHost singleReplica = startHost()) {
      waitUntilComplete(singleReplica);
    }
    long singleCount = sources.fetchedIdCount.getAndSet(0);
    Topology topology = createTopology();

    List.of(startReplica(topology, 0), startReplica(topology, 1)).forEach(this::waitUntilComplete);

    assertThat(sources.fetchedIdCount.get()).isLessThan(singleCount * 3 / 2);
  }

  @Test
  void previousShardServesMovedIdsUntilTheNewOneHasThem() throws IOException {
    startSources(Orders.CONFIG);
    importOrders(LongStream.range(0, 600));
    List<MaterializedView> views = sources.federation.getMaterializedViews();
    try (ViewHost only =
        startHost("shard0", new ViewHost.Assignment(views, 0, 1, Replicas.NONE), SETTINGS)) {
      waitUntilComplete(only);
    }
    Transport transport = register(new Transport(Credentials.ofSecret("s".repeat(64)), 1));
    List<Peer> peers =
        Stream.of(0, 1)
            .map(
                shard ->
                    new Topology.Node(
                        "shard" + shard,
                        Topology.Role.VIEW,
                        null,
                        shard,
                        "127.0.0.1",
                        TestPorts.allocatePort()))
            .map(transport::connect)
            .toList();
    List<ViewHost> hosts = new ArrayList<>(List.of(startShard(peers, 0, transport)));
    waitUntil(() -> hosts.getFirst().getStatus().layout() != null && isBuilt(hosts.getFirst(), 1));
    DocumentId movedId = DocumentId.of(3);
    sources.amendDocument(movedId, Orders.createRandomOrder(movedId, random));
    waitUntil(() -> isRoutedCompletely(peers, hosts));
    sources.fetchedIdCount.set(0);

    hosts.add(startShard(peers, 1, transport));

    waitUntil(
        () -> {
          assertThat(isRoutedCompletely(peers, hosts)).isTrue();
          return checkRead(
                      hosts.getFirst(),
                      "all",
                      sources.readSnapshot(),
                      IdRange.below(DocumentId.of(300)))
                  .documentCount()
              == 0;
        });
    assertThat(sources.fetchedIdCount.get())
        .as("the ids that were fetched instead of copied")
        .isLessThan(1000);
  }

  private ViewHost startShard(List<Peer> peers, int shardIndex, Transport transport)
      throws IOException {
    Topology.Node node = peers.get(shardIndex).getNode();
    ViewHost host =
        startHost(
            node.name(),
            new ViewHost.Assignment(
                sources.federation.getMaterializedViews(),
                shardIndex,
                2,
                Replicas.NONE,
                () -> List.of(peers.get(1 - shardIndex))),
            SETTINGS);
    Routes routes = new Routes();
    host.addRoutes(routes);
    register(transport.listen(node, routes));
    return host;
  }

  /** Returns whether a mediator would find each id of the view at the node that it asks. */
  private boolean isRoutedCompletely(List<Peer> peers, List<ViewHost> hosts) {
    Map<Peer, ViewHostStatus> statuses =
        Maps.toMap(
            peers.subList(0, hosts.size()), peer -> hosts.get(peers.indexOf(peer)).getStatus());
    return new ShardRouting("all", hosts.getFirst().getFingerprint("all"), statuses)
        .listShards().stream()
            .allMatch(
                shard ->
                    shard.isServed()
                        && checkRead(
                                hosts.get(peers.indexOf(shard.replicas().getFirst())),
                                "all",
                                sources.readSnapshot(),
                                shard.range())
                            .isComplete());
  }

  private static boolean isBuilt(ViewHost host, long snapshot) {
    return host.getStatus().views().stream()
        .allMatch(view -> view.state() == ViewStatus.State.READY && view.position() >= snapshot);
  }

  private static Topology createTopology() {
    return new Topology(
        Stream.generate(TestPorts::allocatePort)
            .limit(2)
            .map(
                port ->
                    new Topology.Node(
                        "view" + port, Topology.Role.VIEW, null, 0, "127.0.0.1", port))
            .toList());
  }

  private ViewHost startReplica(Topology topology, int index) throws IOException {
    return startReplica(topology, index, sources.federation.getMaterializedViews(), SETTINGS);
  }

  private ViewHost startReplica(
      Topology topology, int index, List<MaterializedView> views, BuildSettings settings)
      throws IOException {
    Topology.Node node = topology.nodes().get(index);
    Transport transport = register(new Transport(Credentials.ofSecret("s".repeat(64)), 1));
    Replicas replicas = Replicas.connect(topology, node, transport);
    ViewHost host =
        startHost(node.name(), new ViewHost.Assignment(views, 0, 1, replicas), settings);
    Routes routes = new Routes();
    host.addRoutes(routes);
    register(transport.listen(node, routes));
    return host;
  }
}
