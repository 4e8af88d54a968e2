package io.docfed.store.embedded.segment;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.docfed.model.schema.Schema;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32C;

/**
 * A segment file's framing: the sections, their {@link BlockChecksums}, and a footer. The footer is
 * the layout as JSON, the size of the sections, a magic number, and the CRC-32C of those three.
 */
final class SegmentFile {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  /** The bytes "DFS1". */
  private static final int MAGIC = 0x31534644;

  private static final int TRAILER_BYTES = Long.BYTES + 2 * Integer.BYTES;
  private static final int CHUNK_BYTES = 2 << 20;

  /** Bounds the copy that a damaged size causes. A field takes about 200 bytes. */
  private static final int MAX_FOOTER_BYTES = 16 << 20;

  /** Fills the zeroed sections of a new file. */
  interface SectionWriter {
    void write(SegmentData data) throws IOException;
  }

  /** The verified end of a file. */
  record Footer(SegmentLayout layout, long sectionBytes) {}

  private SegmentFile() {}

  /** Creates the file, lets the writer fill its zeroed sections, and makes it read-only. */
  static void write(
      Path path, Schema schema, SegmentLayout layout, boolean durable, SectionWriter writer)
      throws IOException {
    long sectionBytes =
        SegmentData.allocate(
                schema, layout, Segment.Attachment.NONE, SectionAllocator.createSizeOnly())
            .byteCount();
    byte[] footer = encodeFooter(layout, sectionBytes);
    long footerOffset = getFooterOffset(sectionBytes);
    long size = footerOffset + footer.length;
    try (FileChannel channel =
            FileChannel.open(
                path,
                StandardOpenOption.CREATE_NEW,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE);
        Arena arena = Arena.ofConfined()) {
      // A full disk must fail here with an IOException, not later with a fault in the mapping.
      MemorySegment zeros = arena.allocate(Math.min(size, CHUNK_BYTES));
      while (channel.position() < size) {
        channel.write(
            zeros.asSlice(0, Math.min(zeros.byteSize(), size - channel.position())).asByteBuffer());
      }
      MemorySegment file = channel.map(FileChannel.MapMode.READ_WRITE, 0, size, arena);
      WriteChecksum written = new WriteChecksum();
      writer.write(
          SegmentData.allocate(
              schema,
              layout,
              Segment.Attachment.NONE,
              new SectionAllocator(new Memory(file, null, written))));
      new BlockChecksums(path, file, sectionBytes).writeTable(written);
      file.asSlice(footerOffset).copyFrom(MemorySegment.ofArray(footer));
      // Fails on a file system without permissions, where the store must still work.
      var _ = path.toFile().setReadOnly();
      if (durable) {
        file.force();
        channel.force(true);
      }
    }
  }

  /** Verifies a copy of the footer, and decodes that copy. */
  static Footer readFooter(Path path, MemorySegment file) throws IOException {
    long size = file.byteSize();
    long sectionBytes = size < TRAILER_BYTES ? -1 : file.get(LONG, size - TRAILER_BYTES);
    long length =
        sectionBytes < 0 || sectionBytes > size ? 0 : size - getFooterOffset(sectionBytes);
    if (length >= TRAILER_BYTES && length <= MAX_FOOTER_BYTES) {
      byte[] footer = file.asSlice(size - length).toArray(ValueLayout.JAVA_BYTE);
      int jsonLength = footer.length - TRAILER_BYTES;
      ByteBuffer trailer =
          ByteBuffer.wrap(footer, jsonLength, TRAILER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
      if (trailer.getLong() == sectionBytes
          && trailer.getInt() == MAGIC
          && trailer.getInt() == computeChecksum(footer, 0, footer.length - Integer.BYTES)) {
        return new Footer(JSON.readValue(footer, 0, jsonLength, SegmentLayout.class), sectionBytes);
      }
    }
    throw new CorruptSegmentException(path, "the footer");
  }

  static int computeChecksum(byte[] array, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(array, offset, length);
    return (int) checksum.getValue();
  }

  private static byte[] encodeFooter(SegmentLayout layout, long sectionBytes) throws IOException {
    byte[] json = JSON.writeValueAsBytes(layout);
    byte[] footer = new byte[json.length + TRAILER_BYTES];
    ByteBuffer output = ByteBuffer.wrap(footer).order(ByteOrder.LITTLE_ENDIAN);
    output.put(json).putLong(sectionBytes).putInt(MAGIC);
    output.putInt(computeChecksum(footer, 0, output.position()));
    return footer;
  }

  private static long getFooterOffset(long sectionBytes) {
    return sectionBytes + BlockChecksums.getTableBytes(sectionBytes);
  }
}
