package io.docfed.source.scan;

import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Shard;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.StatisticsResult;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Row;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.ReadableStore;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A store over a system that can scan rows. Every filter is evaluated again on what the system
 * returns, so the answers are exact under any collation or partial pushdown. It is read-only unless
 * a subclass overrides the write methods.
 */
public abstract class ScanningStore extends ReadableStore {
  /** The most ids in one {@link RowScan}. */
  public static final int MAX_SCAN_IDS = 1000;

  private final Shard shard;
  private final Shard unrestrictedShard;

  protected ScanningStore(Shard shard) {
    super(shard.source());
    this.shard = shard;
    unrestrictedShard =
        new Shard(shard.index(), shard.source().withoutRestrictions(), shard.number());
  }

  /**
   * Begins one subquery. The scanner must hide imports above the options' maxImportPosition, and
   * stop at their deadline.
   */
  protected abstract RowScanner openScanner(ReadOptions options);

  /**
   * Translates a failure of the system's client into SOURCE_UNREACHABLE, SOURCE_ERROR or TIMEOUT.
   */
  protected RuntimeException translateFailure(RuntimeException failure) {
    return failure;
  }

  /** Runs one whole subquery. A subclass may first wait for a connection. */
  protected <T> T runSubquery(ReadOptions options, Supplier<T> subquery) {
    return subquery.get();
  }

  @Override
  public final FindResult find(Subquery.Find find, ReadOptions options) {
    return read(options, scanner -> new FindScan(scanner, find).execute());
  }

  @Override
  public final FindResult findAny(Subquery.FindAny any, ReadOptions options) {
    return read(options, scanner -> new FindAnyScan(scanner, any).execute());
  }

  @Override
  public final FetchResult fetch(Subquery.Fetch fetch, ReadOptions options) {
    return read(options, scanner -> FetchScan.execute(scanner, fetch));
  }

  @Override
  public final long count(Selection selection, ReadOptions options) {
    return read(
        options,
        scanner -> {
          long[] count = {0};
          new SelectionScan(scanner, selection)
              .forEachBatch(
                  false,
                  Integer.MAX_VALUE,
                  batch -> {
                    count[0] += batch.size();
                    return true;
                  });
          return count[0];
        });
  }

  @Override
  public final StatisticsResult getStatistics(int sampleSize, ReadOptions options) {
    return read(
        options,
        scanner -> {
          List<StatisticsResult.FragmentSample> samples =
              shard.source().views().stream()
                  .map(
                      view ->
                          selectSample(
                              view, scanner.getUncheckedScanner().sampleRows(view, sampleSize)))
                  .toList();
          return new StatisticsResult(
              samples.getFirst().rowCount(),
              scanner.getUncheckedScanner().estimateIdRange(),
              samples);
        });
  }

  private <T> T read(ReadOptions options, Function<CheckedScanner, T> subquery) {
    return runSubquery(options, () -> scan(options, subquery));
  }

  private <T> T scan(ReadOptions options, Function<CheckedScanner, T> subquery) {
    options.deadline().check();
    try (RowScanner scanner = openScanner(options)) {
      T result =
          subquery.apply(
              new CheckedScanner(
                  options.includesHiddenRows() ? unrestrictedShard : shard, scanner, options));
      scanner.verifyResult();
      return result;
    } catch (RuntimeException e) {
      options.deadline().check();
      throw translateFailure(e);
    }
  }

  private StatisticsResult.FragmentSample selectSample(
      FragmentView view, StatisticsResult.FragmentSample sample) {
    List<Row> rows = sample.rows().stream().filter(view::selects).toList();
    long rowCount =
        sample.rows().isEmpty()
            ? sample.rowCount()
            : sample.rowCount() * rows.size() / sample.rows().size();
    return new StatisticsResult.FragmentSample(
        sample.fragmentIndex(), rowCount / shard.source().getShardCount(), rows);
  }
}
