package io.docfed.rpc;

import io.docfed.model.Deadline;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A TLS context that follows its files, so that a certificate is replaced without a restart. Open
 * connections keep the context that they began with. Thread-safe.
 */
public final class ReloadingTlsContext implements Supplier<SslContext> {
  private static final Logger LOG = LoggerFactory.getLogger(ReloadingTlsContext.class);
  static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  /** Reads the files. Throws IllegalArgumentException or IOException if one is invalid. */
  public interface Loader {
    SslContext load() throws IOException;
  }

  private final List<Path> files;
  private final Loader loader;
  private SslContext context;
  private List<String> loadedTexts;
  private Deadline nextCheck = Deadline.after(CHECK_INTERVAL);

  public ReloadingTlsContext(List<Path> files, Loader loader) throws IOException {
    this.files = files;
    this.loader = loader;
    loadedTexts = readFiles();
    context = loader.load();
  }

  /** Returns the last context that could be loaded. */
  @Override
  public synchronized SslContext get() {
    if (nextCheck.isExpired()) {
      nextCheck = Deadline.after(CHECK_INTERVAL);
      List<String> texts = readFiles();
      if (!texts.equals(loadedTexts)) {
        loadedTexts = texts;
        try {
          context = loader.load();
          LOG.info("Loaded the changed TLS files {}", files);
        } catch (IOException | IllegalArgumentException e) {
          LOG.warn(
              "The previous certificate stays in use, because {} cannot be loaded: {}",
              files,
              e.getMessage());
        }
      }
    }
    return context;
  }

  /** The loader reports an unreadable file. */
  private List<String> readFiles() {
    List<String> texts = new ArrayList<>();
    for (Path file : files) {
      try {
        texts.add(Files.readString(file, StandardCharsets.ISO_8859_1));
      } catch (IOException _) {
        texts.add("");
      }
    }
    return texts;
  }
}
