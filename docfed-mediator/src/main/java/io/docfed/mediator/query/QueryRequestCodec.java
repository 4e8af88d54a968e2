package io.docfed.mediator.query;

import io.docfed.model.expression.SqlValueCodec;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.DataType;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The binary encoding of a request, without its snapshot and current time. */
public final class QueryRequestCodec {
  private static final int NUMBERS_AS_STRINGS = 1;
  private static final int NO_VIEWS = 2;
  private static final int HAS_TIME_ZONE = 4;

  private QueryRequestCodec() {}

  public static void write(ByteWriter output, QueryRequest request) {
    output.writeString(request.sql());
    SqlValueCodec.writeAll(output, request.parameters().toArray());
    SqlValueCodec.writeAll(
        output,
        request.parameterTypes().stream()
            .map(type -> type == null ? "" : type.kind().name())
            .toArray());
    output.writeVarLong(request.pageSize());
    output.writeBoolean(request.allowPartial());
    output.writeVarLong(request.maxCollectionSize());
    ZoneId zone = request.time().zone();
    boolean hasTimeZone = !zone.equals(SessionTime.DEFAULT.zone());
    output.writeByte(
        (request.numbersAsStrings() ? NUMBERS_AS_STRINGS : 0)
            | (request.useViews() ? 0 : NO_VIEWS)
            | (hasTimeZone ? HAS_TIME_ZONE : 0));
    if (hasTimeZone) {
      output.writeString(zone.getId());
    }
  }

  /** Returns a request for the latest snapshot. */
  public static QueryRequest read(ByteReader input) {
    String sql = input.readString();
    List<@Nullable Object> parameters = Arrays.asList(SqlValueCodec.readAll(input));
    List<@Nullable DataType> types = new ArrayList<>();
    for (String kind : SqlValueCodec.readStrings(input)) {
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
        null,
        (flags & HAS_TIME_ZONE) == 0
            ? SessionTime.DEFAULT
            : new SessionTime(ZoneId.of(input.readString()), null));
  }
}
