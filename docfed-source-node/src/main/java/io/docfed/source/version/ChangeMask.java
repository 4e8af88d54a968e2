package io.docfed.source.version;

import io.docfed.model.change.RowChange;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.value.Row;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * 32 bits that say what a change may have touched, so that a read at an old snapshot decodes only
 * the revisions that can concern it. Fragments and fields share bits.
 */
final class ChangeMask {
  static final int ANY_CHANGE = -1;
  private static final int FRAGMENT_BIT_COUNT = 6;
  private static final int ANY_INSERT_OR_DELETE = (1 << FRAGMENT_BIT_COUNT) - 1;

  /** Spreads the first fields of successive fragments over different bits. */
  private static final int FRAGMENT_STRIDE = 11;

  private ChangeMask() {}

  static int ofRows(List<RowChange> rows) {
    int mask = 0;
    for (RowChange change : rows) {
      Row before = change.before();
      Row after = change.after();
      if (before == null || after == null) {
        mask |= getInsertOrDeleteBit(change.fragmentIndex());
        continue;
      }
      for (int index = Math.max(before.size(), after.size()) - 1; index >= 0; index--) {
        mask |=
            Objects.equals(before.get(index), after.get(index))
                ? 0
                : getFieldBit(change.fragmentIndex(), index);
      }
    }
    return mask;
  }

  /** Returns the changes that can alter whether a document matches, or its value of orderField. */
  static int ofSearch(List<Atom> atoms, @Nullable Field orderField) {
    int mask = atoms.isEmpty() ? ANY_INSERT_OR_DELETE : 0;
    if (orderField != null) {
      mask |=
          getInsertOrDeleteBit(Schema.HEADER_INDEX)
              | getFieldBit(Schema.HEADER_INDEX, orderField.index());
    }
    for (Atom atom : atoms) {
      mask |= getInsertOrDeleteBit(atom.fragment().index());
      for (FieldFilter filter : atom.filters()) {
        mask |= getFieldBit(atom.fragment().index(), filter.field().index());
      }
    }
    return mask;
  }

  private static int getInsertOrDeleteBit(int fragmentIndex) {
    return 1 << (fragmentIndex % FRAGMENT_BIT_COUNT);
  }

  private static int getFieldBit(int fragmentIndex, int fieldIndex) {
    return 1
        << (FRAGMENT_BIT_COUNT
            + (fragmentIndex * FRAGMENT_STRIDE + fieldIndex) % (Integer.SIZE - FRAGMENT_BIT_COUNT));
  }
}
