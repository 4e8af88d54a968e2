package io.docfed.server.postgres;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.docfed.model.expression.SqlValues;
import java.util.List;
import java.util.Objects;

/** The messages of one COPY TO STDOUT around its rows. */
final class CopyOutput implements RowWriter.Factory {
  /** The signature, the flags and the length of the header extension. */
  private static final byte[] BINARY_HEADER =
      "PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0".getBytes(ISO_8859_1);

  private final BackendWriter writer;
  private final List<Column> columns;
  private final CopyOptions options;
  private final ValueEncoder encoder;
  private final boolean isBinary;

  CopyOutput(
      BackendWriter writer, List<Column> columns, CopyOptions options, ValueEncoder encoder) {
    this.writer = writer;
    this.columns = columns;
    this.options = options;
    this.encoder = encoder;
    isBinary = options.format() == CopyOptions.Format.BINARY;
  }

  void writeStart() {
    for (String name :
        Objects.requireNonNullElse(options.forcedQuoteColumns(), List.<String>of())) {
      CopyOptions.checkOption(
          columns.stream().anyMatch(column -> column.name().equals(name)),
          "\"force_quote\" names the unknown column " + SqlValues.quote(name));
    }
    int format = isBinary ? 1 : 0;
    writer.begin('H').addByte((char) format).addShort(columns.size());
    columns.forEach(_ -> writer.addShort(format));
    writer.end();
    if (options.hasHeader()) {
      new CopyTextWriter(writer, columns, options, encoder, () -> {}).writeHeader();
    }
  }

  @Override
  public RowWriter create(Runnable chunkSender) {
    return isBinary
        ? new DataRowWriter(writer, columns, new boolean[] {true}, encoder, chunkSender)
            .useCopyData(BINARY_HEADER)
        : new CopyTextWriter(writer, columns, options, encoder, chunkSender);
  }

  void writeEnd(long rowCount) {
    if (isBinary && options.columnarFormat() == null) {
      writer.begin('d').getBuffer().writeBytes(rowCount == 0 ? BINARY_HEADER : new byte[0]);
      writer.addShort(-1).end();
    }
    writer.writeEmpty('c');
  }
}
