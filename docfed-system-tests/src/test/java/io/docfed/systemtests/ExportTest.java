package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.docfed.cli.Main;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.Commands;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The files of {@code docfed sql --output} as other programs load them, and docfed history. */
class ExportTest {
  private static final String PYTHON = "/usr/bin/python3";
  private static final String COLUMNAR_PYTHON =
      System.getenv().getOrDefault("DOCFED_COLUMNAR_PYTHON", PYTHON);
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {code: VARCHAR, total: BIGINT}
      collections:
        lines: {n: INTEGER}
        samples: {n: INTEGER, weight: "DOUBLE?", extra: "JSON?", prices: "DECIMAL(6,2)[]?", day: "DATE?"}
      sources:
        shop: {view: "SELECT id, code, total, lines, samples FROM orders"}
      """;
  private static final List<String> CODES =
      List.of("0101", "3/4", "=1+1", "@SUM(A1)", "1e5", "'7", " padded ", "a\"b,\tc\né漢😀", "TRUE");
  private static final String SAMPLES =
      """
      [{"n": 1, "weight": 0.5, "extra": {"a": 1}, "prices": [1.5, null, -2], "day": "2026-03-01"},
       {"n": 2, "prices": []}, {"n": 3}]""";
  private static final String CODE_QUERY = "SELECT code FROM orders WHERE id < 100 ORDER BY id";
  private static final String TYPED_QUERY =
      """
      SELECT 12, -0.10, 9007199254740993, true, DATE '2026-03-01', DATE '1899-12-31',
        TIMESTAMP '2026-03-01 08:30:00.25', TIMESTAMP '2026-03-01 08:30:00.000001', NULL::int, d.lines
      FROM orders d WHERE id = 1""";

  @TempDir private static Path directory;
  @AutoClose private static LocalFederation federation;

  @BeforeAll
  static void startFederation() throws Exception {
    List<ObjectNode> orders = new ArrayList<>();
    for (String code : CODES) {
      orders.add(
          Json.createObject().put("id", orders.size() + 1).put("code", code).put("total", 0));
    }
    orders.getFirst().putArray("lines").addObject().put("n", 1);
    orders.getFirst().set("samples", Json.MAPPER.readTree(SAMPLES));
    byte[] incompressible = new byte[50_000];
    new Random(1).nextBytes(incompressible);
    String longCode = HexFormat.of().formatHex(incompressible);
    orders.add(Json.createObject().put("id", 100).put("code", longCode).put("total", 0));
    orders.add(
        Json.createObject().put("id", 101).put("code", "a_x0041\u0001_x0041_").put("total", 0));
    federation =
        LocalFederation.start(new YAMLMapper().readValue(FEDERATION, ObjectNode.class), orders, 1);
    Files.writeString(directory.resolve("token"), federation.getClient(0).token());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          codes.xlsx     | read_excel(path, dtype=object)
          codes.json     | read_json(path, dtype=False)
          codes.jsonl.gz | read_json(path, dtype=False, lines=True)
          """)
  void pandasReadsEveryCodeUnchanged(String fileName, String reader) throws Exception {
    Path file = exportQuery(fileName, CODE_QUERY);

    assertThat(runPython(file, "pandas." + reader + "['code'].tolist()"))
        .map(JsonNode::textValue)
        .isEqualTo(CODES);
  }

  @ParameterizedTest
  @CsvSource({
    "codes.csv, raw-csv, read_csv",
    "codes.CSV.gz, raw-csv, read_csv",
    "codes.tsv, tsv, read_table"
  })
  void pandasReadsCsvCodesUnchangedExceptForFormulasByDefault(
      String fileName, String rawFormat, String reader) throws Exception {
    String expression = "pandas." + reader + "(path, dtype=str)['code'].tolist()";

    assertThat(runPython(exportQuery(fileName, CODE_QUERY, "--format", rawFormat), expression))
        .map(JsonNode::textValue)
        .isEqualTo(CODES);
    assertThat(runPython(exportQuery(fileName, CODE_QUERY), expression))
        .map(JsonNode::textValue)
        .isEqualTo(CODES.stream().map(code -> code.replaceFirst("^[=@]", "'$0")).toList());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          orders.parquet | pyarrow.parquet.read_table(path)
          orders.parquet | duckdb.read_parquet(path).to_arrow_table()
          orders.arrow   | pyarrow.ipc.open_file(path).read_all()
          orders.arrows  | pyarrow.ipc.open_stream(path).read_all()
          """)
  void columnarFileHasDocumentsWithArraysInTheirItems(String fileName, String reader)
      throws Exception {
    String imports = "import duckdb, pyarrow.parquet, sys";
    requireProgram(COLUMNAR_PYTHON, "-c", imports);
    Path file = exportQuery(fileName, "SELECT * FROM orders WHERE id < 3 ORDER BY id");

    String script =
        "%s; path = sys.argv[1]; print([[list(item.values()) for item in items] for items in %s['samples'].to_pylist()])"
            .formatted(imports, reader);
    assertThat(
            Commands.runCommand(new ProcessBuilder(COLUMNAR_PYTHON, "-c", script, file.toString()))
                .requireSuccess())
        .isEqualToIgnoringWhitespace(
            """
            [[[1, 0.5, '{"a": 1}', [Decimal('1.50'), None, Decimal('-2.00')], datetime.date(2026, 3, 1)],
              [2, None, None, [], None], [3, None, None, None, None]], []]""");
  }

  @Test
  void workbookHasTypedCellsAndKeepsTheOtherValuesAsText() throws Exception {
    Path file = exportQuery("typed.xlsx", TYPED_QUERY);

    assertThat(
            runPython(
                file, "[repr(cell.value) for cell in openpyxl.load_workbook(path)['Rows'][2]]"))
        .map(JsonNode::textValue)
        .containsExactly(
            "12",
            "-0.1",
            "'9007199254740993'",
            "True",
            "datetime.datetime(2026, 3, 1, 0, 0)",
            "'1899-12-31'",
            "datetime.datetime(2026, 3, 1, 8, 30, 0, 250000)",
            "'2026-03-01T08:30:00.000001Z'",
            "None",
            "'[{\"n\":1}]'");
  }

  @Test
  void libreOfficeShowsEveryValueUnchangedAndRunsNoFormula() throws Exception {
    requireProgram("soffice", "--version");
    Commands.runChecked(
        "soffice",
        "-env:UserInstallation=" + directory.resolve("profile").toUri(),
        "--headless",
        "--convert-to",
        "csv:Text - txt - csv (StarCalc):44,34,76",
        "--outdir",
        directory.toString(),
        exportQuery("shown-codes.xlsx", CODE_QUERY.replace("id < 100", "id <> 100")).toString(),
        exportQuery("shown-types.xlsx", TYPED_QUERY).toString());

    String reader =
        "[cell for row in list(csv.reader(open(path, encoding='utf-8', newline='')))[1:] for cell in row]";
    assertThat(runPython(directory.resolve("shown-codes.csv"), reader))
        .map(JsonNode::textValue)
        .startsWith(CODES.toArray(String[]::new))
        .endsWith("a_x0041\u0001_x0041_");
    assertThat(runPython(directory.resolve("shown-types.csv"), reader))
        .map(JsonNode::textValue)
        .startsWith(
            "12",
            "-0.10",
            "9007199254740993",
            "TRUE",
            "2026-03-01",
            "1899-12-31",
            "2026-03-01 08:30:00.250");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          out.orc     |         | cannot write a .orc file
          out.arrows  | arrow   | the format arrow does not match the extension
          out.xlsx    | raw-csv | the format raw-csv does not match the extension
          out.xlsx    |         | has 100000 characters, and a spreadsheet's cell holds 32767
          """)
  void refusedExportLeavesNoFile(String fileName, String format, String message) throws Exception {
    Path file = directory.resolve(fileName);
    List<String> arguments =
        new ArrayList<>(List.of("-o", file.toString(), "SELECT code FROM orders"));
    if (format != null) {
      arguments.add("--format=" + format);
    }

    Commands.Result result = runCommand("sql", arguments);

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.standardError()).contains(message);
    assertThat(file).doesNotExist();
  }

  /** The commit log returns only a few amendments of this size at a time. */
  @Test
  void historyPageHoldsItsLimitAndTheCommandPrintsAllPages() throws Exception {
    ApiClient client = federation.getClient(0);
    for (int total = 1; total <= 30; total++) {
      ObjectNode changes = Json.createObject();
      changes.putObject("set").put("total", total);
      client.sendAmendment("orders", 100, changes).requireSuccess();
    }

    JsonNode page =
        client.sendGet("/v1/documents/orders/100/history?limit=20&max_changes=0").requireSuccess();
    assertThat(page.get("amendments")).hasSize(20);
    assertThat(runCommand("history", List.of("100", "--limit", "25")).requireSuccess().lines())
        .map(line -> Json.parseObject(line).at("/changes/0/after/total").asInt())
        .hasSize(25)
        .startsWith(30)
        .endsWith(6);
    assertThat(runCommand("history", List.of("100")).requireSuccess()).hasLineCount(30);
  }

  private static Path exportQuery(String fileName, String sql, String... options) {
    Path file = directory.resolve(fileName);
    List<String> arguments = listArguments("sql", List.of("-o", file.toString(), sql));
    arguments.addAll(List.of(options));
    assertThat(Main.run(arguments.toArray(String[]::new))).isZero();
    return file;
  }

  private static Commands.Result runCommand(String name, List<String> options) throws Exception {
    return Commands.runCommand(
        new ProcessBuilder(
            Commands.createJavaCommand(List.of(), Main.class, listArguments(name, options))));
  }

  private static List<String> listArguments(String name, List<String> options) {
    List<String> arguments = new ArrayList<>(List.of(name));
    arguments.add("--url=" + federation.getClient(0).address());
    arguments.add("--token-file=" + directory.resolve("token"));
    arguments.addAll(options);
    return arguments;
  }

  /** Returns the value of an expression over {@code path}. */
  private static JsonNode runPython(Path file, String expression) throws Exception {
    requireProgram(PYTHON, "-c", "import openpyxl, pandas");
    String script =
        "import csv, json, openpyxl, pandas, sys; path = sys.argv[1]; print(json.dumps(%s))"
            .formatted(expression);
    return Json.MAPPER.readTree(
        Commands.runCommand(new ProcessBuilder(PYTHON, "-c", script, file.toString()))
            .requireSuccess());
  }

  private static void requireProgram(String... probe) throws IOException, InterruptedException {
    if (System.getenv("DOCFED_REQUIRE_CLIENTS") == null) {
      List<String> command = new ArrayList<>(List.of("env"));
      command.addAll(List.of(probe));
      assumeTrue(
          Commands.runCommand(new ProcessBuilder(command)).exitCode() == 0,
          () -> String.join(" ", probe) + " fails");
    }
  }
}
