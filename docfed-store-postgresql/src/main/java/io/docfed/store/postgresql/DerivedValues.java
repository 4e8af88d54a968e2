package io.docfed.store.postgresql;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.docfed.model.DocfedException;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.value.Row;
import io.docfed.model.value.ValueParser;
import io.docfed.source.mapping.MovedHeader;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Lets the items' triggers compute a {@link MovedHeader}'s values anew, as for a new document. */
public final class DerivedValues {
  private static final int STATEMENTS_PER_ROUND_TRIP = 256;

  /** A data exception, a violated constraint, or an exception that PL/pgSQL raises. */
  private static final Pattern REFUSAL_STATE = Pattern.compile("(22|23|P0).*");

  /** The stored header before and after the insertion of the items. */
  private record Trial(@Nullable Row beforeItems, @Nullable Row afterItems) {}

  private final Connection connection;
  private final MappedTable table;
  private final DocumentId id;
  private final Function<List<RowChange>, List<Sql>> statementWriter;

  /**
   * @param table that of the source's first view
   */
  public DerivedValues(
      Connection connection,
      MappedTable table,
      DocumentId id,
      Function<List<RowChange>, List<Sql>> statementWriter) {
    this.connection = connection;
    this.table = table;
    this.id = id;
    this.statementWriter = statementWriter;
  }

  /** Returns the changes without the header's computed values that its items' triggers change. */
  List<RowChange> resetComputedValues(List<RowChange> changes) throws SQLException {
    MovedHeader moved = MovedHeader.find(table.getMapping(), changes);
    if (moved == null) {
      return changes;
    }
    Trial trial = tryWrite(moved);
    for (Field field : moved.listDerivedFields(trial.beforeItems(), trial.afterItems())) {
      moved = moved.withValue(field, null);
    }
    return moved.listChanges();
  }

  /**
   * Like {@link #resetComputedValues}, and also covers the fields that are not listed as computed.
   * Such a field starts from zero if the items then add up to its value. A move is refused if its
   * items would otherwise be added to it.
   */
  public List<RowChange> resetLiveValues(
      List<RowChange> changes, boolean isMove, Function<String, DocfedException> refusalFactory)
      throws SQLException {
    List<RowChange> reset = resetComputedValues(changes);
    MovedHeader moved =
        MovedHeader.find(
            table.getMapping(), reset, field -> !field.isComputed() && !field.isConstant());
    if (moved == null) {
      return reset;
    }
    Trial trial = tryWrite(moved);
    List<Field> derivedFields = moved.listDerivedFields(trial.beforeItems(), trial.afterItems());
    if (derivedFields.isEmpty()) {
      return reset;
    }
    Row asRequested = requireNonNull(trial.afterItems());
    MovedHeader zeroed = moved;
    MovedHeader repeated = moved;
    for (Field field : derivedFields) {
      zeroed = zeroed.withValue(field, getZero(field, moved.getValues().get(field)));
      repeated = repeated.withValue(field, asRequested.get(field));
    }
    Row fromZero = tryWriteIfValid(zeroed);
    List<Field> otherFields = new ArrayList<>();
    for (Field field : derivedFields) {
      if (fromZero != null && Objects.equals(fromZero.get(field), moved.getValues().get(field))) {
        moved = moved.withValue(field, zeroed.getValues().get(field));
      } else {
        otherFields.add(field);
      }
    }
    if (isMove && !otherFields.isEmpty()) {
      // A trigger that replaces a value leaves its own result as it is.
      Row fromResult = tryWriteIfValid(repeated);
      for (Field field : otherFields) {
        if (fromResult == null || !Objects.equals(fromResult.get(field), asRequested.get(field))) {
          throw refusalFactory.apply(
              "the triggers of the moved items would change %s again, and do not produce its value from zero; list it under computed_fields"
                  .formatted(field));
        }
      }
    }
    return moved.listChanges();
  }

  /** Returns the stored value to which nothing has been added, or value if its type has none. */
  private static @Nullable Object getZero(Field field, @Nullable Object value) {
    DataType type = field.type();
    if (type.isNumeric()) {
      return ValueParser.parse(field.name(), type, "0");
    }
    if (type.isStructured()) {
      return String.valueOf(value).startsWith("[") ? "[]" : "{}";
    }
    return type.isText() ? "" : value;
  }

  /** Returns the stored header, or null if a constraint or a column refuses the initial values. */
  private @Nullable Row tryWriteIfValid(MovedHeader moved) throws SQLException {
    try {
      return tryWrite(moved).afterItems();
    } catch (SQLException | DocfedException e) {
      if (e instanceof SQLException error
          && !REFUSAL_STATE.matcher(String.valueOf(error.getSQLState())).matches()) {
        throw e;
      }
      Sql.of("ROLLBACK TO derived_values").execute(connection);
      return null;
    }
  }

  /** Writes the header and then the items, and rolls that back. */
  private Trial tryWrite(MovedHeader moved) throws SQLException {
    Sql.of("SAVEPOINT derived_values").execute(connection);
    ManagedWrites.executeAll(connection, statementWriter.apply(List.of(moved.header())));
    Row beforeItems = readHeader(moved);
    for (List<Sql> part :
        Lists.partition(statementWriter.apply(moved.items()), STATEMENTS_PER_ROUND_TRIP)) {
      ManagedWrites.executeAll(connection, part);
    }
    Sql.of("SET CONSTRAINTS ALL IMMEDIATE").execute(connection);
    Row afterItems = readHeader(moved);
    Sql.of("ROLLBACK TO derived_values").execute(connection);
    return new Trial(beforeItems, afterItems);
  }

  private @Nullable Row readHeader(MovedHeader moved) throws SQLException {
    return Iterables.getFirst(
        Sql.of(
                "SELECT {} FROM {} t WHERE {}",
                table.selectFields("t", moved.fields()),
                table.getSqlName(),
                table.matchDocument("t", id))
            .queryRows(connection, row -> table.readRow(moved.fields(), row, 1)),
        null);
  }
}
