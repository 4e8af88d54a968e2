package io.docfed.server.spreadsheet;

import com.fasterxml.jackson.databind.JsonNode;
import io.docfed.mediator.query.QueryResult;
import io.docfed.mediator.query.QuerySummary;
import io.docfed.mediator.query.ResultColumn;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.expression.WorkMeter;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.json.JsonNulls;
import io.docfed.model.json.JsonSink;
import io.docfed.model.schema.DataType;
import io.docfed.server.json.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.util.List;
import org.dhatim.fastexcel.Workbook;
import org.dhatim.fastexcel.Worksheet;

/**
 * A whole result as an XLSX file, which is compressed into the request's memory. So a failure or a
 * missing source is known before the first byte is sent.
 */
public final class ResultWorkbook {
  private static final int MAX_ROW_COUNT = 1_048_575;
  private static final int MAX_ROW_BYTES = 2 << 20;

  /** The JSON of the rows whose cells are on the heap. */
  private static final int MAX_PENDING_BYTES = 64 << 10;

  /** Covers the largest row as JSON, as a tree and as cells. */
  private static final int WORKING_MEMORY_BYTES = 8 * MAX_ROW_BYTES;

  private static final int WORK_PER_BYTE = 16;

  private final QueryResult result;
  private final boolean countsItems;
  private final WorkMeter meter;
  private final ReservedBuffer file;
  private final List<ResultColumn> columns;
  private final List<String> keys;
  private int rowCount;
  private int truncatedRowCount;

  /**
   * Reads the result to its end.
   *
   * @param countsItems whether a collection is written as its size, instead of as JSON
   */
  public ResultWorkbook(QueryResult result, boolean countsItems, WorkMeter meter)
      throws IOException {
    this.result = result;
    this.countsItems = countsItems;
    this.meter = meter;
    file = new ReservedBuffer(meter);
    columns = result.getColumns();
    keys = ResultColumn.toJsonKeys(columns.stream().map(ResultColumn::name).toList());
    meter.changeMemory(WORKING_MEMORY_BYTES);
    Workbook workbook = new Workbook(file, "docfed", null);
    workbook.setCompressionLevel(1);
    writeRows(workbook.newWorksheet("Rows"));
    writeSummary(workbook, result.getSummary());
    workbook.finish();
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns the number of rows in which a cell holds only the first items of a collection. */
  public int getTruncatedRowCount() {
    return truncatedRowCount;
  }

  public void writeTo(OutputStream output) throws IOException {
    file.writeTo(output);
  }

  private void writeRows(Worksheet sheet) throws IOException {
    CellWriter cells = new CellWriter(sheet);
    for (int i = 0; i < keys.size(); i++) {
      boolean isCount = countsItems && columns.get(i).isCollection();
      cells.writeText(0, i, keys.get(i) + (isCount ? "_count" : ""));
      sheet.style(0, i).bold().set();
    }
    sheet.freezePane(0, 1);
    RowBuffer buffer = new RowBuffer();
    int pendingBytes = 0;
    while (result.next()) {
      if (++rowCount > MAX_ROW_COUNT) {
        throw createLimitError("the result has more than %d rows".formatted(MAX_ROW_COUNT));
      }
      buffer.getBuffer().setSize(0);
      result.writeRow(buffer);
      buffer.flushIfFull();
      byte[] json = buffer.getBuffer().toByteArray();
      writeRow(cells, Json.MAPPER.readTree(json));
      meter.addWork((long) WORK_PER_BYTE * json.length);
      pendingBytes += json.length;
      if (pendingBytes > MAX_PENDING_BYTES) {
        sheet.flush();
        pendingBytes = 0;
      }
    }
    sheet.finish();
  }

  private void writeRow(CellWriter cells, JsonNode row) {
    truncatedRowCount += !countsItems && row.path("_truncated").isObject() ? 1 : 0;
    for (int i = 0; i < keys.size(); i++) {
      String key = keys.get(i);
      JsonNode value = row.path(key);
      DataType type = columns.get(i).type();
      boolean isUnknown = row.path("_missing").has(key);
      if (!isUnknown && !row.hasNonNull(key) && !row.path(JsonNulls.KEY).has(key)) {
        continue;
      }
      if (isUnknown) {
        cells.writeText(rowCount, i, "#N/A");
      } else if (type != null) {
        cells.writeValue(rowCount, i, type, value);
      } else if (countsItems) {
        long itemCount = row.path("_truncated").path(key).asLong(value.size());
        cells.writeNumber(rowCount, i, BigDecimal.valueOf(itemCount));
      } else {
        cells.writeText(rowCount, i, value.toString());
      }
    }
  }

  /** The workbook of a partial answer opens on the sheet that says so. */
  private static void writeSummary(Workbook workbook, QuerySummary summary) {
    Worksheet sheet = workbook.newWorksheet(summary.isComplete() ? "About" : "Partial answer");
    workbook.setActiveTab(summary.isComplete() ? 0 : 1);
    List<List<String>> lines =
        List.of(
            List.of("Snapshot", Long.toString(summary.snapshot())),
            List.of("Time zone", "UTC"),
            List.of("Unreachable sources", String.join(", ", summary.unreachableSources())),
            List.of("Read without a snapshot", String.join(", ", summary.unversionedSources())));
    CellWriter cells = new CellWriter(sheet);
    for (int row = 0; row < lines.size(); row++) {
      cells.writeText(row, 0, lines.get(row).getFirst());
      cells.writeText(row, 1, lines.get(row).getLast());
    }
  }

  private static DocfedException createLimitError(String problem) {
    return new DocfedException(
        ErrorCode.LIMIT_EXCEEDED,
        problem + ", which is too much for a spreadsheet; select less, or export CSV");
  }

  /** Collects the JSON of one row. */
  private final class RowBuffer implements JsonSink {
    private final ByteWriter bytes = new ByteWriter();

    @Override
    public ByteWriter getBuffer() {
      return bytes;
    }

    @Override
    public void flushIfFull() {
      if (bytes.size() > MAX_ROW_BYTES) {
        throw createLimitError("row %d has more than %d bytes".formatted(rowCount, MAX_ROW_BYTES));
      }
    }
  }
}
