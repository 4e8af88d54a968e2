package io.docfed.source.node.transfer;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Longs;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.CommitPage;
import io.docfed.commitlog.LogPosition;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Shard;
import io.docfed.model.io.ByteWriter;
import io.docfed.rpc.Peer;
import io.docfed.rpc.ResponseListener;
import io.docfed.rpc.ResponseStream;
import io.docfed.rpc.TrafficClass;
import io.docfed.source.client.ShardExport;
import io.docfed.source.client.SourceNodeStatus;
import io.docfed.source.node.storage.ShardStorage;
import io.docfed.source.wire.DirectoryReceiver;
import io.docfed.source.wire.DirectorySender;
import io.docfed.source.wire.SourceMethods;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replaces a node's store with a copy of another replica's. Used by one thread. */
public final class ReplicaCopier {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaCopier.class);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);

  /** Each request makes a replica write a checkpoint, so a known size is reused for this long. */
  private static final Duration COPY_SIZE_LIFETIME = Duration.ofSeconds(30);

  private final Shard shard;
  private final CommitLog log;
  private final ShardStorage storage;
  private final List<Peer> replicas;
  private final Deadline lifetime;
  private final LongSupplier freeBytesSupplier;
  private final Cache<Peer, Long> copyBytesByReplica =
      CacheBuilder.newBuilder().expireAfterWrite(COPY_SIZE_LIFETIME).build();

  public ReplicaCopier(
      Shard shard, CommitLog log, ShardStorage storage, List<Peer> replicas, Deadline lifetime) {
    this(shard, log, storage, replicas, lifetime, storage.getDirectory().toFile()::getUsableSpace);
  }

  @VisibleForTesting
  public ReplicaCopier(
      Shard shard,
      CommitLog log,
      ShardStorage storage,
      List<Peer> replicas,
      Deadline lifetime,
      LongSupplier freeBytesSupplier) {
    this.freeBytesSupplier = freeBytesSupplier;
    this.shard = shard;
    this.log = log;
    this.storage = storage;
    this.replicas = replicas;
    this.lifetime = lifetime;
  }

  /** Returns whether a copy consists of files, which costs less than computing the documents. */
  public boolean canCopyFiles() {
    return !replicas.isEmpty() && shard.source().store().getProperties().hasLinkableFiles();
  }

  /** Returns false if every replica reports that it lacks minCommit, or has unmapped data. */
  public boolean mayCopyRows(long minCommit) {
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
  public @Nullable String tryCopy(long minCommit, Consumer<String> startListener)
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
            e.getCode() == ErrorCode.INVALID_REQUEST
                || e.getCode() == ErrorCode.SOURCE_ERROR
                || e.getCode() == ErrorCode.LIMIT_EXCEEDED;
        failures.add(name + (isPermanent ? " (" + e.getMessage() + ")" : ""));
        LOG.debug("Copying node {} failed: {}", name, e.getMessage());
      }
    }
    return failures.isEmpty()
        ? "has no replica to copy"
        : "cannot copy them from " + String.join(", ", failures);
  }

  @VisibleForTesting
  public void copyFiles(Peer replica, long minCommit, Runnable startListener)
      throws IOException, InterruptedException {
    Long knownBytes = copyBytesByReplica.getIfPresent(replica);
    if (knownBytes != null) {
      var _ = checkSpaceForCopy(knownBytes);
    }
    ByteWriter request = new ByteWriter();
    request.writeVarLong(minCommit);
    try (ResponseStream stream =
        replica.openStream(
            TrafficClass.BULK, SourceMethods.COPY_FILES, request.toByteArray(), lifetime)) {
      // The first item also says that the replica is ready.
      byte[] header = stream.readItem();
      boolean mustDeleteStore = false;
      long copyBytes = header == null || header.length == 0 ? 0 : Longs.fromByteArray(header);
      if (copyBytes > 0) {
        copyBytesByReplica.put(replica, copyBytes);
        mustDeleteStore = checkSpaceForCopy(copyBytes);
      }
      startListener.run();
      if (mustDeleteStore) {
        LOG.warn("Deleting the outdated store, because the copy does not fit beside it");
        storage.deleteStore();
      }
      // Other nodes may be copying to the same disk. One that still has its store yields to them.
      long extraBytes = mustDeleteStore ? 0 : copyBytes;
      storage.replaceWithFiles(
          new DirectoryReceiver(replica, stream, lifetime),
          writtenBytes -> requireFreeBytes(extraBytes - writtenBytes));
    } catch (DocfedException e) {
      if (e.getCode() == ErrorCode.SOURCE_ERROR) {
        // The replica holds the damage, unless it arose here.
        replica.send(
            TrafficClass.BULK,
            SourceMethods.VERIFY_FILES,
            new byte[0],
            Deadline.createUnlimited(),
            ResponseListener.createCompleting(new CompletableFuture<>()));
      }
      throw e;
    }
  }

  /**
   * Returns whether the store must be deleted before a copy of copyBytes. Throws LIMIT_EXCEEDED if
   * the copy cannot fit.
   */
  private boolean checkSpaceForCopy(long copyBytes) {
    long freeBytes = freeBytesSupplier.getAsLong();
    if (freeBytes >= copyBytes + ShardStorage.MIN_FREE_BYTES) {
      return false;
    }
    long storeBytes = DirectorySender.sumFileBytes(storage.getDirectory());
    if (freeBytes + storeBytes >= copyBytes && isStoreRedundant()) {
      return true;
    }
    requireFreeBytes(copyBytes);
    return false;
  }

  private void requireFreeBytes(long copyBytes) {
    long freeBytes = freeBytesSupplier.getAsLong();
    if (freeBytes < copyBytes) {
      throw new DocfedException(
          ErrorCode.LIMIT_EXCEEDED,
          "the copy starts once this node's disk has %d MiB free, and it has %d MiB"
              .formatted(Math.ceilDiv(copyBytes, 1 << 20), freeBytes >> 20));
    }
  }

  /**
   * Returns whether a majority of the shard's replicas, without this node, has applied its last
   * commit. An import that the log lacks is acknowledged with as many copies.
   */
  private boolean isStoreRedundant() {
    long lastCommit = log.readSnapshot(lifetime).getLastCommit(shard);
    return replicas.stream().filter(replica -> hasApplied(replica, lastCommit)).count()
        > (replicas.size() + 1) / 2;
  }

  private static boolean hasApplied(Peer replica, long commitNumber) {
    try {
      SourceNodeStatus status = SourceNodeStatus.fetch(replica, Deadline.after(STATUS_TIMEOUT));
      return status.state() == SourceNodeStatus.State.READY
          && status.appliedCommit() >= commitNumber;
    } catch (DocfedException _) {
      return false;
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
