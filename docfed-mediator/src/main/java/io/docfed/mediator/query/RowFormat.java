package io.docfed.mediator.query;

import io.docfed.mediator.read.AssembledDocument;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.HeaderField;
import io.docfed.model.expression.Interval;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.expression.UnknownValue;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.json.JsonNulls;
import io.docfed.model.json.JsonSink;
import io.docfed.model.json.JsonValues;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.value.JsonbValue;
import io.docfed.model.value.Row;
import io.docfed.planner.logical.OutputColumn;
import io.docfed.planner.logical.SelectPlan;
import io.docfed.planner.sql.AnalyzedStatement;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the columns of a plan's tuples, and writes them as JSON objects. Immutable. */
final class RowFormat {
  private static final byte[] TRUNCATED_KEY = JsonValues.encodeKey("_truncated");
  private static final byte[] MISSING_KEY = JsonValues.encodeKey("_missing");

  private final Fragment header;
  private final List<OutputColumn> columns;
  private final boolean wholeDocuments;
  private final List<String> keyNames;
  private final byte[][] keys;
  private final int[] tupleIndexes;

  private record DocumentItems(
      AssembledDocument document, Fragment collection, boolean numbersAsStrings)
      implements QueryResult.CollectionValue {
    @Override
    public void write(JsonSink sink) {
      document.writeCollection(collection, sink, numbersAsStrings);
    }

    @Override
    public Iterable<Row> getItems() {
      return document.getItems(collection);
    }
  }

  RowFormat(SelectPlan plan, Fragment header) {
    this.header = header;
    columns = plan.columns();
    wholeDocuments = plan.wholeDocuments();
    keys = new byte[columns.size()][];
    tupleIndexes = new int[columns.size()];
    keyNames = ResultColumn.toJsonKeys(columns.stream().map(OutputColumn::name).toList());
    int tupleIndex = plan.sortKeys().size();
    for (int i = 0; i < keys.length; i++) {
      keys[i] = JsonValues.encodeKey(keyNames.get(i));
      tupleIndexes[i] = columns.get(i) instanceof OutputColumn.Scalar ? tupleIndex++ : -1;
    }
  }

  /** Returns a SQL value, a {@link UnknownValue} or a {@link QueryResult.CollectionValue}. */
  @Nullable Object getValue(@Nullable Object[] tuple, int columnIndex, boolean numbersAsStrings) {
    return switch (columns.get(columnIndex)) {
      case OutputColumn.Scalar scalar ->
          wholeDocuments
              ? readDocumentValue(getDocument(tuple), scalar.value())
              : tuple[tupleIndexes[columnIndex]];
      case OutputColumn.Items items -> {
        AssembledDocument document = getDocument(tuple);
        List<String> missingSources = document.getMissingSources(items.collection());
        yield missingSources.isEmpty()
            ? new DocumentItems(document, items.collection(), numbersAsStrings)
            : new UnknownValue(missingSources);
      }
    };
  }

  void writeRow(@Nullable Object[] tuple, QueryRequest request, JsonSink sink) {
    boolean numbersAsStrings = request.numbersAsStrings();
    if (wholeDocuments) {
      getDocument(tuple).writeDocument(sink, numbersAsStrings);
      return;
    }
    ByteWriter output = sink.getBuffer();
    ByteWriter truncated = null;
    ByteWriter missing = null;
    List<String> nullNames = null;
    for (int i = 0; i < keys.length; i++) {
      output.writeByte(i == 0 ? '{' : ',');
      output.writeBytes(keys[i]);
      switch (getValue(tuple, i, numbersAsStrings)) {
        case UnknownValue value -> {
          JsonValues.writeNull(output);
          missing = beginEntry(missing, keys[i]);
          writeArray(missing, value.sources(), false);
        }
        case QueryResult.JsonValue value -> {
          value.write(sink);
          long itemCount =
              getDocument(tuple).getItemCount(((OutputColumn.Items) columns.get(i)).collection());
          if (itemCount > request.maxCollectionSize()) {
            truncated = beginEntry(truncated, keys[i]);
            writeScalar(truncated, itemCount, numbersAsStrings);
          }
        }
        case JsonbValue value when value.toString().equals(JsonNulls.VALUE) -> {
          JsonValues.writeNull(output);
          nullNames = JsonNulls.addName(nullNames, keyNames.get(i));
        }
        case null -> JsonValues.writeNull(output);
        case Object value -> writeScalar(output, value, numbersAsStrings);
      }
      sink.flushIfFull();
    }
    JsonNulls.writeMember(output, nullNames);
    writeEntries(output, TRUNCATED_KEY, truncated);
    writeEntries(output, MISSING_KEY, missing);
    output.writeByte('}');
  }

