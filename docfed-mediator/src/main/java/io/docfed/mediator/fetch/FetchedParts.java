package io.docfed.mediator.fetch;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Source;
import io.docfed.model.value.Row;
import io.docfed.model.value.Values;
import io.docfed.planner.rewrite.ViewSelector;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One document's row blocks and unreachable sources, for each part of a fetch plan. */
final class FetchedParts {
  private static final Comparator<Row> KEY_ORDER =
      (left, right) -> Values.compare(left.getKey(), right.getKey());

  private final SubqueryRunner runner;
  private final FetchPlan plan;
  private final List<List<RowBlock>> blocksByPart;
  private Map<Integer, List<Source>> missingSourcesByPart = Map.of();
  private @Nullable CacheEntry cacheEntry;

  FetchedParts(SubqueryRunner runner, FetchPlan plan) {
    this.runner = runner;
    this.plan = plan;
    blocksByPart = new ArrayList<>(Collections.nCopies(plan.parts().size(), List.of()));
  }

  SubqueryRunner getRunner() {
    return runner;
  }

  FetchPlan plan() {
    return plan;
  }

  /** Names the entry that all the blocks come from. */
  void setCacheEntry(CacheEntry entry) {
    cacheEntry = entry;
  }

  @Nullable CacheEntry findCacheEntry() {
    return cacheEntry;
  }

  void addBlock(FetchPlan.Part part, RowBlock block) {
    List<RowBlock> blocks = getBlocks(part);
    blocksByPart.set(
        part.index(),
        blocks.isEmpty()
            ? List.of(block)
            : Stream.concat(blocks.stream(), Stream.of(block)).toList());
  }

  void addMissingSource(FetchPlan.Part part, Source source) {
    if (isComplete()) {
      missingSourcesByPart = new HashMap<>();
    }
    missingSourcesByPart.computeIfAbsent(part.index(), _ -> new ArrayList<>()).add(source);
  }

  /** Replaces what was fetched of the parts by an unreachable source. */
  void discardParts(List<FetchPlan.Part> parts, Source source) {
    for (FetchPlan.Part part : parts) {
      blocksByPart.set(part.index(), List.of());
      if (!getMissingSources(part).contains(source)) {
        addMissingSource(part, source);
      }
    }
  }

  private FetchPlan.@Nullable Part findRepeatedHeader() {
    for (FetchPlan.Part part : plan.parts()) {
      if (getBlocks(part).size() > 1 && part.getFragment().isHeader()) {
        return part;
      }
    }
    return null;
  }

  /** Throws SOURCE_ERROR if two partitions have returned a header. */
  void checkSingleHeader() {
    FetchPlan.Part part = findRepeatedHeader();
    if (part != null) {
      throw createOverlapError(part, getBlocks(part), "document");
    }
  }

  /** Returns a copy for each choice among the partitions that have returned a header. */
  List<FetchedParts> splitByHeader() {
    FetchPlan.Part part = findRepeatedHeader();
    if (part == null) {
      return List.of(this);
    }
    List<FetchedParts> copies = new ArrayList<>();
    for (RowBlock block : getBlocks(part)) {
      FetchedParts copy = new FetchedParts(runner, plan);
      Collections.copy(copy.blocksByPart, blocksByPart);
      copy.blocksByPart.set(part.index(), List.of(block));
      copy.missingSourcesByPart = missingSourcesByPart;
      copies.addAll(copy.splitByHeader());
    }
    return copies;
  }

  /** Returns the non-empty blocks. Only a collection that is partitioned by item has several. */
  List<RowBlock> getBlocks(FetchPlan.Part part) {
    return blocksByPart.get(part.index());
  }

  /** Returns whether a read-only source has projected rows that it did not return. */
  boolean lacksReadOnlyRows() {
    for (FetchPlan.Part part : plan.parts()) {
      for (RowBlock block : getBlocks(part)) {
        if (block.shard().source().readOnly()
            && block.getRowCount() < Math.min(part.maxItems(), block.getTotalCount())) {
          return true;
        }
      }
    }
    return false;
  }

  boolean isComplete() {
    return missingSourcesByPart.isEmpty();
  }

  List<Source> getMissingSources(FetchPlan.Part part) {
    return isComplete() ? List.of() : missingSourcesByPart.getOrDefault(part.index(), List.of());
  }

  long countRows(FetchPlan.Part part) {
    long count = 0;
    for (RowBlock block : getBlocks(part)) {
      count += block.getTotalCount();
    }
    if (count > part.maxItems()
        && ViewSelector.mayShareKeys(
            getBlocks(part).stream().map(block -> block.shard().source()).toList(),
            part.getFragment())) {
      // A duplicate key may lie beyond maxItems, where no other reader compares keys.
      return Iterators.size(iterateRows(part, Integer.MAX_VALUE));
    }
    return count;
  }

  /** Returns the first maxRows known rows in key order. */
  Iterator<Row> iterateRows(FetchPlan.Part part, int maxRows) {
    List<RowBlock> blocks = getBlocks(part);
    if (blocks.size() < 2) {
      return blocks.isEmpty()
          ? Collections.emptyIterator()
          : blocks.getFirst().iterateRows(runner, maxRows);
    }
    List<Iterator<Row>> iterators =
        blocks.stream().map(block -> block.iterateRows(runner, maxRows)).toList();
    PeekingIterator<Row> merged =
        Iterators.peekingIterator(Iterators.mergeSorted(iterators, KEY_ORDER));
    Iterator<Row> checked =
        Iterators.transform(
            merged,
            row -> {
              if (merged.hasNext() && KEY_ORDER.compare(row, merged.peek()) == 0) {
                throw createOverlapError(part, blocks, part.getFragment().getKeyField().name());
              }
              return row;
            });
    return Iterators.limit(checked, maxRows);
  }

  /** Owners write to read-only sources without the checks that keep partitions disjoint. */
  private static DocfedException createOverlapError(
      FetchPlan.Part part, List<RowBlock> blocks, String sharedName) {
    return new DocfedException(
        ErrorCode.SOURCE_ERROR,
        "two of the sources %s hold a row of %s for the same %s"
            .formatted(
                blocks.stream().map(block -> block.shard().source().name()).toList(),
                part.getFragment(),
                sharedName));
  }
}
