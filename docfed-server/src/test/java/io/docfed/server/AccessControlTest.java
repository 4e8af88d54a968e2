package io.docfed.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.docfed.mediator.access.AccessPolicy;
import io.docfed.mediator.access.Role;
import io.docfed.model.ErrorCode;
import io.docfed.rpc.CertificateAuthority;
import io.docfed.server.auth.AccountDirectory;
import io.docfed.server.auth.CommitLogAccountStore;
import io.docfed.server.auth.Tokens;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AccessControlTest extends ClusterTestBase {
  private static final List<String> ROLES = List.of("analyst", "officer", "administrator");

  @Test
  void everyEndpointAdmitsExactlyTheRolesThatItsDescriptionNames() {
    for (String role : ROLES) {
      ApiClient client =
          new ApiClient(
              cluster.server, cluster.createUser("an-" + role, "{\"role\": \"" + role + "\"}"));
      for (OpenApi.Operation operation : OpenApi.listOperations()) {
        int status = call(client, operation).status();
        assertThat(status)
            .as("%s as %s", operation.path(), role)
            .isIn(
                ROLES.indexOf(role) < ROLES.indexOf(operation.role())
                    ? List.of(403)
                    : List.of(200, 400, 404));
      }
    }
  }

  @Test
  void everyEndpointButHealthNeedsAValidToken() {
    for (String token : List.of("", "wrong", Tokens.hashToken(TestCluster.ADMIN_TOKEN))) {
      for (OpenApi.Operation operation : OpenApi.listOperations()) {
        assertThat(call(new ApiClient(cluster.server, token), operation).status())
            .as(operation.path())
            .isEqualTo(operation.path().equals("/health") ? 200 : 401);
      }
      assertThatThrownBy(() -> cluster.connectJdbc(token, ""))
          .isInstanceOf(SQLException.class)
          .hasMessageMatching("(?s).*(token|password).*");
    }
  }

  @Test
  void refusesToHideAPartitioningFieldUnlessTheRowFilterFixesIt() {
    String policy = "\"hidden_fields\": [\"region\"], \"row_filter\": \"%s\"}";
    String definition = "{\"role\": \"analyst\", " + policy;
    for (String rowFilter : List.of("true", "region IN ('N', 'S')", "region = 'N' OR total > 1")) {
      admin
          .send("PUT", "/v1/users/placed", definition.formatted(rowFilter))
          .assertError(ErrorCode.INVALID_REQUEST, "it hides region, which decides the source");
      admin
          .send("PUT", "/v1/role-policies/analyst", "{" + policy.formatted(rowFilter))
          .assertError(ErrorCode.INVALID_REQUEST, "it hides region");
    }
    String token = cluster.createUser("placed", definition.formatted("'N' = region AND total > 0"));
    ApiClient client = new ApiClient(cluster.server, token);
    assertThat(client.query("SELECT * FROM orders WHERE order_id <= 4").listOrderIds())
        .containsExactly(4L, 2L);
  }

  @Test
  void storedPolicyThatCannotBeEnforcedGrantsNothingUntilItIsCorrected() {
    AccountDirectory accounts =
        new AccountDirectory(
            new CommitLogAccountStore(cluster.log), Clock.systemUTC(), System::nanoTime);
    accounts.putUser("earlier", Role.OFFICER, _ -> new AccessPolicy(null, Set.of("region")));
    String token = Tokens.generateToken();
    accounts.addToken("earlier", token, Duration.ofHours(1));
    ApiClient client = new ApiClient(cluster.server, token);
    for (ApiClient.Answer answer :
        List.of(
            client.query("SELECT customer FROM orders"),
            client.get("/v1/documents/orders/4"),
            client.get("/v1/documents/orders/4/history"),
            client.post(
                "/v1/amendment-previews",
                "{\"type\": \"orders\", \"id\": 4, \"set\": {\"customer\": \"x\"}}"))) {
      answer.assertError(ErrorCode.FORBIDDEN, "the policy cannot be enforced");
    }
    assertThat(client.get("/v1/metrics").status()).isEqualTo(403);
    assertThat(admin.get("/v1/users").getOk().findValuesAsText("problem"))
        .singleElement(STRING)
        .contains("it hides region");

    admin
        .send("PUT", "/v1/users/earlier", "{\"role\": \"officer\", \"hidden_fields\": [\"total\"]}")
        .getOk();
    client.query("SELECT customer FROM orders").getOk();
    assertThat(client.get("/v1/metrics").status()).isEqualTo(200);
  }

  @Test
  void rolePolicyKeepsItsOmittedParts() {
    admin.send("PUT", "/v1/role-policies/officer", "{\"row_filter\": \"region = 'N'\"}").getOk();
    admin.send("PUT", "/v1/role-policies/officer", "{\"hidden_fields\": [\"total\"]}").getOk();
    assertThat(admin.get("/v1/role-policies").getOk().get("role_policies"))
        .hasToString(
            "[{\"role\":\"officer\",\"row_filter\":\"region = 'N'\",\"hidden_fields\":[\"total\"]}]");
    admin.send("DELETE", "/v1/role-policies/officer", "").getOk();
    admin.send("DELETE", "/v1/role-policies/officer", "").assertError(ErrorCode.NOT_FOUND, "");
  }

  private static ApiClient.Answer call(ApiClient client, OpenApi.Operation operation) {
    return client.send(
        operation.method(),
        operation
            .path()
            .replace("{type}", "orders")
            .replace("/stream", "/stream?duration_ms=0")
            .replaceAll("\\{\\w+}", "1"),
        "{}");
  }

  @Test
  void everyRoleReadsAndNoAnalystWritesThroughThePostgresProtocol() throws SQLException {
    for (String role : ROLES) {
      try (Connection connection =
          cluster.connectJdbc(
              cluster.createUser("pg-" + role, "{\"role\": \"" + role + "\"}"), "")) {
        assertThat(PostgresJdbcTest.readColumn(connection, "SELECT current_user", 1))
            .containsExactly("pg-" + role);
        assertThat(
                PostgresJdbcTest.readColumn(
                    connection, "SELECT total FROM orders WHERE order_id = 1", 1))
            .containsExactly("1.50");
        Statement statement = connection.createStatement();
        String countQuery = "SELECT count(*) FROM orders";
        List<String> count = PostgresJdbcTest.readColumn(connection, countQuery, 1);
        String insert =
            "INSERT INTO orders (order_id, region, customer, total, placed_at, urgent) VALUES (999999, 'N', 'x', 1, '2026-01-01', false)";
        if (!role.equals("analyst")) {
          assertThat(statement.executeUpdate(insert)).isOne();
          assertThat(statement.executeUpdate("DELETE FROM orders WHERE order_id = 999999")).isOne();
          statement.execute("SET default_transaction_read_only = on");
        }
        for (String write : List.of(insert, "UPDATE orders SET total = 0", "DELETE FROM orders")) {
          assertThatThrownBy(() -> statement.execute(write))
              .as("%s as %s", write, role)
              .isInstanceOf(SQLException.class)
              .hasMessageContaining(role.equals("analyst") ? "role officer" : "read-only");
        }
        assertThat(PostgresJdbcTest.readColumn(connection, countQuery, 1)).isEqualTo(count);
      }
    }
  }

  @Test
  void aPolicyHoldsOnEveryInterface() throws SQLException {
    admin
        .post(
            "/v1/amendments",
            "{\"amendment_id\": \"p\", \"type\": \"orders\", \"id\": 4, \"set\": {\"total\": 4.75}, \"delete\": {\"reviews\": [1]}}")
        .getOk();
    String token =
        cluster.createUser(
            "limited",
            "{\"role\": \"officer\", \"row_filter\": \"region = 'N'\", \"hidden_fields\": [\"total\", \"reviews\"]}");
    ApiClient limited = new ApiClient(cluster.server, token);
    ApiClient.Answer answer = limited.query("SELECT * FROM orders WHERE order_id <= 4");
    assertThat(answer.listOrderIds()).containsExactly(4L, 2L);
    for (ApiClient.Answer other :
        List.of(
            answer,
            limited.get("/v1/documents/orders/4"),
            limited.get("/v1/documents/orders/4/history"),
            limited.get("/v1/schema"))) {
      assertThat(other.getOk().toString()).doesNotContain("total", "review");
    }
    limited.get("/v1/documents/orders/1").assertError(ErrorCode.NOT_FOUND, "");
    assertThat(limited.query("SELECT order_id FROM orders WHERE total > 1").status())
        .isIn(400, 403);
    assertThat(
            limited
                .post(
                    "/v1/amendments",
                    "{\"amendment_id\": \"q\", \"type\": \"orders\", \"id\": 1, \"drop\": true}")
                .status())
        .isIn(403, 404);
    try (Connection connection = cluster.connectJdbc(token, "")) {
      assertThat(
              PostgresJdbcTest.readColumn(
                  connection, "SELECT * FROM orders WHERE order_id <= 4", 1))
          .containsExactly("4", "2");
      assertThat(
              PostgresJdbcTest.readColumn(
                  connection, "SELECT column_name FROM information_schema.columns", 1))
          .contains("region")
          .doesNotContain("total", "reviews", "verdict");
    }
  }

  @Test
  void refusesAPolicyThatDoesNotFitTheSchemaOrTheRole() {
    admin
        .send("PUT", "/v1/users/x", "{\"role\": \"analyst\", \"hidden_fields\": [\"totl\"]}")
        .assertError(ErrorCode.INVALID_REQUEST, "totl");
    admin
        .send("PUT", "/v1/users/x", "{\"role\": \"administrator\", \"hidden_fields\": [\"total\"]}")
        .assertError(ErrorCode.INVALID_REQUEST, "administrator");
    admin
        .send("PUT", "/v1/users/admin", "{\"role\": \"analyst\"}")
        .assertError(ErrorCode.INVALID_REQUEST, "built in");
    assertThat(admin.get("/v1/users").getOk().findValuesAsText("name"))
        .doesNotContain("x", "admin");
  }

  @Test
  void refusesTheCursorOfAnotherUser() {
    JsonNode cursor =
        admin.query("SELECT order_id FROM orders", "page_size", 1).getOk().path("next_cursor");
    ApiClient other =
        new ApiClient(cluster.server, cluster.createUser("other", "{\"role\": \"administrator\"}"));
    assertThat(other.post("/v1/query", "{\"cursor\": " + cursor + "}").status()).isIn(400, 403);
  }

  @Test
  void aTokenWorksOnEveryMediatorUntilItIsRevoked() throws IOException, SQLException {
    ClientServer second = cluster.startServer("{}");
    new ApiClient(second, "unknown").get("/v1/me").assertError(ErrorCode.UNAUTHENTICATED, "");
    String token = cluster.createUser("revoked", "{\"role\": \"analyst\"}");
    ApiClient client = new ApiClient(second, token);
    assertThat(client.get("/v1/me").getOk().path("name").asText()).isEqualTo("revoked");
    assertThat(admin.get("/v1/tokens").getOk().toString()).doesNotContain(token);
    try (Connection connection = cluster.connectJdbc(token, "")) {
      admin.send("DELETE", "/v1/tokens/" + Tokens.hashToken(token).substring(0, 16), "").getOk();
      assertThatThrownBy(() -> connection.createStatement().execute("SELECT 1"))
          .hasMessageContaining("revoked");
    }
    await().until(() -> client.get("/v1/me").status() == 401);
  }

  @Test
  void changingARoleKeepsThePolicyUnlessItIsRemovedExplicitly() {
    String token =
        cluster.createUser(
            "promoted",
            """
        {"role": "analyst", "row_filter": "region = 'N'", "hidden_fields": ["total"]}""");
    ApiClient client = new ApiClient(cluster.server, token);
    admin.send("PUT", "/v1/users/promoted", "{\"role\": \"officer\"}").getOk();
    assertThat(client.get("/v1/documents/orders/1").status()).isEqualTo(404);

    admin
        .send("PUT", "/v1/users/promoted", "{\"role\": \"officer\", \"row_filter\": null}")
        .getOk();
    assertThat(client.get("/v1/documents/orders/1").getOk().findValue("total")).isNull();

    admin
        .send("PUT", "/v1/users/promoted", "{\"role\": \"officer\", \"hidden_fields\": []}")
        .getOk();
    assertThat(client.get("/v1/documents/orders/1").getOk().findValue("total")).isNotNull();
  }

  @Test
  void concurrentAccountChangesOnTwoMediatorsAreSerializable() throws IOException {
    ApiClient other = new ApiClient(cluster.startServer("{}"), TestCluster.ADMIN_TOKEN);
    String path = "/v1/users/contended";
    for (int i = 0; i < 100; i++) {
      admin.send("PUT", path, "{\"role\": \"analyst\"}").getOk();
      runConcurrently(
          () -> admin.send("PUT", path, "{\"role\": \"officer\"}").getOk(),
          () ->
              other
                  .send("PUT", path, "{\"role\": \"officer\", \"row_filter\": \"urgent\"}")
                  .getOk());
      assertThat(admin.get("/v1/users").getOk().findValuesAsText("row_filter")).contains("urgent");

      runConcurrently(
          () -> admin.send("DELETE", path, "").getOk(),
          () ->
              assertThat(other.post("/v1/tokens", "{\"user\": \"contended\"}").status())
                  .isIn(200, 404));
      assertThat(admin.get("/v1/tokens").getOk().findValuesAsText("user"))
          .doesNotContain("contended");
    }
  }

  private static void runConcurrently(Runnable first, Runnable second) {
    CompletableFuture.allOf(
            CompletableFuture.runAsync(first, Thread::startVirtualThread),
            CompletableFuture.runAsync(second, Thread::startVirtualThread))
        .join();
  }

  @Test
  void auditsUserAndStatementWithoutTokens() throws IOException {
    String token = cluster.createUser("audited", "{\"role\": \"analyst\"}");
    ApiClient client = new ApiClient(cluster.server, token);
    String queryId = client.search().headers().firstValue("docfed-query-id").orElseThrow();
    client.get("/v1/users").assertError(ErrorCode.FORBIDDEN, "administrator");
    Path file = cluster.getMediatorDirectory(0).resolve("audit/audit.jsonl");
    await()
        .untilAsserted(
            () ->
                assertThat(Files.readAllLines(file))
                    .filteredOn(line -> line.contains("\"user\":\"audited\""))
                    .satisfiesExactlyInAnyOrder(
                        line ->
                            assertThat(line)
                                .contains(queryId, "FROM orders o", "[\"c3\",\"100\"]", "STARTED"),
                        line ->
                            assertThat(line)
                                .contains(queryId, "\"outcome\":\"OK\"", "\"row_count\":3"),
                        line -> assertThat(line).contains("GET /v1/users", "FORBIDDEN")));
    assertThat(Files.readString(file)).doesNotContain(token, TestCluster.ADMIN_TOKEN);
    assertThat(
            admin.readMetric(
                "docfed_request_seconds_count{operation=\"query\",outcome=\"OK\",protocol=\"http\"}"))
        .isPositive();
  }

  @Test
  void refusesToListenOffLoopbackWithoutTls() {
    assertThatThrownBy(() -> cluster.startServer("{}", new InetSocketAddress(0).getAddress()))
        .hasMessageContaining("mediator.tls");
  }

  @Test
  void servesBothProtocolsOnlyOverTlsOnceItHasACertificate() throws Exception {
    CertificateAuthority authority = new CertificateAuthority();
    var identity = authority.issueCertificate(List.of("127.0.0.1"));
    Path authorityFile =
        Files.writeString(directory.resolve("authority.pem"), authority.getCertificate());
    Files.writeString(directory.resolve("certificate.pem"), identity.certificate());
    Files.writeString(directory.resolve("key.pem"), identity.privateKey());
    ClientServer server =
        cluster.startServer("{tls: {certificate: certificate.pem, private_key: key.pem}}");

    JdkSslContext trust =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(authorityFile.toFile())
                .build();
    try (var http = HttpClient.newBuilder().sslContext(trust.context()).build()) {
      ApiClient client =
          new ApiClient(http, "https://127.0.0.1:" + server.getHttpPort(), TestCluster.ADMIN_TOKEN);
      assertThat(client.search().listOrderIds()).isEqualTo(TestCluster.SEARCH_RESULT);
      assertThat(client.get("/v1/documents/orders/1000").getOk().path("lines").size())
          .isEqualTo(TestCluster.LARGE_ORDER_LINE_COUNT);
    }
    try (Socket socket =
        trust.context().getSocketFactory().createSocket("127.0.0.1", server.getHttpPort())) {
      String request =
          formatRequest("POST /v1/query", "Connection: close\r\n", " ".repeat(32 << 20));
      socket.getOutputStream().write(request.getBytes(UTF_8));
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 413");
    }
    assertThatThrownBy(() -> new ApiClient(server, "").get("/health"))
        .hasCauseInstanceOf(IOException.class);

    String url =
        "jdbc:postgresql://127.0.0.1:"
            + server.getPostgresPort()
            + "/docfed?sslrootcert="
            + authorityFile
            + "&sslmode=";
    try (Connection connection =
        DriverManager.getConnection(url + "verify-full", "x", TestCluster.ADMIN_TOKEN)) {
      assertThat(connection.isValid(30)).isTrue();
    }
    assertThatThrownBy(
            () -> DriverManager.getConnection(url + "disable", "x", TestCluster.ADMIN_TOKEN))
        .hasMessageContaining("requires TLS");
  }
}
