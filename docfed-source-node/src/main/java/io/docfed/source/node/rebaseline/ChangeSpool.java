package io.docfed.source.node.rebaseline;

import com.google.common.hash.Hashing;
import com.google.common.io.Closer;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.storage.DurableFiles;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Groups a shard's changes by document, in temporary files. Only one of its partitions is in memory
 * at a time, and still encoded. For one thread.
 */
final class ChangeSpool implements Closeable {
  static final int PARTITION_COUNT = 256;

  /** The change of one commit to one document. A large amendment has several. */
  record Entry(long commitNumber, DocumentChange change) {
    static DocumentId decodeId(byte[] encoded) {
      ByteReader input = new ByteReader(encoded);
      var _ = input.readVarLong();
      return DocumentId.read(input);
    }

    static Entry decode(byte[] encoded) {
      ByteReader input = new ByteReader(encoded);
      return new Entry(input.readVarLong(), DocumentChange.read(input));
    }
  }

  private final Path directory = Files.createTempDirectory("docfed-rebaseline");
  private final Map<Integer, DataOutputStream> outputsByPartition = new HashMap<>();
  private final long[] entryCounts = new long[PARTITION_COUNT];

  ChangeSpool() throws IOException {}

  void addChange(long commitNumber, DocumentChange change) {
    ByteWriter encoded = new ByteWriter();
    encoded.writeVarLong(commitNumber);
    change.write(encoded);
    int partition =
        Math.floorMod(
            Hashing.murmur3_32_fixed().hashInt(change.id().hashCode()).asInt(), PARTITION_COUNT);
    try {
      DataOutputStream output = outputsByPartition.get(partition);
      if (output == null) {
        output =
            new DataOutputStream(
                new BufferedOutputStream(Files.newOutputStream(getFile(partition))));
        outputsByPartition.put(partition, output);
      }
      output.writeInt(encoded.size());
      output.write(encoded.getArray(), 0, encoded.size());
      entryCounts[partition]++;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Ends the partition's input, and returns each document's encoded entries in their order. */
  Map<DocumentId, List<byte[]>> readPartition(int partition) throws IOException {
    Map<DocumentId, List<byte[]>> entriesById = new HashMap<>();
    DataOutputStream output = outputsByPartition.remove(partition);
    if (output == null) {
      return entriesById;
    }
    output.close();
    try (DataInputStream input =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(getFile(partition))))) {
      for (long index = 0; index < entryCounts[partition]; index++) {
        byte[] encoded = new byte[input.readInt()];
        input.readFully(encoded);
        entriesById.computeIfAbsent(Entry.decodeId(encoded), _ -> new ArrayList<>()).add(encoded);
      }
    }
    return entriesById;
  }

  private Path getFile(int partition) {
    return directory.resolve(Integer.toString(partition));
  }

  @Override
  public void close() throws IOException {
    try (Closer closer = Closer.create()) {
      closer.register(() -> DurableFiles.deleteDirectory(directory));
      outputsByPartition.values().forEach(closer::register);
    }
  }
}
