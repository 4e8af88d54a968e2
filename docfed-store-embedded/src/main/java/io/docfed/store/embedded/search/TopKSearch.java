package io.docfed.store.embedded.search;

import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Order;
import io.docfed.store.embedded.segment.BatchSink;
import io.docfed.store.embedded.segment.NumberColumn;
import io.docfed.store.embedded.segment.Table;
import io.docfed.store.embedded.segment.ZoneMap;
import io.docfed.store.embedded.state.DocumentSource;
import io.docfed.store.embedded.state.SegmentView;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Finds the first documents by a header field. With an index on the field, it searches growing
 * ranges of values. Otherwise it visits zones best first. Both stop where nothing can improve the
 * result.
 */
final class TopKSearch {
  /**
   * A zone with fewer candidates is searched whole, because splitting it costs more than it can
   * save.
   */
  private static final int MIN_SPLIT_CANDIDATES = 128;

  /** The first range of values is sized for this many times the limit. */
  private static final double FIRST_RANGE_FACTOR = 1.25;

  private static final int RANGE_GROWTH = 3;

  /** A part of one source in which no value comes before bound. */
  private record Zone(
      int sourceNumber, SourceSearch search, ZoneMap zoneMap, int level, int number, long bound) {}

  private final Fragment header;
  private final int limit;
  private final Order order;
  private final Field field;
  private final List<DocumentSource> sources;

  private final TopHits best;
  private final PriorityQueue<Zone> zones;

  TopKSearch(Fragment header, List<DocumentSource> sources, Order order, int limit) {
    this.header = header;
    this.sources = sources;
    this.limit = limit;
    this.order = order;
    field = Objects.requireNonNull(order.field());
    best = new TopHits(sources, order.descending(), limit);
    zones = new PriorityQueue<>((left, right) -> compareValues(left.bound(), right.bound()));
  }

  Hits find(PreparedSelection selection) {
    List<Runnable> unorderedScans = new ArrayList<>();
    for (int i = 0; i < sources.size(); i++) {
      int sourceNumber = i;
      SourceSearch search = selection.prepare(sources.get(i), IdRange.ALL);
      if (search == null) {
        continue;
      }
      NumberColumn column = search instanceof SegmentSearch ? findDenseColumn(search.source) : null;
      if (column != null
          && !selection.hasBoundIds()
          && scanValueRanges(sourceNumber, (SegmentSearch) search, selection)) {
        continue;
      }
      if (column != null) {
        ((SegmentSearch) search)
            .setFirstFilter((ordinals, count) -> filterByValue(column, ordinals, count));
      }
      if (column != null && column.getZoneMap() != null) {
        addZone(sourceNumber, search, column.getZoneMap(), column.getZoneMap().getRootLevel(), 0);
      } else {
        unorderedScans.add(() -> scan(sourceNumber, search, search.from, search.to));
      }
    }
    while (!zones.isEmpty() && !best.excludes(zones.peek().bound())) {
      visit(zones.remove());
    }
    unorderedScans.forEach(Runnable::run);

    return best.toHits();
  }

  /** Returns false, having done nothing, if there is no index or there are few candidates. */
  private boolean scanValueRanges(
      int sourceNumber, SegmentSearch search, PreparedSelection selection) {
    Table table =
        Objects.requireNonNull(
            ((SegmentView) search.source).segment().findTable(Schema.HEADER_INDEX));
    double candidateCount = search.estimateCandidateCount(search.from, search.to);
    if (candidateCount < RANGE_GROWTH * (limit + (double) MIN_SPLIT_CANDIDATES)
        || !table.hasOrderedIndex(field)) {
      return false;
    }
    FieldFilter.Range allowed = selection.getRange(field);
    boolean descending = order.descending();
    long start = descending ? allowed.max() : allowed.min();
    long last = descending ? allowed.min() : allowed.max();
    double rowCount =
        (FIRST_RANGE_FACTOR * limit + BatchSink.BATCH_SIZE) * table.getRowCount() / candidateCount;
    for (; compareValues(start, last) <= 0 && !best.excludes(start); rowCount *= RANGE_GROWTH) {
      long end = getEarlier(table.findBound(field, start, (long) rowCount, descending), last);
      end = best.isFull() ? getEarlier(end, best.getThreshold()) : end;
      SegmentSearch part = prepareValueRange(selection, search, start, end);
      if (part != null
          && end != last
          && part.estimateCandidateCount(part.from, part.to) * RANGE_GROWTH > candidateCount) {
        // Another filter would list most of the same candidates again for each further range.
        end = best.isFull() ? getEarlier(last, best.getThreshold()) : last;
        part = prepareValueRange(selection, search, start, end);
      }
      if (part != null) {
        scan(sourceNumber, part, part.from, part.to);
      }
      if (end == last) {
        break;
      }
      start = descending ? end - 1 : end + 1;
    }
    return true;
  }

