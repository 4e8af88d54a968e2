package io.docfed.mediator.load;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.io.ByteReader;
import io.docfed.model.json.DocumentValidator;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.model.value.Values;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Joins one CSV file for each fragment into documents, by sorting all rows on the identity. */
final class CsvInput implements DocumentInput {
  private static final int BATCH_BYTES = 1 << 18;
  private static final int PROGRESS_INTERVAL = 10_000;

  private final Schema schema;
  private final DocumentValidator validator;
  private final ImportEntries sorter;
  private final Map<Integer, String> fileNames = new HashMap<>();
  private PeekingIterator<ImportEntries.Entry> entries =
      Iterators.peekingIterator(Collections.<ImportEntries.Entry>emptyIterator());

  CsvInput(Federation federation, Path temporaryDirectory) {
    schema = federation.getSchema();
    validator = new DocumentValidator(federation);
    sorter = new ImportEntries(temporaryDirectory);
  }

  void readFiles(List<Path> files, CsvOptions options, Consumer<String> progress)
      throws IOException {
    CsvNumbers numbers = new CsvNumbers(options.decimalMark());
    List<CsvFile> csvFiles = new ArrayList<>();
    for (Path file : files) {
      CsvFile csv = CsvFile.inspect(file, schema, options, numbers);
      String other = fileNames.put(csv.getFragment().index(), file.toString());
      if (other != null) {
        throw new DocfedException(
            ErrorCode.INVALID_REQUEST, other + " and " + file + " both hold " + csv.getFragment());
      }
      csvFiles.add(csv);
    }
    if (!fileNames.containsKey(Schema.HEADER_INDEX)) {
      throw new DocfedException(
          ErrorCode.INVALID_REQUEST,
          "no file has the columns of "
              + schema.name()
              + ": "
              + schema.getHeader().getDeclaredFields());
    }
    AtomicLong rowCount = new AtomicLong();
    AtomicReference<@Nullable RuntimeException> firstFailure = new AtomicReference<>();
    Consumer<ImportEntries.Entry> consumer =
        entry -> {
          if (firstFailure.get() != null) {
            throw new CancellationException("another file of the import has failed");
          }
          sorter.add(entry);
          if (rowCount.incrementAndGet() % PROGRESS_INTERVAL == 0) {
            progress.accept(String.format(Locale.ROOT, "%,d rows read", rowCount.get()));
          }
        };
    // A parallel stream rethrows a failure while its other tasks still run. They would then write
    // to the closed sorter, which would leak its new files.
    csvFiles.parallelStream()
        .forEach(
            csv -> {
              try {
                csv.readRows(consumer);
              } catch (RuntimeException e) {
                firstFailure.compareAndSet(null, e);
              }
            });
    RuntimeException failure = firstFailure.get();
    if (failure != null) {
      throw failure;
    }
    entries = sorter.sortEntries();
  }

  @Override
  public String getFileName() {
    return fileNames.getOrDefault(Schema.HEADER_INDEX, "");
  }

  @Override
  public @Nullable Batch readBatch() {
    List<List<ImportEntries.Entry>> documents = new ArrayList<>();
    int byteCount = 0;
    while (entries.hasNext() && byteCount < BATCH_BYTES) {
      List<ImportEntries.Entry> rows = new ArrayList<>();
      do {
        rows.add(entries.next());
        byteCount += rows.getLast().value().length;
        if (byteCount > JsonLinesInput.MAX_LINE_BYTES) {
          throw locate(rows.getLast())
              .createError(
                  ErrorCode.LIMIT_EXCEEDED,
                  "the document is larger than " + JsonLinesInput.MAX_LINE_BYTES + " bytes");
        }
      } while (entries.hasNext() && entries.peek().id().equals(rows.getFirst().id()));
      documents.add(rows);
    }
    int batchBytes = byteCount;
    return documents.isEmpty()
        ? null
        : new Batch() {
          @Override
          public int getByteCount() {
            return batchBytes;
          }

          @Override
          public void parseDocuments(ObjLongConsumer<Document> sink) {
            documents.forEach(rows -> sink.accept(assembleDocument(rows), rows.getFirst().line()));
          }
        };
  }

  @Override
  public void close() throws IOException {
    sorter.close();
  }

  private Document assembleDocument(List<ImportEntries.Entry> rows) {
    ImportEntries.Entry first = rows.getFirst();
    String identity = schema.identityName() + " " + first.id();
    if (first.fragmentIndex() != Schema.HEADER_INDEX) {
      throw locate(first).createError(getFileName() + " has no row with " + identity);
    }
    Row header = Row.read(new ByteReader(first.value()));
    List<TreeMap<Object, Row>> rowsByKey =
        Stream.generate(() -> new TreeMap<Object, Row>(Values::compare))
            .limit(schema.fragmentIndexCount())
            .toList();
    for (ImportEntries.Entry entry : rows) {
      Fragment fragment = schema.getFragment(entry.fragmentIndex());
      Row row = Row.read(new ByteReader(entry.value()));
      try {
        if (fragment.isHeader()) {
          validator.checkHeader(row);
        } else {
          validator.checkItem(fragment, header, row);
        }
      } catch (DocfedException e) {
        throw locate(entry).createError(e.getMessage());
      }
      if (rowsByKey.get(fragment.index()).put(fragment.isHeader() ? 0L : row.getKey(), row)
          != null) {
        throw locate(entry)
            .createError(
                fragment.isHeader()
                    ? "duplicate " + identity + ", which is also on line " + first.line()
                    : identity
                        + " already has an item with "
                        + FieldFilter.In.of(fragment.getKeyField(), row.getKey()));
      }
    }
    return new Document(
        first.id(), rowsByKey.stream().map(items -> List.copyOf(items.values())).toList());
  }

  private Location locate(ImportEntries.Entry entry) {
    return new Location(fileNames.getOrDefault(entry.fragmentIndex(), ""), entry.line());
  }
}
