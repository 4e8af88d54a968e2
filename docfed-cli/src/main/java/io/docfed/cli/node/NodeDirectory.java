package io.docfed.cli.node;

import io.docfed.cli.io.CommandException;
import io.docfed.model.catalog.Source;
import io.docfed.model.config.FederationChange;
import io.docfed.model.config.FederationLoader;
import io.docfed.rpc.Topology;
import io.docfed.storage.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * A node's locked directory. It records which node wrote it and under which federation, so that a
 * swapped directory or an incompatible edit stops the node instead of giving wrong answers.
 */
public final class NodeDirectory implements AutoCloseable {
  private static final int FORMAT_VERSION = 1;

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
      if (node.getRole() == Topology.Role.SOURCE) {
        checkFederation(path.resolve("federation.yaml"), config.federationText());
      }
      return new NodeDirectory(path, lock);
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  /** Returns the directory that belongs to the node's role. */
  public Path getDataDirectory() {
    return path.resolve("data");
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private static void checkIdentity(Path file, ClusterConfig config, NodeConfig node)
      throws IOException {
    String sourceName = node.node().source();
    Source source = sourceName == null ? null : config.federation().findSource(sourceName);
    String identity =
        "format "
            + FORMAT_VERSION
            + ", "
            + node.getRoleName()
            + " "
            + (source == null
                ? node.getName()
                : source
                    + ", "
                    + config
                        .federation()
                        .getShards(source)
                        .get(node.node().shardIndex())
                        .describeIds());
    if (!Files.exists(file)) {
      DurableFiles.writeString(file, identity + "\n");
    } else if (!Files.readString(file).strip().equals(identity)) {
      throw new CommandException(
          file.getParent()
              + " holds \""
              + Files.readString(file).strip()
              + "\", but this node is \""
              + identity
              + "\"");
    }
  }

  private static void checkFederation(Path file, String text) throws IOException {
    if (Files.exists(file)) {
      if (Files.readString(file).equals(text)) {
        return;
      }
      FederationChange.checkCompatible(FederationLoader.load(file), FederationLoader.parse(text));
    }
    DurableFiles.writeString(file, text);
  }
}
