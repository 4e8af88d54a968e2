package io.docfed.mediator.load;

import com.google.common.collect.Lists;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.Suggestions;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.json.DocumentValidator;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import io.docfed.model.value.ValueParser;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.charset.CodingErrorAction;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.csv.QuoteMode;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * The CSV file of one fragment. Its header row is the first line that names the identity, and
 * decides the delimiter and the fragment. Lines above it, empty rows and empty unnamed columns are
 * skipped.
 */
final class CsvFile {
  private static final int MAX_PREAMBLE_CHARACTERS = 1 << 16;
  private static final List<String> DELIMITERS = List.of(",", ";", "\t", "|");
  private static final Pattern QUOTED_ROW =
      Pattern.compile("(?:\"[^\"]*+\"(?:,(?=\"))?+)++(?:\\n|\\z)");

  /**
   * Replaces bytes that are not UTF-8, so that the error can name their line. No value may contain
   * it.
   */
  private static final String MALFORMED = "\0";

  private final Path file;
  private final Schema schema;
  private final CSVFormat format;
  private final Location headerLocation;
  private final List<String> columnNames;
  private final Fragment fragment;
  private final CsvValues values;

  private CsvFile(
      Path file,
      Schema schema,
      CSVFormat format,
      Location headerLocation,
      List<String> columnNames,
      Fragment fragment,
      CsvValues values) {
    this.file = file;
    this.schema = schema;
    this.format = format;
    this.headerLocation = headerLocation;
    this.columnNames = columnNames;
    this.fragment = fragment;
    this.values = values;
    checkColumns();
  }

  static CsvFile inspect(
      Path file, Schema schema, @Nullable DateTimeFormatter dateFormat, CsvDialect dialect)
      throws IOException {
    char[] preamble = new char[MAX_PREAMBLE_CHARACTERS];
    List<String> lines;
    try (Reader reader = openReader(file)) {
      lines = new String(preamble, 0, IOUtils.read(reader, preamble)).lines().toList();
    }
    for (int i = 0; i < lines.size(); i++) {
      for (String delimiter : DELIMITERS) {
        List<String> names =
            Pattern.compile(Pattern.quote(delimiter))
                .splitAsStream(lines.get(i))
                .map(
                    name ->
                        name.replace('"', ' ')
                            .strip()
                            .toLowerCase(Locale.ROOT)
                            .replaceAll("[ -]", "_"))
                .toList();
        if (names.size() > 1 && names.contains(schema.identityName())) {
          CSVFormat format =
              CSVFormat.RFC4180
                  .builder()
                  .setDelimiter(delimiter)
                  .setIgnoreSurroundingSpaces(true)
                  .setNullString("")
                  .setQuoteMode(QuoteMode.ALL_NON_NULL)
                  .get();
          Fragment fragment = findFragment(file, schema, names);
          CsvValues values =
              new CsvValues(
                  delimiter.equals(";"),
                  dateFormat,
                  dialect,
                  mayBeExport(schema, fragment, names, lines.subList(i, lines.size())));
          return new CsvFile(
              file, schema, format, new Location(file.toString(), i + 1), names, fragment, values);
        }
      }
    }
    throw new Location(file.toString(), 1)
        .createError(
            "found no header row with the column "
                + schema.identityName()
                + ", separated by commas, semicolons, tabs or bars");
  }

  private static Fragment findFragment(Path file, Schema schema, List<String> columnNames) {
    return Collections.max(
        schema.fragments(),
        Comparator.<Fragment>comparingLong(
                candidate ->
                    columnNames.stream().filter(name -> candidate.findField(name) != null).count())
            .thenComparing(
                candidate ->
                    file.getFileName()
                        .toString()
                        .toLowerCase(Locale.ROOT)
                        .contains(candidate.name())));
  }

  /** docfed sql quotes every column name, and no number. The lines start with the header row. */
  private static boolean mayBeExport(
      Schema schema, Fragment fragment, List<String> names, List<String> lines) {
    boolean hasNumberColumn =
        !schema.identityType().isText()
            || fragment.fields().stream()
                .anyMatch(field -> field.type().isNumeric() && names.contains(field.name()));
    String rows = String.join("\n", lines.subList(1, lines.size())).strip();
    return QUOTED_ROW.matcher(lines.getFirst()).matches()
        && !(hasNumberColumn && QUOTED_ROW.matcher(rows).lookingAt());
  }

