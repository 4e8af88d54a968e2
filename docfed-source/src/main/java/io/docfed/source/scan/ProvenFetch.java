package io.docfed.source.scan;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.docfed.model.UnprovenReadException;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.RowCodec;
import io.docfed.source.scan.RecordScanner.ScannedRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Answers a fetch from a source without snapshots, with one state of each document. One record
 * group needs one read. Several groups are read between two reads of each document's version, or of
 * its existence if only one group can change. So is a paged group, if documents have versions.
 */
final class ProvenFetch {
  /** How often a document is read whose version or existence changes during each read. */
  private static final int MAX_READ_COUNT = 10;

  /** One document's rows of one projection. Those beyond the fetch's limits are only counted. */
  private static final class Block {
    private final ByteWriter data = new ByteWriter(0);
    private final List<Integer> rowEndOffsets = new ArrayList<>();
    private int totalCount;
  }

  private final CheckedScanner scanner;
  private final RecordScanner records;
  private final RecordLayout layout;
  private final Subquery.Fetch fetch;
  private final Fragment firstFragment;

  /** The fetch's projections, and then the header's selection if the source has one. */
  private final List<RowProjection> projections;

  private final boolean testsHeaderSelection;
  private final boolean needsVersions;

  /** Throws {@link UnprovenReadException} if the layout has no proof for these projections. */
  ProvenFetch(CheckedScanner scanner, RecordScanner records, Subquery.Fetch fetch) {
    this.scanner = scanner;
    this.records = records;
    this.fetch = fetch;
    layout = records.getLayout();
    Source source = scanner.getSource();
    firstFragment = source.views().getFirst().fragment();
    projections = new ArrayList<>(fetch.projections());
    testsHeaderSelection = !source.getHeaderSelection().isEmpty();
    if (testsHeaderSelection) {
      projections.add(RecordLayout.createTest(Atom.of(firstFragment)));
    }
    needsVersions =
        layout.hasSeveralMutableGroups(projections) || layout.needsVersionsAcrossPages(projections);
    if (needsVersions && !layout.hasDocumentVersions()) {
      throw layout.createRefusal(projections);
    }
  }

  /** Reads the given ones of the fetch's ids. */
  FetchResult execute(IdList ids) {
    FetchResult.Builder result = new FetchResult.Builder(fetch);
    for (IdList batch : ids.partition(scanner.getBatchSize())) {
      Map<DocumentId, List<Block>> documents =
          readConsistently(batch, Math.max(1, fetch.maxBytes() - result.getData().size()));
      for (DocumentId id : batch) {
        List<Block> blocks = documents.get(id);
        if (blocks != null && (!testsHeaderSelection || blocks.getLast().totalCount > 0)) {
          writeDocument(id, blocks.subList(0, fetch.projections().size()), result);
        }
      }
    }
    return result.build();
  }

  private Map<DocumentId, List<Block>> readConsistently(IdList ids, int maxBytes) {
    Collection<Collection<RowProjection>> groups =
        Multimaps.index(
                projections.stream().distinct().toList(),
                projection -> layout.getGroup(projection.getFragment()))
            .asMap()
            .values();
    if ((groups.size() == 1 && !needsVersions) || !firstFragment.isHeader()) {
      return readGroups(groups, ids, maxBytes);
    }
    Map<DocumentId, List<Block>> confirmed = new HashMap<>();
    IdList remaining = ids;
    Map<DocumentId, ?> before = readVersions(remaining);
    for (int readCount = 0; readCount < MAX_READ_COUNT; readCount++) {
      Map<DocumentId, List<Block>> documents = readGroups(groups, remaining, maxBytes);
      Map<DocumentId, ?> after = readVersions(remaining);
      IdList.Builder changed = new IdList.Builder(0);
      for (DocumentId id : remaining) {
        List<Block> blocks = documents.get(id);
        if (!Objects.equals(before.get(id), after.get(id))
            || (blocks != null && !after.containsKey(id) && hasHeader(blocks))) {
          changed.add(id);
        } else if (blocks != null) {
          confirmed.put(id, blocks);
        }
      }
      remaining = changed.build();
      if (remaining.isEmpty()) {
        return confirmed;
      }
      before = after;
    }
    throw UnprovenReadException.create(
        scanner.getSource().name(),
        "a document's %s changed during each of %d reads; repeat the query, or read its fragments in separate queries"
            .formatted(needsVersions ? "version" : "existence", MAX_READ_COUNT));
  }

