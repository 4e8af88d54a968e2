package io.docfed.mediator.fetch;

import com.google.common.collect.AbstractIterator;
import io.docfed.model.catalog.Shard;
import io.docfed.model.io.ByteReader;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.value.Row;
import io.docfed.model.value.RowCodec;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one document and one projection at one shard, of which a fetch returned the first.
 *
 * @param continuation reads the other rows if the shard is a materialized view
 */
public record RowBlock(
    Shard shard,
    RowProjection projection,
    FetchResult result,
    int documentIndex,
    int projectionIndex,
    @Nullable CopyContinuation continuation) {
  /** The most rows of one block that a batched fetch asks for. Larger blocks are streamed. */
  public static final int MAX_BATCHED_ROWS = 2048;

  /** Creates a block of a source. */
  public RowBlock(
      Shard shard,
      RowProjection projection,
      FetchResult result,
      int documentIndex,
      int projectionIndex) {
    this(shard, projection, result, documentIndex, projectionIndex, null);
  }

  /** Returns how many rows the fetch returned. */
  int getRowCount() {
    return result.getRowCount(documentIndex, projectionIndex);
  }

  ByteReader openRows() {
    return result.openBlock(documentIndex, projectionIndex);
  }

  public int getTotalCount() {
    return result.getTotalCount(documentIndex, projectionIndex);
  }

  /** Returns the first maxRows rows, fetching further chunks on demand. */
  public Iterator<Row> iterateRows(SubqueryRunner runner, int maxRows) {
    RowStream stream = new RowStream(runner, this, maxRows);
    return new AbstractIterator<>() {
      @Override
      protected @Nullable Row computeNext() {
        ByteReader input = stream.nextRow();
        return input == null
            ? endOfData()
            : RowCodec.read(input, projection.getFragment(), projection.fields());
      }
    };
  }
}
