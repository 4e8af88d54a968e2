package io.docfed.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import io.docfed.cli.io.CommandException;
import io.docfed.rpc.Topology;
import io.docfed.source.node.SourceNode;
import io.docfed.storage.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * A node's locked directory. It records which node wrote it, so that a swapped directory stops the
 * node instead of giving wrong answers.
 */
public final class NodeDirectory implements AutoCloseable {
  private static final int FORMAT_VERSION = 1;
  private static final String DATA_DIRECTORY = "data";
  private static final String RESTORE_MARKER = "restoring";

  private final Path path;
  private final FileChannel lock;

  private NodeDirectory(Path path, FileChannel lock) {
    this.path = path;
    this.lock = lock;
  }

  public static NodeDirectory open(Path path, ClusterConfig config, NodeConfig node)
      throws IOException {
    DurableFiles.createPrivateDirectory(path);
    FileChannel lock =
        FileChannel.open(path.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (lock.tryLock() == null) {
        throw new CommandException(path + " is in use by another process");
      }
      checkIdentity(path.resolve("identity"), config, node);
      return new NodeDirectory(path, lock);
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  /** Returns the directory that belongs to the node's role. */
  public Path getDataDirectory() {
    return resolveDataDirectory(path);
  }

  /** Like {@link #getDataDirectory}, without the lock. */
  public static Path resolveDataDirectory(Path path) {
    return path.resolve(DATA_DIRECTORY);
  }

  /** Returns a path for the temporary files of a command, which need not exist. */
  public Path getScratchDirectory() {
    return path.resolve("scratch");
  }

  /** Returns whether a node or a restore has written data below the path. */
  public static boolean holdsData(Path path) {
    return Files.exists(path.resolve(DATA_DIRECTORY)) || Files.exists(path.resolve(RESTORE_MARKER));
  }

  /** Returns whether a restore of this node has begun and not ended. */
  public boolean isRestoring() {
    return Files.exists(path.resolve(RESTORE_MARKER));
  }

  public void beginRestore() throws IOException {
    DurableFiles.writeString(path.resolve(RESTORE_MARKER), "");
  }

  public void endRestore() throws IOException {
    if (Files.deleteIfExists(path.resolve(RESTORE_MARKER))) {
      DurableFiles.syncFile(path);
    }
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private static void checkIdentity(Path file, ClusterConfig config, NodeConfig node)
      throws IOException {
    String sourceName = node.node().source();
    String name = "format " + FORMAT_VERSION + ", " + node.getRoleName() + " ";
    String shortIdentity =
        name
            + (sourceName == null
                ? node.getName()
                : sourceName + ", shard " + node.node().shardIndex());
    // Without a federation file, the definition alone decides which ids the shard has.
    boolean knowsShard =
        config.files() != null && NodeConfig.hasShard(config.federation(), node.node());
    String identity =
        sourceName == null || !knowsShard
            ? shortIdentity
            : name
                + sourceName
                + ", "
                + SourceNode.getShard(config.federation(), node.node()).describeIds();
    String stored = Files.exists(file) ? new String(Files.readAllBytes(file), UTF_8).strip() : "";
    if (stored.equals(identity)
        || stored.equals(shortIdentity)
        || (!knowsShard && stored.startsWith(identity + " of "))) {
      return;
    }
    // Mediators and view nodes keep nothing whose meaning depends on the node's name.
    boolean holdsData =
        (node.getRole() == Topology.Role.SOURCE || node.getRole() == Topology.Role.COMMIT_LOG)
            && isUsed(file.resolveSibling(DATA_DIRECTORY));
    // A source node that was refused at its first start has stored nothing under its identity.
    if (!stored.isEmpty() && (holdsData || sourceName == null)) {
      throw new CommandException(
          "%s holds \"%s\", but this node is \"%s\"".formatted(file.getParent(), stored, identity));
    }
    if (holdsData) {
      throw new CommandException(
          ("%s is missing or empty, so the data beside it may be another node's. Empty the"
                  + " directory or, if it is this node's and whole, write \"%s\" to that file")
              .formatted(file, identity));
    }
    DurableFiles.writeString(file, identity + "\n");
  }

  private static boolean isUsed(Path dataDirectory) throws IOException {
    return Files.exists(dataDirectory) && !MoreFiles.listFiles(dataDirectory).isEmpty();
  }
}
