package io.docfed.server;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test class its own cluster, and checks that no test leaks a slot or memory. */
@Timeout(120)
abstract class ClusterTestBase {
  static TestCluster cluster;
  static ApiClient admin;
  @TempDir static Path directory;

  @BeforeAll
  static void startCluster() throws IOException {
    Awaitility.setDefaultTimeout(Duration.ofSeconds(60));
    Awaitility.setDefaultPollInterval(Duration.ofMillis(10));
    cluster = new TestCluster(directory);
    admin = cluster.admin;
  }

  @AfterEach
  void checkForLeaks() {
    cluster.faults.clearFaults();
    cluster.awaitIdle();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  static Socket connect(int port) throws IOException {
    Socket socket = new Socket();
    socket.setReceiveBufferSize(16 << 10);
    socket.setSoTimeout(60_000);
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    return socket;
  }

  /** Returns an administrator's request. Each extra header ends with CRLF. */
  static String formatRequest(String methodAndPath, String extraHeaders, String body) {
    return "%s HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\n%sContent-Length: %d\r\n\r\n%s"
        .formatted(methodAndPath, TestCluster.ADMIN_TOKEN, extraHeaders, body.length(), body);
  }
}
