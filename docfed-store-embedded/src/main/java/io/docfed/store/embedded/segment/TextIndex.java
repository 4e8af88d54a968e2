package io.docfed.store.embedded.segment;

import io.docfed.model.expression.Trigrams;
import org.jspecify.annotations.Nullable;

/**
 * The trigram index of one column. A repeated value or head is indexed once, as an entry of the
 * column's dictionary. A head ends with a space, so no trigram spans a head and its tail.
 *
 * @param entryTrigrams the entries of each trigram
 * @param trigramCounts each entry's number of distinct trigrams, up to MAX_TRIGRAM_COUNT
 * @param entryRows the rows of each entry
 * @param tailTrigrams the rows whose tail has each trigram; null if the column has no tails
 */
record TextIndex(
    StringColumn column,
    int rowCount,
    TrigramLists entryTrigrams,
    PackedArray trigramCounts,
    InvertedLists entryRows,
    @Nullable TrigramLists tailTrigrams) {

  /**
   * Letters and their cases follow the JDK's Unicode version, so another JDK rebuilds the index.
   */
  static final int ANALYZER_VERSION = Runtime.version().feature();

  private static final int MAX_TRIGRAM_COUNT = 255;

  static TextIndex allocate(StringColumn column, int rowCount, SectionAllocator sections) {
    StringTable entries = column.getEntries();
    return new TextIndex(
        column,
        rowCount,
        new TrigramLists(entries.size(), entries.getByteCount(), sections),
        sections.allocateArray(entries.size(), MAX_TRIGRAM_COUNT),
        new InvertedLists(entries.size() + 1, rowCount, rowCount, sections),
        column instanceof TextColumn text
            ? new TrigramLists(rowCount, text.getTailByteCount(), sections)
            : null);
  }

  void build() {
    StringTable entries = column.getEntries();
    entryTrigrams.build(entries::getString);
    for (int code = 0; code < entries.size(); code++) {
      trigramCounts.set(
          code, Math.min(MAX_TRIGRAM_COUNT, Trigrams.listDistinct(entries.getString(code)).length));
    }
    entryRows.build((row, action) -> action.accept((int) column.getEntryCodes().get(row)));
    if (tailTrigrams != null) {
      tailTrigrams.build(((TextColumn) column)::getTail);
    }
  }
}
