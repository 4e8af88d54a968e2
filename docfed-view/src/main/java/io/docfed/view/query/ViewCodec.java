package io.docfed.view.query;

import io.docfed.mediator.read.Scan;
import io.docfed.model.expression.Expression;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Row;
import io.docfed.model.value.Values;
import io.docfed.planner.rewrite.Condition;
import io.docfed.source.wire.SubqueryCodec;
import io.docfed.view.ViewReader;
import io.docfed.view.summary.HeaderBounds;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of the calls to view nodes. Fields are encoded as indexes into the view's schema.
 */
final class ViewCodec {
  /** The RPC method. */
  static final int METHOD = 310;

  private static final int FIND = 0;
  private static final int AGGREGATE = 1;
  private static final int FETCH = 2;
  private static final int READ_BOUNDS = 3;
  private static final int ALL = 0;
  private static final int ANY = 1;
  private static final int MATCH = 2;
  private static final int NO_MATCH = 3;
  private static final int ID_IN = 4;
  private static final int ID_WITHIN = 5;
  private static final int RESIDUAL = 6;

  private ViewCodec() {}

  /**
   * What precedes the operation.
   *
   * @param definitionHash of the caller's definition, which gives the field indexes their meaning
   */
  record Header(ViewReader.Request request, long definitionHash, boolean bulk) {}

  static byte[] encodeRequest(Header header, ViewOperation<?> operation) {
    ByteWriter output = new ByteWriter(256);
    ViewReader.Request request = header.request();
    output.writeString(request.viewName());
    output.writeVarLong(request.fingerprint());
    output.writeVarLong(request.snapshot());
    output.writeVarLong(request.lastCommit());
    request.range().write(output);
    output.writeVarLong(header.definitionHash());
    output.writeBoolean(header.bulk());
    switch (operation) {
      case ViewOperation.Find find -> {
        output.writeByte(FIND);
        writeCondition(output, find.condition());
        writeRowFilter(output, find.rowFilter());
        writeField(output, find.order().field());
        output.writeBoolean(find.order().descending());
        output.writeBoolean(find.after() != null);
        if (find.after() != null) {
          writePosition(output, find.after());
        }
        output.writeVarLong(find.limit());
      }
      case ViewOperation.Aggregate aggregate -> {
        output.writeByte(AGGREGATE);
        writeCondition(output, aggregate.condition());
        writeRowFilter(output, aggregate.rowFilter());
        SubqueryCodec.writeGrouping(output, aggregate.grouping());
      }
      case ViewOperation.Fetch(Subquery.Fetch fetch) -> {
        output.writeByte(FETCH);
        SubqueryCodec.write(output, fetch);
      }
      case ViewOperation.ReadBounds _ -> output.writeByte(READ_BOUNDS);
    }
    return output.toByteArray();
  }

  static Header readHeader(ByteReader input) {
    return new Header(
        new ViewReader.Request(
            input.readString(),
            input.readVarLong(),
            input.readVarLong(),
            input.readVarLong(),
            IdRange.read(input)),
        input.readVarLong(),
        input.readBoolean());
  }

  static ViewOperation<?> readOperation(Schema schema, ByteReader input) {
    int tag = input.readByte();
    return switch (tag) {
      case FIND ->
          new ViewOperation.Find(
              readCondition(schema, input),
              readRowFilter(schema, input),
              new Order(readField(schema, input), input.readBoolean()),
              input.readBoolean() ? readPosition(input) : null,
              input.readVarInt());
      case AGGREGATE ->
          new ViewOperation.Aggregate(
              readCondition(schema, input),
              readRowFilter(schema, input),
              SubqueryCodec.readGrouping(schema, input));
      case FETCH -> new ViewOperation.Fetch((Subquery.Fetch) SubqueryCodec.read(schema, input));
      case READ_BOUNDS -> new ViewOperation.ReadBounds();
      default -> throw new IllegalArgumentException("unknown operation tag " + tag);
    };
  }

  private static void writeRowFilter(ByteWriter output, ViewRowFilter rowFilter) {
    ExpressionCodec.write(output, rowFilter.expression());
    writeCondition(output, rowFilter.condition());
  }

  private static ViewRowFilter readRowFilter(Schema schema, ByteReader input) {
    return new ViewRowFilter(ExpressionCodec.read(schema, input), readCondition(schema, input));
  }

