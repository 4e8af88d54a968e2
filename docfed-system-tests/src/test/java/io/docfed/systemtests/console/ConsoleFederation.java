package io.docfed.systemtests.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.Closer;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.systemtests.fixture.CustomsConfig;
import io.docfed.systemtests.fixture.DossierBuilder;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.PortRange;
import io.docfed.systemtests.fixture.PostgresServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;

/**
 * The customs federation with three ports and two mediators. The treasury is a managed PostgreSQL
 * source, and a read-only one, the watchlist, adds the collection {@code alerts}. No view holds the
 * dossiers of P03. The mediators trust an OpenID Connect provider that the browser tests start.
 */
final class ConsoleFederation implements AutoCloseable {
  private static final int DOSSIER_COUNT = 120;
  private static final long LARGE_DOSSIER_ID = 1000;
  private static final int LARGE_DOSSIER_LINE_COUNT = 30_000;
  private static final Instant FIRST_LODGED_AT = Instant.parse("2026-03-01T02:00:00Z");

  private final Closer resources = Closer.create();
  private final LocalFederation federation;
  private final HttpServer outageServer;
  private final int providerPort;

  ConsoleFederation() throws Exception {
    try {
      PostgresServer postgres = PostgresServer.start();
      resources.register(postgres::close);
      PortRange ports = PortRange.reserve();
      resources.register(ports::close);
      providerPort = ports.firstPort();
      federation =
          LocalFederation.start(
              createConfig(postgres.getServer()), createDossiers(), 2, createSettings());
      resources.register(federation::close);
      outageServer =
          HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
      outageServer.createContext("/", this::handleOutageRequest);
      outageServer.createContext(
          "/treasury-sql", exchange -> runSql(postgres.getServer(), exchange));
      outageServer.start();
      resources.register(() -> outageServer.stop(0));
    } catch (Exception | AssertionError e) {
      resources.close();
      throw e;
    }
  }

  /** Returns the variables that src/test/console/support/federation.js reads. */
  Map<String, String> getEnvironment() {
    return Map.of(
        "DOCFED_URL", federation.getClient(0).address().toString(),
        "DOCFED_SECOND_URL", federation.getClient(1).address().toString(),
        "DOCFED_TOKEN", federation.getClusterFile().token(),
        "OUTAGE_URL", "http://127.0.0.1:" + outageServer.getAddress().getPort(),
        "OIDC_PORT", Integer.toString(providerPort));
  }

  /** {@code PUT /SOURCE} stops that source, and {@code DELETE /} starts all stopped ones. */
  private void handleOutageRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      try {
        if (exchange.getRequestMethod().equals("PUT")) {
          federation.stopSource(exchange.getRequestURI().getPath().substring(1));
        } else {
          federation.startStoppedSources();
        }
        exchange.sendResponseHeaders(204, -1);
      } catch (InterruptedException | ExecutionException e) {
        exchange.sendResponseHeaders(500, 0);
        exchange.getResponseBody().write(e.toString().getBytes(UTF_8));
      }
    }
  }

  /** Runs the request's body in the treasury's database, and answers with the first value. */
  private static void runSql(LocalPostgres postgres, HttpExchange exchange) throws IOException {
    String sql = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
    int status = 200;
    String answer = "";
    try (Connection connection = postgres.connect("treasury");
        Statement statement = connection.createStatement()) {
      if (statement.execute(sql) && statement.getResultSet().next()) {
        answer = statement.getResultSet().getString(1);
      }
    } catch (SQLException e) {
      status = 500;
      answer = e.toString();
    }
    try (exchange) {
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(answer.getBytes(UTF_8));
    }
  }

  private static ObjectNode createConfig(LocalPostgres postgres) throws Exception {
    ObjectNode config = new CustomsConfig(3).toTree();
    config.withObject("/collections/alerts").put("alert_number", "INTEGER").put("note", "VARCHAR");
    config
        .withObject("/sources/watchlist")
        .put("view", "SELECT dossier_id, alerts FROM dossiers")
        .put("read_only", true);
    for (String source : List.of("treasury", "watchlist")) {
      postgres.execute("postgres", "CREATE DATABASE " + source);
      config
          .withObject("/sources/" + source)
          .putObject("store")
          .put("type", "postgresql")
          .set("options", Json.MAPPER.valueToTree(postgres.getStoreOptions(source)));
    }
    config.withObject("/sources/treasury/store/options").put("create_tables", true);
    config.withObject("/sources/port-03").put("allow_copies", false);
    postgres.execute(
        "watchlist",
        """
        CREATE TABLE alerts (dossier_id bigint, alert_number integer, note text NOT NULL,
                             PRIMARY KEY (dossier_id, alert_number));
        INSERT INTO alerts VALUES (7, 1, 'undervalued before');
        """);
    return config;
  }

  private ObjectNode createSettings() {
    return Json.parseObject(
        """
        {"mediator": {"oidc": {
          "issuer": "PROVIDER", "audience": "docfed", "jwks_url": "PROVIDER/jwks",
          "role_claim": "roles",
          "console": {"client_id": "console", "authorization_url": "PROVIDER/authorize",
                      "token_url": "PROVIDER/token"}}}}"""
            .replace("PROVIDER", "http://127.0.0.1:" + providerPort));
  }

  /** Dossier N declares N * 100, and is lodged 6 hours after dossier N - 1. */
  private static List<ObjectNode> createDossiers() {
    List<ObjectNode> dossiers = new ArrayList<>();
    for (int id = 1; id <= DOSSIER_COUNT; id++) {
      dossiers.add(
          new DossierBuilder(id)
              .set("mrn", "26P0%d%013d".formatted(id % 3 + 1, id))
              .set("declared_value", id * 100)
              .set("lodged_at", FIRST_LODGED_AT.plus(Duration.ofHours(6L * (id - 1))).toString())
              .set("container_number", id % 2 == 0 ? "MSKU%07d".formatted(id) : null)
              .addParty("IMPORTER", "T" + id)
              .addLineItem("X" + id, "10.00")
              .addInspection("XRAY", id % 40 == 0 ? "FAILED" : "PASSED")
              .addPayment("PAID", "10.00")
              .build());
    }
    DossierBuilder large = new DossierBuilder(LARGE_DOSSIER_ID).set("carrier", "C0002");
    for (int line = 1; line <= LARGE_DOSSIER_LINE_COUNT; line++) {
      large.addLineItem("H" + line, "1.00");
    }
    dossiers.add(large.build());
    return dossiers;
  }

  @Override
  public void close() throws IOException {
    resources.close();
  }
}
