package io.docfed.store.embedded.segment;

import io.docfed.model.expression.TextPattern;
import io.docfed.model.io.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The exact test of a text filter, with or without an index. It evaluates each entry of the
 * column's dictionary once, and decodes a whole value only if it has the pattern's parts. For one
 * thread.
 */
final class TextPredicate implements RowPredicate {
  /** An entry's state has this bit once it is known. The low bits are its parts. */
  private static final int KNOWN = 1 << TextPattern.MAX_PART_COUNT;

  private static final int MATCHES = KNOWN << 1;
  private static final int PAGE_BITS = 12;

  /** The index is consulted once this fraction of the entries has been evaluated without it. */
  private static final int ENTRIES_PER_EVALUATION = 256;

  private final StringColumn column;
  private final BitField codes;
  private final TextPattern pattern;
  private final @Nullable TextIndex index;
  private final @Nullable TextTerms terms;
  private final byte[][] parts;
  private final int[][] statePages;
  private final ByteWriter tail = new ByteWriter();
  private int remainingEvaluationCount;
  private @Nullable TextLookup lookup;

  TextPredicate(StringColumn column, TextPattern pattern, @Nullable TextIndex index) {
    this.column = column;
    this.pattern = pattern;
    this.index = index;
    codes = column.getEntryCodes();
    terms = index == null ? null : TextTerms.of(pattern);
    parts =
        pattern.getParts().stream()
            .map(part -> part.text().getBytes(StandardCharsets.UTF_8))
            .toArray(byte[][]::new);
    statePages = new int[(column.getEntries().size() >> PAGE_BITS) + 1][];
    remainingEvaluationCount = column.getEntries().size() / ENTRIES_PER_EVALUATION;
  }

  /** Returns null if no index serves the pattern. */
  @Nullable TextLookup findLookup() {
    if (lookup == null && index != null && terms != null) {
      lookup = new TextLookup(index, terms);
      // Parts in the wrong order make an entry a candidate, and all its rows with it.
      if (pattern.getFinalPartMask() != 0) {
        int shortPartMask = terms.getPartMask(0);
        lookup.retainEntries(
            code ->
                (getState(code) & MATCHES) != 0
                    || pattern.mayMatch(getState(code) | shortPartMask));
      }
    }
    return lookup;
  }

  @Override
  public boolean test(int row) {
    return test(row, (int) codes.get(row));
  }

  /** Reads all codes first, so that the rows' cache misses overlap. */
  @Override
  public int filter(int[] rows, int count) {
    codes.verify(rows, count);
    int[] rowCodes = new int[count];
    for (int i = 0; i < count; i++) {
      rowCodes[i] = (int) codes.getUnverified(rows[i]);
    }
    int matchCount = 0;
    for (int i = 0; i < count; i++) {
      if (test(rows[i], rowCodes[i])) {
        rows[matchCount++] = rows[i];
      }
    }
    return matchCount;
  }

  private boolean test(int row, int code) {
    int state = getState(code);
    if (!(column instanceof TextColumn text)) {
      return (state & MATCHES) != 0;
    }
    return !text.isNull(row)
        && ((state & MATCHES) != 0
            || ((pattern.mayMatch(state) || pattern.mayMatch(state | findTailParts(text, row)))
                && pattern.matches((String) Objects.requireNonNull(text.get(row)))));
  }

  private int getState(int code) {
    int[] page = statePages[code >> PAGE_BITS];
    if (page == null) {
      page = new int[Math.min(1 << PAGE_BITS, column.getEntries().size() + 1)];
      statePages[code >> PAGE_BITS] = page;
    }
    int slot = code & ((1 << PAGE_BITS) - 1);
    if (page[slot] == 0) {
      page[slot] = KNOWN | evaluateEntry(code);
    }
    return page[slot];
  }

  private int evaluateEntry(int code) {
    if (code == column.getEntries().size()) {
      return 0;
    }
    TextLookup known = remainingEvaluationCount-- > 0 ? lookup : findLookup();
    if (known != null && !known.isCandidateEntry(code)) {
      return known.getPartMask(code) & ~pattern.getFinalPartMask();
    }
    String entry = column.getEntries().getString(code);
    if (column instanceof DictionaryColumn) {
      return pattern.matches(entry) ? MATCHES : 0;
    }
    int partMask = pattern.findParts(entry);
    return pattern.mayMatch(partMask) && pattern.matchesEveryExtension(entry)
        ? MATCHES
        : partMask & ~pattern.getFinalPartMask();
  }

  /** Returns a superset of the parts in the row's tail. */
  private int findTailParts(TextColumn text, int row) {
    tail.setSize(0);
    text.appendTail(row, tail);
    byte[] bytes = tail.getArray();
    int length = tail.size();
    for (int i = 0; i < length; i++) {
      if (bytes[i] < 0) {
        return pattern.findParts(text.getTail(row));
      }
      // Keeps digits, and turns letters to lower case.
      bytes[i] |= 0x20;
    }
    int mask = 0;
    for (int part = 0; part < parts.length; part++) {
      mask |= contains(bytes, length, parts[part]) ? 1 << part : 0;
    }
    return mask;
  }

  private static boolean contains(byte[] bytes, int length, byte[] part) {
    for (int start = 0; start + part.length <= length; start++) {
      int matchedCount = 0;
      while (matchedCount < part.length && bytes[start + matchedCount] == part[matchedCount]) {
        matchedCount++;
      }
      if (matchedCount == part.length) {
        return true;
      }
    }
    return false;
  }
}