  private @Nullable SegmentSearch prepareValueRange(
      PreparedSelection selection, SegmentSearch search, long start, long end) {
    FieldFilter.Range range =
        new FieldFilter.Range(field, Math.min(start, end), Math.max(start, end));
    return (SegmentSearch) selection.withRange(header, range).prepare(search.source, IdRange.ALL);
  }

  private long getEarlier(long left, long right) {
    return compareValues(left, right) <= 0 ? left : right;
  }

  private void visit(Zone zone) {
    SourceSearch search = zone.search();
    int rowBits = ZoneMap.getRowBits(zone.level());
    int start = (int) Math.max(search.from, (long) zone.number() << rowBits);
    int end = (int) Math.min(search.to, (zone.number() + 1L) << rowBits);
    if (zone.level() == 0
        || ((SegmentSearch) search).estimateCandidateCount(start, end) < MIN_SPLIT_CANDIDATES) {
      scan(zone.sourceNumber(), search, start, end);
      return;
    }
    int childBits = ZoneMap.getRowBits(zone.level() - 1);
    for (int child = start >> childBits; child <= (end - 1) >> childBits; child++) {
      addZone(zone.sourceNumber(), search, zone.zoneMap(), zone.level() - 1, child);
    }
  }

  private void addZone(
      int sourceNumber, SourceSearch search, ZoneMap zoneMap, int level, int number) {
    long bound = order.descending() ? zoneMap.getMax(level, number) : zoneMap.getMin(level, number);
    if (!best.excludes(bound)) {
      zones.add(new Zone(sourceNumber, search, zoneMap, level, number, bound));
    }
  }

  private void scan(int sourceNumber, SourceSearch search, int start, int end) {
    DocumentSource source = search.source;
    NumberColumn column = findDenseColumn(source);
    search.scan(
        start,
        end,
        order.descending(),
        Integer.MAX_VALUE,
        (ordinals, count) -> {
          for (int i = 0; i < count; i++) {
            int ordinal = ordinals[i];
            long location = Hits.getLocation(sourceNumber, ordinal);
            if (column != null) {
              best.offer(column.getLong(ordinal), location);
            } else if (source.getRows(ordinal, Schema.HEADER_INDEX).getHeaderValue(field)
                instanceof Long value) {
              best.offer(value, location);
            } else {
              best.offerNull(location);
            }
          }
          return true;
        });
  }

  private int filterByValue(NumberColumn column, int[] ordinals, int count) {
    if (!best.isFull()) {
      return count;
    }
    long last = best.getThreshold();
    return order.descending()
        ? column.filterRange(ordinals, count, last, Long.MAX_VALUE)
        : column.filterRange(ordinals, count, Long.MIN_VALUE, last);
  }

  private int compareValues(long left, long right) {
    return order.descending() ? Long.compare(right, left) : Long.compare(left, right);
  }

  /** Returns the ordered column if its rows are the source's ordinals and none is null. */
  private @Nullable NumberColumn findDenseColumn(DocumentSource source) {
    Table table =
        source instanceof SegmentView view ? view.segment().findTable(Schema.HEADER_INDEX) : null;
    return table != null
            && table.hasOneRowPerDocument()
            && table.getColumn(field) instanceof NumberColumn column
            && !column.hasNulls()
        ? column
        : null;
  }
}
