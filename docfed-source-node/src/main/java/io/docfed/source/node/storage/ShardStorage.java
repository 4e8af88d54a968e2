package io.docfed.source.node.storage;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.commitlog.LogPosition;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Shard;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.Schema;
import io.docfed.source.mapping.Remapping;
import io.docfed.source.node.baseline.Adoption;
import io.docfed.source.node.definition.StoredMapping;
import io.docfed.source.node.transfer.OwnIdLoad;
import io.docfed.source.store.BulkLoad;
import io.docfed.source.store.StoreProvider;
import io.docfed.source.version.JournalUpdate;
import io.docfed.source.wire.DirectoryReceiver;
import io.docfed.source.wire.DocumentDecoder;
import io.docfed.storage.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The data directory of a source node. Its store is never closed or replaced while in use. */
public final class ShardStorage implements AutoCloseable {
  public static final long MIN_FREE_BYTES = 64 << 20;

  /** The journal record, with its log position, of a copy that is staged and being attached. */
  private static final String ATTACHING_COPY_KEY = "attaching-copy";

  private final Schema schema;
  private final Shard shard;
  private final Path directory;
  private final Path storeDirectory;
  private final Path previousDirectory;
  private final Path transferDirectory;
  private final StampedLock gate = new StampedLock();
  private volatile @Nullable ShardData data;
  private Supplier<Remapping> openCheck = () -> Remapping.NONE;

  /** Uses {@code directory}, which the caller has locked, without opening the store yet. */
  public ShardStorage(Schema schema, Shard shard, Path directory) {
    this.schema = schema;
    this.shard = shard;
    this.directory = directory;
    storeDirectory = directory.resolve("store");
    previousDirectory = directory.resolve("store.previous");
    transferDirectory = directory.resolve("transfer");
  }

  /** Opens a shard's external database as that of a read-only source, which changes nothing. */
  public static ShardStorage openReadOnly(Schema schema, Shard shard, Path directory) {
    Shard readOnly = StoreProvider.forSource(shard.source()).toReadOnlyShard(shard);
    ShardStorage storage = new ShardStorage(schema, readOnly, directory);
    storage.data = ShardData.open(schema, readOnly, StoreProvider.NO_DIRECTORY, Remapping.NONE);
    return storage;
  }

  public Schema getSchema() {
    return schema;
  }

  public Shard getShard() {
    return shard;
  }

  public Path getDirectory() {
    return directory;
  }

  /** Runs {@code action} on the open store, or throws SOURCE_UNREACHABLE if there is none. */
  @CanIgnoreReturnValue
  public <T> T call(Function<ShardData, T> action) {
    long stamp = gate.tryReadLock();
    try {
      ShardData current = data;
      if (stamp == 0 || current == null) {
        throw new DocfedException(
            ErrorCode.SOURCE_UNREACHABLE, "the store of " + shard + " is closed");
      }
      return action.apply(current);
    } finally {
      if (stamp != 0) {
        gate.unlockRead(stamp);
      }
    }
  }

  public void run(Consumer<ShardData> action) {
    call(
        current -> {
          action.accept(current);
          return true;
        });
  }

  /** Returns the open store for reading its counters only. */
  public @Nullable ShardData peekData() {
    return data;
  }

  /** Sets the check that precedes each opening of the store, and throws to prevent it. */
  public void setOpenCheck(Supplier<Remapping> openCheck) {
    this.openCheck = openCheck;
  }

  /** Writes the {@link StoredMapping}. */
  public void recordMapping() {
    run(current -> StoredMapping.write(current, schema, shard));
  }

