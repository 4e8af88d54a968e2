package io.docfed.mediator.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import io.docfed.mediator.load.CsvOptions.DecimalMark;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.schema.Field;
import io.docfed.model.value.Document;
import io.docfed.model.value.ValueParser;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A file gives the values that it means, or a refusal with the cause and the line. */
class InputFileTest {
  private static final Federation FEDERATION =
      FederationLoader.parse(
          """
          document: orders
          identity: {id: BIGINT}
          fields:
            note: VARCHAR?
            placed: DATE?
            paid: TIMESTAMP?
            quantity: INTEGER?
            total: DECIMAL(12,2)?
            weight: DECIMAL(12,3)?
          collections:
            items: {number: INTEGER, amount: INTEGER}
            returned_items: {number: INTEGER, amount: INTEGER}
          sources:
            office: {view: "SELECT id, note, placed, paid, quantity, total, weight, items, returned_items FROM orders"}
          """);

  private static final CsvOptions AMSTERDAM_OPTIONS =
      new CsvOptions(
          CsvDates.fromPattern("d-M-yyyy H:mm"),
          CsvDialect.AUTO,
          DecimalMark.AUTO,
          ZoneId.of("Europe/Amsterdam"));

  private final StagingShards shards = new StagingShards(FEDERATION);
  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          dd/MM/yyyy HH:mm       | 01/03/2026 14:30        | paid   | 2026-03-01T14:30:00Z
          M/d/yyyy h:mm:ss a     | 3/1/2026 2:30:05 pm     | paid   | 2026-03-01T14:30:05Z
          dd/MM/yyyy HH:mmXXX    | 01/03/2026 00:30+02:00  | paid   | 2026-02-28T22:30:00Z
          dd/MM/yyyy HH:mm VV    | 01/07/2026 12:00 Europe/Paris | paid | 2026-07-01T10:00:00Z
          M/d/yyyy H:mm z        | 7/1/2026 12:00 UTC      | paid   | 2026-07-01T12:00:00Z
          M/d/yyyy H:mm z        | 7/1/2026 12:00 GMT+02:00 | paid  | 2026-07-01T10:00:00Z
          M/d/yyyy H:mm XXX z    | 11/1/2026 1:30 -05:00 EST | paid | 2026-11-01T06:30:00Z
          M/d/yyyy H:mm XXX z    | 7/1/2026 12:00 +05:30 IST | paid | 2026-07-01T06:30:00Z
          M/d/yyyy H:mm XXX VV   | 10/25/2026 2:30 +01:00 Europe/Paris | paid | 2026-10-25T01:30:00Z
          dd/MM/yyyy[ HH:mm]     | 01/03/2026              | paid   | 2026-03-01T00:00:00Z
          dd/MM/yyyy             | 01/03/2026 14:30        | paid   | 2026-03-01T14:30:00Z
          dd/MM/yyyy HH:mm       | 01/03/2026 00:00        | placed | 2026-03-01
          d-M-yyyy H:mm          | 1-3-2026                | placed | 2026-03-01
          M/d/yyyy, h:mm a       | 3/1/2026                | paid   | 2026-03-01T00:00:00Z
          yyyy/dd/MM             | 2026/02/03              | placed | 2026-03-02
          M/d/yyyy               | 2026-03-02              | placed | 2026-03-02
          d-M-y                  | 2026-03-02              | placed | 2026-03-02
          M/d/yyyy               | 2 Mar 2026              | placed | 2026-03-02
          dd/MM/yy               | 01/03/99                | placed | 1999-03-01
          dd/MM/yy               | 01/03/26                | placed | 2026-03-01
          dd/MM/yyyy             | 01/01/0001              | placed | 0001-01-01
          yyyyDDD                | 2026060                 | placed | 2026-03-01
          """)
  void readsEveryFieldOfTheDateFormat(String pattern, String cell, String field, String expected)
      throws IOException {
    importCsv("id," + field + "\n1," + cell + "\n", createDateOptions(pattern));
    assertFirstValue(field, expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          dd/MM/yyyy HH:mm | 01/03/2026 14:30    | line 2: placed: "2026-03-01T14:30" has a time of day
          dd/MM/yyyy HH    | 01/03/2026 00:30    | line 2: placed: "01/03/2026 00:30" does not match
          M/d/yyyy h:mm a  | 3/1/2026 2:30       | line 2: placed: "3/1/2026 2:30" does not match
          MM.dd.yyyy       | 3.2.2026            | line 2: placed: "3.2.2026" does not match
          M/d/yyyy         | 3.2.2026            | line 2: placed: "3.2.2026" does not match
          yyyy/dd/MM       | 2026/2/3            | line 2: placed: "2026/2/3" does not match
          d/M/y            | 05/03/26            | line 2: placed: the year of "05/03/26" has fewer
          DD/mm/yyyy       | 05/03/2026          | its time of day is incomplete
          DD/MM/yyyy       | 05/01/2026          | it needs a day, a month and a year
          dd/MM/YYYY       | 05/03/2026          | it needs a day, a month and a year
          dd/MM/yyyy hh:mm | 05/03/2026 12:00    | its time of day is incomplete
          dd/MM/yyyy HH:MM | 05/03/2026 00:03    | it has one field twice
          """)
  void refusesDateThatTheFormatWouldMisread(String pattern, String cell, String expectedMessage) {
    assertRefused(
        () -> importCsv("id,placed\n1," + cell + "\n", createDateOptions(pattern)),
        expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          M/d/yyyy H:mm z     | 7/1/2026 12:00 BST                 | does not give the offset
          M/d/yyyy H:mm z     | 7/1/2026 12:00 IST                 | does not give the offset
          M/d/yyyy H:mm z     | 11/1/2026 1:30 EST                 | does not give the offset
          M/d/yyyy H:mm zzzz  | 7/1/2026 12:00 British Summer Time | does not give the offset
          M/d/yyyy H:mm VV    | 7/1/2026 12:00 CET                 | does not give the offset
          yyyy-MM-dd HH:mm z  | 2026-07-01 12:00 BST               | does not give the offset
          M/d/yyyy H:mm VV    | 3/29/2026 2:30 Europe/Paris        | does not exist in
          M/d/yyyy H:mm VV    | 10/25/2026 2:30 Europe/Paris       | occurs twice in
          """)
  void refusesLocalTimeWithoutExactlyOneOffset(
      String pattern, String cell, String expectedMessage) {
    assertRefused(
        () -> importCsv("id,paid\n1," + cell + "\n", createDateOptions(pattern)),
        "line 2: paid: \"" + cell + "\" " + expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.23457e+08", "1e+06", "1.23457E+08"})
  void refusesNumberThatAnExportMayHaveRounded(String cell) {
    assertRefused(
        () -> importCsv("id,quantity\n1," + cell + "\n", CsvOptions.DEFAULT), "was rounded");
  }

  @ParameterizedTest
  @CsvSource({"1e+05, 100000", "1.2345678e+07, 12345678"})
  void readsExponentOfANumberWithAllItsDigits(String cell, String expected) throws IOException {
    importCsv("id,quantity\n1," + cell + "\n", CsvOptions.DEFAULT);
    assertFirstValue("quantity", expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"9999-12-31T23:59:59-05:00", "0001-01-01T00:00:00+01:00"})
  void refusesTimestampOutsideTheYearsInUtc(String cell) {
    assertRefused(
        () -> importCsv("id,paid\n1," + cell + "\n", CsvOptions.DEFAULT), "the years 1 to 9999");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          quantity | 2.000    | 12       | COMMA | 2000
          quantity | 2.000    | 12       | POINT | 2
          total    | 1.250    | 12       | COMMA | 1250
          total    | 1,250    | 12       | POINT | 1250
          weight   | 1.250    | 1.234,50 | COMMA | 1250
          weight   | 0,5      | 1.250    | COMMA | 0.5
          """)
  void ambiguousNumberNeedsTheDecimalMark(
      String field, String first, String second, DecimalMark mark, String expected)
      throws IOException {
    String text = "id\t" + field + "\n1\t" + first + "\n2\t" + second + "\n";
    assertRefused(() -> importCsv(text, CsvOptions.DEFAULT), "--decimal-mark");

    importCsv(text, new CsvOptions(CsvDates.UNAMBIGUOUS, CsvDialect.AUTO, mark));
    assertFirstValue(field, expected);
  }

  @Test
  void readsThreeDecimalDigitsIfNothingSuggestsADecimalComma() throws IOException {
    importCsv("id,weight\n1,1.250\n2,\"1,234.5\"\n", CsvOptions.DEFAULT);
    assertFirstValue("weight", "1.25");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          id,total,note/1,80.00,gift/2,12       | line 3: the row has 2 cells, but the header row has 3
          id,note,total/1,Bo,/2,Lane, 7,/       | line 3: the row has 4 cells, but the header row has 3
          Report/1,Ada/2,Bo/id,note/            | line 2: this line looks like a data row
          1,3.5.2026/id,placed/2,2026-03-01/    | line 1: this line looks like a data row
          id,note/1,Ada/ID,Note/2,Bo/           | line 3: the header row is repeated
          """)
  void refusesRowsThatDoNotFitTheHeaderRow(String lines, String expectedMessage) {
    assertRefused(() -> importCsv(lines.replace('/', '\n'), CsvOptions.DEFAULT), expectedMessage);
  }

  @Test
  void skipsTitleLinesThatArePaddedWithDelimiters() throws IOException {
    importCsv("Orders,\nExported,2026-03-01\n\"open quote\nid,note,\n1,Ada\n", CsvOptions.DEFAULT);
    assertFirstValue("note", "Ada");
  }

  @ParameterizedTest
  @CsvSource({"UNQUOTED, 3", "RAW_CSV, 1"})
  void quotesAroundWholeRowsNeedADialect(CsvDialect dialect, int expectedCount) throws IOException {
    String text = "id\tnote\ttotal\n1\t\"rush\t5\n2\tnone\t6\n3\tpipe 12\"\t7\n";
    assertRefused(() -> importCsv(text, CsvOptions.DEFAULT), "line 2: a quoted value spans lines");

    importCsv(text, new CsvOptions(CsvDates.UNAMBIGUOUS, dialect, DecimalMark.AUTO));
    assertThat(listDocuments()).hasSize(expectedCount);
  }

  @Test
  void readsMultilineValueInATabDelimitedFile() throws IOException {
    importCsv("id\tnote\n1\t\"first\nsecond\tpart\"\n", CsvOptions.DEFAULT);
    assertFirstValue("note", "first\nsecond\tpart");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\t\\N", ",\\N", "\tC:\\\\invoices", "|first\\nsecond"})
  void escapeOfCopyTextFormatNeedsADialect(String delimitedCell) throws IOException {
    String text = "id" + delimitedCell.charAt(0) + "note\n1" + delimitedCell + "\n";
    assertRefused(() -> importCsv(text, CsvOptions.DEFAULT), "line 2: note: the backslash may be");

    importCsv(text, new CsvOptions(CsvDates.UNAMBIGUOUS, CsvDialect.PLAIN, DecimalMark.AUTO));
    assertFirstValue("note", delimitedCell.substring(1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"\tC:\\temp\\invoices", ",C:\\temp", "\tC:\\New", "\tend\\"})
  void keepsBackslashesThatCopyWouldNotWrite(String delimitedCell) throws IOException {
    importCsv(
        "id" + delimitedCell.charAt(0) + "note\n1" + delimitedCell + "\n", CsvOptions.DEFAULT);
    assertFirstValue("note", delimitedCell.substring(1));
  }

  @Test
  void refusesACellWithManyEscapes() {
    String text = "id\tnote\n1\t" + "a\\n".repeat(200_000) + "\n";
    assertRefused(() -> importCsv(text, CsvOptions.DEFAULT), "the backslash may be");
  }

  @Test
  void emptyStringOfCopyNeedsADialect() throws IOException {
    String text = "id,note\n1,\"\"\n2,\n3,\"a \"\"b\"\", c\"\n";
    assertRefused(() -> importCsv(text, CsvOptions.DEFAULT), "line 2: note: \"\" may be");

    importCsv(text, new CsvOptions(CsvDates.UNAMBIGUOUS, CsvDialect.RAW_CSV, DecimalMark.AUTO));
    assertFirstValue("note", "");
  }

  @ParameterizedTest
  @CsvSource({
    "RAW_CSV, ' Ada ', ' Ada '",
    "RAW_CSV, ' ', ' '",
    "CSV, ' Ada ', ' Ada '",
    "AUTO, ' Ada ', Ada"
  })
  void keepsSpacesAroundUnquotedTextOfAnExport(CsvDialect dialect, String cell, String expected)
      throws IOException {
    importCsv(
        "id,note\n1," + cell + "\n",
        new CsvOptions(CsvDates.UNAMBIGUOUS, dialect, DecimalMark.AUTO));
    assertFirstValue("note", expected);
  }

  @Test
  void textIdentityMayBeBlankButNotAHeaderRow() throws IOException {
    Federation federation =
        FederationLoader.parse(
            """
            document: notes
            identity: {id: VARCHAR}
            fields: {note: "VARCHAR?"}
            sources: {office: {view: "SELECT id, note FROM notes"}}
            """);
    StagingShards textShards = new StagingShards(federation);
    Importer importer =
        new Importer(
            federation,
            textShards,
            textShards,
            textShards.log,
            directory,
            Deadline.createUnlimited(),
            _ -> {});
    List<Path> files = List.of(directory.resolve("notes.csv"));
    Files.writeString(files.getFirst(), "id,note\na,b\n\uFEFFid,note\nc,d\n");
    assertRefused(
        () -> importer.importCsv(files, CsvOptions.DEFAULT), "line 3: the header row is repeated");

    Files.writeString(files.getFirst(), "id,note\nid,b\n\" \",\n , \n");
    assertThat(importer.importCsv(files, CsvOptions.DEFAULT).documentCount()).isEqualTo(2);
  }

  @Test
  void refusesCsvThatIsNotARegularFile() throws IOException {
    Path link = Files.createSymbolicLink(directory.resolve("stdin.csv"), Path.of("/dev/null"));
    assertRefused(
        () -> createImporter().importCsv(List.of(link), CsvOptions.DEFAULT), "not a regular file");
  }

  @ParameterizedTest
  @CsvSource({
    "items.csv, 1",
    "items-march.csv, 1",
    "returned_items.csv, 2",
    "Returned Items 2026.csv, 2",
    "items_returned.csv, 2"
  })
  void choosesAmongEqualCollectionsByFileName(String fileName, int expectedIndex)
      throws IOException {
    assertRefused(() -> importItems("export2.csv"), "name the file after its collection");

    importItems(fileName);
    assertThat(listDocuments().getFirst().rowsByFragment().get(expectedIndex)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"orders.csv.gz", "orders.jsonl.gz"})
  void readsEveryGzipMemberOrFails(String fileName) throws IOException {
    boolean isCsv = fileName.contains("csv");
    byte[] first = compress(isCsv ? "id,note\n1,a\n" : "{\"id\": 1}\n");
    byte[] second = compress(isCsv ? "2,b\n" : "{\"id\": 2}\n");
    byte[] damaged = Bytes.concat(first, second);
    damaged[first.length] ^= 1;
    for (byte[] content : List.of(damaged, Bytes.concat(first, new byte[] {second[0]}))) {
      assertRefused(() -> importFile(fileName, content), "truncated or unreadable");
    }

    importFile(fileName, Bytes.concat(first, second));
    assertThat(listDocuments()).hasSize(2);
  }

  private void importFile(String fileName, byte[] content) throws IOException {
    Path file = Files.write(directory.resolve(fileName), content);
    if (fileName.contains("csv")) {
      createImporter().importCsv(List.of(file), CsvOptions.DEFAULT);
    } else {
      createImporter().importJsonLines(fileName, Files.newInputStream(file));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          € 1.234,50   | has a currency symbol
          1.234,50 EUR | is not a
          12.5%        | or a percent sign
          1234.50      | has a decimal point, but --decimal-mark is comma
          """)
  void refusalOfANumberNamesItsCause(String cell, String expectedMessage) {
    CsvOptions options = new CsvOptions(CsvDates.UNAMBIGUOUS, CsvDialect.AUTO, DecimalMark.COMMA);
    assertRefused(() -> importCsv("id;total\n1;" + cell + "\n", options), expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({
    "1-7-2026 14:30, 2026-07-01T12:30:00Z",
    "1-1-2026, 2025-12-31T23:00:00Z",
    "2026-01-01 00:00:00.25, 2025-12-31T23:00:00.25Z",
    "2026-07-01T14:30Z, 2026-07-01T14:30:00Z"
  })
  void timeZoneAppliesToTimestampsWithoutAnOffset(String cell, String expected) throws IOException {
    importCsv("id,placed,paid\n1,1-1-2026," + cell + "\n", AMSTERDAM_OPTIONS);
    assertFirstValue("paid", expected);
    assertFirstValue("placed", "2026-01-01");
  }

  @ParameterizedTest
  @CsvSource({"29-3-2026 2:30, does not exist in", "25-10-2026 2:30, occurs twice in"})
  void refusesLocalTimeThatTheTimeZoneSkipsOrRepeats(String cell, String expectedMessage) {
    assertRefused(() -> importCsv("id,paid\n1," + cell + "\n", AMSTERDAM_OPTIONS), expectedMessage);
  }

  private void importItems(String fileName) throws IOException {
    createImporter()
        .importCsv(
            List.of(
                Files.writeString(directory.resolve("orders.csv"), "id,note\n1,a\n"),
                Files.writeString(directory.resolve(fileName), "id,number,amount\n1,1,50\n")),
            CsvOptions.DEFAULT);
  }

  private void importCsv(String text, CsvOptions options) throws IOException {
    createImporter()
        .importCsv(List.of(Files.writeString(directory.resolve("orders.csv"), text)), options);
  }

  private Importer createImporter() {
    return new Importer(
        FEDERATION, shards, shards, shards.log, directory, Deadline.createUnlimited(), _ -> {});
  }

  private static CsvOptions createDateOptions(String pattern) {
    return new CsvOptions(CsvDates.fromPattern(pattern), CsvDialect.AUTO, DecimalMark.AUTO);
  }

  private List<Document> listDocuments() {
    return shards.listCommitted().get("office");
  }

  private void assertFirstValue(String fieldName, String expected) {
    Field field = FEDERATION.getSchema().getHeader().getField(fieldName);
    assertThat(listDocuments().getFirst().rowsByFragment().getFirst().getFirst().get(field.index()))
        .isEqualTo(ValueParser.parse(fieldName, field.type(), expected));
  }

  private void assertRefused(ThrowingCallable importAction, String expectedMessage) {
    assertThatThrownBy(importAction).hasMessageContaining(expectedMessage);
    assertThat(shards.listCommitted()).isEmpty();
  }

  private static byte[] compress(String text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(bytes)) {
      output.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }
}
