package io.docfed.cli.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.io.MediatorClient;
import io.docfed.model.json.JsonInput;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jline.terminal.Terminal;
import org.jline.terminal.impl.DumbTerminal;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the shell and its output formats against a server with a fixed response. */
class ShellTest {
  private static final String SCHEMA =
      """
      {"identity": {"name": "id", "type": "BIGINT"}, "fragments": [
        {"name": "orders", "fields": [{"name": "region", "type": "VARCHAR", "nullable": true}]},
        {"name": "lines", "fields": [{"name": "price", "type": "DECIMAL(9,2)"}]}]}""";
  private static final String ROWS =
      """
      {"id":9007199254740993,"_version":4,"name":"=1+\\"1\\"","price":-0.50,"lines":[{"a":"x,y","b":0.00000010}]},\
      {"id":2,"name":"漢\\u001B[2J","price":null,"lines":null,"_missing":{"lines":["east"]}}""";

  @TempDir private Path directory;
  private final QueryOptions options = new QueryOptions();
  private final StringWriter output = new StringWriter();
  private final StringWriter messages = new StringWriter();
  private final List<JsonNode> requests = new CopyOnWriteArrayList<>();
  private volatile int status = 200;
  private volatile String response = createResponse(ROWS);
  private HttpServer server;
  private MediatorClient client;

