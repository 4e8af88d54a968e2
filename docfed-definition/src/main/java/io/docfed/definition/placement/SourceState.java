package io.docfed.definition.placement;

import io.docfed.model.catalog.ShardRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the controller knows about a source.
 *
 * @param isCopyable whether docfed creates its stores itself
 * @param canRollOver whether it can get another range
 * @param largestId of any document, or null if it was not read. See {@link
 *     ReshardPlanner#needsLargestId}
 */
public record SourceState(
    List<ShardRange> ranges, boolean isCopyable, boolean canRollOver, @Nullable Long largestId) {
  public SourceState withLargestId(long id) {
    return new SourceState(ranges, isCopyable, canRollOver, id);
  }
}