  /** Opens the store, after closing it if it is open. */
  public void reopen() {
    closeStore();
    Remapping remapping = openCheck.get();
    try {
      Files.createDirectories(storeDirectory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    data = ShardData.open(schema, shard, storeDirectory, remapping);
    if (!shard.source().readOnly()) {
      run(ShardStorage::finishInterruptedCopy);
    }
  }

  /** An external database may attach a copy in several transactions. */
  private static void finishInterruptedCopy(ShardData current) {
    long pendingNumber = current.store.getPendingImportPosition();
    if (pendingNumber != 0 && current.versions.getPosition() == 0) {
      List<LogPosition> positions = new ArrayList<>();
      current.store.scanJournal(
          ATTACHING_COPY_KEY, (_, value) -> positions.add(LogPosition.read(new ByteReader(value))));
      if (!positions.isEmpty() && positions.getFirst().number() == pendingNumber) {
        attachCopy(current, positions.getFirst());
      }
    }
  }

  private void closeStore() {
    ShardData current = data;
    data = null;
    Lock exclusive = gate.asWriteLock();
    exclusive.lock();
    try {
      if (current != null) {
        current.close();
      }
    } finally {
      exclusive.unlock();
    }
  }

  public boolean isInUse() {
    return gate.isReadLocked();
  }

  /** Returns once the node's disk and any external database have completed or failed a write. */
  public void probeDisk() {
    // Without the gate: a probe must neither count as a use of the store nor delay its closing.
    ShardData current = data;
    if (current != null) {
      current.store.probeWrites();
    }
    try {
      Files.write(
          directory.resolve("disk-probe"),
          new byte[1],
          StandardOpenOption.CREATE,
          StandardOpenOption.WRITE,
          StandardOpenOption.DSYNC);
    } catch (IOException _) {
      // A disk that refuses a write is not stalled.
    }
  }

  /** Refuses new data before the disk is so full that committed changes could not be applied. */
  public void checkFreeSpace() {
    long freeBytes = directory.toFile().getUsableSpace();
    if (freeBytes < MIN_FREE_BYTES) {
      throw new DocfedException(
          ErrorCode.SOURCE_UNREACHABLE,
          "the disk of %s is full: %d bytes are free, and writes need %d"
              .formatted(shard, freeBytes, MIN_FREE_BYTES));
    }
  }

  /**
   * Replaces the store with a copy of the shard. The old files stay until the node is ready.
   *
   * @param position where the log continues after the copy
   * @param chunks the copy's documents, as a {@link DocumentEncoder} wrote them
   */
  public void replaceWithCopy(LogPosition position, Iterator<byte[]> chunks) throws IOException {
    moveStoreToPreviousDirectory();
    reopen();
    run(current -> loadCopy(current, position, chunks));
  }

  /**
   * Replaces the store with a {@link DirectoryTransfer} of a replica's, and leaves it closed. That
   * has the replica's journal too, and so opens as the replica would after a crash.
   */
  public void replaceWithFiles(DirectoryReceiver receiver, LongConsumer progressListener)
      throws IOException, InterruptedException {
    Path copy = createTransferPath();
    try {
      receiver.receiveFiles(
          copy, StoreProvider.forSource(shard.source())::verifyFile, progressListener);
      moveStoreToPreviousDirectory();
      Files.move(copy, storeDirectory);
      DurableFiles.syncFile(directory);
    } finally {
      DurableFiles.deleteDirectory(copy);
    }
  }

  /** Closes the store and deletes its files. The next {@link #reopen} creates an empty one. */
  public void deleteStore() throws IOException {
    moveStoreToPreviousDirectory();
    discardDirectory(previousDirectory);
  }

  private void moveStoreToPreviousDirectory() throws IOException {
    closeStore();
    if (Files.exists(storeDirectory) && !Files.exists(previousDirectory)) {
      Files.move(storeDirectory, previousDirectory);
    }
    discardDirectory(storeDirectory);
  }

  /** Renames first, so that a crash never leaves a part of a store under its name. */
  private void discardDirectory(Path path) throws IOException {
    if (Files.exists(path)) {
      Files.createDirectories(transferDirectory);
      Path discarded = Files.move(path, createTransferPath());
      DurableFiles.syncFile(directory);
      DurableFiles.deleteDirectory(discarded);
    }
  }

  /** Returns an unused path on the store's file system. */
  public Path createTransferPath() {
    return transferDirectory.resolve(UUID.randomUUID().toString());
  }

  /** Deletes the files of the transfers that an earlier process did not finish. */
  public void deleteTransfers() throws IOException {
    DurableFiles.deleteDirectory(transferDirectory);
  }

  private void loadCopy(ShardData current, LogPosition position, Iterator<byte[]> chunks) {
    // The database already holds this copy if an interrupted restore is repeated.
    if (position.number() != 0 && current.readLogPosition().equals(position)) {
      return;
    }
    // An external database holds its owner's documents even at position 0.
    if (current.versions.getPosition() != 0 || current.hasDocuments(Deadline.createUnlimited())) {
      throw createNotEmptyError(shard);
    }
    StoredMapping.write(current, schema, shard);
    String importId = formatCopyId(position);
    current.store.discardImport(importId);
    try (BulkLoad load = OwnIdLoad.wrapLoad(current.store.beginCopy(importId), shard)) {
      DocumentDecoder decoder = DocumentDecoder.createForCopy(schema, shard.source(), load);
      chunks.forEachRemaining(decoder::readChunk);
      decoder.finish();
    }
    ByteWriter encoded = new ByteWriter();
    position.write(encoded);
    current.versions.writeJournal(
        new JournalUpdate(Map.of(ATTACHING_COPY_KEY, encoded.toByteArray()), List.of()));
    attachCopy(current, position);
    current.store.sync();
  }

  private static void attachCopy(ShardData current, LogPosition position) {
    current.versions.attachCopy(
        position.number(),
        formatCopyId(position),
        Adoption.addCopyMarker(ShardData.advanceTo(position, List.of(ATTACHING_COPY_KEY))));
  }

  private static String formatCopyId(LogPosition position) {
    return BulkLoad.COPY_ID_PREFIX + position.number();
  }

  /** Throws unless the shard's external database, if any, can take a copy. Changes nothing. */
  public static void checkCopyTarget(Schema schema, Shard shard) {
    StoreProvider provider = StoreProvider.forSource(shard.source());
    var _ = provider.checkSource(schema, shard, false);
    if (!provider.isDatabaseEmpty(schema, shard)) {
      throw createNotEmptyError(shard);
    }
  }

  private static DocfedException createNotEmptyError(Shard shard) {
    return new DocfedException(
        ErrorCode.SOURCE_ERROR,
        "the database of "
            + shard
            + " must be emptied before it can take a copy. A copy holds only the mapped fields, so dump the database first, or restore it from its own backup instead. To keep it after a loss of the commit log, run `docfed recover`");
  }

  /** Deletes the files that were kept until the store proved to be current. */
  public void deletePreviousStore() throws IOException {
    discardDirectory(previousDirectory);
    run(current -> current.store.deleteQuarantinedFiles());
    run(current -> current.store.finishCatchUp());
  }

  @Override
  public void close() {
    closeStore();
  }
}
