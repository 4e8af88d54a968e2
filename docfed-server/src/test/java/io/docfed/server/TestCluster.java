package io.docfed.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.Closer;
import com.google.common.reflect.Reflection;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.client.InMemoryCommitLogs;
import io.docfed.mediator.Mediator;
import io.docfed.mediator.admission.AdmissionController;
import io.docfed.mediator.amendment.AmendmentCoordinator;
import io.docfed.mediator.cache.RingStore;
import io.docfed.mediator.query.EarlyReadPolicy;
import io.docfed.mediator.search.ViewAccess;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.config.ConfigNode;
import io.docfed.model.config.FederationLoader;
import io.docfed.rpc.Credentials;
import io.docfed.rpc.Peer;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import io.docfed.server.auth.Tokens;
import io.docfed.server.json.Json;
import io.docfed.server.runtime.ClusterMonitor;
import io.docfed.server.runtime.DefinitionStatus;
import io.docfed.server.runtime.MediatorRuntime;
import io.docfed.server.runtime.NodeGauges;
import io.docfed.server.runtime.RuntimeHolder;
import io.docfed.source.client.RemoteSources;
import io.docfed.source.node.SourceNode;
import io.docfed.source.node.definition.SourceHistory;
import io.docfed.testing.TestPorts;
import io.docfed.view.node.ViewMonitor;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Four source nodes, an in-memory commit log and any number of mediators, in this process. */
final class TestCluster implements AutoCloseable {
  static final String ADMIN_TOKEN = "test-administrator-token";
  static final int ORDER_COUNT = 200;
  static final long LARGE_ORDER_ID = 1000;
  static final int LARGE_ORDER_LINE_COUNT = 150_000;
  static final long UNSAFE_INTEGER_ID = (1L << 53) + 1;
  static final String MARKUP = "<img src=x onerror=\"document.title='injected'\">";

  /** A search across all sources. With 'c3' and 100 it finds {@link #SEARCH_RESULT}. */
  static final String SEARCH =
      """
      SELECT * FROM orders o WHERE o.customer = $1
        AND EXISTS (SELECT 1 FROM o.reviews r WHERE r.verdict = 'BAD')
        AND EXISTS (SELECT 1 FROM o.lines l WHERE l.price > $2)
      ORDER BY o.order_id DESC LIMIT 50""";

  static final List<Long> SEARCH_RESULT = List.of(183L, 153L, 123L);

  private static final String FEDERATION =
      """
      document: orders
      identity: {order_id: BIGINT}
      fields:
        region: VARCHAR
        customer: VARCHAR
        total: DECIMAL(15,2)
        placed_at: TIMESTAMP
        due_date: DATE?
        urgent: BOOLEAN
      collections:
        lines: {line_number: INTEGER, product: VARCHAR, price: "DECIMAL(15,2)"}
        reviews: {review_number: INTEGER, verdict: VARCHAR}
      templates:
        office:
          view: SELECT order_id, region, customer, total, placed_at, due_date, urgent FROM orders WHERE region = $1
          capabilities: {equality: [customer], range: [total, placed_at]}
      sources:
        north: {template: office, parameters: [N]}
        south: {template: office, parameters: [S]}
        warehouse:
          view: SELECT order_id, lines FROM orders
          capabilities: {range: [lines.price, lines.line_number]}
        quality:
          view: SELECT order_id, reviews FROM orders
          capabilities: {equality: [reviews.verdict]}
      """;

  final Federation federation = FederationLoader.parse(FEDERATION);
  final FaultySources faults;
  final ClientServer server;
  final ApiClient admin;
  private final Path directory;
  private final Closer resources = Closer.create();
  final CommitLog log = InMemoryCommitLogs.create(federation);

  /** Makes the mediators' reads of the log's metadata fail. */
  volatile boolean isMetadataUnavailable;

  private final RemoteSources sources;
  private final List<Peer> sourcePeers;
  private int mediatorCount;

  TestCluster(Path directory) throws IOException {
    this.directory = directory;
    Credentials credentials = Credentials.ofSecret("the secret of the test cluster");
    List<Topology.Node> nodes = new ArrayList<>();
    for (Source source : federation.getSources()) {
      nodes.add(
          new Topology.Node(
              source.name(),
              Topology.Role.SOURCE,
              source.name(),
              0,
              "127.0.0.1",
              TestPorts.allocatePort()));
    }
    Topology topology = new Topology(nodes);
    for (Topology.Node node : nodes) {
      Transport own = new Transport(credentials, 1);
      SourceNode started =
          SourceNode.open(
              new SourceNode.Placement(federation, topology, node.name()),
              SourceHistory.NONE,
              0,
              Files.createDirectories(directory.resolve(node.name())),
              own,
              log);
      var _ = own.listen(node, started.getRoutes());
      resources.register(started::close);
      await().until(started::isReady);
    }
    Transport transport = new Transport(credentials, 1);
    resources.register(transport::close);
    sources = new RemoteSources(federation, topology, transport);
    resources.register(sources::close);
    sourcePeers = nodes.stream().map(transport::connect).toList();
    faults = new FaultySources(sources);
    server = startServer("{}");
    admin = new ApiClient(server, ADMIN_TOKEN);
    assertThat(admin.post("/v1/imports", generateOrders()).getOk().path("document_count").asInt())
        .isEqualTo(ORDER_COUNT + 2);
  }

