package io.docfed.model.subquery;

import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.value.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A shard's approximate statistics. They order work and never exclude a document.
 *
 * @param idRange roughly the smallest and largest id
 * @param sampledIds a uniform sample of text ids, or none. Numeric ids are interpolated instead
 */
public record StatisticsResult(
    long documentCount, IdRange idRange, List<FragmentSample> fragments, IdList sampledIds) {

  private static final int MAX_SAMPLE_BYTES = 8 << 20;

  public StatisticsResult(long documentCount, IdRange idRange, List<FragmentSample> fragments) {
    this(documentCount, idRange, fragments, IdList.EMPTY);
  }

  /**
   * A fragment's size, and a uniform sample of its rows with at least the filterable fields set.
   */
  public record FragmentSample(int fragmentIndex, long rowCount, List<Row> rows) {}

  /** Samples are thinned evenly until they fit a message, however long their values are. */
  public void write(ByteWriter output) {
    output.writeVarLong(documentCount);
    idRange.write(output);
    output.writeVarLong(fragments.size());
    for (FragmentSample sample : fragments) {
      output.writeVarLong(sample.fragmentIndex());
      output.writeVarLong(sample.rowCount());
      writeRows(output, sample.rows(), MAX_SAMPLE_BYTES / fragments.size());
    }
    if (idRange.start() instanceof DocumentId.Text) {
      sampledIds.write(output);
    }
  }

  private static void writeRows(ByteWriter output, List<Row> rows, int maxBytes) {
    int start = output.size();
    for (int stride = 1; ; stride *= 2) {
      output.setSize(start);
      output.writeVarLong(Math.ceilDiv(rows.size(), stride));
      int index = 0;
      while (index < rows.size() && output.size() - start <= maxBytes) {
        rows.get(index).write(output);
        index += stride;
      }
      if (index >= rows.size()) {
        return;
      }
    }
  }

  public static StatisticsResult read(ByteReader input) {
    long documentCount = input.readVarLong();
    IdRange idRange = IdRange.read(input);
    List<FragmentSample> fragments = new ArrayList<>();
    for (int remaining = input.readLength(); remaining > 0; remaining--) {
      fragments.add(
          new FragmentSample(
              input.readVarInt(),
              input.readVarLong(),
              Stream.generate(() -> Row.read(input)).limit(input.readLength()).toList()));
    }
    IdList sampledIds =
        idRange.start() instanceof DocumentId.Text ? IdList.read(input) : IdList.EMPTY;
    return new StatisticsResult(documentCount, idRange, fragments, sampledIds);
  }
}
