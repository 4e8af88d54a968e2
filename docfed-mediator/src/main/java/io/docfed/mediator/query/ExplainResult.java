package io.docfed.mediator.query;

import io.docfed.mediator.read.PlanStep;
import io.docfed.mediator.read.SubqueryTrace;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.json.JsonSink;
import io.docfed.model.json.JsonValues;
import io.docfed.model.schema.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** A plan as rows of text, one for each line. */
final class ExplainResult implements QueryResult {
  static final List<ResultColumn> COLUMNS =
      List.of(new ResultColumn("QUERY PLAN", DataType.VARCHAR));

  private static final byte[] KEY = JsonValues.encodeKey(COLUMNS.getFirst().name());
  private static final int MAX_LISTED_SOURCES = 6;

  private final QuerySummary summary;
  private final List<String> lines = new ArrayList<>();
  private int lineIndex = -1;

  ExplainResult(QueryPlan plan, QuerySummary summary) {
    this.summary =
        new QuerySummary(
            summary.snapshot(),
            summary.unreachableSources(),
            summary.unversionedSources(),
            null,
            summary.stats(),
            plan);
    addStep(plan.root(), 0);
    if (plan.execution() != null) {
      addExecution(plan.execution());
    }
  }

  /**
   * Reads every row as a client would, including the collections that are streamed, and counts
   * them.
   */
  static long consume(QueryResult result) {
    ByteWriter buffer = new ByteWriter();
    JsonSink discarding =
        new JsonSink() {
          @Override
          public ByteWriter getBuffer() {
            return buffer;
          }

          @Override
          public void flushIfFull() {
            buffer.setSize(0);
          }
        };
    long rowCount = 0;
    while (result.next()) {
      result.writeRow(discarding);
      discarding.flushIfFull();
      rowCount++;
    }
    return rowCount;
  }

  @Override
  public List<ResultColumn> getColumns() {
    return COLUMNS;
  }

  @Override
  public boolean next() {
    lineIndex = Math.min(lineIndex + 1, lines.size());
    return lineIndex < lines.size();
  }

  @Override
  public void writeRow(JsonSink sink) {
    ByteWriter output = sink.getBuffer();
    output.writeByte('{');
    output.writeBytes(KEY);
    JsonValues.writeString(output, lines.get(lineIndex));
    output.writeByte('}');
  }

  @Override
  public Object getValue(int columnIndex) {
    return lines.get(lineIndex);
  }

  @Override
  public QuerySummary getSummary() {
    return summary;
  }

  @Override
  public void close() {}

  private void addStep(PlanStep step, int depth) {
    List<String> sources = step.sources();
    String sourceText =
        sources.size() > MAX_LISTED_SOURCES
            ? sources.size() + " sources"
            : String.join(", ", sources);
    lines.add(
        "  ".repeat(depth)
            + step.operation()
            + (step.detail().isEmpty() ? "" : ": " + step.detail())
            + (sources.isEmpty() ? "" : " [" + sourceText + "]")
            + (step.estimatedRowCount() < 0
                ? ""
                : " (estimated rows=" + step.estimatedRowCount() + ")"));
    step.children().forEach(child -> addStep(child, depth + 1));
  }

  private void addExecution(QueryPlan.Execution execution) {
    long byteCount = 0;
    for (SubqueryTrace trace : execution.subqueries()) {
      byteCount += trace.byteCount();
      lines.add(
          String.format(
              Locale.ROOT,
              "round %d, %s: %s (bound ids=%d rows=%d bytes=%d time=%.3f ms)",
              trace.round(),
              trace.source(),
              trace.subquery(),
              trace.boundIdCount(),
              trace.rowCount(),
              trace.byteCount(),
              trace.elapsedMillis()));
    }
    lines.add(
        String.format(
            Locale.ROOT,
            "total: rows=%d subqueries=%d bytes=%d time=%.3f ms",
            execution.rowCount(),
            execution.subqueries().stream().mapToLong(SubqueryTrace::callCount).sum(),
            byteCount,
            execution.elapsedMillis()));
  }
}
