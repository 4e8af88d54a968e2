package io.docfed.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.mediator.access.Role;
import io.docfed.mediator.query.QueryRequest;
import io.docfed.mediator.query.QueryResult;
import io.docfed.mediator.query.QueryService;
import io.docfed.mediator.query.QuerySummary;
import io.docfed.mediator.read.QueryContext;
import io.docfed.model.io.ByteWriter;
import io.docfed.server.columnar.ColumnarExport;
import io.docfed.server.columnar.ColumnarExports;
import io.docfed.server.columnar.ColumnarFormat;
import io.docfed.server.http.Exchange;
import io.docfed.server.http.Route;
import io.docfed.server.json.Json;
import io.docfed.server.json.JsonFields;
import io.docfed.server.json.MemberWriter;
import io.docfed.server.request.Operation;
import io.docfed.server.spreadsheet.ResultWorkbook;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** Whole results as files, whose outcome is known before their first byte is sent. */
public final class ExportEndpoints {
  private static final List<String> SPREADSHEET_FIELDS =
      List.of(
          "sql",
          "parameters",
          "allow_partial",
          "max_collection_size",
          "use_views",
          "freshness",
          "snapshot",
          "timeout_ms");
  private static final List<String> COLUMNAR_FIELDS =
      Stream.concat(SPREADSHEET_FIELDS.stream(), Stream.of("format", "time_zone")).toList();
  private static final String XLSX_TYPE =
      "application/vnd.openxmlformats-officedocument.spreadsheetml.sheet";

  private final QueryService queries;
  private final ColumnarExports exports;

  public ExportEndpoints(QueryService queries, ColumnarExports exports) {
    this.queries = queries;
    this.exports = exports;
  }

  public List<Route> listRoutes() {
    return List.of(
        Route.of(
            HttpMethod.POST,
            "/v1/spreadsheets",
            Role.ANALYST,
            Operation.QUERY,
            this::exportSpreadsheet),
        Route.of(
            HttpMethod.POST, "/v1/exports", Role.ANALYST, Operation.QUERY, this::exportColumnar));
  }

  private void exportSpreadsheet(Exchange exchange) throws IOException {
    JsonFields fields = parseUnpagedRequest(exchange, SPREADSHEET_FIELDS);
    QueryRequest query = QueryEndpoints.describeQuery(exchange, fields);
    QueryContext context = QueryEndpoints.startQuery(exchange, fields);
    ResultWorkbook workbook;
    QuerySummary summary;
    try (QueryResult result = queries.execute(query, exchange.getPrincipal(), context)) {
      workbook = new ResultWorkbook(result, query.maxCollectionSize() == 0, context.createMeter());
      summary = result.getSummary();
    }
    describeFile(
        exchange, XLSX_TYPE, summary, workbook.getRowCount(), workbook.getTruncatedRowCount());
    workbook.writeTo(exchange.asOutputStream());
  }

  private void exportColumnar(Exchange exchange) {
    JsonFields fields = parseUnpagedRequest(exchange, COLUMNAR_FIELDS);
    QueryRequest query = QueryEndpoints.describeQuery(exchange, fields);
    ColumnarFormat format = ColumnarFormat.findByName(fields.getString("format"));
    if (format == null) {
      throw JsonFields.createInvalid(
          "format", "must be one of " + List.of(ColumnarFormat.values()));
    }
    ColumnarExports.checkOptions(format, query.allowPartial(), query.maxCollectionSize());
    QueryContext context = QueryEndpoints.startQuery(exchange, fields);
    try (ColumnarExport export =
        exports.spoolResult(
            queries.execute(query, exchange.getPrincipal(), context),
            exchange.getPrincipal().name(),
            context)) {
      describeFile(exchange, format.getMediaType(), export.getSummary(), export.getRowCount(), 0);
      export.writeTo(format, exchange.asOutputStream());
    }
  }

  private static JsonFields parseUnpagedRequest(Exchange exchange, List<String> knownNames) {
    JsonNode body = Json.parse(exchange.getBody());
    JsonFields fields = new JsonFields(body, knownNames);
    ((ObjectNode) body).put("page_size", Long.MAX_VALUE);
    return fields;
  }

  private static void describeFile(
      Exchange exchange,
      String mediaType,
      QuerySummary summary,
      long rowCount,
      long truncatedRowCount) {
    exchange.request().recordResult(rowCount, summary.snapshot());
    ByteWriter text = new ByteWriter();
    MemberWriter description = new MemberWriter(text, '{');
    QueryEndpoints.writeOutcome(description, exchange, summary);
    description
        .addLong("row_count", rowCount)
        .addLong("truncated_row_count", truncatedRowCount)
        .beginObject("stats")
        .addMillis("elapsed_ms", exchange.request().getElapsedNanos())
        .endObject();
    description.endObject();
    exchange.setHeader("docfed-summary", new String(text.toByteArray(), UTF_8));
    exchange.setHeader(HttpHeaderNames.CONTENT_TYPE, mediaType);
  }
}
