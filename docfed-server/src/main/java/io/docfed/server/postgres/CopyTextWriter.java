package io.docfed.server.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.docfed.mediator.query.QueryResult;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.json.JsonSink;
import io.docfed.server.net.ClientOutput;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Writes rows in COPY's text or CSV format. A row is one CopyData message, unless a collection is
 * too large to buffer: then the row continues in further messages.
 */
final class CopyTextWriter implements RowWriter, JsonSink {
  private static final String CONTROL_CHARACTERS = "\b\f\n\r\t\013";
  private static final String CONTROL_ESCAPES = "bfnrtv";

  /** Alone on a line, this ends the input of COPY FROM. */
  private static final byte[] END_MARKER = {'\\', '.'};

  private final BackendWriter writer;
  private final List<Column> columns;
  private final CopyOptions options;
  private final ValueEncoder encoder;
  private final Runnable chunkSender;
  private final byte[] nullBytes;
  private final boolean isCsv;

  /** The part of the current value that is not yet escaped. */
  private final ByteWriter field = new ByteWriter();

  private boolean isInsideQuotes;
  private int messageStart;

  CopyTextWriter(
      BackendWriter writer,
      List<Column> columns,
      CopyOptions options,
      ValueEncoder encoder,
      Runnable chunkSender) {
    this.writer = writer;
    this.columns = columns;
    this.options = options;
    this.encoder = encoder;
    this.chunkSender = chunkSender;
    nullBytes = options.nullText().getBytes(UTF_8);
    isCsv = options.format() == CopyOptions.Format.CSV;
  }

  void writeHeader() {
    writeLine(index -> columns.get(index).name(), true);
  }

  @Override
  public void writeRow(IntFunction<@Nullable Object> values) {
    try {
      writeLine(values, false);
    } catch (RuntimeException | Error e) {
      writer.getBuffer().setSize(Math.min(messageStart, writer.getBuffer().size()));
      throw e;
    }
    if (writer.getBuffer().size() >= ClientOutput.CHUNK_BYTES) {
      chunkSender.run();
    }
  }

  @Override
  public boolean isInsideMessage() {
    return false;
  }

  @Override
  public ByteWriter getBuffer() {
    return field;
  }

  @Override
  public void flushIfFull() {
    if (field.size() > DataRowWriter.MAX_BUFFERED_ROW_BYTES) {
      appendField(true);
      writer.end();
      messageStart = writer.getBuffer().size();
      chunkSender.run();
      beginMessage();
    }
  }

  private void beginMessage() {
    messageStart = writer.getBuffer().size();
    writer.begin('d');
  }

  private void writeLine(IntFunction<@Nullable Object> values, boolean isHeader) {
    beginMessage();
    List<String> forcedColumns = options.forcedQuoteColumns();
    for (int i = 0; i < columns.size(); i++) {
      if (i > 0) {
        writer.addByte(options.delimiter());
      }
      Column column = columns.get(i);
      Object value = values.apply(i);
      if (value == null) {
        writer.getBuffer().writeBytes(nullBytes);
        continue;
      } else if (value instanceof QueryResult.JsonValue json) {
        json.write(this);
      } else {
        field.writeBytes(encoder.encodeText(isHeader ? PostgresType.TEXT : column.type(), value));
      }
      appendField(!isHeader && (forcedColumns == null || forcedColumns.contains(column.name())));
      if (isInsideQuotes) {
        writer.addByte(options.quote());
        isInsideQuotes = false;
      }
    }
    writer.addByte('\n').end();
  }

  /** Moves {@link #field} to the message. Bytes above ASCII never need an escape. */
  private void appendField(boolean forcesQuotes) {
    if (isCsv && !isInsideQuotes && (forcesQuotes || needsQuotes())) {
      writer.addByte(options.quote());
      isInsideQuotes = true;
    }
    ByteWriter output = writer.getBuffer();
    byte[] bytes = field.getArray();
    for (int i = 0; i < field.size(); i++) {
      int symbol = bytes[i];
      if (isCsv) {
        if (isInsideQuotes && (symbol == options.quote() || symbol == options.escape())) {
          output.writeByte(options.escape());
        }
      } else if (symbol >= '\b' && symbol <= '\r') {
        output.writeByte('\\');
        symbol = CONTROL_ESCAPES.charAt(CONTROL_CHARACTERS.indexOf(symbol));
      } else if (symbol == '\\' || symbol == options.delimiter()) {
        output.writeByte('\\');
      }
      output.writeByte(symbol);
    }
    field.setSize(0);
  }

  private boolean needsQuotes() {
    byte[] bytes = field.getArray();
    for (int i = 0; i < field.size(); i++) {
      byte symbol = bytes[i];
      if (symbol == options.delimiter()
          || symbol == options.quote()
          || symbol == '\n'
          || symbol == '\r') {
        return true;
      }
    }
    return fieldEquals(nullBytes) || (columns.size() == 1 && fieldEquals(END_MARKER));
  }

  private boolean fieldEquals(byte[] expected) {
    return Arrays.equals(field.getArray(), 0, field.size(), expected, 0, expected.length);
  }
}
