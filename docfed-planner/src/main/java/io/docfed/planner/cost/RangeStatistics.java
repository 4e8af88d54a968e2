package io.docfed.planner.cost;

import io.docfed.model.catalog.ShardLineage;
import io.docfed.model.catalog.ShardRange;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.StatisticsResult;
import io.docfed.model.value.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Combines the statistics of one shard from each of a source's ranges. */
final class RangeStatistics {
  private RangeStatistics() {}

  /** Returns the statistics of the whole source, with samples that are uniform over it. */
  static StatisticsResult combine(List<ShardRange> ranges, List<StatisticsResult> results) {
    long documentCount = 0;
    IdRange idRange = results.getFirst().idRange();
    Map<Integer, List<StatisticsResult.FragmentSample>> samplesByFragment = new TreeMap<>();
    for (int i = 0; i < results.size(); i++) {
      StatisticsResult result = results.get(i);
      ShardRange range = ranges.get(i);
      int shardCount = range.shardCount() << ShardLineage.getDepth(range.getFirstLeafNumber());
      if (result.documentCount() > 0) {
        idRange = documentCount == 0 ? result.idRange() : idRange.span(result.idRange());
      }
      documentCount += result.documentCount() * shardCount;
      for (StatisticsResult.FragmentSample sample : result.fragments()) {
        samplesByFragment
            .computeIfAbsent(sample.fragmentIndex(), _ -> new ArrayList<>())
            .add(
                new StatisticsResult.FragmentSample(
                    sample.fragmentIndex(), sample.rowCount() * shardCount, sample.rows()));
      }
    }
    return new StatisticsResult(
        documentCount,
        idRange,
        samplesByFragment.values().stream().map(RangeStatistics::combineSamples).toList(),
        results.getFirst().sampledIds());
  }

  private static StatisticsResult.FragmentSample combineSamples(
      List<StatisticsResult.FragmentSample> samples) {
    long rowCount = samples.stream().mapToLong(StatisticsResult.FragmentSample::rowCount).sum();
    List<Row> rows = new ArrayList<>();
    for (StatisticsResult.FragmentSample sample : samples) {
      // Rows may be in id order, so they are taken at even intervals.
      int size = sample.rows().size();
      long count = Math.round(size * (sample.rowCount() + 1.0) / (rowCount + 1));
      for (long i = 0; i < count; i++) {
        rows.add(sample.rows().get((int) (i * size / count)));
      }
    }
    return new StatisticsResult.FragmentSample(samples.getFirst().fragmentIndex(), rowCount, rows);
  }
}
