package io.docfed.commitlog.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotMetaTable;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotWriter;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.docfed.storage.DurableFiles;
import io.docfed.storage.RocksDirectories;
import io.docfed.storage.RocksKeyValueStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The Raft snapshots of a member. Each has a checkpoint of the archive, and a checksum of JRaft's
 * metadata file, which has none of its own.
 */
final class SnapshotFiles extends LocalSnapshotStorage {
  private static final String CHECKPOINT_DIRECTORY = "archive";
  private static final String CHECKSUM_FILE = "metadata-checksum";

  private final RaftOptions options;

  SnapshotFiles(String uri, RaftOptions options) {
    super(uri, null, options);
    this.options = options;
  }

  @Override
  public @Nullable SnapshotWriter create() {
    SnapshotWriter prepared = super.create();
    return prepared == null
        ? null
        : new LocalSnapshotWriter(prepared.getPath(), this, options) {
          /** JRaft calls this after the last file was added. */
          @Override
          public boolean saveMeta(SnapshotMeta meta) {
            addFile(CHECKSUM_FILE);
            try {
              DurableFiles.writeBytes(
                  Path.of(getPath(), CHECKSUM_FILE), computeChecksum(meta, listFiles()));
            } catch (IOException e) {
              setError(RaftError.EIO, "cannot write %s: %s", CHECKSUM_FILE, e);
              return false;
            }
            return super.saveMeta(meta);
          }
        };
  }

  static Status saveCheckpoint(RocksKeyValueStore store, SnapshotWriter writer) {
    Path checkpoint = Path.of(writer.getPath(), CHECKPOINT_DIRECTORY);
    try {
      store.createCheckpoint(checkpoint);
      for (Path file : MoreFiles.listFiles(checkpoint)) {
        writer.addFile(CHECKPOINT_DIRECTORY + "/" + file.getFileName());
      }
      return Status.OK();
    } catch (IOException | RuntimeException e) {
      return new Status(RaftError.EIO, "cannot save %s: %s", checkpoint, e);
    }
  }

  /** Verifies a snapshot's metadata and its list of files, and returns its checkpoint. */
  static Path openCheckpoint(SnapshotReader reader) throws IOException {
    Path snapshot = Path.of(reader.getPath());
    verifyMetadata(snapshot, reader.load(), reader.listFiles());
    return snapshot.resolve(CHECKPOINT_DIRECTORY);
  }

  static Path getPath(Path nodeDirectory, long index) {
    return Path.of(
        MemberOptions.getSnapshotUri(nodeDirectory), Snapshot.JRAFT_SNAPSHOT_PREFIX + index);
  }

  /** Reads all of the snapshot that ends at a Raft index, and throws if it is damaged. */
  static void verifySnapshot(Path nodeDirectory, long index) throws IOException {
    Path snapshot = getPath(nodeDirectory, index);
    LocalSnapshotMetaTable table = new LocalSnapshotMetaTable(new RaftOptions());
    if (!table.loadFromFile(snapshot.resolve(Snapshot.JRAFT_SNAPSHOT_META_FILE).toString())
        || !table.hasMeta()) {
      throw new IOException(snapshot + " is corrupt: it has no metadata");
    }
    verifyMetadata(snapshot, table.getMeta(), table.listFiles());
    RocksDirectories.verifyCheckpoint(snapshot.resolve(CHECKPOINT_DIRECTORY));
  }

  private static void verifyMetadata(Path snapshot, SnapshotMeta meta, Set<String> fileNames)
      throws IOException {
    for (String name : fileNames) {
      if (!Files.exists(snapshot.resolve(name))) {
        throw new IOException(snapshot + " is corrupt: it lacks " + name);
      }
    }
    // The snapshots of earlier releases have no checksum.
    Path file = snapshot.resolve(CHECKSUM_FILE);
    if (Files.exists(file)
        && !Arrays.equals(Files.readAllBytes(file), computeChecksum(meta, fileNames))) {
      throw new IOException(snapshot + " is corrupt: checksum mismatch in its metadata");
    }
  }

  private static byte[] computeChecksum(SnapshotMeta meta, Set<String> fileNames) {
    Hasher hasher = Hashing.crc32c().newHasher().putBytes(meta.toByteArray());
    new TreeSet<>(fileNames).forEach(name -> hasher.putString(name, UTF_8));
    return hasher.hash().asBytes();
  }
}
