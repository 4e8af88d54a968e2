package io.docfed.server.postgres.catalog;

import static io.docfed.server.postgres.PostgresType.BOOL;
import static io.docfed.server.postgres.PostgresType.CHAR;
import static io.docfed.server.postgres.PostgresType.INT2;
import static io.docfed.server.postgres.PostgresType.INT4;
import static io.docfed.server.postgres.PostgresType.INT8;
import static io.docfed.server.postgres.PostgresType.NAME;
import static io.docfed.server.postgres.PostgresType.OID;
import static io.docfed.server.postgres.PostgresType.REGCLASS;
import static io.docfed.server.postgres.PostgresType.REGNAMESPACE;
import static io.docfed.server.postgres.PostgresType.REGPROC;
import static io.docfed.server.postgres.PostgresType.REGTYPE;
import static io.docfed.server.postgres.PostgresType.TEXT;
import static io.docfed.server.postgres.PostgresType.UNKNOWN;

import com.google.common.base.Ascii;
import io.docfed.model.DocfedException;
import io.docfed.model.expression.ArrayText;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.schema.DataType;
import io.docfed.server.postgres.Column;
import io.docfed.server.postgres.PostgresException;
import io.docfed.server.postgres.PostgresType;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.TypeContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The type rules of catalog queries, which compute booleans, integers, text and arrays of them. */
final class Casts {
  /** Each list is one category, whose types convert implicitly, from narrow to wide. */
  private static final List<PostgresType> INTEGERS =
      List.of(INT2, INT4, INT8, OID, REGPROC, REGCLASS, REGTYPE, REGNAMESPACE);

  private static final List<PostgresType> TEXTS = List.of(CHAR, NAME, PostgresType.VARCHAR, TEXT);

  private final Compilation compilation;

  Casts(Compilation compilation) {
    this.compilation = compilation;
  }

  static boolean isText(PostgresType type) {
    return TEXTS.contains(type);
  }

  static boolean isInteger(PostgresType type) {
    return INTEGERS.contains(type);
  }

  static boolean isComputable(PostgresType type) {
    PostgresType scalar = type.getScalarType();
    return scalar == BOOL || isText(scalar) || isInteger(scalar);
  }

  /**
   * Returns the type in which a value crosses the wire. An object reference is sent as its name.
   */
  static PostgresType getWireType(PostgresType type) {
    return type == UNKNOWN || type.isObjectReference() ? TEXT : type;
  }

  static PostgresType getArrayType(PostgresType elementType) {
    PostgresType arrayType = (elementType == UNKNOWN ? TEXT : elementType).findArrayType();
    if (arrayType == null) {
      throw Compilation.createUnsupported("an array of " + elementType.format(-1));
    }
    return arrayType;
  }

  /** Returns the widest type, which is UNKNOWN if both are. Throws if their categories differ. */
  static PostgresType getCommonType(PostgresType left, PostgresType right) {
    if (left == right || left == UNKNOWN || right == UNKNOWN) {
      return left == UNKNOWN ? right : left;
    } else if (left.isArray() && right.isArray()) {
      return getArrayType(getCommonType(left.getScalarType(), right.getScalarType()));
    }
    for (List<PostgresType> category : List.of(INTEGERS, TEXTS)) {
      if (category.contains(left) && category.contains(right)) {
        return category.indexOf(left) > category.indexOf(right) ? left : right;
      }
    }
    throw Compilation.createInvalid(
        "the types " + left.format(-1) + " and " + right.format(-1) + " cannot be matched");
  }

  /** Converts the operands implicitly to their common type, which is text if all are untyped. */
  List<Operand> unify(List<Operand> operands) {
    PostgresType common =
        operands.stream().map(Operand::type).reduce(UNKNOWN, Casts::getCommonType);
    return operands.stream()
        .map(operand -> coerce(operand, common == UNKNOWN ? TEXT : common))
        .toList();
  }

  /** Converts implicitly: an untyped operand to any type, and another within its category. */
  Operand coerce(Operand operand, PostgresType type) {
    PostgresType from = operand.type();
    if (from == UNKNOWN
        || (from.isArray() && getCommonType(from, type) == PostgresType.OID_ARRAY)) {
      return cast(operand, type);
    } else if ((from == INT2 || from == INT4) && getCommonType(from, type) == OID) {
      return compilation.mapOperand(
          OID, operand, value -> Integer.toUnsignedLong(((Long) value).intValue()));
    }
    // Within a category the Java value is the same, so nothing is narrowed.
    return getCommonType(from, type) == from && from == type
        ? operand
        : new Operand(type, operand.supplier(), -1);
  }

