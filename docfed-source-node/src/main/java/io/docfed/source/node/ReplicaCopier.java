package io.docfed.source.node;

import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.CommitPage;
import io.docfed.commitlog.LogPosition;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Shard;
import io.docfed.model.io.ByteWriter;
import io.docfed.rpc.Lane;
import io.docfed.rpc.Peer;
import io.docfed.rpc.ResponseListener;
import io.docfed.rpc.ResponseStream;
import io.docfed.source.client.ShardExport;
import io.docfed.source.client.SourceNodeStatus;
import io.docfed.source.wire.SourceMethods;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replaces a node's store with a copy of another replica's. Used by one thread. */
final class ReplicaCopier {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaCopier.class);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);

  private final Shard shard;
  private final CommitLog log;
  private final ShardStorage storage;
  private final List<Peer> replicas;
  private final Deadline lifetime;

  ReplicaCopier(
      Shard shard, CommitLog log, ShardStorage storage, List<Peer> replicas, Deadline lifetime) {
    this.shard = shard;
    this.log = log;
    this.storage = storage;
    this.replicas = replicas;
    this.lifetime = lifetime;
  }

  /** Returns whether a copy consists of files, which costs less than computing the documents. */
  boolean canCopyFiles() {
    return !replicas.isEmpty() && shard.source().store().getProperties().hasLinkableFiles();
  }

  /** Returns false if every replica reports that it lacks minCommit, or has unmapped data. */
  boolean mayCopyRows(long minCommit) {
    try {
      return replicas.stream()
          .anyMatch(
              replica ->
                  SourceNodeStatus.fetch(replica, Deadline.after(STATUS_TIMEOUT)).appliedCommit()
                          >= minCommit
                      && ShardExport.listUnmappedData(replica).isEmpty());
    } catch (DocfedException e) {
      LOG.debug("A replica that may have commit {} does not answer: {}", minCommit, e.getMessage());
      return true;
    }
  }

  /**
   * Copies the first replica that can send the shard as of minCommit or later. The caller must
   * reopen the store after any call of the listener.
   *
   * @param startListener receives the name of each replica that begins to send
   * @return why no copy was made, or null
   */
  @Nullable String tryCopy(long minCommit, Consumer<String> startListener)
      throws IOException, InterruptedException {
    List<String> failures = new ArrayList<>();
    for (Peer replica : replicas) {
      String name = replica.getNode().name();
      try {
        Runnable onStart = () -> startListener.accept(name);
        if (canCopyFiles()) {
          copyFiles(replica, minCommit, onStart);
        } else {
          copyRows(replica, minCommit, onStart);
        }
        return null;
      } catch (DocfedException e) {
        boolean isPermanent =
            e.getCode() == ErrorCode.INVALID_REQUEST || e.getCode() == ErrorCode.SOURCE_ERROR;
        failures.add(name + (isPermanent ? " (" + e.getMessage() + ")" : ""));
        LOG.debug("Copying node {} failed: {}", name, e.getMessage());
      }
    }
    return failures.isEmpty()
        ? "has no replica to copy"
        : "cannot copy them from " + String.join(", ", failures);
  }

  private void copyFiles(Peer replica, long minCommit, Runnable startListener)
      throws IOException, InterruptedException {
    ByteWriter request = new ByteWriter();
    request.writeVarLong(minCommit);
    try (ResponseStream stream =
        replica.openStream(
            Lane.FILE_COPY, SourceMethods.COPY_FILES, request.toByteArray(), lifetime)) {
      // An empty first item says that the replica is ready.
      var _ = stream.readItem();
      startListener.run();
      storage.replaceWithFiles(stream);
    } catch (DocfedException e) {
      if (e.getCode() == ErrorCode.SOURCE_ERROR) {
        // The replica holds the damage, unless it arose here.
        replica.send(
            Lane.BULK,
            SourceMethods.VERIFY_FILES,
            new byte[0],
            Deadline.createUnlimited(),
            ResponseListener.createCompleting(new CompletableFuture<>()));
      }
      throw e;
    }
  }

  private void copyRows(Peer replica, long minCommit, Runnable startListener) throws IOException {
    try (ShardExport export = ShardExport.openLatest(replica, minCommit)) {
      startListener.run();
      Runnable canceller = export::close;
      lifetime.addCancelListener(canceller);
      storage.replaceWithCopy(resolvePosition(export.getSnapshot()), export);
      lifetime.removeCancelListener(canceller);
    }
  }

  /**
   * Returns a position with a checksum at which the shard is as in the snapshot. If the shard has a
   * later commit, applying that stores the checksum instead.
   */
  private LogPosition resolvePosition(long snapshot) {
    LogPosition unverified = LogPosition.createUnverified(snapshot);
    CommitPage page = log.readCommits(shard.getName(), unverified, lifetime);
    return page.commits().isEmpty() ? page.position() : unverified;
  }
}
