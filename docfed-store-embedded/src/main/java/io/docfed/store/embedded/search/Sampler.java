package io.docfed.store.embedded.search;

import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.RowSample;
import io.docfed.model.subquery.StatisticsResult;
import io.docfed.model.value.Row;
import io.docfed.store.embedded.segment.Table;
import io.docfed.store.embedded.state.DocumentSource;
import io.docfed.store.embedded.state.RowSet;
import io.docfed.store.embedded.state.SegmentView;
import io.docfed.store.embedded.state.StoreState;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Computes a state's statistics. */
public final class Sampler {
  private Sampler() {}

  public static StatisticsResult getStatistics(
      StoreState state, int sampleSize, ReadContext context) {
    long documentCount = state.delta().getDocumentCount();
    IdRange idRange = IdRange.empty(state.schema().schema().identityType());
    for (SegmentView view : state.segments()) {
      documentCount += view.getDocumentCount() - view.shadowed().getCardinality();
    }
    for (DocumentSource source : state.getSources(false)) {
      idRange = idRange.span(source.getIdRange());
    }

    return new StatisticsResult(
        documentCount,
        idRange,
        state.schema().getViews().stream()
            .map(view -> sampleFragment(state, view.fragment().index(), sampleSize, context))
            .toList(),
        state.schema().schema().identityType().isText()
            ? sampleIds(state, sampleSize)
            : IdList.EMPTY);
  }

  /** Takes evenly spaced ids, live or not. */
  private static IdList sampleIds(StoreState state, int sampleSize) {
    List<DocumentSource> sources = state.getSources(false);
    long step =
        1
            + sources.stream().mapToLong(DocumentSource::getDocumentCount).sum()
                / Math.max(1, sampleSize);
    IdList.Builder ids = new IdList.Builder(sampleSize);
    long ordinal = 0;
    for (DocumentSource source : sources) {
      for (; ordinal < source.getDocumentCount(); ordinal += step) {
        source.addIdTo(ids, (int) ordinal);
      }
      ordinal -= source.getDocumentCount();
    }
    return ids.build();
  }

  /**
   * Draws one row from each of sampleSize equal strata of all rows, and drops those that are not
   * visible.
   */
  private static StatisticsResult.FragmentSample sampleFragment(
      StoreState state, int fragmentIndex, int sampleSize, ReadContext context) {
    List<RowRun> runs = listRuns(state, fragmentIndex, context);
    long totalCount = runs.stream().mapToLong(RowRun::rowCount).sum();
    long drawCount = Math.min(totalCount, sampleSize);
    SplittableRandom random = new SplittableRandom(totalCount);
    RowSample sample = new RowSample();
    int runIndex = 0;
    long runStart = 0;
    for (long draw = 0; draw < drawCount; draw++) {
      context.recordWork(1);
      long position =
          random.nextLong(draw * totalCount / drawCount, (draw + 1) * totalCount / drawCount);
      while (position >= runStart + runs.get(runIndex).rowCount()) {
        runStart += runs.get(runIndex++).rowCount();
      }
      RowRun run = runs.get(runIndex);
      int index = (int) (position - runStart);
      sample.addDraw(() -> run.reader().apply(index));
    }
    return sample.build(fragmentIndex, totalCount);
  }

  /** Rows by index. The reader returns null for a row that is not visible. */
  private record RowRun(int rowCount, IntFunction<@Nullable Row> reader) {}

  private static List<RowRun> listRuns(StoreState state, int fragmentIndex, ReadContext context) {
    List<RowRun> runs = new ArrayList<>();
    for (SegmentView view : state.segments()) {
      Table table = view.segment().findTable(fragmentIndex);
      if (table != null) {
        runs.add(
            new RowRun(
                table.getRowCount(),
                row -> context.isVisible(view, table.getOrdinal(row)) ? table.readRow(row) : null));
      }
    }
    for (int ordinal = 0; ordinal < state.delta().getDocumentCount(); ordinal++) {
      RowSet rows = state.delta().getRows(ordinal, fragmentIndex);
      if (context.isVisible(state.delta(), ordinal)) {
        runs.add(new RowRun(rows.addedRows().length, index -> rows.addedRows()[index]));
        Table table = rows.table();
        if (table != null) {
          runs.add(
              new RowRun(
                  rows.to() - rows.from(),
                  index ->
                      rows.isRemoved(rows.from() + index)
                          ? null
                          : table.readRow(rows.from() + index)));
        }
      }
    }
    return runs;
  }
}
