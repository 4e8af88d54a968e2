package io.docfed.cli.sql;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.io.MediatorClient;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Sends statements to a mediator, and prints the rows while they arrive. */
final class StatementRunner {
  private static final JsonMapper MAPPER = new JsonMapper();
  private static final Pattern POSITION = Pattern.compile("^\\w+: line (\\d+), column (\\d+): ");
  private static final int MAX_EXCERPT_OFFSET = 100;
  private static final int ROWS_PER_OUTPUT_CHECK = 256;

  private final MediatorClient client;
  private final QueryOptions options;
  private final PrintWriter standardOutput;
  private final PrintWriter messages;
  private final boolean isTerminal;

  /** Warnings, and on a terminal each statement's totals, go to messages. */
  StatementRunner(
      MediatorClient client,
      QueryOptions options,
      PrintWriter standardOutput,
      PrintWriter messages,
      boolean isTerminal) {
    this.client = client;
    this.options = options;
    this.standardOutput = standardOutput;
    this.messages = messages;
    this.isTerminal = isTerminal;
  }

  /** Throws {@link CommandException} if the mediator refuses the statement or fails during it. */
  void run(String sql) throws IOException, InterruptedException {
    Path file = options.output;
    if (file == null) {
      OutputFormat format = options.getPrintedFormat(isTerminal);
      printSummary(queryRows(sql, format, new BufferedWriter(standardOutput)));
      return;
    }
    FileType type = FileType.resolve(file, options.format);
    JsonNode summary;
    try (OutputFile outputFile = new OutputFile(file)) {
      try (OutputStream output = outputFile.openStream(type.isGzipped())) {
        summary =
            type.format().isBinary()
                ? exportBinary(sql, type.format(), output)
                : exportText(sql, type.format(), output);
      }
      outputFile.commit();
    }
    printSummary(summary);
  }

  private JsonNode exportText(String sql, OutputFormat format, OutputStream output)
      throws IOException, InterruptedException {
    Writer writer = new BufferedWriter(new OutputStreamWriter(output, StandardCharsets.UTF_8));
    if (format == OutputFormat.CSV) {
      // Without a byte order mark, Excel does not read the file as UTF-8.
      writer.write('\uFEFF');
    }
    return queryRows(sql, format, writer);
  }

  private JsonNode exportBinary(String sql, OutputFormat format, OutputStream output)
      throws IOException, InterruptedException {
    ObjectNode request = options.createRequest(sql);
    MediatorClient.StreamedResponse response =
        format == OutputFormat.XLSX
            ? sendRequest("/v1/spreadsheets", request, sql)
            : sendRequest("/v1/exports", request.put("format", format.toString()), sql);
    try (InputStream body = response.body()) {
      body.transferTo(output);
    } catch (IOException e) {
      throw new IOException("the file is incomplete: " + e.getMessage(), e);
    }
    return MAPPER.readTree(response.headers().firstValue("docfed-summary").orElseThrow());
  }

  /** Asks for one page of any size, which is streamed, so that a sort runs only once. */
  private JsonNode queryRows(String sql, OutputFormat format, Writer output)
      throws IOException, InterruptedException {
    ObjectNode request =
        options.createRequest(sql).put("page_size", Long.MAX_VALUE).put("describe_columns", true);
    try (JsonParser body = MAPPER.createParser(sendRequest("/v1/query", request, sql).body())) {
      return printRows(body, format.createPrinter(output, options.format == null), output, sql);
    }
  }

