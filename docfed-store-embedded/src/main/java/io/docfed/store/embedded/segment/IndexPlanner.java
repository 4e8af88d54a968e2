package io.docfed.store.embedded.segment;

import io.docfed.model.catalog.Capabilities;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.store.embedded.segment.SegmentLayout.ColumnLayout;
import io.docfed.store.embedded.segment.SegmentLayout.IndexPart;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Derives one table's indexes from the source's capabilities and the table's values.
 *
 * <p>A dimension is a field with a filter capability, or the group of all such fields with few
 * values. Each dimension gets an index, and so does each pair, so that a conjunction reads only the
 * rows that pass its two most selective filters. journal/derived-indexes.md has the alternatives.
 */
final class IndexPlanner {
  /** Changes with the rules of this class, so that older segments get the new indexes. */
  static final int PLANNER_VERSION = 2;

  private static final int MAX_PAIR_COUNT = 8;
  private static final int MAX_GROUP_KEY_COUNT = 64;
  private static final int MAX_GROUPED_FIELD_KEY_COUNT = 16;
  private static final int MIN_KEY_LIMIT = 1 << 12;
  private static final int MIN_PAIRED_KEY_COUNT = 8;
  private static final int ROWS_PER_EQUALITY_KEY = 16;
  private static final int ROWS_PER_RANGE_KEY = 256;

  /** A range merges one list for each key that it covers, so more keys would slow wide ranges. */
  private static final int PAIRED_RANGE_KEY_COUNT = 96;

  private static final int COARSE_RANGE_KEY_COUNT = 16;

  /** With more rows for each document, an index is a noticeable share of the store's size. */
  private static final int LONG_COLLECTION_ROW_COUNT = 4;

  /** In the order in which dimensions are paired. */
  private enum Kind {
    GROUP,
    RANGE,
    EQUALITY
  }

  private record Dimension(Kind kind, List<IndexPart> parts) {
    int getKeyCount() {
      return parts.stream().mapToInt(IndexPart::keyCount).reduce(1, Math::multiplyExact);
    }
  }

  private final StoreSchema schema;
  private final FragmentView view;
  private final List<ColumnLayout> columns;
  private final int rowCount;
  private final boolean isLongCollection;

  /** Keeps the directory of an index's lists no larger than its postings. */
  private final int keyLimit;

  private final Set<List<IndexPart>> indexes = new LinkedHashSet<>();

  /**
   * @param maxHeapBytes bounds the counters of each index while it is built
   */
  IndexPlanner(
      StoreSchema schema,
      FragmentView view,
      List<ColumnLayout> columns,
      int rowCount,
      int documentCount,
      long maxHeapBytes) {
    this.schema = schema;
    this.view = view;
    this.columns = columns;
    this.rowCount = rowCount;
    isLongCollection = rowCount / documentCount > LONG_COLLECTION_ROW_COUNT;
    keyLimit = (int) Math.max(MIN_KEY_LIMIT, Math.min(rowCount, maxHeapBytes / Integer.BYTES));
  }

  /**
   * Returns the parts of each index.
   *
   * @param isClustered tests whether a number field follows the identity, so that its zone map
   *     serves ranges
   */
  List<List<IndexPart>> planIndexes(Predicate<Field> isClustered) {
    if (schema.derivesIndexes()) {
      addDerivedIndexes(isClustered);
    }
    for (List<Field> fields : schema.getCompositeIndexes(view)) {
      Field first = fields.getFirst();
      if (fields.size() == 1 && schema.needsZoneMap(first) && isClustered.test(first)) {
        continue;
      }
      indexes.add(
          coarsenParts(
              fields.stream()
                  .map(
                      field ->
                          new IndexPart(
                              field.index(),
                              fields.size() == 1 ? getSingleKeyCount(field) : getKeyCount(field)))
                  .toList()));
    }
    return List.copyOf(indexes);
  }

  static List<SegmentLayout.TextIndexLayout> planTextIndexes(
      StoreSchema schema, FragmentView view, int rowCount) {
    return view.fields().stream()
        .filter(
            field ->
                field.type().isText()
                    && rowCount >= RowMatcher.MIN_SCAN_ROWS
                    && schema.supports(field, FieldFilter.Operator.TEXT))
        .map(field -> new SegmentLayout.TextIndexLayout(field.index(), TextIndex.ANALYZER_VERSION))
        .toList();
  }

  private void addDerivedIndexes(Predicate<Field> isClustered) {
    List<Dimension> dimensions = new ArrayList<>();
    for (Field field : view.fields()) {
      if (schema.supports(field, FieldFilter.Operator.EQUALITY)
          || schema.supports(field, FieldFilter.Operator.PREFIX)) {
        dimensions.add(createDimension(Kind.EQUALITY, field, getKeyCount(field)));
      } else if (schema.supports(field, FieldFilter.Operator.RANGE)
          && rowCount >= RowMatcher.MIN_SCAN_ROWS
          && !field.type().isStoredAsText()
          && (view.fragment().isHeader() || !field.equals(view.fragment().getKeyField()))
          && !isClustered.test(field)) {
        dimensions.add(createDimension(Kind.RANGE, field, getSingleKeyCount(field)));
      }
    }
    dimensions.forEach(dimension -> addIndex(dimension.parts()));
    if (rowCount >= RowMatcher.MIN_SCAN_ROWS) {
      addPairs(groupDimensions(dimensions));
    }
  }

