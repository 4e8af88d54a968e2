package io.docfed.store.embedded.segment;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The counts and encodings from which every offset in a segment follows. Stored as JSON in the
 * file's footer.
 *
 * @param configuration the {@link StoreSchema#getConfiguration} at the time of writing
 * @param fill the size as a fraction of the writer's limits
 * @param textIds null for a numeric identity
 */
record SegmentLayout(
    String configuration,
    double fill,
    int documentCount,
    Bounds numericIds,
    @Nullable Strings textIds,
    Bounds importPositions,
    List<TableLayout> tables) {
  /** Inclusive bounds of integers. */
  record Bounds(long min, long max) {}

  /** The size of a {@link StringTable}. */
  record Strings(int count, long byteCount) {}

  /**
   * @param maxOrdinalDelta the largest distance of a row's document from that of its block's first
   *     row, or 0 if rows do not store that distance
   */
  record TableLayout(
      int fragmentIndex,
      int rowCount,
      boolean oneRowPerDocument,
      int maxOrdinalDelta,
      List<ColumnLayout> columns,
      List<List<IndexPart>> indexes,
      List<Sum> sums,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          List<TextIndexLayout> textIndexes) {}

  /** Describes a {@link TextIndex}. Its sizes follow from those of the column. */
  record TextIndexLayout(int fieldIndex, int analyzerVersion) {}

  /** One field of an index, whose values map to keyCount keys. */
  record IndexPart(int fieldIndex, int keyCount) {}

  /** A stored sum for each document. */
  record Sum(int fieldIndex, Bounds bounds) {}

  /** The encoding of one field. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "encoding")
  @JsonSubTypes({
    @JsonSubTypes.Type(Numbers.class),
    @JsonSubTypes.Type(Dictionary.class),
    @JsonSubTypes.Type(Text.class)
  })
  sealed interface ColumnLayout {
    int fieldIndex();

    boolean hasNulls();
  }

  /** Describes a {@link NumberColumn}. */
  record Numbers(int fieldIndex, boolean hasNulls, Bounds bounds, boolean hasZoneMap)
      implements ColumnLayout {}

  /** Describes a {@link DictionaryColumn}. */
  record Dictionary(int fieldIndex, boolean hasNulls, Strings values) implements ColumnLayout {}

  /** Describes a {@link TextColumn}. */
  record Text(
      int fieldIndex,
      boolean hasNulls,
      Strings heads,
      int maxTailLength,
      long tailByteCount,
      boolean inline)
      implements ColumnLayout {}
}
