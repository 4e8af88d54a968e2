package io.docfed.benchmark.driver;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.List;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** The content coding that a client asks for. */
public enum Compression {
  ZSTD("zstd"),
  GZIP("gzip"),
  NONE("identity");

  private static final int GZIP_BUFFER_BYTES = 16 << 10;

  private static final Pattern LOOPBACK_HOST = Pattern.compile("localhost|127\\.[0-9.]+|\\[::1]");

  private final String coding;

  Compression(String coding) {
    this.coding = coding;
  }

  /** Returns NONE if all servers are on loopback, where compression only costs CPU, else ZSTD. */
  public static Compression chooseDefault(List<URI> servers) {
    return servers.stream().allMatch(server -> LOOPBACK_HOST.matcher(server.getHost()).matches())
        ? NONE
        : ZSTD;
  }

  /** Returns the value of Accept-Encoding. */
  public String getCoding() {
    return coding;
  }

  /** Returns the decoded body, which fails if it is truncated. Closing it closes body. */
  public static InputStream decodeBody(@Nullable String contentEncoding, InputStream body)
      throws IOException {
    return switch (contentEncoding) {
      case null -> body;
      case "zstd" -> new ZstdInputStreamNoFinalizer(body, RecyclingBufferPool.INSTANCE);
      case "gzip" -> new GZIPInputStream(body, GZIP_BUFFER_BYTES);
      default -> throw new IOException("unexpected Content-Encoding " + contentEncoding);
    };
  }
}