  Fragment getFragment() {
    return fragment;
  }

  /** Passes each row to {@code sink}, with its value in the encoding of {@link Row#write}. */
  void readRows(Consumer<IdSorter.Entry> sink) {
    Location location = headerLocation;
    try (BufferedReader reader = openReader(file)) {
      for (long i = 0; i < headerLocation.line(); i++) {
        reader.readLine();
      }
      CSVParser parser = format.parse(reader);
      for (Iterator<CSVRecord> records = parser.iterator(); ; ) {
        location =
            new Location(
                file.toString(), headerLocation.line() + parser.getCurrentLineNumber() + 1);
        if (!records.hasNext()) {
          return;
        }
        List<@Nullable String> cells = Arrays.asList(records.next().values());
        if (cells.stream().anyMatch(cell -> cell != null && !cell.isBlank())) {
          sink.accept(parseRow(cells, location.line()));
        }
      }
    } catch (DocfedException e) {
      throw location.createError(e.getMessage());
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof CSVException) {
        throw location.createError(
            "a quote is not closed, or a quote inside a quoted value is not doubled");
      }
      throw e;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private IdSorter.Entry parseRow(List<@Nullable String> cells, long line) {
    DocumentId id = null;
    @Nullable Object[] row = new Object[fragment.fields().size()];
    for (int i = 0; i < cells.size(); i++) {
      String name = i < columnNames.size() ? columnNames.get(i) : "";
      String cell = cells.get(i);
      Field field = fragment.findField(name);
      if (cell != null && cell.contains(MALFORMED)) {
        throw new DocfedException(
            ErrorCode.INVALID_REQUEST, name + " is not UTF-8 text; save the file as CSV UTF-8");
      } else if (field != null) {
        row[field.index()] =
            field.equals(Schema.VERSION_FIELD) ? null : values.parseCell(field, cell);
      } else if (name.equals(schema.identityName())) {
        id =
            cell == null
                ? null
                : ValueParser.parseId(
                    schema,
                    schema.identityType().isText()
                        ? values.dialect().unescapeText(name, cell)
                        : values.normalizeNumber(name, DataType.BIGINT, cell));
      } else if (cell != null && !cell.isBlank()) {
        throw new DocfedException(
            ErrorCode.INVALID_REQUEST,
            "column "
                + (i + 1)
                + " has a value but no name; quote any value that contains the delimiter");
      }
    }
    if (id == null) {
      throw new DocfedException(
          ErrorCode.INVALID_REQUEST, schema.identityName() + " is required, but is empty");
    }
    DocumentValidator.checkRequiredFields(fragment, new Row(row));
    ByteWriter encoded = new ByteWriter();
    new Row(row).write(encoded);
    return new IdSorter.Entry(id, fragment.index(), line, encoded.toByteArray());
  }

  private void checkColumns() {
    for (String name : columnNames) {
      if (!name.isEmpty()
          && !name.equals(schema.identityName())
          && fragment.findField(name) == null) {
        throw headerLocation.createError(
            fragment
                + " has no field \""
                + name
                + "\""
                + Suggestions.suggestName(
                    name, Lists.transform(fragment.getDeclaredFields(), Field::name)));
      }
      if (!name.isEmpty() && Collections.frequency(columnNames, name) > 1) {
        throw headerLocation.createError("two columns are named " + name);
      }
    }
    for (Field field : fragment.getDeclaredFields()) {
      if (!field.nullable() && !columnNames.contains(field.name())) {
        throw headerLocation.createError(fragment + " needs the column " + field);
      }
    }
  }

  private static BufferedReader openReader(Path file) throws IOException {
    return new BufferedReader(
        new InputStreamReader(
            TextStreams.openUtf8(Files.newInputStream(file)),
            StandardCharsets.UTF_8
                .newDecoder()
                .onMalformedInput(CodingErrorAction.REPLACE)
                .replaceWith(MALFORMED)));
  }
}
