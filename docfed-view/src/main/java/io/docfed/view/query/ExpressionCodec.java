package io.docfed.view.query;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.expression.AggregateFunction;
import io.docfed.model.expression.ComparisonOperator;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.ScalarFunction;
import io.docfed.model.expression.SqlValueCodec;
import io.docfed.model.expression.Variable;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import java.util.List;

/**
 * The encoding of expressions without parameters. Fields and collections are encoded as indexes.
 */
final class ExpressionCodec {
  private enum Tag {
    LITERAL,
    IDENTITY,
    HEADER_FIELD,
    ITEM_FIELD,
    AND,
    OR,
    NOT,
    COMPARISON,
    IN_LIST,
    LIKE,
    IS_NULL,
    EXISTS,
    ITEM_AGGREGATE,
    CALL
  }

  /** A request repeats a parameter's value for each of its uses. */
  private static final int MAX_REQUEST_BYTES = 32 << 20;

  private ExpressionCodec() {}

  /** Writes the children first, then the node's own attributes. */
  static void write(ByteWriter output, Expression expression) {
    WireLists.write(output, expression.children(), ExpressionCodec::write);
    switch (expression) {
      case Expression.Literal literal -> {
        writeEnum(output, Tag.LITERAL);
        SqlValueCodec.write(output, literal.value());
        writeType(output, literal.type());
        if (output.size() > MAX_REQUEST_BYTES) {
          throw new DocfedException(
              ErrorCode.LIMIT_EXCEEDED,
              "the values in the filter have more than %d bytes, counted once for each use"
                  .formatted(MAX_REQUEST_BYTES));
        }
      }
      case Expression.Parameter parameter ->
          throw new IllegalArgumentException("the expression has the unbound " + parameter);
      case Expression.Identity _ -> writeEnum(output, Tag.IDENTITY);
      case Expression.HeaderField(Field field) -> {
        writeEnum(output, Tag.HEADER_FIELD);
        output.writeVarLong(field.index());
      }
      case Expression.ItemField(Variable variable, Field field) -> {
        writeEnum(output, Tag.ITEM_FIELD);
        writeVariable(output, variable);
        output.writeVarLong(field.index());
      }
      case Expression.And _ -> writeEnum(output, Tag.AND);
      case Expression.Or _ -> writeEnum(output, Tag.OR);
      case Expression.Not _ -> writeEnum(output, Tag.NOT);
      case Expression.Comparison comparison -> {
        writeEnum(output, Tag.COMPARISON);
        writeEnum(output, comparison.operator());
      }
      case Expression.InList _ -> writeEnum(output, Tag.IN_LIST);
      case Expression.Like like -> {
        writeEnum(output, Tag.LIKE);
        output.writeBoolean(like.ignoreCase());
      }
      case Expression.IsNull _ -> writeEnum(output, Tag.IS_NULL);
      case Expression.Exists exists -> {
        writeEnum(output, Tag.EXISTS);
        writeVariable(output, exists.variable());
      }
      case Expression.ItemAggregate aggregate -> {
        writeEnum(output, Tag.ITEM_AGGREGATE);
        output.writeString(aggregate.function().name());
        output.writeBoolean(aggregate.distinct());
        writeVariable(output, aggregate.variable());
        writeType(output, aggregate.type());
      }
      case Expression.Call call -> {
        writeEnum(output, Tag.CALL);
        output.writeString(call.function().name());
        writeType(output, call.type());
      }
    }
  }

  static Expression read(Schema schema, ByteReader input) {
    List<Expression> children = WireLists.read(input, _ -> read(schema, input));
    return switch (Tag.values()[input.readByte()]) {
      case LITERAL -> new Expression.Literal(SqlValueCodec.read(input), readType(input));
      case IDENTITY -> new Expression.Identity(schema.identityType());
      case HEADER_FIELD ->
          new Expression.HeaderField(schema.getHeader().getField(input.readVarInt()));
      case ITEM_FIELD -> {
        Variable variable = readVariable(schema, input);
        yield new Expression.ItemField(
            variable, variable.collection().getField(input.readVarInt()));
      }
      case AND -> new Expression.And(children);
      case OR -> new Expression.Or(children);
      case NOT -> new Expression.Not(children.getFirst());
      case COMPARISON ->
          new Expression.Comparison(
              ComparisonOperator.values()[input.readByte()],
              children.getFirst(),
              children.getLast());
      case IN_LIST ->
          new Expression.InList(children.getFirst(), children.subList(1, children.size()));
      case LIKE ->
          new Expression.Like(children.getFirst(), children.getLast(), input.readBoolean());
      case IS_NULL -> new Expression.IsNull(children.getFirst());
      case EXISTS -> new Expression.Exists(readVariable(schema, input), children.getFirst());
      case ITEM_AGGREGATE ->
          new Expression.ItemAggregate(
              AggregateFunction.valueOf(input.readString()),
              input.readBoolean(),
              readVariable(schema, input),
              children.getFirst(),
              children.getLast(),
              readType(input));
      case CALL ->
          new Expression.Call(
              ScalarFunction.valueOf(input.readString()), children, readType(input));
    };
  }

  @SuppressWarnings("EnumOrdinal") // The nodes of a cluster agree on these enums.
  private static void writeEnum(ByteWriter output, Enum<?> value) {
    output.writeByte(value.ordinal());
  }

  private static void writeType(ByteWriter output, DataType type) {
    output.writeString(type.kind().name());
    output.writeSignedVarLong(type.precision());
    output.writeSignedVarLong(type.scale());
  }

  private static DataType readType(ByteReader input) {
    return new DataType(
        DataType.Kind.valueOf(input.readString()),
        (int) input.readSignedVarLong(),
        (int) input.readSignedVarLong());
  }

  private static void writeVariable(ByteWriter output, Variable variable) {
    output.writeVarLong(variable.slot());
    output.writeVarLong(variable.collection().index());
  }

  private static Variable readVariable(Schema schema, ByteReader input) {
    return new Variable(input.readVarInt(), schema.getFragment(input.readVarInt()));
  }
}
