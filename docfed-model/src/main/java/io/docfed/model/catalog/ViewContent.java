package io.docfed.model.catalog;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Lists;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What the slices of a view hold. Fields are identified by their positions, which a rename keeps
 * and no other field ever gets.
 *
 * @param derivation describes the filter, the expressions and the excluded partitions
 * @param storageByPosition for each field of the global schema, its type or {@link #NOT_STORED}
 * @param ownerPositions the stored fields that an external database holds. It may have had values
 *     before such a field was added
 */
public record ViewContent(
    String derivation, Map<String, String> storageByPosition, Set<String> ownerPositions) {
  public static final String NOT_STORED = "";

  public ViewContent {
    storageByPosition = ImmutableSortedMap.copyOf(storageByPosition);
    ownerPositions = ImmutableSortedSet.copyOf(ownerPositions);
  }

  public static String formatPosition(Field field) {
    return field.fragmentIndex() + "." + field.index();
  }

  /** Lists every value, whereas {@link FieldFilter#toString} abbreviates long lists. */
  public static String describeAtom(Atom atom) {
    List<String> filters = new ArrayList<>();
    for (FieldFilter filter : atom.filters()) {
      Field field = filter.field();
      FieldFilter positional =
          filter.withField(
              new Field(
                  field.fragmentIndex(),
                  field.index(),
                  formatPosition(field),
                  field.type(),
                  field.nullable()));
      filters.add(
          positional instanceof FieldFilter.In in
              ? Lists.transform(in.values(), value -> FieldFilter.In.of(in.field(), value))
                  .toString()
              : positional.toString());
    }
    return atom.fragment().index() + filters.toString();
  }

  /**
   * Returns whether slices with this content are complete under a later definition: fields may have
   * been renamed, dropped, or added as NULL in all rows.
   */
  public boolean canServe(ViewContent later) {
    return derivation.equals(later.derivation)
        && later.storageByPosition.entrySet().stream()
            .allMatch(
                entry ->
                    storageByPosition.containsKey(entry.getKey())
                        ? entry.getValue().equals(storageByPosition.get(entry.getKey()))
                        : !later.ownerPositions.contains(entry.getKey()));
  }

  public void write(ByteWriter output) {
    output.writeString(derivation);
    Codecs.writeMap(output, storageByPosition, ByteWriter::writeString);
    Codecs.writeList(output, ownerPositions, (position, _) -> output.writeString(position));
  }

  public static ViewContent read(ByteReader input) {
    return new ViewContent(
        input.readString(),
        Codecs.readMap(input, ByteReader::readString),
        Set.copyOf(Codecs.readList(input, ByteReader::readString)));
  }
}