  private static void writeScalar(ByteWriter output, Object value, boolean numbersAsStrings) {
    if (value instanceof List<?> elements) {
      writeArray(output, elements, numbersAsStrings);
      return;
    }
    if (value instanceof JsonbValue json) {
      JsonValues.writeStoredValue(output, DataType.JSON, json.toString(), numbersAsStrings);
      return;
    }
    boolean isInexact = value instanceof Double || value instanceof Float;
    // JSON has no number for NaN and the infinities.
    boolean isNumber =
        value instanceof BigDecimal
            || (isInexact && Double.isFinite(((Number) value).doubleValue()));
    if (isNumber && !numbersAsStrings) {
      output.writeBytes(SqlValues.format(value).getBytes(StandardCharsets.US_ASCII));
    } else if (isNumber || isInexact || value instanceof String || value instanceof Interval) {
      JsonValues.writeString(output, SqlValues.format(value));
    } else {
      DataType type = Objects.requireNonNull(AnalyzedStatement.findLiteralType(value));
      JsonValues.writeStoredValue(
          output,
          type,
          value instanceof Long ? value : type.toStoredValue(value),
          numbersAsStrings);
    }
  }

  private static void writeArray(ByteWriter output, List<?> elements, boolean numbersAsStrings) {
    output.writeByte('[');
    for (int i = 0; i < elements.size(); i++) {
      if (i > 0) {
        output.writeByte(',');
      }
      Object element = elements.get(i);
      if (element == null) {
        JsonValues.writeNull(output);
      } else {
        writeScalar(output, element, numbersAsStrings);
      }
    }
    output.writeByte(']');
  }

  private static ByteWriter beginEntry(@Nullable ByteWriter entries, byte[] key) {
    ByteWriter output = entries == null ? new ByteWriter() : entries;
    output.writeByte(entries == null ? '{' : ',');
    output.writeBytes(key);
    return output;
  }

  private static void writeEntries(ByteWriter output, byte[] key, @Nullable ByteWriter entries) {
    if (entries != null) {
      output.writeByte(',');
      output.writeBytes(key);
      output.writeBytes(entries.getArray(), 0, entries.size());
      output.writeByte('}');
    }
  }

  private @Nullable Object readDocumentValue(AssembledDocument document, Expression column) {
    if (!(column instanceof HeaderField(Field field))) {
      return document.id().getStoredValue();
    }
    try {
      return field.type().toSqlValue(document.getHeaderValue(field));
    } catch (DocfedException e) {
      // The reader has marked the answer as partial only for a source that was missing in the
      // fetch.
      // A header beyond the fetch's byte limit is read here, by a call that can fail later.
      if (e.getCode() != ErrorCode.SOURCE_UNREACHABLE
          || e.getUnreachableSources().isEmpty()
          || !document.getMissingSources(header).containsAll(e.getUnreachableSources())) {
        throw e;
      }
      return new UnknownValue(e.getUnreachableSources());
    }
  }

  private static AssembledDocument getDocument(@Nullable Object[] tuple) {
    return (AssembledDocument) Objects.requireNonNull(tuple[tuple.length - 1]);
  }
}
