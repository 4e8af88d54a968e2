package io.docfed.commitlog.raft;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.impl.LocalRaftMetaStorage;
import com.alipay.sofa.jraft.storage.impl.RocksDBLogStorage;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** JRaft's own storage, with the term and the log's end readable without the node's lock. */
final class RaftStorage extends DefaultJRaftServiceFactory {
  private final Consumer<Throwable> failureListener;
  private volatile long term;
  private @Nullable LogStorage log;

  /** The listener is notified of every failed read of the log, such as a checksum mismatch. */
  RaftStorage(Consumer<Throwable> failureListener) {
    this.failureListener = failureListener;
  }

  /** Returns the current term. It rises before the member votes or accepts entries in a new one. */
  long getTerm() {
    return term;
  }

  /** Returns the last entry on disk, or {@link RecoveryGate.LogEnd#EMPTY}. */
  RecoveryGate.LogEnd readLogEnd() {
    LogStorage storage = requireNonNull(log);
    long index = storage.getLastLogIndex();
    LogEntry entry = index == 0 ? null : storage.getEntry(index);
    if (entry != null) {
      return new RecoveryGate.LogEnd(entry.getId().getTerm(), index);
    }
    if (index >= storage.getFirstLogIndex()) {
      throw new DocfedException(
          ErrorCode.COMMIT_LOG_UNAVAILABLE, "Raft entry " + index + " is being replaced");
    }
    return RecoveryGate.LogEnd.EMPTY;
  }

  long countEntries() {
    LogStorage storage = requireNonNull(log);
    return Math.max(0, storage.getLastLogIndex() - storage.getFirstLogIndex() + 1);
  }

  @Override
  public LogStorage createLogStorage(String uri, RaftOptions options) {
    verifyChecksums(uri);
    LogStorage storage =
        new RocksDBLogStorage(uri, options) {
          /** JRaft would only log the failure, and then treat the entry as absent. */
          @Override
          protected byte @Nullable [] getValueFromRocksDB(byte[] key) throws RocksDBException {
            try {
              return super.getValueFromRocksDB(key);
            } catch (RocksDBException e) {
              failureListener.accept(e);
              throw e;
            }
          }
        };
    log = storage;
    return storage;
  }

  /** JRaft finds the log's ends and its configuration with iterators whose errors it ignores. */
  private static void verifyChecksums(String path) {
    if (!Files.exists(Path.of(path, "CURRENT"))) {
      return;
    }
    RocksDB.loadLibrary();
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    try (Options listOptions = new Options();
        DBOptions options = new DBOptions();
        ColumnFamilyOptions familyOptions = new ColumnFamilyOptions()) {
      List<ColumnFamilyDescriptor> families =
          RocksDB.listColumnFamilies(listOptions, path).stream()
              .map(name -> new ColumnFamilyDescriptor(name, familyOptions))
              .toList();
      try (RocksDB database = RocksDB.openReadOnly(options, path, families, handles)) {
        handles.forEach(ColumnFamilyHandle::close);
        database.verifyChecksum();
      }
    } catch (RocksDBException e) {
      throw new UncheckedIOException(
          "%s is corrupt, so empty the node's directory: %s".formatted(path, e.getMessage()),
          new IOException(e));
    }
  }

  @Override
  public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions options) {
    return new LocalRaftMetaStorage(uri, options) {
      @Override
      public boolean init(RaftMetaStorageOptions storageOptions) {
        boolean loaded = super.init(storageOptions);
        term = loaded ? super.getTerm() : 0;
        return loaded;
      }

      @Override
      public boolean setTerm(long newTerm) {
        term = newTerm;
        return super.setTerm(newTerm);
      }

      @Override
      public boolean setTermAndVotedFor(long newTerm, PeerId candidate) {
        term = newTerm;
        return super.setTermAndVotedFor(newTerm, candidate);
      }
    };
  }
}
