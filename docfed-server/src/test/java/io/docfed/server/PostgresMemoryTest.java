package io.docfed.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a connection of the PostgreSQL protocol holds is reserved from the memory budget. */
class PostgresMemoryTest extends ClusterTestBase {
  private static final String BUDGET_ERROR = "memory budget";
  private static final String CATALOG_QUERY =
      "SELECT '%s', pg_backend_pid() FROM generate_series(1, 100)".formatted("v".repeat(10_000));

  private final List<Socket> sockets = new ArrayList<>();
  private ClientServer server;

  @BeforeEach
  void startServer() throws IOException {
    server = cluster.startServer("{memory_budget_mib: 16}");
  }

  @AfterEach
  void checkThatDisconnectReleasesMemory() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    await().until(() -> readReservedBytes() == 0);
  }

  @Test
  void statementsBeyondTheBudgetAreRefusedUntilOthersAreClosed() throws IOException {
    Socket socket = logIn();
    String response = "";
    for (int i = 0; i < 100 && !response.contains("ERROR"); i++) {
      response = prepareStatement(socket, "s" + i);
    }

    assertThat(response).contains(BUDGET_ERROR);
    assertThat(prepareStatement(logIn(), "other")).contains(BUDGET_ERROR);
    assertThat(runQuery(socket, "SELECT count(*) FROM orders")).contains("SELECT 1");
    assertThat(runQuery(socket, "DEALLOCATE ALL")).doesNotContain("ERROR");
    assertThat(prepareStatement(socket, "last")).doesNotContain("ERROR");
  }

  @Test
  void catalogCursorReservesItsRowsUntilTheyAreSent() throws IOException {
    Socket socket = logIn();

    assertThat(
            runQuery(socket, "BEGIN; DECLARE c CURSOR FOR " + CATALOG_QUERY + "; FETCH 1 FROM c"))
        .contains("FETCH 1");
    assertThat(readReservedBytes()).isGreaterThan(2_000_000);
    assertThat(runQuery(socket, "FETCH ALL FROM c")).contains("FETCH 99");
    assertThat(readReservedBytes()).isLessThan(1_000_000);
  }

  @Test
  void runningCatalogQueryObeysTheRequestLimit() throws IOException {
    assertThat(runQuery(logIn(), CATALOG_QUERY.replace("100)", "420)"))).contains("memory limit");
  }

  @Test
  void savepointsAreReservedUntilTheTransactionEnds() throws IOException {
    Socket socket = logIn();

    assertThat(
            runQuery(
                socket,
                "BEGIN;" + "SET jit = on; SAVEPOINT a; SET jit = off; SAVEPOINT a;".repeat(1000)))
        .doesNotContain("ERROR");
    assertThat(readReservedBytes()).isGreaterThan(1_000_000);
    assertThat(runQuery(socket, "COMMIT")).contains("COMMIT");
    await().until(() -> readReservedBytes() == 0);
  }

  @Test
  void incompleteMessagesAreReservedAndThoseBeyondTheBudgetFail() throws IOException {
    byte[] message = encodeMessage("Q", "SELECT 1" + " ".repeat(999_000) + "\0");
    for (int i = 1; i <= 8; i++) {
      logIn().getOutputStream().write(message, 0, message.length - 1);
      long expectedBytes = i * 950_000L;
      await().until(() -> readReservedBytes() > expectedBytes);
    }

    Socket refused = logIn();
    refused.getOutputStream().write(message);
    assertThat(readResponse(refused)).contains("ERROR", BUDGET_ERROR);

    for (Socket stalled : sockets.subList(1, 8)) {
      stalled.close();
    }
    await().until(() -> readReservedBytes() < 1_100_000);
    sockets.getFirst().getOutputStream().write(0);
    assertThat(readResponse(sockets.getFirst())).contains("SELECT 1");
    refused.getOutputStream().write(message);
    assertThat(readResponse(refused)).contains("SELECT 1");
  }

  @Test
  void outputThatTheClientDoesNotReadIsReserved() throws IOException {
    Socket socket = logIn();
    assertThat(prepareStatement(socket, "s")).doesNotContain("ERROR");
    double statementBytes = readReservedBytes();

    for (int i = 0; i < 300; i++) {
      socket.getOutputStream().write(encodeMessage("D", "Ss\0"));
    }
    await().until(() -> readReservedBytes() > statementBytes + 700_000);
    assertThat(runQuery(socket, "SELECT 1")).contains("SELECT 1");
  }

  private double readReservedBytes() {
    return new ApiClient(server, TestCluster.ADMIN_TOKEN)
        .readMetric("docfed_reserved_memory_bytes");
  }

  private Socket logIn() throws IOException {
    Socket socket = connect(server.getPostgresPort());
    sockets.add(socket);
    socket.getOutputStream().write(encodeMessage("", "\0\3\0\0user\0x\0database\0docfed\0\0"));
    socket.getOutputStream().write(encodeMessage("p", TestCluster.ADMIN_TOKEN + "\0"));
    assertThat(readResponse(socket)).isEmpty();
    return socket;
  }

  private static String prepareStatement(Socket socket, String name) throws IOException {
    socket
        .getOutputStream()
        .write(
            Bytes.concat(
                encodeMessage("P", name + "\0SELECT $32767\0\0\0"), encodeMessage("S", "")));
    return readResponse(socket);
  }

  private static String runQuery(Socket socket, String sql) throws IOException {
    socket.getOutputStream().write(encodeMessage("Q", sql + "\0"));
    return readResponse(socket);
  }

  private static byte[] encodeMessage(String type, String body) {
    return Bytes.concat(
        type.getBytes(UTF_8), Ints.toByteArray(body.length() + 4), body.getBytes(UTF_8));
  }

  /** Returns the errors and command tags up to ReadyForQuery. */
  private static String readResponse(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    StringBuilder text = new StringBuilder();
    int type;
    do {
      type = input.readByte();
      byte[] body = input.readNBytes(input.readInt() - 4);
      if (type == 'E' || type == 'C') {
        text.append(new String(body, UTF_8).replace('\0', ' '));
      }
    } while (type != 'Z');
    return text.toString();
  }
}