  static byte[] encodeResponse(ViewOperation<?> operation, ViewResponse<?> response) {
    ByteWriter output = new ByteWriter(operation instanceof ViewOperation.Fetch ? 16_384 : 512);
    if (response.result() instanceof ViewOperation.Groups groups) {
      WireLists.write(output, groups.rows(), (_, row) -> row.write(output));
      writeRanges(output, groups.pendingRanges());
    } else if (response.result() instanceof HeaderBounds bounds) {
      bounds.write(output);
    } else {
      WireLists.write(
          output,
          (List<?>) response.result(),
          (_, element) -> {
            if (element instanceof FetchResult rows) {
              rows.write(output);
            } else {
              writePosition(output, (Scan.Position) element);
            }
          });
    }
    writeRanges(output, response.uncoveredRanges());
    response.uncoveredIds().write(output);
    return output.toByteArray();
  }

  @SuppressWarnings("unchecked") // Each operation fixes its result type.
  static <R> ViewResponse<R> decodeResponse(ViewOperation<R> operation, byte[] payload) {
    ByteReader input = new ByteReader(payload);
    Object result =
        switch (operation) {
          case ViewOperation.Find _ -> WireLists.read(input, ViewCodec::readPosition);
          case ViewOperation.Aggregate _ ->
              new ViewOperation.Groups(
                  WireLists.read(input, Row::read), WireLists.read(input, IdRange::read));
          case ViewOperation.Fetch _ -> WireLists.read(input, FetchResult::read);
          case ViewOperation.ReadBounds _ -> HeaderBounds.read(input);
        };
    return new ViewResponse<>((R) result, WireLists.read(input, IdRange::read), IdList.read(input));
  }

  private static void writeRanges(ByteWriter output, List<IdRange> ranges) {
    WireLists.write(output, ranges, (_, range) -> range.write(output));
  }

  private static void writePosition(ByteWriter output, Scan.Position position) {
    Values.write(output, position.sortValue());
    position.id().write(output);
  }

  private static Scan.Position readPosition(ByteReader input) {
    return new Scan.Position(Values.read(input), DocumentId.read(input));
  }

  private static void writeField(ByteWriter output, @Nullable Field headerField) {
    output.writeVarLong(headerField == null ? 0 : headerField.index() + 1);
  }

  private static @Nullable Field readField(Schema schema, ByteReader input) {
    int number = input.readVarInt();
    return number == 0 ? null : schema.getHeader().getField(number - 1);
  }

  private static void writeCondition(ByteWriter output, Condition condition) {
    switch (condition) {
      case Condition.All(List<Condition> operands) -> {
        output.writeByte(ALL);
        WireLists.write(output, operands, ViewCodec::writeCondition);
      }
      case Condition.Any(List<Condition> operands) -> {
        output.writeByte(ANY);
        WireLists.write(output, operands, ViewCodec::writeCondition);
      }
      case Condition.Match(Atom atom) -> {
        output.writeByte(MATCH);
        SubqueryCodec.writeAtom(output, atom);
      }
      case Condition.NoMatch(Atom atom) -> {
        output.writeByte(NO_MATCH);
        SubqueryCodec.writeAtom(output, atom);
      }
      case Condition.IdIn(IdList ids) -> {
        output.writeByte(ID_IN);
        ids.write(output);
      }
      case Condition.IdWithin(IdRange range) -> {
        output.writeByte(ID_WITHIN);
        range.write(output);
      }
      case Condition.Residual(Expression expression) -> {
        output.writeByte(RESIDUAL);
        ExpressionCodec.write(output, expression);
      }
    }
  }

  private static Condition readCondition(Schema schema, ByteReader input) {
    int tag = input.readByte();
    return switch (tag) {
      case ALL -> new Condition.All(WireLists.read(input, _ -> readCondition(schema, input)));
      case ANY -> new Condition.Any(WireLists.read(input, _ -> readCondition(schema, input)));
      case MATCH -> new Condition.Match(SubqueryCodec.readAtom(schema, input));
      case NO_MATCH -> new Condition.NoMatch(SubqueryCodec.readAtom(schema, input));
      case ID_IN -> new Condition.IdIn(IdList.read(input));
      case ID_WITHIN -> new Condition.IdWithin(IdRange.read(input));
      case RESIDUAL -> new Condition.Residual(ExpressionCodec.read(schema, input));
      default -> throw new IllegalArgumentException("unknown condition tag " + tag);
    };
  }
}
