package io.docfed.source.scan;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.io.ByteReader;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.mapping.StoredValueException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Answers a fetch whose scans can see different states. It reads each document until two
 * consecutive reads agree. If only one fragment differs among three reads, the second has a state
 * that existed too. A change that is undone between two reads is not detected.
 *
 * <p>Unconfirmed documents are divided into smaller groups, which shortens the interval between two
 * reads of each.
 */
final class RepeatedFetch {
  /** The fewest reads that confirm a document with one changing fragment. */
  private static final int MIN_READ_COUNT = 3;

  /** The most reads of a group that can be divided, and of a document that has undone a change. */
  private static final int MAX_READ_COUNT = 10;

  private static final int SUBGROUP_COUNT = 8;
  private static final HashCode EMPTY_BLOCK_HASH = HashCode.fromInt(0);

  /**
   * The last read of a document.
   *
   * @param changedFragments those that differ from the read before, or null if there was none
   */
  private record Observation(
      List<HashCode> blockHashes, @Nullable Set<Fragment> changedFragments) {}

  /** The reads of one document that have not confirmed it, in all its groups. */
  private static final class ChangeHistory {
    private final SetMultimap<Integer, HashCode> replacedHashes = HashMultimap.create();
    private int readCount = 1;
    private boolean hasUndoneChange;

    void addChange(List<HashCode> before, List<HashCode> after) {
      readCount++;
      for (int i = 0; i < before.size(); i++) {
        if (!before.get(i).equals(after.get(i))) {
          replacedHashes.put(i, before.get(i));
          hasUndoneChange |= replacedHashes.containsEntry(i, after.get(i));
        }
      }
    }
  }

  private final CheckedScanner scanner;
  private final Subquery.Fetch fetch;
  private final Map<DocumentId, ChangeHistory> histories;

  RepeatedFetch(CheckedScanner scanner, Subquery.Fetch fetch) {
    this(scanner, fetch, new HashMap<>());
  }

  private RepeatedFetch(
      CheckedScanner scanner, Subquery.Fetch fetch, Map<DocumentId, ChangeHistory> histories) {
    this.scanner = scanner;
    this.fetch = fetch;
    this.histories = histories;
  }

  FetchResult execute() {
    Map<DocumentId, Observation> observations = observeDocuments();
    SortedMap<DocumentId, FetchResult> confirmedResults = new TreeMap<>();
    FetchResult previous = null;
    for (int readCount = 2; ; readCount++) {
      IdList ids = IdList.copyOf(observations.keySet());
      FetchResult current = readDocuments(ids);
      for (DocumentId id : ids) {
        Observation last = Objects.requireNonNull(observations.remove(id));
        List<HashCode> hashes = hashBlocks(current, id);
        Set<Fragment> changed = findChangedFragments(last.blockHashes(), hashes);
        if (changed.isEmpty()) {
          confirmedResults.put(id, current);
        } else if (last.changedFragments() != null
            && Sets.union(last.changedFragments(), changed).size() == 1) {
          confirmedResults.put(id, Objects.requireNonNull(previous));
        } else {
          recordChange(id, last.blockHashes(), hashes);
          observations.put(id, new Observation(hashes, changed));
        }
      }
      if (observations.isEmpty()) {
        return previous == null ? current : mergeResults(confirmedResults);
      }
      int groupSize = chooseGroupSize(observations.size(), readCount);
      if (groupSize < observations.size()) {
        confirmGroups(IdList.copyOf(observations.keySet()).partition(groupSize), confirmedResults);
        return mergeResults(confirmedResults);
      }
      previous = current;
    }
  }

  /**
   * Throws if the document must not be read again. If its values recur, enough reads would agree by
   * coincidence, and confirm a state that never existed.
   */
  private void recordChange(DocumentId id, List<HashCode> before, List<HashCode> after) {
    ChangeHistory history = histories.computeIfAbsent(id, _ -> new ChangeHistory());
    history.addChange(before, after);
    if (history.readCount
        >= (history.hasUndoneChange
            ? MAX_READ_COUNT
            : scanner.getUncheckedScanner().getMaxDocumentReadCount())) {
      throw StoredValueException.createForDocument(
          "source %s has no snapshots, and in %d reads its owner kept changing several fragments"
              .formatted(scanner.getSource(), history.readCount),
          id);
    }
  }