  /** Starts another mediator with the given {@code mediator} section. */
  ClientServer startServer(String section) throws IOException {
    return startServer(section, InetAddress.getLoopbackAddress());
  }

  ClientServer startServer(String section, InetAddress host) throws IOException {
    Path mediatorDirectory = getMediatorDirectory(mediatorCount++);
    Mediator mediator =
        new Mediator(
            federation,
            Reflection.newProxy(
                CommitLog.class, (_, method, arguments) -> callLog(method, arguments)),
            new Mediator.Sources(faults, sources, ViewAccess.NONE),
            AmendmentCoordinator.Peers.NONE,
            new Mediator.Settings(
                new byte[32],
                mediatorDirectory.resolve("tmp"),
                RingStore.NONE,
                EarlyReadPolicy.Mode.AUTO));
    resources.register(mediator::close);

    String yaml =
        section.contains("drain_grace_ms")
            ? section
            : section.replaceFirst("\\{", "{drain_grace_ms: 0, ");
    yaml = section.contains("warm_up_ms") ? yaml : yaml.replaceFirst("\\{", "{warm_up_ms: 0, ");
    InetSocketAddress address = new InetSocketAddress(host, 0);
    MediatorSettings settings =
        new MediatorSettings(
            address,
            address,
            Tokens.hashToken(ADMIN_TOKEN),
            ServerOptions.parse(ConfigNode.parse("test", yaml), directory));
    RuntimeHolder runtimes = new RuntimeHolder();
    runtimes.publish(
        new MediatorRuntime(
            mediator,
            new ClusterMonitor(federation, mediator.commitLog(), sourcePeers),
            new NodeGauges(sourcePeers),
            ViewMonitor.NONE,
            () -> new DefinitionStatus(1, Instant.EPOCH.toString(), List.of(), null)));
    ClientServer started =
        new ClientServer(
            runtimes,
            mediator.commitLog(),
            settings,
            new AdmissionController(settings.options().limits()),
            mediatorDirectory,
            "mediator");
    resources.register(started::close);
    return started;
  }

  private Object callLog(Method method, Object[] arguments) throws Throwable {
    if (isMetadataUnavailable && method.getName().equals("readMetadata")) {
      throw new DocfedException(ErrorCode.COMMIT_LOG_UNAVAILABLE, "stopped by the test");
    }
    try {
      return method.invoke(log, arguments);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }

  Path getNextMediatorDirectory() {
    return getMediatorDirectory(mediatorCount);
  }

  Path getMediatorDirectory(int index) {
    return directory.resolve("mediator-" + index);
  }

  /** Stores a user and returns a new token. */
  String createUser(String name, String definition) {
    admin.send("PUT", "/v1/users/" + name, definition).getOk();
    return admin.post("/v1/tokens", "{\"user\": \"" + name + "\"}").getOk().path("token").asText();
  }

  Connection connectJdbc(String token, String options) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + server.getPostgresPort() + "/docfed?" + options,
        "anyone",
        token);
  }

  /** Waits until the first mediator holds no slot, memory or query. */
  void awaitIdle() {
    await()
        .untilAsserted(
            () -> {
              assertThat(admin.get("/v1/queries").getOk().path("queries")).isEmpty();
              assertThat(admin.readMetric("docfed_lane_running{lane=\"interactive\"}")).isZero();
              assertThat(admin.readMetric("docfed_lane_running{lane=\"bulk\"}")).isZero();
              assertThat(admin.readMetric("docfed_reserved_memory_bytes")).isZero();
            });
  }

  private static String generateOrders() {
    return LongStream.concat(
            LongStream.rangeClosed(1, ORDER_COUNT),
            LongStream.of(LARGE_ORDER_ID, UNSAFE_INTEGER_ID))
        .mapToObj(TestCluster::generateOrder)
        .collect(Collectors.joining("\n"));
  }

  private static String generateOrder(long id) {
    ObjectNode order =
        Json.createObject()
            .put("order_id", id)
            .put("region", id % 2 == 0 ? "N" : "S")
            .put("customer", id == UNSAFE_INTEGER_ID ? MARKUP : "c" + id % 10)
            .put("total", id % 10_000 + ".50")
            .put(
                "placed_at",
                Instant.parse("2026-01-01T08:30:00Z").plus(Duration.ofDays(id % 1000)).toString())
            .put("due_date", id % 2 == 0 ? null : "2026-12-24")
            .put("urgent", id % 3 == 0);
    ArrayNode lines = order.putArray("lines");
    for (int i = 1; i <= (id == LARGE_ORDER_ID ? LARGE_ORDER_LINE_COUNT : 2); i++) {
      lines
          .addObject()
          .put("line_number", i)
          .put("product", "product number " + i + " of a catalogue with rather long names")
          .put("price", id % 1000);
    }
    order
        .putArray("reviews")
        .addObject()
        .put("review_number", 1)
        .put("verdict", id % 3 == 0 ? "BAD" : "GOOD");
    return order.toString();
  }

  @Override
  public void close() throws IOException {
    faults.clearFaults();
    resources.close();
  }
}
