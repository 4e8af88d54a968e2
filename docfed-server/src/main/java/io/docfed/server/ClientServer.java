package io.docfed.server;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.commitlog.CommitLog;
import io.docfed.mediator.Mediator;
import io.docfed.mediator.admission.AdmissionController;
import io.docfed.mediator.query.QueryService;
import io.docfed.model.Deadline;
import io.docfed.model.schema.Schema;
import io.docfed.objectstorage.StorageSettings;
import io.docfed.rpc.ReloadingTlsContext;
import io.docfed.server.api.AccountEndpoints;
import io.docfed.server.api.AlertEndpoints;
import io.docfed.server.api.AmendmentEndpoints;
import io.docfed.server.api.CatalogEndpoints;
import io.docfed.server.api.ExportEndpoints;
import io.docfed.server.api.FeedEndpoints;
import io.docfed.server.api.ImportEndpoint;
import io.docfed.server.api.MonitoringEndpoints;
import io.docfed.server.api.QueryEndpoints;
import io.docfed.server.api.StaticFiles;
import io.docfed.server.api.TransactionEndpoint;
import io.docfed.server.api.ViewEndpoint;
import io.docfed.server.api.WarmUpEndpoint;
import io.docfed.server.auth.AccountDirectory;
import io.docfed.server.auth.Authenticator;
import io.docfed.server.auth.CommitLogAccountStore;
import io.docfed.server.auth.JwtVerifier;
import io.docfed.server.columnar.ColumnarExports;
import io.docfed.server.http.HttpProtocol;
import io.docfed.server.http.Route;
import io.docfed.server.net.ClientListeners;
import io.docfed.server.postgres.PostgresProtocol;
import io.docfed.server.request.AuditLog;
import io.docfed.server.request.AuditMover;
import io.docfed.server.request.QueryTracer;
import io.docfed.server.request.RequestTracker;
import io.docfed.server.request.RevocationMonitor;
import io.docfed.server.request.ServerMetrics;
import io.docfed.server.runtime.AlertRunner;
import io.docfed.server.runtime.BackupGauges;
import io.docfed.server.runtime.MediatorRuntime;
import io.docfed.server.runtime.RuntimeHolder;
import io.docfed.server.runtime.Transactions;
import io.docfed.server.runtime.VersionedAmendments;
import io.docfed.server.runtime.VersionedQueries;
import io.docfed.server.warmup.StartupProbe;
import io.docfed.server.warmup.WarmUp;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The HTTP API and the PostgreSQL protocol over a mediator's services. */
public final class ClientServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ClientServer.class);
  private static final int MAX_EVENT_LOOPS = 12;
  private static final int CORES_PER_LOOP = 5;
  private static final int CORES_PER_TLS_LOOP = 3;
  private static final int MAX_DRAIN_GRACE_FACTOR = 5;
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(10);

  private final ServerOptions options;
  private final ClientListeners listeners;
  private final @Nullable AuditLog auditLog;
  private final @Nullable AuditMover auditMover;
  private final @Nullable QueryTracer tracer;
  private final RequestTracker tracker;
  private final RevocationMonitor revocations;
  private final AlertRunner alerts;
  private final MonitoringEndpoints monitoring;
  private final List<Route> routes;
  private final int httpPort;
  private final int postgresPort;

  /**
   * Starts listening.
   *
   * @param commitLog holds the accounts, and is bound to no definition
   * @param admission the mediator's lanes and memory, which forwarded amendments use too
   */
  public ClientServer(
      RuntimeHolder runtimes,
      CommitLog commitLog,
      MediatorSettings settings,
      AdmissionController admission,
      Path dataDirectory,
      String nodeName)
      throws IOException {
    options = settings.options();
    Supplier<SslContext> tls = createTls(settings);
    Clock clock = Clock.systemUTC();
    AccountDirectory accounts =
        new AccountDirectory(new CommitLogAccountStore(commitLog), clock, System::nanoTime);
    Authenticator authenticator =
        new Authenticator(
            settings.administratorTokenHash(),
            accounts,
            options.oidc() == null ? null : new JwtVerifier(options.oidc()),
            clock);
    auditLog =
        options.auditMaxBytes() == 0
            ? null
            : new AuditLog(dataDirectory.resolve("audit"), options.auditMaxBytes());
    ServerMetrics metrics = new ServerMetrics(admission, this::countConnections);
    StorageSettings auditStorage = options.auditStorage();
    auditMover =
        auditStorage == null
            ? null
            : new AuditMover(dataDirectory.resolve("audit"), auditStorage, nodeName);
    metrics.registerAuditGauge(auditMover);
    BackupGauges.registerGauges(metrics, commitLog);
    if (auditMover != null) {
      auditMover.start();
    }
    tracker = new RequestTracker(admission, metrics, auditLog, options.slowQueryThreshold());
    listeners = new ClientListeners(countEventLoops(tls != null), tracker::getActiveCount);
    QueryTracer.Settings tracing = options.tracing();
    tracer =
        tracing == null
            ? null
            : new QueryTracer(
                tracing,
                settings.httpAddress().getHostString() + ":" + settings.httpAddress().getPort());
    tracker.setTracer(tracer);
    revocations = new RevocationMonitor(tracker, authenticator);
    alerts = new AlertRunner(runtimes, commitLog, accounts);
    monitoring = new MonitoringEndpoints(commitLog, runtimes, tracker, metrics);
    runtimes.subscribe(
        runtime -> {
          metrics.removeNodeGauges();
          metrics.registerCacheCounters(runtime.mediator().getCacheStore());
          runtime.cluster().registerGauges(metrics);
          runtime.nodes().registerGauges(metrics);
          ViewEndpoint.registerGauges(runtime.views(), metrics);
        });

    Supplier<Schema> schema = () -> runtimes.getCurrent().getSchema();
    QueryService queries = new VersionedQueries(runtimes);
    Transactions transactions = new Transactions(runtimes);
    ColumnarExports exports = new ColumnarExports(dataDirectory.resolve("tmp"));
    LongSupplier warmUp = () -> createWarmUp(runtimes.getCurrent(), accounts, clock).runSamples();
    routes =
        Stream.of(
                new QueryEndpoints(schema, queries).listRoutes(),
                new ExportEndpoints(queries, exports).listRoutes(),
                new AmendmentEndpoints(schema, new VersionedAmendments(runtimes)).listRoutes(),
                new AccountEndpoints(accounts, () -> runtimes.getCurrent().getFederation())
                    .listRoutes(),
                new CatalogEndpoints(runtimes::getCurrent).listRoutes(),
                new ImportEndpoint(runtimes).listRoutes(),
                new TransactionEndpoint(schema, transactions).listRoutes(),
                new FeedEndpoints(runtimes).listRoutes(),
                new AlertEndpoints(
                        runtimes, commitLog.getRecords(), accounts, alerts.getWatcher(), tracker)
                    .listRoutes(),
                monitoring.listRoutes(),
                new ViewEndpoint(runtimes::getCurrent).listRoutes(),
                new WarmUpEndpoint(warmUp).listRoutes(),
                new StaticFiles(options.oidc()).listRoutes())
            .flatMap(List::stream)
            .toList();
    try {
      InetSocketAddress postgresAddress = settings.postgresAddress();
      postgresPort =
          postgresAddress == null
              ? 0
              : listeners.listen(
                  postgresAddress,
                  new PostgresProtocol(
                          schema, queries, exports, transactions, authenticator, tracker, tls)
                      ::configurePipeline);
      httpPort =
          listeners.listen(
              settings.httpAddress(),
              new HttpProtocol(routes, authenticator, tracker, tls)::configurePipeline);
    } catch (IOException e) {
      releaseResources();
      throw e;
    }
    Thread.ofPlatform().daemon().name("warm-up").start(() -> monitoring.warmUpWhenReady(warmUp));
  }

  /**
   * Fewer loops wake less often. But on saturated processors each thread gets an equal share, and
   * with too few, requests would wait in their sockets, where admission control cannot refuse them.
   */
  private static int countEventLoops(boolean encrypts) {
    int coreCount = Runtime.getRuntime().availableProcessors();
    return Math.clamp(
        coreCount / (encrypts ? CORES_PER_TLS_LOOP : CORES_PER_LOOP),
        Math.clamp(coreCount / 2, 2, 3),
        MAX_EVENT_LOOPS);
  }

  private int countConnections() {
    return listeners.getConnectionCount();
  }

  private WarmUp createWarmUp(MediatorRuntime runtime, AccountDirectory accounts, Clock clock) {
    return new WarmUp(
        runtime.getFederation(),
        options.warmUpTime(),
        new StartupProbe(runtime.cluster(), runtime.views(), options.warmUpTime().multipliedBy(2)),
        tokenHash ->
            createWarmUpProtocol(
                runtime.mediator(), new Authenticator(tokenHash, accounts, null, clock)));
  }

  /**
   * Serves queries and dry-run amendments, and keeps them out of the metrics, the audit log and the
   * admission state.
   */
  private HttpProtocol createWarmUpProtocol(Mediator mediator, Authenticator authenticator) {
    AdmissionController admission = new AdmissionController(options.limits());
    Supplier<Schema> schema = mediator.getFederation()::getSchema;
    return new HttpProtocol(
        Stream.concat(
                new QueryEndpoints(schema, mediator.getQueries()).listRoutes().stream(),
                new AmendmentEndpoints(schema, mediator.createDryRunAmendments())
                    .listRoutes().stream())
            .toList(),
        authenticator,
        new RequestTracker(
            admission, new ServerMetrics(admission, () -> 0), null, Duration.ofDays(1)),
        null);
  }

  private static @Nullable Supplier<SslContext> createTls(MediatorSettings settings)
      throws IOException {
    ServerOptions.ClientTls tls = settings.options().tls();
    if (tls != null) {
      return new ReloadingTlsContext(
          List.of(tls.certificate(), tls.privateKey()),
          () ->
              SslContextBuilder.forServer(tls.certificate().toFile(), tls.privateKey().toFile())
                  .protocols("TLSv1.3", "TLSv1.2")
                  .build());
    }
    if (!settings.isLoopbackOnly() && !settings.options().allowPlaintext()) {
      throw new IOException(
          "tokens would cross the network in clear text: a client address is not loopback, so set mediator.tls (certificate, private_key) in the cluster file, or mediator.allow_plaintext: true");
    }
    return null;
  }

  public int getHttpPort() {
    return httpPort;
  }

  /** Returns the port of the PostgreSQL protocol, or 0 if it is not served. */
  public int getPostgresPort() {
    return postgresPort;
  }

  public boolean isHealthy() {
    return monitoring.isHealthy();
  }

  /** See {@link RequestTracker#hasRequestBefore}. */
  boolean hasRequestBefore(long nanos) {
    return tracker.hasRequestBefore(nanos);
  }

  List<Route> getRoutes() {
    return routes;
  }

  /** Returns the longest time for which {@link #close} waits for clients. */
  public static Duration getMaxDrainTime(ServerOptions options) {
    // The last pause of awaitIdleConnections may start just before its deadline.
    return options.drainGrace().multipliedBy(MAX_DRAIN_GRACE_FACTOR + 2).plus(DRAIN_TIMEOUT);
  }

  /**
   * Drains and stops. The server first keeps serving while {@code /health} fails and each answer
   * closes its connection, so that clients and load balancers move away. Then it stops accepting,
   * and waits for the running requests.
   */
  @Override
  public void close() {
    tracker.startDraining();
    if (listeners.getConnectionCount() > 0) {
      Uninterruptibles.sleepUninterruptibly(options.drainGrace());
    }
    listeners.stopAccepting();
    awaitIdleConnections();
    if (!awaitIdle(DRAIN_TIMEOUT)) {
      LOG.warn("cancelling {} requests that outlasted the drain", tracker.getActiveCount());
    }
    releaseResources();
  }

  /**
   * Closing an idle connection races with its client's next request, while an answer closes it
   * safely. So connections stay open for as long as some of them are still being used.
   */
  private void awaitIdleConnections() {
    Deadline deadline = Deadline.after(options.drainGrace().multipliedBy(MAX_DRAIN_GRACE_FACTOR));
    int previousCount = Integer.MAX_VALUE;
    for (int count;
        (count = listeners.getConnectionCount()) > 0
            && count < previousCount
            && !deadline.isExpired();
        previousCount = count) {
      Uninterruptibles.sleepUninterruptibly(options.drainGrace().dividedBy(2));
    }
  }

  @CanIgnoreReturnValue
  private boolean awaitIdle(Duration timeout) {
    Deadline deadline = Deadline.after(timeout);
    while (tracker.getActiveCount() > 0 && !deadline.isExpired()) {
      Uninterruptibles.sleepUninterruptibly(DRAIN_POLL_INTERVAL);
    }
    return tracker.getActiveCount() == 0;
  }

  private void releaseResources() {
    revocations.close();
    alerts.close();
    listeners.close();
    if (tracer != null) {
      tracer.close();
    }
    awaitIdle(Duration.ofSeconds(2));
    if (auditLog != null) {
      auditLog.close();
    }
    if (auditMover != null) {
      auditMover.close();
    }
  }
}
