package io.docfed.store.embedded.state;

import io.docfed.model.schema.Field;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.value.Row;
import io.docfed.store.embedded.segment.StoreSchema;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The format of a document's summary, which lets a search skip most of the delta without visiting
 * its rows: a Bloom filter of the values of equality and prefix fields, and the minimum and maximum
 * of each range field.
 */
public final class Signature {
  private static final int BLOOM_WORD_COUNT = 4;

  /** Prefixes of these lengths are added for a field with prefix filters. */
  private static final int[] PREFIX_LENGTHS = {2, 4, 8};

  /** More rows would set nearly every bit, and be hashed again for each change to the document. */
  private static final int MAX_HASHED_ROW_COUNT = 1024;

  private final List<Field> equalityFields;
  private final List<Field> prefixFields;
  private final List<Field> rangeFields;

  /** What the signature of every document that matches some atoms satisfies. */
  public static final class Condition {
    private final long[] requiredBits = new long[BLOOM_WORD_COUNT];

    /** For each range filter: the offset of its field's bounds, its minimum and its maximum. */
    private final LongArrayList ranges = new LongArrayList();

    boolean isSatisfied(long[] words, int offset) {
      long missing = 0;
      for (int i = 0; i < BLOOM_WORD_COUNT; i++) {
        missing |= requiredBits[i] & ~words[offset + i];
      }
      for (int i = 0; missing == 0 && i < ranges.size(); i += 3) {
        int position = offset + (int) ranges.getLong(i);
        if (words[position + 1] < ranges.getLong(i + 1)
            || words[position] > ranges.getLong(i + 2)) {
          return false;
        }
      }
      return missing == 0;
    }
  }

  Signature(StoreSchema schema) {
    equalityFields = schema.listFields(FieldFilter.Operator.EQUALITY);
    prefixFields = schema.listFields(FieldFilter.Operator.PREFIX);
    rangeFields =
        schema.listFields(FieldFilter.Operator.RANGE).stream()
            .filter(field -> !field.type().isStoredAsText())
            .toList();
  }

  int getWordCount() {
    return BLOOM_WORD_COUNT + 2 * rangeFields.size();
  }

  Condition createCondition(List<Atom> atoms) {
    Condition condition = new Condition();
    for (Atom atom : atoms) {
      for (FieldFilter filter : atom.filters()) {
        Field field = filter.field();
        if (filter instanceof FieldFilter.In in
            && in.values().size() == 1
            && equalityFields.contains(field)) {
          addHash(condition.requiredBits, 0, field, in.values().getFirst().hashCode());
        } else if (filter instanceof FieldFilter.Prefix prefix && prefixFields.contains(field)) {
          addPrefixes(condition.requiredBits, 0, field, prefix.prefix());
        } else if (filter instanceof FieldFilter.Range range && rangeFields.contains(field)) {
          condition.ranges.add(BLOOM_WORD_COUNT + 2L * rangeFields.indexOf(field));
          condition.ranges.add(range.min());
          condition.ranges.add(range.max());
        }
      }
    }
    return condition;
  }

  /** Writes the document's signature to the zeroed words from offset. */
  void write(DeltaDocument document, long[] words, int offset) {
    boolean matchesAll =
        document.getStoredRowCount() > 0 || document.getHeapRowCount() > MAX_HASHED_ROW_COUNT;
    int position = offset + BLOOM_WORD_COUNT;
    for (Field field : rangeFields) {
      long min = matchesAll ? Long.MIN_VALUE : Long.MAX_VALUE;
      long max = ~min;
      for (int i = 0; !matchesAll && i < getRows(document, field).length; i++) {
        if (getRows(document, field)[i].get(field) instanceof Long value) {
          min = Math.min(min, value);
          max = Math.max(max, value);
        }
      }
      words[position++] = min;
      words[position++] = max;
    }
    if (matchesAll) {
      Arrays.fill(words, offset, offset + BLOOM_WORD_COUNT, -1L);
      return;
    }
    for (Field field : equalityFields) {
      for (Row row : getRows(document, field)) {
        Object value = row.get(field);
        if (value != null) {
          addHash(words, offset, field, value.hashCode());
        }
      }
    }
    for (Field field : prefixFields) {
      for (Row row : getRows(document, field)) {
        if (row.get(field) instanceof String text) {
          addPrefixes(words, offset, field, text);
        }
      }
    }
  }

  private static Row[] getRows(DeltaDocument document, Field field) {
    return document.rows()[field.fragmentIndex()].addedRows();
  }

  private static void addPrefixes(long[] words, int offset, Field field, String text) {
    for (int length : PREFIX_LENGTHS) {
      if (length <= text.length()) {
        addHash(words, offset, field, text.substring(0, length).hashCode());
      }
    }
  }

  private static void addHash(long[] words, int offset, Field field, int valueHash) {
    long hash = HashCommon.murmurHash3(((long) field.hashCode() << Integer.SIZE) + valueHash);
    words[offset + (int) (hash >>> 62)] |= 1L << hash | 1L << (hash >>> 6);
  }
}