  /** Converts as CAST does. */
  Operand cast(Operand operand, PostgresType type) {
    if (operand.parameterIndex() >= 0) {
      compilation.recordParameterType(operand.parameterIndex(), type);
    }
    return compilation.mapOperand(
        type, operand, value -> convertValue(value, operand.type(), type));
  }

  Operand cast(Operand operand, TypeContext node) {
    String name =
        Identifiers.parseObjectName(node.path())
            + (node.suffix == null ? "" : " " + Ascii.toLowerCase(node.suffix.getText()));
    PostgresType type = PostgresType.findByName(name);
    if (type != null && node.array != null) {
      type = type.findArrayType();
    }
    // Without quotes or a schema, char is the blank-padded character(1).
    boolean isPaddedChar = node.path().getText().equalsIgnoreCase("char");
    if (type == null
        || !isComputable(type)
        || isPaddedChar
        || !node.NUMBER().isEmpty()
        || node.zone != null) {
      Operand refusal = compilation.createRefusal("a cast to " + SqlValues.quote(node.getText()));
      return compilation.mapOperand(UNKNOWN, operand, _ -> refusal.evaluate());
    }
    compilation.usesSystemObject |=
        type.isObjectReference() || Set.of(OID, NAME, CHAR, INT2).contains(type.getScalarType());
    return cast(operand, type);
  }

  /** Converts each value of a row from its column's type. */
  List<@Nullable Object> convertRow(
      List<@Nullable Object> row, List<Column> from, List<Column> to) {
    List<@Nullable Object> converted = new ArrayList<>(row);
    for (int i = 0; i < row.size(); i++) {
      Object value = row.get(i);
      if (value != null
          && (from.get(i).type() != to.get(i).type() || from.get(i).type() == UNKNOWN)) {
        converted.set(i, convertValue(value, from.get(i).type(), to.get(i).type()));
      }
    }
    return compilation.retain(converted);
  }

  Object convertValue(Object value, PostgresType from, PostgresType to) {
    if ((from == CHAR && isInteger(to)) || (isInteger(from) && to == CHAR)) {
      throw Compilation.createUnsupported("a cast between \"char\" and a number");
    } else if (to.isArray() && (value instanceof List || value instanceof String)) {
      List<@Nullable Object> elements = new ArrayList<>();
      for (Object element :
          value instanceof List<?> list ? list : ArrayText.parse((String) value)) {
        elements.add(
            element == null
                ? null
                : convertValue(element, from.getScalarType(), to.getScalarType()));
      }
      return elements;
    } else if (isText(to) || to == UNKNOWN) {
      boolean isCastByOutput = value instanceof Boolean && (to == NAME || to == CHAR);
      String text = isCastByOutput ? formatOutput(value) : formatValue(value, from);
      return to == CHAR && !text.isEmpty() ? Character.toString(text.codePointAt(0)) : text;
    } else if (value instanceof String text && to.isObjectReference() && !text.matches("\\d+")) {
      return compilation.catalog.resolveObject(to, text);
    } else if (isInteger(to) && !(value instanceof List)) {
      return checkRange(
          (Long) SqlValues.cast(value, to == INT4 ? DataType.INTEGER : DataType.BIGINT), to);
    } else if (to == BOOL && !(value instanceof List)) {
      return SqlValues.cast(value, DataType.BOOLEAN);
    }
    throw Compilation.createInvalid("cannot cast type " + from.format(-1) + " to " + to.format(-1));
  }

  private String formatValue(Object value, PostgresType type) {
    return switch (value) {
      case List<?> elements -> ArrayText.format(elements, Casts::formatOutput);
      case Long oid when type.isObjectReference() -> compilation.catalog.formatObject(type, oid);
      default -> value.toString();
    };
  }

  /** Returns a scalar as a result shows it, which for a boolean differs from a cast to text. */
  static String formatOutput(Object value) {
    return value instanceof Boolean flag ? (flag ? "t" : "f") : value.toString();
  }

  static long checkRange(long value, PostgresType type) {
    boolean fits =
        switch (type) {
          case INT2 -> value == (short) value;
          case INT4 -> value == (int) value;
          case INT8 -> true;
          default -> value >>> Integer.SIZE == 0;
        };
    if (!fits) {
      throw createRangeError(type);
    }
    return value;
  }

  static DocfedException createRangeError(PostgresType type) {
    return new PostgresException("22003", type.format(-1) + " out of range");
  }

  /** Returns the elements of a value whose type may be UNKNOWN. */
  static List<?> getElements(Object value) {
    if (value instanceof List<?> elements) {
      return elements;
    }
    throw Compilation.createInvalid(
        "expected an array, but got " + SqlValues.quote(value.toString()));
  }
}