  @BeforeEach
  void startServer() throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/v1/query",
            this::respond);
    server.start();
    client =
        new MediatorClient(
            URI.create("http://127.0.0.1:" + server.getAddress().getPort()), "token", List.of());
  }

  @AfterEach
  void stopServer() {
    client.close();
    server.stop(0);
  }

  @Test
  void jsonLinesKeepEveryDigit() throws Exception {
    assertThat(run(OutputFormat.JSON)).isEqualTo(ROWS.replace("]},{", "]}\n{") + "\n");
  }

  @Test
  void aTableAlignsWideCharactersAndEscapesControlCharacters() throws Exception {
    assertThat(run(OutputFormat.TABLE).lines())
        .containsExactly(
            "id               | _version | name        | price | lines  | _missing",
            "-----------------+----------+-------------+-------+--------+-------------------",
            "9007199254740993 |        4 | =1+\"1\"      | -0.50 | 1 item |",
            "               2 |          | 漢\\u001B[2J | NULL  | NULL   | {\"lines\":[\"east\"]}");
  }

  @Test
  void aTableShowsArraysAndJsonAsTheyAre() throws Exception {
    response =
        """
        {"columns":[{"name":"a","type":"VARCHAR[]"},{"name":"j","type":"JSON"},{"name":"n","type":"JSON"},{"name":"lines","type":null}],\
        "rows":[{"a":["P1","P2"],"j":{"x":12345678901234567.890},"n":null,"lines":[{}],"_json_nulls":{"n":true}}],"complete":true}""";

    assertThat(run(OutputFormat.TABLE).lines().map(line -> line.replaceAll(" +", " ")))
        .startsWith("a | j | n | lines")
        .endsWith("[\"P1\",\"P2\"] | {\"x\":12345678901234567.890} | null | 1 item");
  }

  @ParameterizedTest
  @ValueSource(strings = {"out.csv", "out.tsv"})
  void aCsvFileEscapesOnlyFormulasByDefault(String fileName) throws Exception {
    List<String> formulas = List.of("=1+1", " @SUM(A1)", "-1+cmd|x", "+A1", "\t=1");
    List<String> others = List.of("0101", "-12.50", "+4930123", "'=1", "a=b", "-", "1e5");
    response =
        createResponse(
            Stream.concat(formulas.stream(), others.stream())
                .map(text -> MediatorClient.createObject().put("t", text).toString())
                .collect(Collectors.joining(",")));
    options.output = directory.resolve(fileName);

    run(null);

    assertThat(Files.readAllLines(options.output).stream().skip(1))
        .containsExactlyElementsOf(
            Stream.concat(formulas.stream().map(text -> "'" + text), others.stream())
                .map(text -> '"' + text + '"')
                .toList());
    assertThat(messages.toString()).contains("5 cells");
  }

  @Test
  void csvKeepsItsColumnsWhenARowLacksOne() throws Exception {
    assertThat(run(OutputFormat.RAW_CSV).lines())
        .containsExactly(
            "\"id\",\"_version\",\"name\",\"price\",\"lines\"",
            "9007199254740993,4,\"=1+\"\"1\"\"\",-0.50,\"[{\"\"a\"\":\"\"x,y\"\",\"\"b\"\":0.00000010}]\"",
            "2,,\"漢\u001B[2J\",,");
  }

  @ParameterizedTest
  @CsvSource({
    "=cmd|x, true",
    "+1, true",
    "-1, true",
    "@sum(1), true",
    "'  =1', true",
    "0101, true",
    "12E5, true",
    "0101.21, true",
    "8471.30, true",
    "'8471,30', true",
    "'1,234,567', true",
    "1.5E3, true",
    ".5, true",
    "50%, true",
    "(12), true",
    "2026-03-01, false",
    "12 Main Street, false",
    "1234567890123456, true",
    "'''=1', true",
    "'''s-Hertogenbosch', false",
    "8501, false",
    "a=b, false",
    "0, false",
    "'', false"
  })
  void csvMarksTextThatASpreadsheetWouldAlter(String text, boolean isMarked) throws Exception {
    response = createResponse(MediatorClient.createObject().put(text, text).toString());

    assertThat(run(OutputFormat.CSV).lines())
        .hasSize(2)
        .containsOnly((isMarked ? "\"'" : "\"") + text + "\"");
  }

  @ParameterizedTest
  @CsvSource({"-Infinity, '\"''-Infinity\"'", "Infinity, '\"Infinity\"'", "NaN, '\"NaN\"'"})
  void csvWritesANonFiniteDoubleAsANumber(String value, String textCell) throws Exception {
    response =
        """
        {"columns":[{"name":"x","type":"DOUBLE"},{"name":"t","type":"VARCHAR"}],
         "rows":[{"x":"%1$s","t":"%1$s"}],"complete":true}"""
            .formatted(value);

    assertThat(run(OutputFormat.CSV).lines()).last().isEqualTo(value + "," + textCell);
  }

  @Test
  void aHugeFirstRowIsExportedAfterItsHeader() throws Exception {
    String items = "[" + "{},".repeat(1_000_000) + "{}]";
    response = createResponse("{\"lines\":" + items + "}");
    options.output = directory.resolve("export.csv");

    run(null);

    assertThat(Files.readString(options.output)).isEqualTo("\"lines\"\r\n\"" + items + "\"\r\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"rows\":[{\"a\":1},{\"a\"",
        "{\"rows\":[{\"a\":1}]",
        "{\"rows\":[{\"a\":1}],\"error\":{\"code\":\"TIMEOUT\"}}"
      })
  void aFailedExportLeavesTheOldFile(String body) throws IOException {
    response = body;
    options.output = Files.writeString(directory.resolve("export.csv"), "old");

    assertThatThrownBy(() -> run(null)).isInstanceOfAny(IOException.class, CommandException.class);
    assertThat(options.output).hasContent("old");
    assertThat(directory.toFile().list()).containsExactly("export.csv");
  }

  @Test
  void exportThroughALinkReplacesItsTargetOnlyOnSuccess() throws Exception {
    Path target = Files.writeString(directory.resolve("march.jsonl"), "old");
    Files.setPosixFilePermissions(target, PosixFilePermissions.fromString("rw-r-----"));
    options.output = Files.createSymbolicLink(directory.resolve("latest"), target.getFileName());
    response = "{\"rows\":[{\"a\":1}],\"error\":{\"code\":\"TIMEOUT\"}}";

    assertThatThrownBy(() -> run(null)).isInstanceOf(CommandException.class);
    assertThat(target).hasContent("old");

    response = createResponse("{\"a\":2}");
    run(null);
    assertThat(options.output).isSymbolicLink();
    assertThat(target).hasContent("{\"a\":2}");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(target)))
        .isEqualTo("rw-r-----");
  }

  @Test
  void csvOfNoRowsHasItsHeader() throws Exception {
    response =
        """
        {"rows":[],"complete":true,"columns":[{"name":"id","type":"BIGINT"},{"name":"a","type":null}]}""";

    assertThat(run(OutputFormat.CSV)).isEqualTo("\"id\",\"a\"\r\n");
    assertThat(requests.getFirst().path("describe_columns").asBoolean()).isTrue();
  }

  @Test
  void aPartialAnswerIsReportedBesideTheRows() throws Exception {
    response = "{\"rows\":[],\"complete\":false,\"unreachable_sources\":[\"east\",\"west\"]}";

    assertThat(run(OutputFormat.JSON)).isEmpty();
    assertThat(messages.toString()).contains("partial", "east, west");
  }

  @Test
  void reportsUnversionedSources() throws Exception {
    response = "{\"rows\":[],\"complete\":true,\"unversioned_sources\":[\"east\",\"west\"]}";

    assertThat(run(OutputFormat.JSON)).isEmpty();
    assertThat(messages.toString()).contains("without a snapshot: east, west");
  }

  @ParameterizedTest
  @ValueSource(strings = {"CSV", "RAW_CSV"})
  void reportsTruncatedCollectionsInCsv(OutputFormat format) throws Exception {
    String truncated = "{\"lines\":[{}],\"_truncated\":{\"lines\":5}}";
    response = createResponse(truncated + ",{\"lines\":[]}," + truncated);

    assertThat(run(format).lines()).containsExactly("\"lines\"", "\"[{}]\"", "\"[]\"", "\"[{}]\"");
    assertThat(messages.toString()).contains("truncated collections in 2 of 3 rows");
  }

  @Test
  void errorOutputMarksItsColumn() {
    status = 400;
    response =
        "{\"error\":{\"code\":\"INVALID_QUERY\",\"message\":\"line 2, column 6: no table\"}}";

    assertThatThrownBy(() -> run(null))
        .hasMessage("INVALID_QUERY: line 2, column 6: no table\n  FROM t\n       ^");
  }

  @Test
  void theShellJoinsLinesAppliesCommandsAndSavesItsHistory() throws IOException {
    String keys =
        "SELECT ';'\nFROM t; SELECT 2; -- done\n\\partial on\n\\format yaml\n\\d lines\nSELECT 3;\n\\q\nSELECT 4;\n";
    ByteArrayOutputStream screen = new ByteArrayOutputStream();
    Path history = directory.resolve("history");
    try (Terminal terminal =
        new DumbTerminal(new ByteArrayInputStream(keys.getBytes(StandardCharsets.UTF_8)), screen)) {
      StatementRunner runner =
          new StatementRunner(client, options, terminal.writer(), terminal.writer(), true);
      new Shell(terminal, runner, options, createCatalog()).run(history);
    }

    assertThat(requests)
        .map(request -> request.get("sql").asText() + "/" + request.get("allow_partial"))
        .containsExactly("SELECT ';'\nFROM t/false", "SELECT 2/false", "SELECT 3/true");
    assertThat(screen.toString(StandardCharsets.UTF_8))
        .contains("2 rows in", "ERROR: the format must be", "price  DECIMAL(9,2)");
    assertThat(history).content().contains("SELECT 3;");
    assertThat(Files.getPosixFilePermissions(history)).hasSize(2);
  }

  @Test
  void completionFollowsAliases() throws IOException {
    SchemaCatalog catalog = createCatalog();

    assertThat(catalog.listCompletions("SELECT l.p FROM orders o, o.lines AS l", "l.p"))
        .containsExactly("l.id", "l.price");
    assertThat(catalog.listCompletions("SELECT 1 FROM orders o, o.", "o."))
        .containsExactly("o.id", "o.region", "o.lines");
    assertThat(catalog.listCompletions("SELECT 1 FROM o", "o")).containsExactly("orders", "lines");
    assertThat(catalog.listCompletions("SEL", "SEL"))
        .contains("SELECT", "date_trunc", "orders", "price");
  }

  private String run(OutputFormat format) throws IOException, InterruptedException {
    options.format = format;
    new StatementRunner(client, options, new PrintWriter(output), new PrintWriter(messages), false)
        .run("SELECT *\nFROM t");
    return output.toString();
  }

  private void respond(HttpExchange exchange) throws IOException {
    try (exchange) {
      requests.add(JsonInput.MAPPER.readTree(exchange.getRequestBody()));
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(response.getBytes(StandardCharsets.UTF_8));
    }
  }

  private static SchemaCatalog createCatalog() throws IOException {
    return new SchemaCatalog(JsonInput.MAPPER.readTree(SCHEMA));
  }

  private static String createResponse(String rows) {
    return "{\"rows\":[" + rows + "],\"snapshot\":7,\"complete\":true}";
  }
}