  /** Without needsVersions, every document that exists has the same version. */
  private Map<DocumentId, ?> readVersions(IdList ids) {
    return needsVersions
        ? records.readDocumentVersions(ids)
        : scanner.filterIds(Atom.of(firstFragment), ids).toList().stream()
            .collect(Collectors.toMap(id -> id, _ -> true));
  }

  /** A header between two reads without one belongs to a document that was created and deleted. */
  private boolean hasHeader(List<Block> blocks) {
    for (int i = 0; i < blocks.size(); i++) {
      if (projections.get(i).getFragment().isHeader() && blocks.get(i).totalCount > 0) {
        return true;
      }
    }
    return false;
  }

  /** Returns, for each document with a row, a block for each of the projections. */
  private Map<DocumentId, List<Block>> readGroups(
      Collection<Collection<RowProjection>> groups, IdList ids, int maxBytes) {
    Map<DocumentId, Map<RowProjection, Block>> documents = new HashMap<>();
    groups.forEach(group -> readGroup(List.copyOf(group), ids, maxBytes, documents));
    Map<DocumentId, List<Block>> blocksById = new HashMap<>();
    documents.forEach(
        (id, blocks) ->
            blocksById.put(
                id,
                projections.stream()
                    .map(projection -> blocks.computeIfAbsent(projection, _ -> new Block()))
                    .toList()));
    return blocksById;
  }

  /** Once one projection's rows have maxBytes, the result is full before its later rows. */
  private void readGroup(
      List<RowProjection> group,
      IdList ids,
      int maxBytes,
      Map<DocumentId, Map<RowProjection, Block>> documents) {
    long[] byteCounts = new long[group.size()];
    List<RowScan> scans =
        List.copyOf(
            Lists.transform(
                group, projection -> FetchScan.createScan(scanner, fetch, projection, ids)));
    try (Stream<ScannedRecord> stream = scanner.scanRecords(scans)) {
      stream.forEachOrdered(
          stored -> {
            Map<RowProjection, Block> blocks =
                documents.computeIfAbsent(stored.id(), _ -> new HashMap<>());
            for (int i = 0; i < group.size(); i++) {
              RowProjection projection = group.get(i);
              Block block = blocks.computeIfAbsent(projection, _ -> new Block());
              for (ScannedRow row : stored.rowsByScan().get(i)) {
                if (block.totalCount++ < projection.maxRows() && byteCounts[i] < maxBytes) {
                  int startOffset = block.data.size();
                  RowCodec.write(block.data, projection.fields(), row.row());
                  block.rowEndOffsets.add(block.data.size());
                  byteCounts[i] += block.data.size() - startOffset;
                }
              }
            }
          });
    }
  }

  private static void writeDocument(DocumentId id, List<Block> blocks, FetchResult.Builder result) {
    if (blocks.stream().allMatch(block -> block.totalCount == 0)) {
      return;
    }
    result.addDocument(id);
    for (Block block : blocks) {
      int rowCount = 0;
      for (int offset = 0; rowCount < block.rowEndOffsets.size() && !result.isFull(); rowCount++) {
        int endOffset = block.rowEndOffsets.get(rowCount);
        result.getData().writeBytes(block.data.getArray(), offset, endOffset - offset);
        offset = endOffset;
      }
      result.endBlock(rowCount, block.totalCount);
    }
  }
}
