package io.docfed.store.embedded.state;

import io.docfed.model.change.DocumentChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.store.embedded.segment.StoreSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a store holds after one write. Immutable.
 *
 * @param segments by first id. Their ranges may overlap
 * @param copiedBytes the size of the rows that were copied from the segments to the delta
 */
public record StoreState(
    StoreSchema schema, List<SegmentView> segments, Delta delta, long copiedBytes) {
  public static StoreState of(StoreSchema schema, List<SegmentView> segments) {
    return new StoreState(
        schema, segments.stream().sorted(SegmentView.BY_FIRST_ID).toList(), new Delta(schema), 0);
  }

  /** Returns the non-empty sources, in the order that most likely fills a page early. */
  public List<DocumentSource> getSources(boolean descending) {
    List<DocumentSource> sources = new ArrayList<>(segments.size() + 1);
    for (int i = 0; i < segments.size(); i++) {
      sources.add(segments.get(descending ? segments.size() - 1 - i : i));
    }
    if (delta.getDocumentCount() > 0) {
      sources.add(delta);
    }
    return sources;
  }

  /**
   * Returns the state after the changes. A collection of more than maxCopiedRowCount rows is
   * patched instead of copied, and so is any fragment once the copies reach maxCopiedBytes.
   */
  public StoreState apply(
      List<DocumentChange> changes, int maxCopiedRowCount, long maxCopiedBytes) {
    long newCopiedBytes = copiedBytes;
    List<SegmentView> newSegments = new ArrayList<>(segments);
    TreeMap<DocumentId, DeltaDocument> changed = new TreeMap<>();
    for (DocumentChange change : changes) {
      DeltaDocument document =
          changed.containsKey(change.id()) ? changed.get(change.id()) : delta.find(change.id());
      Location location = document == null ? locate(change.id()) : null;
      if (location != null) {
        document =
            DeltaDocument.read(
                segments.get(location.segmentIndex()),
                location.ordinal(),
                schema.getFragmentCount(),
                maxCopiedRowCount,
                maxCopiedBytes - newCopiedBytes);
        newCopiedBytes += document.estimateHeapBytes();
        newSegments.set(
            location.segmentIndex(),
            newSegments.get(location.segmentIndex()).shadow(location.ordinal()));
      }
      if (document == null || document.isEmpty()) {
        document = DeltaDocument.createEmpty(change.id(), schema.getFragmentCount());
      }
      changed.put(change.id(), document.apply(change));
    }
    return new StoreState(schema, newSegments, delta.with(changed.values()), newCopiedBytes);
  }

  /** Returns the change that turns a segment's live version of the document into the given one. */
  public DocumentChange computePatch(DeltaDocument document) {
    Location location = Objects.requireNonNull(locate(document.id()));
    return document.computeChange(segments.get(location.segmentIndex()), location.ordinal());
  }

  /** A document in one of the segments. */
  private record Location(int segmentIndex, int ordinal) {}

  /** Returns where the id is live in a segment, or null. */
  private @Nullable Location locate(DocumentId id) {
    IdList ids = IdList.of(id);
    for (int i = 0; i < segments.size(); i++) {
      int ordinal = segments.get(i).findOrdinal(ids, 0);
      if (ordinal >= 0 && segments.get(i).isLive(ordinal)) {
        return new Location(i, ordinal);
      }
    }
    return null;
  }
}
