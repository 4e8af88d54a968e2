package io.docfed.source.capture;

import io.docfed.model.change.RowKey;
import io.docfed.model.id.DocumentId;
import io.docfed.model.value.Row;
import io.docfed.source.mapping.FieldMapping;
import io.docfed.source.mapping.FragmentMapping;
import io.docfed.source.mapping.IdLength;
import io.docfed.source.mapping.StoredValueException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Maps the rows of one fragment. A row is an array of the database's values, of type T, in the
 * order of {@link #listColumns}.
 */
public final class RowMapper<T> {
  private static final String PROBLEM_LOCATION = "`docfed config check --values`";

  /** Bound only by the value check, whose caller has the database's own credentials. */
  static final ScopedValue<Boolean> QUOTES_VALUES = ScopedValue.newInstance();

  /** Converts the values of one column. */
  public interface Decoder<T> {
    /** Throws a {@link StoredValueException} for a value that has no counterpart. */
    @Nullable Object toExternalValue(T value);
  }

  private final FragmentMapping mapping;
  private final List<FieldMapping> columns;
  private final List<Decoder<T>> decoders;
  private final Function<T, String> keyFormatter;
  private final @Nullable Object[] constants;

  /**
   * Creates a mapper.
   *
   * @param keyFormatter spells an invalid key. Distinct values must have distinct texts
   */
  public RowMapper(
      FragmentMapping mapping,
      Function<FieldMapping, Decoder<T>> decoderFactory,
      Function<T, String> keyFormatter) {
    this.mapping = mapping;
    this.keyFormatter = keyFormatter;
    columns = listColumns(mapping);
    decoders = columns.stream().map(decoderFactory).toList();
    constants = new Object[mapping.getFragment().rowWidth()];
    for (FieldMapping field : mapping.fields()) {
      constants[field.getField().index()] = field.getConstant();
    }
  }

  /** Returns the identity, a collection's key, and the other fields that are not constant. */
  public static List<FieldMapping> listColumns(FragmentMapping mapping) {
    return Stream.concat(
            Stream.of(mapping.identity()),
            mapping.fields().stream().filter(field -> !field.isConstant()))
        .toList();
  }

  /** Reads only the key columns of the row. */
  public RowKey decodeKey(@Nullable T[] row) {
    int fragmentIndex = mapping.getFragment().index();
    boolean isHeader = mapping.getFragment().isHeader();
    DocumentId id = null;
    try {
      id = decodeId(row[0]);
      return RowKey.of(id, fragmentIndex, isHeader ? null : toStoredValue(row, 1));
    } catch (StoredValueException _) {
      return new RowKey(
          id, fragmentIndex, null, formatKey(row[0]) + (isHeader ? "" : ", " + formatKey(row[1])));
    }
  }

  private String formatKey(@Nullable T value) {
    return value == null ? "null" : keyFormatter.apply(value);
  }

  /** Throws a {@link StoredValueException} if the identity column's value is not a valid id. */
  public DocumentId decodeId(@Nullable T value) {
    DocumentId id =
        mapping.toDocumentId(value == null ? null : decoders.getFirst().toExternalValue(value));
    IdLength.checkId(mapping, id);
    return id;
  }

  private @Nullable Object toStoredValue(@Nullable T[] row, int index) {
    T value = row[index];
    return columns
        .get(index)
        .toStoredValue(value == null ? null : decoders.get(index).toExternalValue(value));
  }

  /** Maps a row, of which an update may have omitted the columns with omittedIndexes. */
  public CapturedRow decodeRow(RowKey key, @Nullable T[] row, Set<Integer> omittedIndexes) {
    @Nullable Object[] values = constants.clone();
    Set<Integer> omittedFields = new HashSet<>(0);
    Map<Integer, String> problems = new HashMap<>(0);
    for (int index = key.id() == null ? 0 : 1; index < row.length; index++) {
      int fieldIndex =
          index == 0 ? CapturedRow.IDENTITY_INDEX : columns.get(index).getField().index();
      try {
        if (index == 0) {
          var _ = decodeId(row[0]);
        } else if (omittedIndexes.contains(index)) {
          omittedFields.add(fieldIndex);
        } else {
          values[fieldIndex] = toStoredValue(row, index);
        }
      } catch (StoredValueException e) {
        problems.put(
            fieldIndex,
            (QUOTES_VALUES.orElse(false) ? e : e.redact(PROBLEM_LOCATION)).getMessage());
      }
    }
    return omittedFields.isEmpty() && problems.isEmpty()
        ? CapturedRow.of(new Row(values))
        : new CapturedRow(new Row(values), Set.copyOf(omittedFields), Map.copyOf(problems));
  }

  /** Passes a row without omitted columns to the consumer. */
  public void deliverRow(@Nullable T[] row, BiConsumer<RowKey, CapturedRow> consumer) {
    RowKey key = decodeKey(row);
    consumer.accept(key, decodeRow(key, row, Set.of()));
  }
}
