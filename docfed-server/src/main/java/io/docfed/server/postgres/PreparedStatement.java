package io.docfed.server.postgres;

import io.docfed.model.expression.SqlValues;
import io.docfed.model.schema.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An analyzed statement.
 *
 * @param sizeBytes its size, for the session's limit
 * @param wireTypes the type in which each parameter is sent
 * @param declaredTypes the types that the client declared, as the engine takes them
 * @param columns null if it returns no rows
 */
record PreparedStatement(
    Command command,
    int sizeBytes,
    List<PostgresType> wireTypes,
    List<@Nullable DataType> declaredTypes,
    @Nullable List<Column> columns) {

  private static final int OVERHEAD_BYTES = 128;

  /** An element of each of the two lists of types, with their spare capacity. */
  private static final int BYTES_PER_PARAMETER = 12;

  private static final int BYTES_PER_COLUMN = 32;

  /** Returns the heap size. */
  long estimateBytes() {
    long byteCount = OVERHEAD_BYTES + (long) BYTES_PER_PARAMETER * wireTypes.size();
    if (columns != null) {
      for (Column column : columns) {
        byteCount += BYTES_PER_COLUMN + SqlValues.estimateBytes(column.name());
      }
    }
    return byteCount
        + switch (command) {
          case Command.Query(String sql) -> SqlValues.estimateBytes(sql);
          case Command.Catalog catalog ->
              SqlValues.estimateBytes(catalog.sql()) + catalog.query().getHeapBytes();
          case Command.OpenCursor(String name, PreparedStatement query) ->
              SqlValues.estimateBytes(name) + query.estimateBytes();
          case Command.CopyOut(CopyOptions options, PreparedStatement query) ->
              SqlValues.estimateBytes(options.nullText())
                  + SqlValues.estimateBytes(options.forcedQuoteColumns())
                  + query.estimateBytes();
          case Command.PreparedWrite write ->
              SqlValues.estimateBytes(write.statement().sql())
                  + write.rows().estimateBytes()
                  + (write.returning() == null ? 0 : write.returning().estimateBytes());
          default -> (long) Character.BYTES * sizeBytes;
        };
  }

  /** Returns a statement without a result, such as DECLARE, that takes this one's parameters. */
  PreparedStatement wrap(Function<PreparedStatement, Command> factory, int addedBytes) {
    return new PreparedStatement(
        factory.apply(this), sizeBytes + addedBytes, wireTypes, List.of(), null);
  }

  /** Reads the values of a Bind message. */
  List<@Nullable Object> readParameters(FrontendMessage bind, ValueDecoder decoder) {
    boolean[] formats = bind.readFormats();
    int count = bind.readUnsignedShort();
    checkParameterCount(count);
    boolean[] binary = FrontendMessage.expandFormats(formats, count);
    List<@Nullable Object> values = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      int length = bind.readInt();
      if (length == -1) {
        values.add(null);
      } else if (binary[i]) {
        values.add(ValueDecoder.decodeBinary(wireTypes.get(i), bind.readBytes(length)));
      } else {
        values.add(decoder.decodeText(wireTypes.get(i), bind.readBytes(length)));
      }
    }
    return values;
  }

  void checkParameterCount(int count) {
    if (count != wireTypes.size()) {
      throw new PostgresException(
          PostgresException.PROTOCOL_VIOLATION,
          "%d parameters were supplied, but the statement requires %d"
              .formatted(count, wireTypes.size()));
    }
  }
}