  /** Omits the fields whose filter alone keeps only a few rows. */
  private List<Dimension> groupDimensions(List<Dimension> dimensions) {
    List<Dimension> result = new ArrayList<>();
    List<IndexPart> group = new ArrayList<>();
    int groupKeyCount = 1;
    for (Dimension dimension :
        dimensions.stream().sorted(Comparator.comparingInt(Dimension::getKeyCount)).toList()) {
      int keyCount = dimension.getKeyCount();
      IndexPart part = dimension.parts().getFirst();
      ColumnLayout column = getColumn(part.fieldIndex());
      if (keyCount == 1 || column instanceof SegmentLayout.Text) {
        continue;
      }
      // An index has no posting for a NULL, so a subquery could not leave such a part unfiltered.
      if (keyCount <= MAX_GROUPED_FIELD_KEY_COUNT
          && keyCount * groupKeyCount <= MAX_GROUP_KEY_COUNT
          && !column.hasNulls()) {
        group.add(part);
        groupKeyCount *= keyCount;
      } else if (dimension.kind() == Kind.RANGE || keyCount <= rowCount / MIN_PAIRED_KEY_COUNT) {
        result.add(dimension);
      }
    }
    if (!group.isEmpty()) {
      result.add(new Dimension(Kind.GROUP, List.copyOf(group)));
      addIndex(List.copyOf(group));
    }
    result.sort(Comparator.comparing(Dimension::kind));
    return result;
  }

  private void addPairs(List<Dimension> dimensions) {
    int maxIndexCount = indexes.size() + MAX_PAIR_COUNT;
    for (int second = 1; second < dimensions.size(); second++) {
      for (int first = 0; first < second && indexes.size() < maxIndexCount; first++) {
        addPair(dimensions.get(first), dimensions.get(second));
      }
    }
  }

  private void addPair(Dimension first, Dimension second) {
    boolean isCoarse =
        isLongCollection || (second.kind() == Kind.RANGE && first.kind() == Kind.RANGE);
    List<IndexPart> parts = new ArrayList<>();
    for (Dimension dimension :
        first.kind() == Kind.RANGE ? List.of(second, first) : List.of(first, second)) {
      int maxKeyCount =
          dimension.kind() != Kind.RANGE
              ? keyLimit
              : isCoarse ? COARSE_RANGE_KEY_COUNT : PAIRED_RANGE_KEY_COUNT;
      for (IndexPart part : dimension.parts()) {
        parts.add(new IndexPart(part.fieldIndex(), Math.min(part.keyCount(), maxKeyCount)));
      }
    }
    List<IndexPart> coarsenedParts = coarsenParts(parts);
    IndexPart last = coarsenedParts.getLast();
    if (last.keyCount() < Math.min(MIN_PAIRED_KEY_COUNT, parts.getLast().keyCount())) {
      return;
    }
    addIndex(coarsenedParts);
    if (isLongCollection
        && last.keyCount() <= COARSE_RANGE_KEY_COUNT
        && !getColumn(last.fieldIndex()).hasNulls()) {
      // The pair also serves its leading fields alone, by merging a few lists for each key.
      indexes.remove(coarsenedParts.subList(0, coarsenedParts.size() - 1));
    }
  }

  /** Ignores an index that no subquery could start from, because it has no binding field. */
  private void addIndex(List<IndexPart> parts) {
    Capabilities capabilities = schema.source().capabilities();
    if (capabilities.scan()
        || parts.stream()
            .map(part -> view.fragment().getField(part.fieldIndex()))
            .anyMatch(capabilities.bindingFields()::contains)) {
      indexes.add(parts);
    }
  }

  /** Gives later parts coarser keys, so that their product is at most keyLimit. */
  private List<IndexPart> coarsenParts(List<IndexPart> parts) {
    int remainingKeyCount = keyLimit;
    List<IndexPart> coarsenedParts = new ArrayList<>();
    for (IndexPart part : parts) {
      int keyCount = Math.min(remainingKeyCount, part.keyCount());
      coarsenedParts.add(new IndexPart(part.fieldIndex(), keyCount));
      remainingKeyCount /= keyCount;
    }
    return coarsenedParts;
  }

  private Dimension createDimension(Kind kind, Field field, int keyCount) {
    return new Dimension(kind, coarsenParts(List.of(new IndexPart(field.index(), keyCount))));
  }

  /** Returns the keys of an index that has only this field, and serves ranges of a number. */
  private int getSingleKeyCount(Field field) {
    return getKeyCount(field, Math.max(PAIRED_RANGE_KEY_COUNT, rowCount / ROWS_PER_RANGE_KEY));
  }

  private int getKeyCount(Field field) {
    return getKeyCount(
        field,
        schema.supports(field, FieldFilter.Operator.EQUALITY)
            ? Math.max(PAIRED_RANGE_KEY_COUNT, rowCount / ROWS_PER_EQUALITY_KEY)
            : PAIRED_RANGE_KEY_COUNT);
  }

  private int getKeyCount(Field field, int maxNumberKeyCount) {
    return switch (getColumn(field.index())) {
      case SegmentLayout.Numbers numbers -> {
        long span = numbers.bounds().max() - numbers.bounds().min();
        yield Long.compareUnsigned(span, maxNumberKeyCount) < 0
            ? (int) span + 1
            : maxNumberKeyCount;
      }
      case SegmentLayout.Dictionary dictionary -> Math.max(1, dictionary.values().count());
      case SegmentLayout.Text text ->
          Integer.highestOneBit(text.hasNulls() ? rowCount / 2 + 1 : rowCount);
    };
  }

  private ColumnLayout getColumn(int fieldIndex) {
    return columns.stream()
        .filter(column -> column.fieldIndex() == fieldIndex)
        .findFirst()
        .orElseThrow();
  }
}
