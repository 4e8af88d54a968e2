package io.docfed.source.node.rebaseline;

import static java.util.Objects.requireNonNull;

import io.docfed.commitlog.Commit;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Shard;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdRange;
import io.docfed.model.load.DocumentGenerator;
import io.docfed.model.schema.Schema;
import io.docfed.source.node.baseline.AdoptionCommits;
import io.docfed.source.node.baseline.RowCounts;
import io.docfed.source.store.StoreReader;
import io.docfed.source.wire.GeneratedImport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds that a database lacks rows which the log does not hold, by their number: those that the
 * shard has last accepted from the database, and those of later generated imports. For one thread.
 */
final class RowCountComparison {
  private final Schema schema;
  private final Shard shard;
  private final Map<String, byte[]> metadata;
  private final Map<Integer, Long> expectedByFragment = new HashMap<>();

  /** The commits whose rows could not be counted. 0 stands for the shard's first start. */
  private final List<Long> uncountedNumbers = new ArrayList<>();

  private final List<Commit.Import> generatedImports = new ArrayList<>();
  private IdRange ids = IdRange.ALL;
  private long baseNumber;

  RowCountComparison(Schema schema, Shard shard, Map<String, byte[]> metadata) {
    this.schema = schema;
    this.shard = shard;
    this.metadata = metadata;
    replaceBase(0, RowCounts.findInitial(shard, schema.identityType(), metadata));
  }

  private void replaceBase(long number, @Nullable RowCounts counts) {
    baseNumber = number;
    ids = counts == null ? IdRange.empty(schema.identityType()) : counts.ids();
    expectedByFragment.clear();
    uncountedNumbers.clear();
    generatedImports.clear();
    if (counts == null) {
      uncountedNumbers.add(number);
    } else {
      expectedByFragment.putAll(counts.countsByFragment());
    }
  }

  /** Call this and {@link #addGeneratedImport} in commit order, before any document is added. */
  void addBaseline(Commit.Baseline baseline) {
    if (!AdoptionCommits.isAdoption(baseline) || AdoptionCommits.coversValues(baseline)) {
      replaceBase(baseline.getNumber(), RowCounts.find(baseline.baselineId(), metadata));
    }
  }

  void addGeneratedImport(Commit.Import imported) {
    generatedImports.add(imported);
    ids = ids.span(imported.idBounds());
  }

  /** isIgnored tests the number of a commit whose effects need not be in the database. */
  void addDocument(DocumentId id, LoggedDocument document, LongPredicate isIgnored) {
    if (ids.contains(id)) {
      document.addRowCountChanges(isIgnored, expectedByFragment);
    }
  }

  long getBaseNumber() {
    return baseNumber;
  }

  /** Returns a line about each fragment that has too few rows, and each count that is unknown. */
  List<String> describeMissingRows(StoreReader store, Deadline deadline) {
    generatedImports.forEach(this::countGeneratedRows);
    List<String> lines = new ArrayList<>();
    for (long number : uncountedNumbers) {
      lines.add(
          "the rows of %s were not counted, so any of them may be missing"
              .formatted(number == 0 ? "the first start" : "commit " + number));
    }
    for (FragmentView view : shard.source().views()) {
      long expectedCount = expectedByFragment.getOrDefault(view.fragment().index(), 0L);
      long rowCount = expectedCount <= 0 ? 0 : RowCounts.countRows(store, view, ids, deadline);
      if (rowCount < expectedCount) {
        lines.add(
            "%s has %d rows, expected %d, so it lacks at least %d that were adopted or generated"
                .formatted(
                    view.fragment().isHeader() ? "the header" : view.fragment().name(),
                    rowCount,
                    expectedCount,
                    expectedCount - rowCount));
      }
    }
    return lines;
  }

  private void countGeneratedRows(Commit.Import imported) {
    GeneratedImport recipe =
        GeneratedImport.decode(requireNonNull(imported.manifestsByShard().get(shard.getName())));
    try {
      DocumentGenerator generator = DocumentGenerator.getByName(recipe.generatorName());
      generator.generateShard(
          schema,
          shard,
          recipe.parameters(),
          1,
          generator.countDocuments(recipe.parameters()),
          document -> {
            for (FragmentView view : shard.source().views()) {
              expectedByFragment.merge(
                  view.fragment().index(),
                  (long) document.getRows(view.fragment()).size(),
                  Long::sum);
            }
          });
    } catch (DocfedException _) {
      // The generator is not installed, or no longer fits the schema.
      uncountedNumbers.add(imported.getNumber());
    }
  }
}
