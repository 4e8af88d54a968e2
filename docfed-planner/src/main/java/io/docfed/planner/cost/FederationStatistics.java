package io.docfed.planner.cost;

import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Estimates for all sources. Immutable. */
public final class FederationStatistics {
  private final Map<Source, SourceStatistics> statisticsBySource;
  private final boolean isComplete;
  private final double documentCount;
  private final IdRange idRange;
  private final IdQuantiles textIds;

  public FederationStatistics(
      Federation federation, Map<Source, SourceStatistics> statisticsBySource) {
    this.statisticsBySource = Map.copyOf(statisticsBySource);
    isComplete = statisticsBySource.keySet().containsAll(federation.getSources());
    List<SourceStatistics> roots =
        federation.getRootGroup().sources().stream().map(this::get).toList();
    documentCount =
        Math.max(1, roots.stream().mapToDouble(SourceStatistics::getDocumentCount).sum());
    idRange =
        roots.stream()
            .map(SourceStatistics::getIdRange)
            .filter(range -> !range.isAll())
            .reduce(IdRange::span)
            .orElse(IdRange.ALL);
    textIds = IdQuantiles.merge(roots);
  }

  public SourceStatistics get(Source source) {
    return statisticsBySource.getOrDefault(source, SourceStatistics.UNKNOWN);
  }

  /** Returns whether every source has published statistics. */
  public boolean isComplete() {
    return isComplete;
  }

  public double getDocumentCount() {
    return documentCount;
  }

  /** Returns at most count ranges that cover all ids, and that divide the ids in use evenly. */
  public List<IdRange> splitIds(int count) {
    List<DocumentId> boundaries =
        idRange instanceof IdRange(DocumentId.Numeric(long first), DocumentId.Numeric(long last))
                && last - first >= count
            ? IntStream.range(1, count)
                .mapToObj(part -> DocumentId.of(first + (last - first) / count * part))
                .toList()
            : textIds.listBoundaries(count);
    List<IdRange> ranges = new ArrayList<>();
    DocumentId start = null;
    for (DocumentId end : boundaries) {
      ranges.add(new IdRange(start, end));
      start = end;
    }
    ranges.add(new IdRange(start, null));
    return ranges;
  }

  /** Returns the expected fraction of all documents in the range, or 1 if ids give no estimate. */
  public double estimateFraction(IdRange range) {
    if (!(idRange.start() instanceof DocumentId.Numeric(long first))) {
      return textIds.estimateFraction(range);
    }
    double total = toNumber(idRange.end(), Long.MAX_VALUE) - first;
    IdRange overlap = range.intersect(idRange);
    return Math.clamp(
        (toNumber(overlap.end(), Long.MAX_VALUE) - toNumber(overlap.start(), first))
            / Math.max(1, total),
        1 / documentCount,
        1);
  }

  private static double toNumber(@Nullable DocumentId bound, long openValue) {
    return (double) (bound instanceof DocumentId.Numeric(long value) ? value : openValue);
  }
}
