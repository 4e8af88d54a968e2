package io.docfed.commitlog.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link CommitLogNode}, and starts it again with an empty directory if its outdated data
 * leaves no room for the leader's snapshot.
 */
public final class CommitLogSupervisor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CommitLogSupervisor.class);

  /** Starts the node in its directory. */
  public interface NodeStarter {
    CommitLogNode startNode(RecoveryGate gate) throws IOException;
  }

  private final Path directory;
  private final NodeStarter starter;
  private final CompletableFuture<IOException> failure = new CompletableFuture<>();
  private volatile CommitLogNode node;
  private boolean isClosed;

  public CommitLogSupervisor(Path directory, NodeStarter starter) throws IOException {
    this.directory = directory;
    this.starter = starter;
    node = starter.startNode(new RecoveryGate());
    superviseNode();
  }

  public boolean isReady() {
    return node.isReady();
  }

  /**
   * Returns a future that completes once the node has stopped for a cause that it cannot remove.
   */
  public CompletableFuture<IOException> getFailure() {
    return failure;
  }

  private void superviseNode() {
    var _ =
        node.getFailure()
            .thenAcceptAsync(
                this::handleFailure,
                task -> Thread.ofPlatform().name("commit-log-restart").start(task));
  }

  private synchronized void handleFailure(IOException cause) {
    if (!(cause instanceof SnapshotCopyMonitor.NoRoomException) || isClosed) {
      failure.complete(cause);
      return;
    }
    try {
      node.close();
      LOG.warn("Deleting the outdated data in {}, and starting again", directory);
      LogDirectory.deleteData(directory);
      node = starter.startNode(node.createSuccessorGate());
      superviseNode();
    } catch (IOException | RuntimeException e) {
      failure.complete(new IOException(cause.getMessage() + ", and " + e.getMessage(), e));
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    node.close();
  }
}
