package io.docfed.mediator.query;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The binary encoding of a request, without its snapshot. */
public final class QueryRequestCodec {
  private static final int NUMBERS_AS_STRINGS = 1;
  private static final int NO_VIEWS = 2;

  private QueryRequestCodec() {}

  public static void write(ByteWriter output, QueryRequest request) {
    output.writeString(request.sql());
    Tuples.write(output, request.parameters().toArray());
    Tuples.write(
        output,
        request.parameterTypes().stream()
            .map(type -> type == null ? "" : type.kind().name())
            .toArray());
    output.writeVarLong(request.pageSize());
    output.writeBoolean(request.allowPartial());
    output.writeVarLong(request.maxCollectionSize());
    output.writeByte(
        (request.numbersAsStrings() ? NUMBERS_AS_STRINGS : 0)
            | (request.useViews() ? 0 : NO_VIEWS));
  }

  /** Returns a request for the latest snapshot. */
  public static QueryRequest read(ByteReader input) {
    String sql = input.readString();
    List<@Nullable Object> parameters = Arrays.asList(Tuples.read(input));
    List<@Nullable DataType> types = new ArrayList<>();
    for (String kind : Tuples.readStrings(input)) {
      types.add(kind.isEmpty() ? null : new DataType(DataType.Kind.valueOf(kind), 0, 0));
    }
    long pageSize = input.readVarLong();
    boolean allowPartial = input.readBoolean();
    int maxCollectionSize = input.readVarInt();
    int flags = input.readByte();
    return new QueryRequest(
        sql,
        parameters,
        types,
        pageSize,
        allowPartial,
        maxCollectionSize,
        (flags & NUMBERS_AS_STRINGS) != 0,
        (flags & NO_VIEWS) == 0,
        null);
  }
}
