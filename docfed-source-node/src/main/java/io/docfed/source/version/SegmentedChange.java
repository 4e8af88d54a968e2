package io.docfed.source.version;

import com.google.common.collect.FluentIterable;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * A large encoded change, which concurrent reads share and decode one segment at a time. Immutable.
 */
final class SegmentedChange {
  static final int SEGMENT_BYTES = 256 << 10;

  private record Segment(int offset, int length, List<KeySpan> keySpans) {}

  private final byte[] bytes;
  private final List<Segment> segments = new ArrayList<>();

  /** Takes the ownership of the input, which is at the start of a {@code DocumentChange}. */
  SegmentedChange(ByteReader input) {
    bytes = input.getArray();
    var _ = DocumentId.read(input);
    for (int remainingCount = input.readLength(); remainingCount > 0; ) {
      int offset = input.getPosition();
      List<KeySpan> spans = new ArrayList<>();
      for (; remainingCount > 0 && input.getPosition() - offset < SEGMENT_BYTES; remainingCount--) {
        spans.add(KeySpan.createRowSpan(RowChange.read(input)));
      }
      segments.add(
          new Segment(offset, input.getPosition() - offset, KeySpan.mergeByFragment(spans)));
    }
  }

  /** Tests each segment only when the iteration reaches it. */
  Iterable<RowChange> readRows(Predicate<KeySpan> isRelevant) {
    return FluentIterable.from(segments)
        .filter(segment -> segment.keySpans().stream().anyMatch(isRelevant))
        .transformAndConcat(this::decodeRows);
  }

  private List<RowChange> decodeRows(Segment segment) {
    ByteReader input = new ByteReader(bytes, segment.offset(), segment.length());
    List<RowChange> rows = new ArrayList<>();
    while (input.getRemaining() > 0) {
      rows.add(RowChange.read(input));
    }
    return rows;
  }
}
