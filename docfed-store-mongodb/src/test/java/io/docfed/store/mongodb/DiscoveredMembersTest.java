package io.docfed.store.mongodb;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.catalog.Source;
import io.docfed.source.store.conformance.TestCatalog;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The url's only host is a proxy, through which the driver discovers the member's own address. */
class DiscoveredMembersTest extends PaymentsFixture {
  @Test
  void reconnectsWhileTheHostOfTheUrlIsDown() throws IOException {
    Source source;
    try (ServerSocket proxy = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      Thread.startVirtualThread(() -> forwardConnections(proxy));
      String url = "mongodb://127.0.0.1:%d/shop?replicaSet=docfed".formatted(proxy.getLocalPort());
      source = TestCatalog.createShard(createSource(false), "mongodb", Map.of("url", url)).source();
      assertReachesPrimary(source);
    }
    assertReachesPrimary(source);
  }

  private static void assertReachesPrimary(Source source) {
    try (Database pool = new Database(source)) {
      assertThat(pool.describeServer().getBoolean("isWritablePrimary").getValue()).isTrue();
    }
  }

  private void forwardConnections(ServerSocket proxy) {
    int memberPort = URI.create(server.getStoreUrl("shop")).getPort();
    try {
      while (true) {
        Socket client = proxy.accept();
        Socket member = new Socket(proxy.getInetAddress(), memberPort);
        Thread.startVirtualThread(() -> copyBytes(client, member));
        Thread.startVirtualThread(() -> copyBytes(member, client));
      }
    } catch (IOException _) {
      // The test has closed the proxy.
    }
  }

  private static void copyBytes(Socket input, Socket output) {
    try (output) {
      input.getInputStream().transferTo(output.getOutputStream());
    } catch (IOException _) {
      // One side has closed its connection.
    }
  }
}
