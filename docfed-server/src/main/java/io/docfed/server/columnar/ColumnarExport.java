package io.docfed.server.columnar;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Streams;
import io.docfed.mediator.io.RecordSpool;
import io.docfed.mediator.query.QueryResult;
import io.docfed.mediator.query.QuerySummary;
import io.docfed.mediator.query.ResultColumn;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.MemoryReservation;
import io.docfed.model.expression.WorkMeter;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A whole result on the mediator's disk, which can be written in a columnar format.
 *
 * <p>The query ends before the first byte is sent. So its failure is an ordinary error, and the
 * schema, which precedes the rows, can have the scale that a computed decimal turned out to need.
 * journal/columnar-export.md has the alternatives.
 */
public final class ColumnarExport implements AutoCloseable {
  static final long MAX_SPOOLED_BYTES = 16L << 30;

  /** Keeps the offsets of both formats within 32 bits. */
  private static final int MAX_ROW_BYTES = 256 << 20;

  private static final int SPOOL_CHUNK_BYTES = 128 << 10;

  /** The weight of the rows of a batch. See {@link ValueCodec#writeRow}. */
  private static final long BATCH_WEIGHT = 2 << 20;

  /** A buffer that doubles holds its old and its new array at the same time. */
  private static final int BUFFER_GROWTH_FACTOR = 3;

  /** What the writers usually need at most, unless single rows are large. */
  private static final long WRITER_BYTES = 32 << 20;

  private static final long WRITER_BYTES_PER_LEAF = 16 << 10;

  private final RecordSpool spool;
  private final MemoryReservation diskSpace;
  private final WorkMeter meter;
  private List<ExportColumn> columns = List.of();
  private @Nullable QuerySummary summary;
  private long reservedBytes;
  private long rowCount;
  private long totalWeight;
  private long maxRowWeight;
  private long maxChunkBytes;

  ColumnarExport(Path temporaryDirectory, MemoryReservation diskSpace, WorkMeter meter) {
    this.diskSpace = diskSpace;
    this.meter = meter;
    spool = new RecordSpool(temporaryDirectory, SPOOL_CHUNK_BYTES);
  }

  public long getRowCount() {
    return rowCount;
  }

  public QuerySummary getSummary() {
    return Objects.requireNonNull(summary);
  }

  void spoolRows(QueryResult result) {
    List<ResultColumn> resultColumns = result.getColumns();
    List<String> names =
        ResultColumn.toJsonKeys(resultColumns.stream().map(ResultColumn::name).toList());
    columns =
        Streams.zip(names.stream(), resultColumns.stream(), ExportColumn::fromResultColumn)
            .toList();
    ValueCodec codec = new ValueCodec(columns, this::recordChunkSize);
    Consumer<ByteWriter> rowEncoder =
        output -> {
          long weight = codec.writeRow(output, result::getValue);
          output.writeVarLong(weight);
          totalWeight += weight;
          maxRowWeight = Math.max(maxRowWeight, weight);
          meter.addWork(weight);
        };
    recordChunkSize(SPOOL_CHUNK_BYTES);
    try {
      for (; result.next(); rowCount++) {
        spool.appendRecord(rowEncoder);
        if (spool.getByteCount() > MAX_SPOOLED_BYTES) {
          throw createLimitError("the result", MAX_SPOOLED_BYTES);
        }
        diskSpace.setByteCount(spool.getByteCount());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    summary = result.getSummary();
    if (!summary.isComplete()) {
      throw DocfedException.createSourceUnreachable(
          summary.unreachableSources(), "a columnar file cannot hold a partial answer");
    }
  }

  private void recordChunkSize(long byteCount) {
    if (byteCount > maxChunkBytes) {
      if (byteCount > MAX_ROW_BYTES) {
        throw createLimitError("row " + (rowCount + 1), MAX_ROW_BYTES);
      }
      maxChunkBytes = byteCount + SPOOL_CHUNK_BYTES;
      reserveMemory(0);
    }
  }

  private static DocfedException createLimitError(String subject, long maxBytes) {
    return new DocfedException(
        ErrorCode.LIMIT_EXCEEDED,
        "%s has more than %d bytes, which is too much for a columnar export; select less, or export JSON"
            .formatted(subject, maxBytes));
  }

  /** Raises the reservation to the spool's buffers and writerBytes. It lasts until the close. */
  private void reserveMemory(long writerBytes) {
    long byteCount = BUFFER_GROWTH_FACTOR * maxChunkBytes + writerBytes;
    if (byteCount > reservedBytes) {
      meter.changeMemory(byteCount - reservedBytes);
      reservedBytes = byteCount;
    }
  }

  /** Writes the whole file. If this throws, the written bytes are not a valid file. */
  public void writeTo(ColumnarFormat format, OutputStream target) {
    // Most of the memory is reserved while a refusal can still be sent.
    long leafBytes =
        WRITER_BYTES_PER_LEAF * columns.stream().mapToInt(ExportColumn::countLeaves).sum();
    reserveMemory(
        leafBytes
            + Math.min(WRITER_BYTES, BUFFER_GROWTH_FACTOR * totalWeight)
            + BUFFER_GROWTH_FACTOR * maxRowWeight);
    Map<String, String> metadata =
        ImmutableMap.of(
            "docfed.snapshot", Long.toString(getSummary().snapshot()),
            "docfed.row_count", Long.toString(rowCount),
            "docfed.unversioned_sources", String.join(",", getSummary().unversionedSources()));
    BlockOutput output = new BlockOutput(target);
    try (FormatWriter writer =
        format == ColumnarFormat.PARQUET
            ? new ParquetWriter(columns, metadata, output)
            : new ArrowWriter(columns, metadata, format == ColumnarFormat.ARROW, output)) {
      copyRows(writer, leafBytes);
      writer.finish();
      output.finish();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void copyRows(FormatWriter writer, long leafBytes) throws IOException {
    RecordSpool.Reader reader = spool.openReader();
    Function<ByteReader, Long> rowCopier =
        input -> {
          writer.appendRow(input);
          return input.readVarLong();
        };
    long batchWeight = 0;
    for (long rowNumber = 1; rowNumber <= rowCount; rowNumber++) {
      long weight = reader.readRecord(rowCopier);
      meter.addWork(weight);
      batchWeight += weight;
      if (batchWeight >= BATCH_WEIGHT || rowNumber == rowCount) {
        reserveMemory(leafBytes + writer.estimateMemoryBytes());
        writer.endBatch();
        batchWeight = 0;
      }
    }
  }

  @Override
  public void close() {
    meter.changeMemory(-reservedBytes);
    reservedBytes = 0;
    diskSpace.close();
    try {
      spool.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
