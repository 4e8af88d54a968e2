package io.docfed.server.request;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import com.google.common.io.MoreFiles;
import io.docfed.objectstorage.EncryptedStorage;
import io.docfed.objectstorage.StorageSettings;
import io.docfed.storage.ObjectStorage;
import io.docfed.storage.StoredObject;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a mediator's compressed audit files to the subdirectory of the audit storage that has its
 * name. A file is deleted only after its copy has been read back whole.
 */
public final class AuditMover implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AuditMover.class);
  private static final Duration INTERVAL = Duration.ofSeconds(10);

  private final Path directory;
  private final StorageSettings settings;
  private final String nodeName;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("audit-mover").daemon().factory());
  private volatile int waitingFileCount;
  private String lastFailure = "";

  public AuditMover(Path directory, StorageSettings settings, String nodeName) {
    this.directory = directory;
    this.settings = settings;
    this.nodeName = nodeName;
  }

  public void start() {
    var _ =
        thread.scheduleWithFixedDelay(
            this::tryMoveFiles, 0, INTERVAL.toSeconds(), TimeUnit.SECONDS);
  }

  /** Returns how many closed files the last attempt has left on the local disk. */
  public int getWaitingFileCount() {
    return waitingFileCount;
  }

  private void tryMoveFiles() {
    try {
      moveFiles();
      lastFailure = "";
    } catch (IOException | RuntimeException e) {
      if (!e.toString().equals(lastFailure) && !thread.isShutdown()) {
        lastFailure = e.toString();
        LOG.error("the audit files stay in {} until they can be moved: {}", directory, lastFailure);
      }
    }
  }

  void moveFiles() throws IOException {
    List<Path> files = AuditArchive.listFiles(directory, AuditArchive.COMPRESSED_SUFFIX);
    int remainingCount = files.size();
    waitingFileCount = remainingCount;
    if (files.isEmpty()) {
      return;
    }
    try (ObjectStorage root = settings.openStorage()) {
      ObjectStorage own = root.resolveDirectory(nodeName);
      // Another cluster's mediator of this name may initialize it concurrently.
      ObjectStorage storage =
          own.listNames("").stream().noneMatch(AuditMover::isAuditFile)
                  && !own.containsObject(EncryptedStorage.ID_NAME)
              ? EncryptedStorage.initialize(own, settings.keyFile(), "audit/" + nodeName)
              : EncryptedStorage.open(own, settings.keyFile());
      for (Path file : files) {
        moveFile(file, storage);
        waitingFileCount = --remainingCount;
      }
    }
  }

  /** Tests a name in a mediator's subdirectory of the storage. */
  public static boolean isAuditFile(String name) {
    return name.startsWith(AuditArchive.PREFIX) && name.endsWith(AuditArchive.COMPRESSED_SUFFIX);
  }

  /** The copy's name has the content's hash, so it never replaces other records. */
  static void moveFile(Path file, ObjectStorage storage) throws IOException {
    HashCode hash = MoreFiles.asByteSource(file).hash(Hashing.sha256());
    String suffix = AuditArchive.COMPRESSED_SUFFIX;
    StoredObject copy =
        new StoredObject(
            storage,
            file.getFileName()
                .toString()
                .replace(suffix, "-" + hash.toString().substring(0, 16) + suffix));
    copy.writeContent(output -> Files.copy(file, output));
    try (HashingInputStream input = new HashingInputStream(Hashing.sha256(), copy.openInput())) {
      input.transferTo(OutputStream.nullOutputStream());
      if (!input.hash().equals(hash)) {
        throw new IOException(copy + " differs from " + file + " after its upload");
      }
    }
    Files.delete(file);
  }

  /** Does not wait: the next start repeats an interrupted move. */
  @Override
  public void close() {
    thread.shutdownNow();
  }
}
