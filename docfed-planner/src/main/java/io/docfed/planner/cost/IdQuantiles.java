package io.docfed.planner.cost;

import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Ids that divide the documents into parts of about equal size. Text ids need them, because the
 * distance between two strings says nothing about the ids between them.
 */
record IdQuantiles(IdList ids) {
  /** Merges the sources' samples, downsampled so that every id represents as many documents. */
  static IdQuantiles merge(List<SourceStatistics> sources) {
    double documentsPerId =
        sources.stream()
            .filter(source -> !source.getSampledIds().isEmpty())
            .mapToDouble(source -> source.getDocumentCount() / source.getSampledIds().size())
            .reduce(1, Math::max);
    IdList.Builder ids = new IdList.Builder(1024);
    for (SourceStatistics source : sources) {
      IdList sample = source.getSampledIds();
      long count = Math.min(sample.size(), Math.round(source.getDocumentCount() / documentsPerId));
      for (long i = 0; i < count; i++) {
        ids.add(sample, (int) (i * sample.size() / count));
      }
    }
    return new IdQuantiles(ids.build());
  }

  /** A range between two neighbouring ids counts as half a part. Without ids the result is 1. */
  double estimateFraction(IdRange range) {
    return ids.isEmpty() ? 1 : Math.max(0.5, ids.within(range).size()) / ids.size();
  }

  /** Returns at most partCount - 1 ascending ids that divide the documents evenly. */
  List<DocumentId> listBoundaries(int partCount) {
    return ids.size() < partCount
        ? List.of()
        : IntStream.range(1, partCount)
            .mapToObj(part -> ids.get((int) ((long) part * ids.size() / partCount)))
            .toList();
  }
}
