package io.docfed.benchmark.check;

import static io.docfed.benchmark.check.ObjectReader.Type.BOOLEAN;
import static io.docfed.benchmark.check.ObjectReader.Type.INTEGER;
import static io.docfed.benchmark.check.ObjectReader.Type.TEXT;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.benchmark.check.ObjectReader.Slot;
import io.docfed.benchmark.customs.CodeLists;
import io.docfed.benchmark.customs.CustomsGenerator;
import io.docfed.benchmark.workload.DossierAttributes;
import io.docfed.benchmark.workload.Query;
import io.docfed.benchmark.workload.QueryClass;
import io.docfed.benchmark.workload.Search;
import java.io.InputStream;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The check of every response: shape, order, duplicates, the search's own filter and the
 * cross-source sums. It cannot see a missing row; {@link SampleVerifier} does. One for each thread.
 */
public final class AnswerChecker {
  /** What a checked answer says about itself. */
  public record Summary(
      int rowCount, long snapshot, boolean complete, long subqueryCount, long bytesFromSources) {}

  private final DossierReader dossier;
  private final ObjectReader body = new ObjectReader("the answer");
  private final ObjectReader stats = new ObjectReader("stats");
  private final ObjectReader group = new ObjectReader("a group");
  private final Slot subqueryCount = stats.addField("subquery_count", INTEGER);
  private final Slot bytesFromSources = stats.addField("bytes_from_sources", INTEGER);
  private final Slot groupPort = group.addField("port", TEXT);
  private final Slot groupCount = group.addField("dossier_count", INTEGER);
  private final Slot snapshot;
  private final Slot complete;
  private final Slot nextCursor;

  private final long[] rowIds = new long[Search.RESULT_LIMIT];
  private @Nullable Query search;
  private Search.@Nullable Commodity itemFilter;
  private int rowCount;
  private long previousSortKey;

  public AnswerChecker(CustomsGenerator data) {
    dossier = new DossierReader(data);
    body.addArrayField("rows", this::checkRow);
    snapshot = body.addField("snapshot", INTEGER);
    complete = body.addField("complete", BOOLEAN);
    body.addNestedField("unreachable_sources", JsonScanner::skipValue);
    nextCursor = body.addNullableField("next_cursor", TEXT);
    body.addNestedField("stats", stats::readObject);
  }

  /** Checks the first {@code length} bytes, and throws {@link WrongAnswerException} on a fault. */
  public Summary checkAnswer(Query answeredSearch, byte[] bytes, int length) {
    return checkAnswer(answeredSearch, answeredSearch.getItemFilter(), bytes, length);
  }

  /** Also evaluates {@code soughtItem} on each row, for {@link #getLastDossier}. */
  @CanIgnoreReturnValue
  Summary checkAnswer(
      Query answeredSearch, Search.@Nullable Commodity targetItem, byte[] bytes, int length) {
    itemFilter = targetItem;
    search = answeredSearch;
    rowCount = 0;
    JsonScanner scanner = new JsonScanner(bytes, length);
    body.readObject(scanner);
    scanner.checkEnd();
    boolean isComplete = complete.number == 1;
    if (!nextCursor.isNull) {
      throw new WrongAnswerException("an answer of %d rows has a next_cursor", rowCount);
    }
    if (isComplete && answeredSearch.getKind() == QueryClass.LOOKUP && rowCount != 1) {
      throw new WrongAnswerException("a lookup of an existing dossier has %d rows", rowCount);
    }
    return new Summary(
        rowCount, snapshot.number, isComplete, subqueryCount.number, bytesFromSources.number);
  }

  /** Returns the last row of a page of dossiers. The next check overwrites it. */
  DossierAttributes getLastDossier() {
    return dossier;
  }

  /** Checks a streamed whole dossier. Throws UncheckedIOException if the stream fails. */
  public void checkDossier(long expectedId, InputStream input) {
    JsonScanner scanner = new JsonScanner(input);
    dossier.readDossier(scanner, Integer.MAX_VALUE, null);
    scanner.checkEnd();
    if (dossier.getId() != expectedId) {
      throw new WrongAnswerException(
          "expected dossier %d, but got %d", expectedId, dossier.getId());
    }
  }

  private void checkRow(JsonScanner scanner) {
    Query current = Objects.requireNonNull(search);
    if (rowCount == Search.RESULT_LIMIT) {
      throw new WrongAnswerException("the answer has more than %d rows", Search.RESULT_LIMIT);
    }
    if (current.getKind() == QueryClass.COUNT_BY_PORT) {
      checkGroup(scanner);
    } else {
      checkDossierRow(scanner, current);
    }
    rowCount++;
  }

  private void checkGroup(JsonScanner scanner) {
    group.readObject(scanner);
    int portIndex = CodeLists.PORTS.indexOf(groupPort.text);
    if (portIndex < 0 || groupCount.number < 1 || (rowCount > 0 && portIndex <= previousSortKey)) {
      throw new WrongAnswerException(
          "the group of port %s with count %d is unknown, empty, repeated or out of order",
          groupPort.text, groupCount.number);
    }
    previousSortKey = portIndex;
  }

  private void checkDossierRow(JsonScanner scanner, Query current) {
    dossier.readDossier(scanner, Search.MAX_COLLECTION_SIZE, itemFilter);
    long id = dossier.getId();
    if (!current.matches(dossier)) {
      throw new WrongAnswerException("dossier %d does not match the filter", id);
    }
    for (int row = 0; row < rowCount; row++) {
      if (rowIds[row] == id) {
        throw new WrongAnswerException("dossier %d is a duplicate", id);
      }
    }
    long sortKey = current.getSortKey(dossier);
    if (rowCount > 0
        && (sortKey > previousSortKey
            || (sortKey == previousSortKey && id > rowIds[rowCount - 1]))) {
      throw new WrongAnswerException("dossier %d is out of order", id);
    }
    rowIds[rowCount] = id;
    previousSortKey = sortKey;
  }
}