  /** Returns at least documentCount if the unconfirmed documents should remain one group. */
  private int chooseGroupSize(int documentCount, int readCount) {
    RowScanner rows = scanner.getUncheckedScanner();
    List<Fragment> fragments = Lists.transform(fetch.projections(), RowProjection::getFragment);
    if (readCount >= MAX_READ_COUNT && fragments.stream().anyMatch(rows::canSelectIds)) {
      return Math.ceilDiv(documentCount, SUBGROUP_COUNT);
    }
    // A scan reads groups of this size one after another anyway.
    return readCount >= MIN_READ_COUNT && fragments.stream().allMatch(rows::canSelectIds)
        ? fragments.stream().mapToInt(rows::getConcurrentIdCount).min().orElseThrow()
        : documentCount;
  }

  private void confirmGroups(List<IdList> groups, Map<DocumentId, FetchResult> confirmedResults) {
    int remainingBytes = fetch.maxBytes();
    for (IdList ids : groups) {
      Subquery.Fetch groupFetch =
          new Subquery.Fetch(ids, fetch.projections(), fetch.afterKey(), remainingBytes);
      FetchResult result = new RepeatedFetch(scanner, groupFetch, histories).execute();
      for (DocumentId id : ids) {
        confirmedResults.put(id, result);
        histories.remove(id);
      }
      remainingBytes = Math.max(1, remainingBytes - result.getByteCount());
    }
  }

  private Map<DocumentId, Observation> observeDocuments() {
    FetchResult result = readDocuments(fetch.ids());
    Map<DocumentId, Observation> observations = new HashMap<>();
    fetch.ids().forEach(id -> observations.put(id, new Observation(hashBlocks(result, id), null)));
    return observations;
  }

  private FetchResult readDocuments(IdList ids) {
    return FetchScan.readSeparately(
        scanner, new Subquery.Fetch(ids, fetch.projections(), fetch.afterKey(), fetch.maxBytes()));
  }

  private List<HashCode> hashBlocks(FetchResult result, DocumentId id) {
    int documentIndex = result.getIds().indexOf(id);
    List<HashCode> hashes = new ArrayList<>();
    for (int i = 0; i < fetch.projections().size(); i++) {
      if (documentIndex < 0 || result.getTotalCount(documentIndex, i) == 0) {
        hashes.add(EMPTY_BLOCK_HASH);
      } else {
        ByteReader block = result.openBlock(documentIndex, i);
        hashes.add(
            Hashing.murmur3_128()
                .newHasher()
                .putInt(result.getTotalCount(documentIndex, i))
                .putBytes(block.getArray(), block.getPosition(), block.getRemaining())
                .hash());
      }
    }
    return hashes;
  }

  private Set<Fragment> findChangedFragments(List<HashCode> before, List<HashCode> after) {
    return IntStream.range(0, before.size())
        .filter(index -> !before.get(index).equals(after.get(index)))
        .mapToObj(index -> fetch.projections().get(index).getFragment())
        .collect(Collectors.toSet());
  }

  private FetchResult mergeResults(SortedMap<DocumentId, FetchResult> resultsById) {
    FetchResult.Builder merged = new FetchResult.Builder(fetch);
    resultsById.forEach(
        (id, result) -> {
          int documentIndex = result.getIds().indexOf(id);
          if (documentIndex < 0) {
            return;
          }
          merged.addDocument(id);
          for (int i = 0; i < fetch.projections().size(); i++) {
            int rowCount = merged.isFull() ? 0 : result.getRowCount(documentIndex, i);
            if (rowCount > 0) {
              ByteReader block = result.openBlock(documentIndex, i);
              merged
                  .getData()
                  .writeBytes(block.getArray(), block.getPosition(), block.getRemaining());
            }
            merged.endBlock(rowCount, result.getTotalCount(documentIndex, i));
          }
        });
    return merged.build();
  }
}
