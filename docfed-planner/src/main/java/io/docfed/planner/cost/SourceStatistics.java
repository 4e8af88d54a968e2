package io.docfed.planner.cost;

import io.docfed.model.catalog.Source;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.StatisticsResult;
import io.docfed.model.value.Row;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Estimates for one source, from the samples that it publishes. Immutable. */
public final class SourceStatistics {
  /** Represents a source that has not published statistics yet. */
  public static final SourceStatistics UNKNOWN =
      new SourceStatistics(100_000, IdRange.ALL, IdList.EMPTY);

  private static final int MAX_SAMPLE_ROWS = 64;

  private final double documentCount;
  private final IdRange idRange;
  private final IdList sampledIds;
  private final Map<Integer, Double> rowCounts = new HashMap<>();
  private final Map<Integer, List<Row>> sampleRows = new HashMap<>();
  private final Map<Field, FieldSample> samples = new HashMap<>();

  private SourceStatistics(double documentCount, IdRange idRange, IdList sampledIds) {
    this.sampledIds = sampledIds;
    this.documentCount = documentCount;
    this.idRange = idRange;
  }

  /** Scales the statistics of one shard from each range to the whole source. */
  public static SourceStatistics of(Source source, StatisticsResult... resultsByRange) {
    StatisticsResult whole = RangeStatistics.combine(source.ranges(), List.of(resultsByRange));
    SourceStatistics statistics =
        new SourceStatistics((double) whole.documentCount(), whole.idRange(), whole.sampledIds());
    for (StatisticsResult.FragmentSample sample : whole.fragments()) {
      long rowCount = sample.rowCount();
      statistics.rowCounts.put(sample.fragmentIndex(), (double) rowCount);
      statistics.sampleRows.put(
          sample.fragmentIndex(), sample.rows().stream().limit(MAX_SAMPLE_ROWS).toList());
      for (Field field : source.capabilities().filters().keySet()) {
        if (field.fragmentIndex() == sample.fragmentIndex() && !sample.rows().isEmpty()) {
          statistics.samples.put(field, new FieldSample(field, sample.rows(), rowCount));
        }
      }
    }
    return statistics;
  }

  public double getDocumentCount() {
    return documentCount;
  }

  public IdRange getIdRange() {
    return idRange;
  }

  IdList getSampledIds() {
    return sampledIds;
  }

  /** Returns a few of the sampled rows, with the values of the fields that have filters. */
  public List<Row> getSampleRows(Fragment fragment) {
    return sampleRows.getOrDefault(fragment.index(), List.of());
  }

  public double getRowCount(Fragment fragment) {
    return rowCounts.getOrDefault(fragment.index(), documentCount);
  }

  /** Returns the expected number of documents that satisfy all atoms, assuming independence. */
  public double estimateDocumentCount(List<Atom> atoms) {
    double count = documentCount;
    for (Atom atom : atoms) {
      double rowsPerDocument = getRowCount(atom.fragment()) / Math.max(1, documentCount);
      double rowFraction = estimateRowFraction(atom.filters());
      count *=
          rowsPerDocument <= 1
              ? rowsPerDocument * rowFraction
              : 1 - Math.pow(1 - rowFraction, rowsPerDocument);
    }
    return count;
  }

  public double estimateRowFraction(List<FieldFilter> filters) {
    double fraction = 1;
    for (FieldFilter filter : filters) {
      FieldSample sample = samples.get(filter.field());
      fraction *= sample == null ? Costs.DEFAULT_SELECTIVITY : sample.estimateFraction(filter);
    }
    return fraction;
  }
}
