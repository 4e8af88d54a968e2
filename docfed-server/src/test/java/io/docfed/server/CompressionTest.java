package io.docfed.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CompressionTest extends ClusterTestBase {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          zstd                      | zstd
          gzip                      | gzip
          gzip, deflate, br, zstd   | zstd
          ZSTD ; Q=0.5, GZip        | gzip
          zstd;q=0, *               | gzip
          gzip;q=0.2, identity      | none
          br, deflate;q=x           | none
          """)
  void singleAndChunkedBodiesDecodeToThePlainOnes(String acceptEncoding, String expectedCoding)
      throws Exception {
    for (String path :
        List.of("/v1/schema", "/v1/documents/orders/" + TestCluster.LARGE_ORDER_ID)) {
      byte[] plain = admin.get(path).text().getBytes(UTF_8);

      HttpResponse<byte[]> response = sendRequest(path, acceptEncoding);

      assertThat(response.statusCode()).isEqualTo(200);
      assertThat(response.headers().firstValue("Content-Encoding").orElse("none"))
          .isEqualTo(expectedCoding);
      assertThat(response.headers().firstValue("Vary")).contains("accept-encoding");
      assertThat(decodeBody(expectedCoding, response.body())).isEqualTo(plain);
      if (!expectedCoding.equals("none")) {
        assertThat(response.body().length).isLessThan(plain.length / 2);
      }
    }
  }

  @Test
  void errorsAreNotCompressed() throws Exception {
    HttpResponse<byte[]> response = sendRequest("/v1/documents/orders/987654321", "zstd");

    assertThat(response.headers().firstValue("Content-Encoding")).isEmpty();
    assertThat(new String(response.body(), UTF_8)).contains("NOT_FOUND");
  }

  private static HttpResponse<byte[]> sendRequest(String path, String acceptEncoding)
      throws IOException, InterruptedException {
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return http.send(
          HttpRequest.newBuilder(
                  URI.create("http://127.0.0.1:" + cluster.server.getHttpPort() + path))
              .header("Authorization", "Bearer " + TestCluster.ADMIN_TOKEN)
              .header("Accept-Encoding", acceptEncoding)
              .build(),
          HttpResponse.BodyHandlers.ofByteArray());
    }
  }

  private static byte[] decodeBody(String coding, byte[] body) throws IOException {
    InputStream encoded = new ByteArrayInputStream(body);
    try (InputStream decoded =
        switch (coding) {
          case "zstd" -> new ZstdInputStreamNoFinalizer(encoded);
          case "gzip" -> new GZIPInputStream(encoded);
          default -> encoded;
        }) {
      return decoded.readAllBytes();
    }
  }
}
