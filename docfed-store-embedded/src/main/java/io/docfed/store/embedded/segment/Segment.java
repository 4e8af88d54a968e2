package io.docfed.store.embedded.segment;

import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Schema;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An open segment file: immutable documents in identity order. Unmapped when its last reference is
 * released.
 */
public final class Segment {
  /**
   * Read-ahead loads a smaller file in a few reads, which is cheaper than faulting in its pages.
   */
  static final long MIN_RANDOM_ACCESS_BYTES = 32 << 20;

  private final Path path;
  private final ReadValidator validator;
  private final Arena arena;
  private final long byteSize;
  private final long importPosition;
  private final BlockChecksums checksums;
  private final ResidentChunks residentChunks;
  private final SegmentLayout layout;
  private final SegmentData data;
  private final IdRange idRange;
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  /**
   * Where an imported segment was attached.
   *
   * @param position is added to each document's import position
   * @param version replaces a {@code _version} of 0
   */
  public record Attachment(long position, long version) {
    public static final Attachment NONE = new Attachment(0, 0);
  }

  private Segment(
      Path path,
      Schema schema,
      Attachment attachment,
      ReadValidator validator,
      Arena arena,
      MemorySegment file,
      MemorySegment secondMapping)
      throws IOException {
    this.path = path;
    this.validator = validator;
    this.arena = arena;
    importPosition = attachment.position();
    byteSize = file.byteSize();
    SegmentFile.Footer footer = SegmentFile.readFooter(path, file);
    residentChunks =
        new ResidentChunks(this, file, secondMapping, footer.sectionBytes(), validator);
    ReadAhead readAhead =
        byteSize < MIN_RANDOM_ACCESS_BYTES
            ? null
            : new ReadAhead(
                byteSize,
                (offset, length) -> MemoryAdvice.requestPages(secondMapping, offset, length),
                () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
    checksums = new BlockChecksums(path, file, footer.sectionBytes(), residentChunks, readAhead);
    layout = footer.layout();
    data =
        SegmentData.allocate(
            schema, layout, attachment, new SectionAllocator(new Memory(file, checksums, null)));
    idRange =
        validator.runRead(
            () -> IdRange.closed(data.ids().get(0), data.ids().get(layout.documentCount() - 1)));
  }

  /**
   * Returns the segment with one reference.
   *
   * @param validator must run every read of the segment
   */
  public static Segment open(
      Path path, Schema schema, Attachment attachment, ReadValidator validator) throws IOException {
    Arena arena = Arena.ofShared();
    try (FileChannel channel = FileChannel.open(path)) {
      MemorySegment file = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);

      MemorySegment secondMapping =
          channel.map(FileChannel.MapMode.READ_ONLY, 0, file.byteSize(), arena);
      if (file.byteSize() >= MIN_RANDOM_ACCESS_BYTES) {
        MemoryAdvice.adviseRandom(file);
        MemoryAdvice.adviseRandom(secondMapping);
      }
      Segment segment =
          new Segment(path, schema, attachment, validator, arena, file, secondMapping);
      SegmentLoader.scheduleLoad(segment);
      return segment;
    } catch (IOException | RuntimeException e) {
      arena.close();
      throw e;
    }
  }

  /** Reads the whole file, and throws {@link CorruptSegmentException} unless it is intact. */
  public static void verify(Path path) throws IOException {
    try (Arena arena = Arena.ofConfined();
        FileChannel channel = FileChannel.open(path)) {
      MemorySegment file = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
      new BlockChecksums(path, file, SegmentFile.readFooter(path, file).sectionBytes()).verifyAll();
    } catch (InternalError e) {
      throw new CorruptSegmentException(path, e);
    }
  }

  /** Reads the block checksums into the page cache. */
  public void loadChecksums() {
    checksums.loadTable();
  }

  public Path getPath() {
    return path;
  }

  public String getName() {
    return path.getFileName().toString();
  }

  public long getByteSize() {
    return byteSize;
  }

  public long importPosition() {
    return importPosition;
  }

  public String getConfiguration() {
    return layout.configuration();
  }

  /** Returns the size as a fraction of the largest that a writer produces. */
  public double getFill() {
    return layout.fill();
  }

  public int getDocumentCount() {
    return layout.documentCount();
  }

  public long getRowCount() {
    return layout.tables().stream().mapToLong(SegmentLayout.TableLayout::rowCount).sum();
  }

  SegmentLayout getLayout() {
    return layout;
  }

  SegmentData getData() {
    return data;
  }

  public IdIndex getIds() {
    return data.ids();
  }

  public IdRange getIdRange() {
    return idRange;
  }

  /** Returns the position of the import that added the document, or 0 if a change created it. */
  public long getImportPosition(int ordinal) {
    return data.importPositions().get(ordinal);
  }

  /** Returns null if the segment has no row of the fragment. */
  public @Nullable Table findTable(int fragmentIndex) {
    return data.tables()[fragmentIndex];
  }

  public long getMaxImportPosition() {
    return layout.importPositions().max() + importPosition;
  }

  void buildBitmaps() {
    if (data.ids() instanceof IdIndex.Numeric ids) {
      ids.buildBitmap(validator);
    }
    streamTables().forEach(table -> table.buildBitmap(validator));
  }

  private Stream<Table> streamTables() {
    return Arrays.stream(data.tables()).filter(Objects::nonNull);
  }

  /** Returns false if the last reference has been released. */
  boolean tryRetain() {
    return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  public void retain() {
    referenceCount.incrementAndGet();
  }

  public void release() {
    if (referenceCount.decrementAndGet() == 0) {
      if (data.ids() instanceof IdIndex.Numeric ids) {
        ids.releaseBitmap();
      }
      streamTables().forEach(Table::releaseBitmap);
      residentChunks.releaseCopies();
      arena.close();
    }
  }
}
