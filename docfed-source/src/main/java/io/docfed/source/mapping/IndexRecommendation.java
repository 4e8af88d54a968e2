package io.docfed.source.mapping;

import com.google.common.collect.Lists;
import io.docfed.model.catalog.Capabilities;
import io.docfed.model.catalog.Source;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FieldFilter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The indexes with which an external database answers its declared filters in time that follows the
 * matches.
 */
public final class IndexRecommendation {
  private IndexRecommendation() {}

  /**
   * Returns the leading fields of each needed index that no existing one begins with: one for each
   * filtered field, and one for each equality together with each range.
   *
   * @param existingIndexes the column names of each index that covers all rows
   * @param getName gives a field's name as in existingIndexes
   */
  public static List<List<FieldMapping>> listMissing(
      Source source,
      FragmentMapping mapping,
      List<List<String>> existingIndexes,
      Function<FieldMapping, String> getName) {
    List<FieldMapping> filtered =
        mapping.fields().stream()
            .filter(
                field ->
                    !field.isConstant()
                        && source.capabilities().filters().containsKey(field.getField()))
            .toList();
    List<List<FieldMapping>> needed = new ArrayList<>(Lists.transform(filtered, List::of));
    if (declaresFilters(source)) {
      for (FieldMapping first : filtered) {
        for (FieldMapping second : filtered) {
          if (!first.equals(second)
              && accepts(source, first, FieldFilter.Operator.EQUALITY)
              && accepts(source, second, FieldFilter.Operator.RANGE)) {
            needed.add(List.of(first, second));
          }
        }
      }
    }
    return needed.stream()
        .filter(
            fields ->
                existingIndexes.stream()
                    .noneMatch(
                        index ->
                            Collections.indexOfSubList(
                                    index, Lists.transform(fields, getName::apply))
                                == 0))
        .toList();
  }

  /** Returns false for the default capabilities, which accept every filter on every field. */
  public static boolean declaresFilters(Source source) {
    List<Field> fields =
        source.views().stream()
            .flatMap(view -> view.fields().stream())
            .filter(field -> !field.equals(Schema.VERSION_FIELD))
            .toList();
    return !Capabilities.createDefault(fields).filters().entrySet().stream()
        .allMatch(
            entry ->
                source
                    .capabilities()
                    .filters()
                    .getOrDefault(entry.getKey(), Set.of())
                    .containsAll(entry.getValue()));
  }

  private static boolean accepts(Source source, FieldMapping field, FieldFilter.Operator operator) {
    return source
        .capabilities()
        .filters()
        .getOrDefault(field.getField(), Set.of())
        .contains(operator);
  }

  /** Returns the warning for the result of {@link #listMissing}, or nothing if that is empty. */
  public static Optional<String> formatWarning(
      String tableName,
      List<List<FieldMapping>> missingIndexes,
      Function<FieldMapping, String> getName) {
    return missingIndexes.isEmpty()
        ? Optional.empty()
        : Optional.of(
            missingIndexes.stream()
                .map(
                    fields ->
                        fields.stream().map(getName).collect(Collectors.joining(", ", "(", ")")))
                .collect(
                    Collectors.joining(
                        ", ",
                        "the filters on " + tableName + " lack indexes that begin with ",
                        "")));
  }
}
