package io.docfed.mediator.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Federation;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.id.DocumentId;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class ImporterTest {
  private static final Federation FEDERATION =
      FederationLoader.parse(
          """
      document: orders
      identity: {order_id: BIGINT}
      fields: {region: VARCHAR, total: "DECIMAL(10,2)", note: "VARCHAR?"}
      collections:
        items: {number: INTEGER, shipped: DATE}
      sources:
        north: {view: "SELECT * FROM orders WHERE region = 'N'"}
        south: {view: "SELECT * FROM orders WHERE region = 'S'"}
        depot: {view: "SELECT items FROM orders", shards: 2}
      """);
  private static final String JSON_LINES =
      """
      {"order_id": 300, "region": "S", "total": 1234.50, "note": "caf\u00e9, \\"x\\"", "items": [{"number": 2, "shipped": "2026-03-01"}, {"number": 1, "shipped": "2026-02-01"}]}
      {"order_id": 7, "region": "N", "total": 3}
      """;
  private static final String ORDERS_CSV =
      "order_id,region,total,note\n300,S,1234.50,\"caf\u00e9, \"\"x\"\"\"\n7,N,3,\n";
  private static final String QUOTED_HEADER = "\"order_id\",\"region\",\"total\",\"note\"\r\n";
  private static final String ITEMS_CSV =
      "order_id,number,shipped\n300,2,2026-03-01\n300,1,2026-02-01\n";
  private static final Map<String, List<Document>> EXPECTED =
      Map.of(
          "north",
              List.of(
                  new Document(
                      DocumentId.of(7), List.of(List.of(Row.of(null, "N", 300L)), List.of()))),
          "south",
              List.of(
                  new Document(
                      DocumentId.of(300),
                      List.of(List.of(Row.of(null, "S", 123450L, "caf\u00e9, \"x\"")), List.of()))),
          "depot.s1",
              List.of(
                  new Document(
                      DocumentId.of(300),
                      List.of(List.of(), List.of(Row.of(1L, 20485L), Row.of(2L, 20513L))))));
  private static final String BYTE_ORDER_MARK = String.valueOf((char) 0xFEFF);

  private final StagingShards shards = new StagingShards(FEDERATION);
  @TempDir private Path directory;

  static Stream<Arguments> listSavedForms() throws IOException {
    return Stream.of(
        argumentSet("clean", JSON_LINES.getBytes(UTF_8)),
        argumentSet("no final line break", JSON_LINES.strip().getBytes(UTF_8)),
        argumentSet(
            "byte order mark, CRLF and blank lines",
            (BYTE_ORDER_MARK + JSON_LINES.replace("\n", "\r\n \r\n")).getBytes(UTF_8)),
        argumentSet("CR", JSON_LINES.replace('\n', '\r').getBytes(UTF_8)),
        argumentSet("UTF-16", (BYTE_ORDER_MARK + JSON_LINES).getBytes(StandardCharsets.UTF_16LE)),
        argumentSet("gzip", compress(JSON_LINES)));
  }

  @ParameterizedTest
  @MethodSource("listSavedForms")
  void routesEachFragmentToItsShard(byte[] content) throws IOException {
    Importer.Result result =
        createImporter().importJsonLines("in", new ByteArrayInputStream(content));
    assertThat(result.documentCount()).isEqualTo(2);
    assertThat(shards.listCommitted()).isEqualTo(EXPECTED);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      {"order_id": 5, "region": "S", "total": 1}    | in, line 60001: duplicate order_id 5, which is also on line 6
      {"order_id": 90000, "region": "W", "total": 1} | in, line 60001: no source holds orders with region = 'W'
      {"order_id": 90000, "region":                 | in, line 60001: the line ends inside the document
      [{"order_id": 90000}]                         | in, line 60001: the line is not a JSON object
      {"order_id": 1, "order_id": 2}                | in, line 60001: invalid JSON: Duplicate field
      """)
  void namesInvalidLineAfterManyBatchesAndImportsNothing(String line, String expectedMessage) {
    assertThatThrownBy(() -> importText(createOrders(LongStream.range(0, 60_000)) + line + "\n"))
        .hasMessageStartingWith(expectedMessage);
    assertThat(shards.listCommitted()).isEmpty();
    assertThat(shards.countStagedImports()).isZero();
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void rejectsIdThatAnotherSourceStores() throws IOException {
    importText(JSON_LINES);
    assertThatThrownBy(() -> importText(createOrders(LongStream.of(1, 300, 900))))
        .hasMessage("in, line 2: duplicate order_id 300, which is already stored");
    assertThat(importText(createOrders(LongStream.of(1, 299, 900))).snapshot()).isEqualTo(2);
  }

  @Test
  void discardsEverythingWhenOneShardFails() {
    AtomicInteger finishCount = new AtomicInteger();
    shards.beforeFinish =
        () -> {
          if (finishCount.incrementAndGet() == 2) {
            throw DocfedException.createSourceUnreachable(List.of("depot"), "stopped");
          }
        };
    assertThatThrownBy(() -> importText(JSON_LINES)).hasMessageContaining("depot");
    assertThat(shards.listCommitted()).isEmpty();
    assertThat(shards.countStagedImports()).isZero();
  }

  @Test
  void rejectsTruncatedGzip() throws IOException {
    byte[] whole = compress(createOrders(LongStream.range(0, 1000)));
    assertThatThrownBy(
            () ->
                createImporter()
                    .importJsonLines("in", new ByteArrayInputStream(whole, 0, whole.length - 4)))
        .hasMessageContaining("truncated");
    assertThat(shards.listCommitted()).isEmpty();
  }

  @Test
  void joinsCsvFilesOnIdentity() throws IOException {
    importCsv(ORDERS_CSV, ITEMS_CSV, null);
    assertThat(shards.listCommitted()).isEqualTo(EXPECTED);
  }

  @Test
  void readsCsvAsSpreadsheetsSaveIt() throws IOException {
    importCsv(
        BYTE_ORDER_MARK
            + "Orders of March;;;\r\n\r\nTotal;Order ID;REGION;Note;\r\n1.234,50;300;S;\"caf\u00e9, \"\"x\"\"\";\r\n;;;;\r\n\"3\"; 7 ;N;\"\";\r\n",
        "order_id\tnumber\tshipped\n300\t2\t1/3/2026\n300\t1\t01.02.2026 00:00",
        "d/M/uuuu");
    assertThat(shards.listCommitted()).isEqualTo(EXPECTED);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      2026-02-01 | 01/02/2026 | b.csv, line 3: shipped: cannot tell the day, month and year
      1234.50    | "1,234"    | a.csv, line 2: total: "1,234" may have a decimal mark or a thousands separator
      300,1,     | 301,1,     | a.csv has no row with order_id 301
      300,1,     | 300,2,     | b.csv, line 3: order_id 300 already has an item with number = 2
      7,N        | 300,N      | a.csv, line 3: duplicate order_id 300, which is also on line 2
      7,N,3,     | 7,N,3,a,b  | a.csv, line 3: column 5 has a value but no name
      7,N,3,     | 7,N,3,"a   | a.csv, line 3: a quote is not closed
      7,N,3,     | 7,N,3,'007 | a.csv, line 3: note: the leading apostrophe may be
      7,N        | 7,         | a.csv, line 3: region is required
      7,N        | 1.2E+11,N  | was rounded by a spreadsheet
      shipped    | shiped     | b.csv, line 1: items has no field "shiped"; did you mean "shipped"?
      """)
  void namesLineAndCauseInCsv(String original, String replacement, String expectedMessage) {
    assertThatThrownBy(
            () ->
                importCsv(
                    ORDERS_CSV.replace(original, replacement),
                    ITEMS_CSV.replace(original, replacement),
                    null))
        .hasMessageContaining(expectedMessage);
    assertThat(shards.listCommitted()).isEmpty();
  }

  @Test
  void readsQuotedEmptyCellAsNullIfEveryCellIsQuoted() throws IOException {
    importCsv(
        QUOTED_HEADER
            + "\"7\",\"N\",\"3\",\"\"\r\n\"300\",\"S\",\"1234.50\",\"caf\u00e9, \"\"x\"\"\"\r\n",
        ITEMS_CSV,
        null);
    assertThat(shards.listCommitted()).isEqualTo(EXPECTED);
  }

  @Test
  void refusesQuotedEmptyCellInExportWithoutDialect() {
    assertThatThrownBy(() -> importCsv(QUOTED_HEADER + "300,\"S\",3,\"\"\r\n", ITEMS_CSV, null))
        .hasMessageContainingAll("a.csv, line 2: note:", "--dialect");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      CSV     | '0101 | 0101
      CSV     | '=1   | =1
      CSV     | ''=1  | '=1
      CSV     | 'tis  | 'tis
      CSV     | ``    | ``
      RAW_CSV | '=1   | '=1
      RAW_CSV | ``    | ``
      PLAIN   | '=1   | '=1
      PLAIN   | ``    |
      AUTO    | 'tis  | 'tis
      """)
  void decodesTextByDialect(CsvDialect dialect, String cell, String expected) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("a.csv"), QUOTED_HEADER + "7,\"N\",3,\"" + cell + "\"\r\n");
    createImporter()
        .importCsv(
            List.of(file),
            new CsvOptions(CsvDates.UNAMBIGUOUS, dialect, CsvOptions.DecimalMark.AUTO));
    assertThat(shards.listCommitted().get("north"))
        .containsExactly(
            new Document(
                DocumentId.of(7), List.of(List.of(Row.of(null, "N", 300L, expected)), List.of())));
  }

  @Test
  void namesLineThatIsNotUtf8() throws IOException {
    Path file =
        Files.writeString(directory.resolve("a.csv"), ORDERS_CSV, StandardCharsets.ISO_8859_1);
    assertThatThrownBy(() -> createImporter().importCsv(List.of(file), CsvOptions.DEFAULT))
        .hasMessageContaining("line 2: note is not UTF-8 text");
  }

  /** The sorter's native handle must outlive every reader, or the process crashes. */
  @Test
  void failedCsvImportWaitsForItsOtherReaders() throws Exception {
    String rows =
        LongStream.range(0, 20_000).mapToObj(id -> id + ",%s\n").collect(Collectors.joining());
    List<Path> files =
        List.of(
            Files.writeString(
                directory.resolve("a.csv"), "order_id,region,total\n" + rows.replace("%s", "N,1")),
            Files.writeString(
                directory.resolve("b.csv"),
                "order_id,number,shipped\n" + rows.replace("%s", "1,2026-03-01")));
    // The reader on the importing thread fails while the other is blocked in its progress report.
    CompletableFuture<Thread> importingThread = new CompletableFuture<>();
    CompletableFuture<Boolean> otherBlocked = new CompletableFuture<>();
    CompletableFuture<Boolean> firstFailed = new CompletableFuture<>();
    CompletableFuture<Boolean> resumption = new CompletableFuture<>();
    Consumer<String> progress =
        _ -> {
          if (Thread.currentThread().equals(importingThread.join())) {
            otherBlocked.join();
            firstFailed.complete(true);
            throw new IllegalStateException("first failure");
          }
          otherBlocked.complete(true);
          resumption.join();
        };
    Importer importer =
        new Importer(
            FEDERATION,
            shards,
            shards,
            shards.log,
            directory,
            Deadline.createUnlimited(),
            progress);
    try (ForkJoinPool pool = new ForkJoinPool(2)) {
      Future<Importer.Result> result =
          pool.submit(
              () -> {
                importingThread.complete(Thread.currentThread());
                return importer.importCsv(files, CsvOptions.DEFAULT);
              });
      try {
        firstFailed.get(1, TimeUnit.MINUTES);
        assertThatThrownBy(() -> result.get(1, TimeUnit.SECONDS))
            .isInstanceOf(TimeoutException.class);
      } finally {
        otherBlocked.complete(false);
        resumption.complete(true);
      }
      assertThatThrownBy(result::get).hasRootCauseMessage("first failure");
    }
    assertThat(shards.listCommitted()).isEmpty();
  }

  private Importer createImporter() {
    return new Importer(
        FEDERATION, shards, shards, shards.log, directory, Deadline.createUnlimited(), _ -> {});
  }

  @CanIgnoreReturnValue
  private Importer.Result importText(String text) throws IOException {
    return createImporter().importJsonLines("in", new ByteArrayInputStream(text.getBytes(UTF_8)));
  }

  private void importCsv(String orders, String items, String dateFormat) throws IOException {
    createImporter()
        .importCsv(
            List.of(
                Files.writeString(directory.resolve("b.csv"), items),
                Files.writeString(directory.resolve("a.csv"), orders)),
            new CsvOptions(
                dateFormat == null ? CsvDates.UNAMBIGUOUS : CsvDates.fromPattern(dateFormat),
                CsvDialect.AUTO,
                CsvOptions.DecimalMark.AUTO));
  }

  private static String createOrders(LongStream ids) {
    return ids.mapToObj(id -> "{\"order_id\": " + id + ", \"region\": \"N\", \"total\": 1}\r\n")
        .collect(Collectors.joining());
  }

  private static byte[] compress(String text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(bytes)) {
      output.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }
}
