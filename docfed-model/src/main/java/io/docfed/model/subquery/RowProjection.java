package io.docfed.model.subquery;

import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import java.util.List;

/**
 * The rows of one fragment that a fetch returns: the given fields of the first maxRows rows that
 * match the atom.
 */
public record RowProjection(Atom atom, List<Field> fields, int maxRows) {
  public static RowProjection of(Fragment fragment, List<Field> fields) {
    return new RowProjection(Atom.of(fragment), fields, Integer.MAX_VALUE);
  }

  public Fragment getFragment() {
    return atom.fragment();
  }
}
