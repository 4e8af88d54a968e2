package io.docfed.view.storage;

import com.google.common.hash.Hashing;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * What a slice holds. Its file is written last and deleted first, so a directory without one is the
 * remainder of an interrupted build, copy or deletion.
 */
public record SliceDescriptor(IdRange range, long fingerprint) {
  private static final String FILE_NAME = "slice";
  private static final int FORMAT_VERSION = 1;

  SliceDescriptor narrowRange(IdRange limit) {
    return new SliceDescriptor(range.intersect(limit), fingerprint);
  }

  public void write(ByteWriter output) {
    range.write(output);
    output.writeSignedVarLong(fingerprint);
  }

  public static SliceDescriptor read(ByteReader input) {
    return new SliceDescriptor(IdRange.read(input), input.readSignedVarLong());
  }

  void save(Path directory) throws IOException {
    DurableFiles.writeBytes(directory.resolve(FILE_NAME), encodeFile());
  }

  static SliceDescriptor load(Path directory) throws IOException {
    byte[] bytes = Files.readAllBytes(directory.resolve(FILE_NAME));
    SliceDescriptor descriptor = read(new ByteReader(bytes));
    if (!Arrays.equals(bytes, descriptor.encodeFile())) {
      throw new IOException("the descriptor in " + directory + " is damaged or has another format");
    }
    return descriptor;
  }

  static void delete(Path directory) throws IOException {
    Files.deleteIfExists(directory.resolve(FILE_NAME));
  }

  private byte[] encodeFile() {
    ByteWriter output = new ByteWriter();
    write(output);
    output.writeByte(FORMAT_VERSION);
    output.writeBytes(Hashing.crc32c().hashBytes(output.toByteArray()).asBytes());
    return output.toByteArray();
  }
}
