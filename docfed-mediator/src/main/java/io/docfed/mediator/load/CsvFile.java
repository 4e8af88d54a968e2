package io.docfed.mediator.load;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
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
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.charset.CodingErrorAction;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.csv.QuoteMode;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * The CSV file of one fragment. Its header row is the first line that names the identity, and
 * decides the delimiter and the fragment. Title lines above it, empty rows and empty unnamed
 * columns are skipped.
 */
final class CsvFile {
  private static final int MAX_PREAMBLE_CHARACTERS = 1 << 16;
  private static final List<String> DELIMITERS = List.of(",", ";", "\t", "|");
  private static final Pattern NEEDLESS_QUOTES = Pattern.compile("(?<!\")\"[\\w.-]++\"(?!\")");
  private static final Pattern NUMERIC_ID = Pattern.compile("[\\s\"]*+\\d[\\d.,'E+\\h\"]*+");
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
  private final int identityIndex;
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
    identityIndex = columnNames.indexOf(schema.identityName());
    this.fragment = fragment;
    this.values = values;
    checkColumns();
  }

  static CsvFile inspect(Path file, Schema schema, CsvOptions options, CsvNumbers numbers)
      throws IOException {
    List<String> lines = readFirstLines(file);
    for (int i = 0; i < lines.size(); i++) {
      for (String delimiter : DELIMITERS) {
        List<String> names =
            Splitter.on(delimiter).splitToStream(lines.get(i)).map(CsvFile::toColumnName).toList();
        if (names.size() > 1 && names.contains(schema.identityName())) {
          CSVFormat.Builder format =
              CSVFormat.RFC4180
                  .builder()
                  .setDelimiter(delimiter)
                  // COPY does not quote text for its spaces.
                  .setIgnoreSurroundingSpaces(!options.dialect().isExport())
                  .setNullString("")
                  .setQuoteMode(QuoteMode.ALL_NON_NULL);
          if (options.dialect() == CsvDialect.UNQUOTED) {
            format.setQuote(null);
          }
          Location headerLocation = new Location(file.toString(), i + 1);
          Fragment fragment = CsvFragments.findFragment(file, headerLocation, schema, names);
          CsvValues values =
              new CsvValues(
                  delimiter,
                  numbers,
                  options.dates(),
                  options.timeZone(),
                  options.dialect(),
                  mayBeExport(schema, fragment, names, lines.subList(i, lines.size())));
          CsvFile csv =
              new CsvFile(file, schema, format.get(), headerLocation, names, fragment, values);
          csv.checkTitleLines(lines.subList(0, i));
          return csv;
        }
      }
    }
    throw new Location(file.toString(), 1)
        .createError(
            "found no header row with the column "
                + schema.identityName()
                + ", separated by commas, semicolons, tabs or bars");
  }

  private static List<String> readFirstLines(Path file) throws IOException {
    if (!Files.readAttributes(file, BasicFileAttributes.class).isRegularFile()) {
      throw new DocfedException(
          ErrorCode.INVALID_REQUEST,
          file + " is not a regular file; CSV is read twice, so save a pipe's output first");
    }
    char[] preamble = new char[MAX_PREAMBLE_CHARACTERS];
    try (InputStream raw = Files.newInputStream(file)) {
      try (Reader reader = openReader(raw)) {
        return new String(preamble, 0, IOUtils.read(reader, preamble)).lines().toList();
      } catch (IOException e) {
        throw createReadError(new Location(file.toString(), 1), e);
      }
    }
  }

  private static String toColumnName(String cell) {
    return cell.replace('"', ' ')
        .replace('\uFEFF', ' ')
        .strip()
        .toLowerCase(Locale.ROOT)
        .replace(' ', '_')
        .replace('-', '_');
  }

  private void checkTitleLines(List<String> lines) {
    for (int i = 0; i < lines.size(); i++) {
      if (isDataRow(splitLine(lines.get(i)))) {
        throw new Location(file.toString(), i + 1)
            .createError(
                "this line looks like a data row, but the header row is on line %d; move the header row to the top"
                    .formatted(headerLocation.line()));
      }
    }
  }

  /** Splits one line by itself, and ignores quotes if they are not balanced. */
  private List<@Nullable String> splitLine(String line) {
    try (CSVParser parser = CSVParser.parse(line, format)) {
      Iterator<CSVRecord> records = parser.iterator();
      return Arrays.asList(records.hasNext() ? records.next().values() : new String[0]);
    } catch (IOException | UncheckedIOException _) {
      return Arrays.asList(line.split(Pattern.quote(format.getDelimiterString()), -1));
    }
  }

  /** Returns whether the cells have the shape of a row, even if some value is invalid. */
  private boolean isDataRow(List<@Nullable String> cells) {
    if (!hasColumnCount(cells)) {
      return false;
    }
    String id = cells.get(identityIndex);
    if (id == null || id.isBlank()) {
      return false;
    }
    List<Field> requiredFields =
        fragment.getDeclaredFields().stream().filter(field -> !field.nullable()).toList();
    // A spreadsheet pads a title with delimiters.
    boolean hasOtherValue = cells.stream().filter(CsvFile::hasValue).count() > 1;
    return schema.identityType().isText()
        ? hasOtherValue
            && requiredFields.stream()
                .allMatch(field -> hasValue(cells.get(columnNames.indexOf(field.name()))))
        : NUMERIC_ID.matcher(id).matches() && (hasOtherValue || requiredFields.isEmpty());
  }

  /** A row may omit only the header row's trailing unnamed columns. */
  private boolean hasColumnCount(List<@Nullable String> cells) {
    return cells.size() <= columnNames.size()
        && columnNames.subList(cells.size(), columnNames.size()).stream().allMatch(String::isEmpty);
  }

  private static boolean hasValue(@Nullable String cell) {
    return cell != null && !cell.isBlank();
  }

  /**
   * Only a quoted cell or an export keeps white space, so such a row is not an empty line of a
   * spreadsheet.
   */
  private boolean hasBlankTextId(List<@Nullable String> cells) {
    return schema.identityType().isText()
        && identityIndex < cells.size()
        && !Strings.isNullOrEmpty(cells.get(identityIndex));
  }

  /** Concatenated files repeat the header row, possibly with a byte order mark. */
  private void checkNotHeaderRow(List<@Nullable String> cells) {
    if (hasColumnCount(cells)
        && IntStream.range(0, cells.size())
            .allMatch(
                i -> toColumnName(Strings.nullToEmpty(cells.get(i))).equals(columnNames.get(i)))) {
      throw new DocfedException(ErrorCode.INVALID_REQUEST, "the header row is repeated");
    }
  }

  /** In a file without quoting, two stray quotes would make one value of all rows between them. */
  private void checkMultilineRow(List<@Nullable String> cells) {
    if (values.dialect().isExport()
        || !values.mayBeUnquoted()
        || cells.stream()
            .noneMatch(cell -> cell != null && (cell.contains("\n") || cell.contains("\r")))) {
      return;
    }
    String text = Joiner.on(format.getDelimiterString()).useForNull("").join(cells);
    if (text.lines().map(this::splitLine).filter(this::isDataRow).limit(2).count() == 2) {
      throw new DocfedException(
          ErrorCode.INVALID_REQUEST,
          "a quoted value spans lines that look like rows; run docfed import with --dialect unquoted if quotes are ordinary characters in this file, or with --dialect raw-csv if it is one value");
    }
  }

  /**
   * docfed sql quotes every column name, and no number. COPY quotes only where it must, so also an
   * empty string. The lines start with the header row.
   */
  private static boolean mayBeExport(
      Schema schema, Fragment fragment, List<String> names, List<String> lines) {
    boolean hasNumberColumn =
        !schema.identityType().isText()
            || fragment.fields().stream()
                .anyMatch(field -> field.type().isNumeric() && names.contains(field.name()));
    String rows = String.join("\n", lines.subList(1, lines.size())).strip();
    return QUOTED_ROW.matcher(lines.getFirst()).matches()
        ? !(hasNumberColumn && QUOTED_ROW.matcher(rows).lookingAt())
        : !NEEDLESS_QUOTES.matcher(rows).find();
  }

  Fragment getFragment() {
    return fragment;
  }

  /** Passes each row to {@code sink}, with its value in the encoding of {@link Row#write}. */
  void readRows(Consumer<ImportEntries.Entry> sink) {
    Location location = headerLocation;
    try (InputStream raw = Files.newInputStream(file);
        BufferedReader reader = openReader(raw)) {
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
        if (cells.stream().anyMatch(CsvFile::hasValue) || hasBlankTextId(cells)) {
          checkNotHeaderRow(cells);
          checkMultilineRow(cells);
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
      throw createReadError(location, Objects.requireNonNull(e.getCause()));
    } catch (IOException e) {
      throw createReadError(location, e);
    }
  }

  private static DocfedException createReadError(Location location, IOException cause) {
    return location.createError(
        "the input is truncated or unreadable after this line: " + cause.getMessage());
  }

  private ImportEntries.Entry parseRow(List<@Nullable String> cells, long line) {
    DocumentId id = null;
    @Nullable Object[] row = new Object[fragment.rowWidth()];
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
                        ? values.parseText(name, cell)
                        : values.normalizeNumber(name, DataType.BIGINT, cell));
      } else if (hasValue(cell)) {
        throw new DocfedException(
            ErrorCode.INVALID_REQUEST,
            "column "
                + (i + 1)
                + " has a value but no name; quote any value that contains the delimiter");
      }
    }
    if (!hasColumnCount(cells)) {
      throw new DocfedException(
          ErrorCode.INVALID_REQUEST,
          "the row has %d cells, but the header row has %d; %s"
              .formatted(
                  cells.size(),
                  columnNames.size(),
                  cells.size() > columnNames.size()
                      ? "quote any value that contains the delimiter"
                      : "check that the file is whole, and write a delimiter for each empty cell"));
    }
    if (id == null) {
      throw new DocfedException(
          ErrorCode.INVALID_REQUEST, schema.identityName() + " is required, but is empty");
    }
    DocumentValidator.checkRequiredFields(fragment, new Row(row));
    ByteWriter encoded = new ByteWriter();
    new Row(row).write(encoded);
    return new ImportEntries.Entry(id, fragment.index(), line, encoded.toByteArray());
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

  private static BufferedReader openReader(InputStream raw) throws IOException {
    return new BufferedReader(
        new InputStreamReader(
            TextStreams.openUtf8(raw),
            StandardCharsets.UTF_8
                .newDecoder()
                .onMalformedInput(CodingErrorAction.REPLACE)
                .replaceWith(MALFORMED)));
  }
}
