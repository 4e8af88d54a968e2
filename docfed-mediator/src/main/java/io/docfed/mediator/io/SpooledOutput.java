package io.docfed.mediator.io;

import io.docfed.model.MemoryReservation;
import io.docfed.model.io.ByteReader;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;

/** Holds output of any size in a {@link RecordSpool}. Closing it discards the content. */
public final class SpooledOutput extends OutputStream {
  private static final int CHUNK_BYTES = 128 << 10;

  private final RecordSpool spool;
  private final MemoryReservation diskSpace;
  private long recordCount;

  /** Closing this stream also closes diskSpace. */
  public SpooledOutput(Path directory, MemoryReservation diskSpace) {
    spool = new RecordSpool(directory, CHUNK_BYTES);
    this.diskSpace = diskSpace;
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    diskSpace.setByteCount(spool.getByteCount() + length);
    try {
      spool.appendRecord(
          output -> output.writeByteArray(Arrays.copyOfRange(bytes, offset, offset + length)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    recordCount++;
  }

  /** Ends the input, and writes all of it to the target. */
  public void copyTo(OutputStream target) throws IOException {
    RecordSpool.Reader reader = spool.openReader();
    for (long i = 0; i < recordCount; i++) {
      byte[] bytes = reader.readRecord(ByteReader::readByteArray);
      target.write(bytes);
    }
  }

  @Override
  public void close() throws IOException {
    diskSpace.close();
    spool.close();
  }
}
