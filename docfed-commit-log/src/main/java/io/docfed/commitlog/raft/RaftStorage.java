package io.docfed.commitlog.raft;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.storage.impl.LocalRaftMetaStorage;
import com.alipay.sofa.jraft.storage.impl.RocksDBLogStorage;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.storage.RocksDirectories;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/** JRaft's own storage, with the term and the log's end readable without the node's lock. */
final class RaftStorage extends DefaultJRaftServiceFactory {
  static {
    RaftLogOptions.registerOptions();
  }

  private final Consumer<Throwable> failureListener;
  private final DiskMonitor monitor = new DiskMonitor(System::nanoTime);
  private final ElectionHold electionHold = new ElectionHold(System::nanoTime);
  private final AtomicReference<RecoveryGate.LogEnd> maxAppendedEnd =
      new AtomicReference<>(RecoveryGate.LogEnd.EMPTY);
  private volatile long term;
  private volatile boolean isLogOpen;
  private @Nullable LogStorage log;

  /** The listener is notified of every failed read of the log, such as a checksum mismatch. */
  RaftStorage(Consumer<Throwable> failureListener) {
    this.failureListener = failureListener;
  }

  DiskMonitor getDiskMonitor() {
    return monitor;
  }

  ElectionHold getElectionHold() {
    return electionHold;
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

  /** Returns the greatest entry appended since the start, also after the log has been closed. */
  RecoveryGate.LogEnd getMaxAppendedEnd() {
    return requireNonNull(maxAppendedEnd.get());
  }

  /** Returns null if the entry is not on disk. */
  @Nullable LogEntry findEntry(long index) {
    return requireNonNull(log).getEntry(index);
  }

  /** Returns 0 if the log is empty or closed. */
  synchronized long getLastLogIndex() {
    return isLogOpen ? requireNonNull(log).getLastLogIndex() : 0;
  }

  long countEntries() {
    LogStorage storage = requireNonNull(log);
    return Math.max(0, storage.getLastLogIndex() - storage.getFirstLogIndex() + 1);
  }

  @Override
  public LogStorage createLogStorage(String uri, RaftOptions options) {
    try {
      // JRaft finds the log's ends and its configuration with iterators whose errors it ignores.
      RocksDirectories.verifyTables(Path.of(uri));
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
    RaftLogSizes sizes = new RaftLogSizes();
    File[] files = Objects.requireNonNullElse(new File(uri).listFiles(), new File[0]);
    sizes.recordAppend(0, Arrays.stream(files).mapToLong(File::length).sum());
    LogStorage storage =
        new RocksDBLogStorage(uri, options) {
          @Override
          public boolean init(LogStorageOptions storageOptions) {
            isLogOpen = super.init(storageOptions);
            return isLogOpen;
          }

          @Override
          public void shutdown() {
            synchronized (RaftStorage.this) {
              if (isLogOpen) {
                isLogOpen = false;
                super.shutdown();
              }
            }
          }

          @Override
          public int appendEntries(List<LogEntry> entries) {
            for (LogEntry entry : entries) {
              if (entry.getData() != null) {
                sizes.recordAppend(entry.getId().getIndex(), entry.getData().remaining());
              }
            }
            LogId lastId = entries.getLast().getId();
            maxAppendedEnd.accumulateAndGet(
                new RecoveryGate.LogEnd(lastId.getTerm(), lastId.getIndex()),
                RecoveryGate.LogEnd::max);
            monitor.beginAppend(entries.getFirst().getId().getIndex());
            try {
              return super.appendEntries(entries);
            } finally {
              monitor.endAppend();
            }
          }

          /** Keeps the last entry, from which {@link RaftStorage#readLogEnd} reads the term. */
          @Override
          public boolean truncatePrefix(long firstIndexKept) {
            long lastIndex = getLastLogIndex();
            if (!sizes.tryRecordTruncation(firstIndexKept, lastIndex)) {
              // JRaft no longer reads these entries, and a later truncation deletes them.
              return true;
            }
            return super.truncatePrefix(
                lastIndex > 0 && firstIndexKept == lastIndex + 1 ? lastIndex : firstIndexKept);
          }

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

  /**
   * Closes the log of a node that did not start, because JRaft cannot always stop such a node. If a
   * JRaft thread is already closing the log, blocks until that thread has finished.
   */
  synchronized void closeLog() {
    if (isLogOpen) {
      requireNonNull(log).shutdown();
    }
  }

  @Override
  public SnapshotStorage createSnapshotStorage(NodeOptions options) {
    return new SnapshotFiles(options.getSnapshotUri(), options.getRaftOptions());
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
        return electionHold.runSave(newTerm, () -> super.setTerm(newTerm));
      }

      @Override
      public boolean setVotedFor(PeerId candidate) {
        return electionHold.runSave(term, () -> super.setVotedFor(candidate));
      }

      @Override
      public boolean setTermAndVotedFor(long newTerm, PeerId candidate) {
        term = newTerm;
        return electionHold.runSave(newTerm, () -> super.setTermAndVotedFor(newTerm, candidate));
      }
    };
  }
}