  /** Returns a successful response, whose body the caller closes. */
  private MediatorClient.StreamedResponse sendRequest(String path, JsonNode request, String sql)
      throws IOException, InterruptedException {
    MediatorClient.StreamedResponse response =
        client.openStream(
            client
                .createRequest(path)
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(request.toString())));
    if (response.statusCode() != 200) {
      checkSuccess(response.statusCode(), MAPPER.readTree(response.body()), sql);
    }
    return response;
  }

  /** Returns the response's other fields, with the counts of rows, truncations and escapes. */
  private JsonNode printRows(JsonParser body, RowPrinter printer, Writer output, String sql)
      throws IOException {
    ObjectNode summary = MAPPER.createObjectNode();
    long rowCount = 0;
    try {
      body.nextToken();
      while (body.nextToken() == JsonToken.FIELD_NAME) {
        String name = body.currentName();
        body.nextToken();
        if (!name.equals("rows")) {
          summary.set(name, body.readValueAsTree());
          continue;
        }
        printer.setColumnTypes(
            summary
                .path("columns")
                .valueStream()
                .filter(column -> column.hasNonNull("type"))
                .collect(
                    Collectors.toMap(
                        column -> column.path("name").asText(),
                        column -> column.path("type").asText(),
                        (first, _) -> first)));
        while (body.nextToken() == JsonToken.START_OBJECT) {
          printer.printRow(body);
          if (++rowCount % ROWS_PER_OUTPUT_CHECK == 0) {
            checkStandardOutput();
          }
        }
      }
    } catch (IOException e) {
      throw new IOException(
          "the result is incomplete after " + rowCount + " rows: " + e.getMessage(), e);
    }
    if (rowCount == 0 && summary.has("columns")) {
      printer.printEmptyResult(summary.get("columns").findValuesAsText("name"));
    }
    printer.finish();
    output.flush();
    checkStandardOutput();
    checkSuccess(200, summary, sql);
    return summary
        .put("row_count", rowCount)
        .put("escaped_cell_count", printer.getEscapedCellCount())
        .put("truncated_row_count", printer.getUnmarkedTruncationCount());
  }

  /** A PrintWriter hides failures, such as a full disk or a pipe that head has closed. */
  private void checkStandardOutput() {
    if (standardOutput.checkError()) {
      throw new CommandException("cannot write to the standard output");
    }
  }

  private void printSummary(JsonNode summary) {
    if (!summary.path("complete").asBoolean()) {
      messages.println(
          "WARNING: the answer is partial. Unreachable sources: "
              + join(summary.path("unreachable_sources")));
    }
    if (!summary.path("unversioned_sources").isEmpty()) {
      messages.println(
          "WARNING: these read-only sources were read without a snapshot: "
              + join(summary.path("unversioned_sources")));
    }
    long truncationCount = summary.path("truncated_row_count").asLong();
    long rowCount = summary.path("row_count").asLong();
    if (truncationCount > 0) {
      messages.printf(
          Locale.ROOT,
          "WARNING: --max-collection-size truncated collections in %,d of %,d rows. The json format marks them with _truncated.%n",
          truncationCount,
          rowCount);
    }
    long escapedCellCount = summary.path("escaped_cell_count").asLong();
    if (escapedCellCount > 0 && options.format == null) {
      messages.printf(
          Locale.ROOT,
          "WARNING: %,d %s that a spreadsheet would run as a formula got a leading apostrophe. --format raw-csv or tsv writes text unchanged.%n",
          escapedCellCount,
          escapedCellCount == 1 ? "cell" : "cells");
    }
    if (isTerminal || options.output != null) {
      messages.printf(
          Locale.ROOT,
          "%,d %s%s in %.1f ms, snapshot %s%n",
          rowCount,
          rowCount == 1 ? "row" : "rows",
          options.output == null ? "" : " written to " + options.output,
          summary.at("/stats/elapsed_ms").asDouble(),
          summary.path("snapshot"));
    }
    messages.flush();
  }

  private static String join(JsonNode names) {
    return names.valueStream().map(JsonNode::asText).collect(Collectors.joining(", "));
  }

  private static void checkSuccess(int status, JsonNode body, String sql) {
    try {
      new MediatorClient.Response(status, body).getBodyOrThrow();
    } catch (CommandException e) {
      String message = TablePrinter.escapeControlCharacters(String.valueOf(e.getMessage()));
      throw new CommandException(message + formatErrorLocation(message, sql));
    }
  }

  /** Returns the line of the statement that a message names, with a caret under its column. */
  private static String formatErrorLocation(String message, String sql) {
    Matcher position = POSITION.matcher(message);
    if (!position.find()) {
      return "";
    }
    int[] line =
        sql.lines()
            .skip(Long.parseLong(position.group(1)) - 1)
            .findFirst()
            .orElse("")
            .codePoints()
            .toArray();
    int column = Math.min(Integer.parseInt(position.group(2)) - 1, line.length);
    int start = Math.max(0, column - MAX_EXCERPT_OFFSET);
    String excerpt =
        new String(line, start, Math.min(line.length, column + MAX_EXCERPT_OFFSET) - start);
    return "\n  " + excerpt.replace('\t', ' ') + "\n  " + " ".repeat(column - start) + "^";
  }
}
