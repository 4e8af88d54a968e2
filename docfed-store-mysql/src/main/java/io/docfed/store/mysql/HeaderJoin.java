package io.docfed.store.mysql;

import io.docfed.model.id.IdList;
import io.docfed.source.mapping.FragmentMapping;
import io.docfed.store.mysql.catalog.Column;
import io.docfed.store.mysql.catalog.Table;
import io.docfed.store.mysql.catalog.TableName;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How items refer to their header by a surrogate key. Both columns are integers, so equal values
 * have equal cells.
 *
 * @param reference the items' column
 * @param target the header's column
 */
public record HeaderJoin(MappedTable header, Column reference, Column target) {
  /** Returns null after it has added to problems why the stream cannot follow the join. */
  public static @Nullable HeaderJoin bind(
      FragmentMapping mapping, Table items, MappedTable header, List<String> problems) {
    Map.Entry<String, String> pair = mapping.join().entrySet().iterator().next();
    Column reference = items.findColumn(pair.getKey());
    Column target = header.definition().findColumn(pair.getValue());
    if (mapping.join().size() > 1
        || reference == null
        || target == null
        || !reference.type().isInteger()
        || !target.type().isInteger()) {
      problems.add(
          "the join of %s must name one integer column of it, and one of %s, but is %s"
              .formatted(items.name(), header.definition().name(), mapping.join()));
      return null;
    }
    boolean isUnique =
        header.definition().indexes().stream()
            .anyMatch(
                index ->
                    index.isUnique()
                        && index.isOrdered()
                        && index.columnNames().equals(List.of(target.name())));
    if (!isUnique || target.isNullable() || target.isVirtual() || reference.isVirtual()) {
      problems.add(
          "the join of %s needs stored columns, and %s of %s must be NOT NULL and have a unique index"
              .formatted(items.name(), target.getSqlName(), header.definition().name()));
    }
    return new HeaderJoin(header, reference, target);
  }

  /** Returns an expression for the cell of an item's identity, which is NULL without a header. */
  public String selectIdentity(TableName itemsName) {
    return "(SELECT %s FROM %s docfed_header WHERE %s = %s.%s)"
        .formatted(
            header.columns().getFirst().formatSelection(),
            header.definition().name(),
            target.getSqlName(),
            itemsName,
            reference.getSqlName());
  }

  /** See {@link MappedTable#matchIds}. */
  String matchIds(IdList ids) {
    return "%s IN (SELECT %s FROM %s docfed_header WHERE %s)"
        .formatted(
            reference.getSqlName(),
            target.getSqlName(),
            header.definition().name(),
            header.matchIds(ids));
  }
}
