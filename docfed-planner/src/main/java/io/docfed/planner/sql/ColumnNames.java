package io.docfed.planner.sql;

import io.docfed.model.schema.DataType;
import io.docfed.planner.sql.grammar.SqlParser;
import io.docfed.planner.sql.grammar.SqlParser.ArrayContext;
import io.docfed.planner.sql.grammar.SqlParser.AtTimeZoneContext;
import io.docfed.planner.sql.grammar.SqlParser.CallContext;
import io.docfed.planner.sql.grammar.SqlParser.CaseContext;
import io.docfed.planner.sql.grammar.SqlParser.CastContext;
import io.docfed.planner.sql.grammar.SqlParser.CollateContext;
import io.docfed.planner.sql.grammar.SqlParser.ColumnContext;
import io.docfed.planner.sql.grammar.SqlParser.ExistsContext;
import io.docfed.planner.sql.grammar.SqlParser.PositionContext;
import io.docfed.planner.sql.grammar.SqlParser.PostfixCastContext;
import io.docfed.planner.sql.grammar.SqlParser.ScalarSubqueryContext;
import io.docfed.planner.sql.grammar.SqlParser.SelectContext;
import io.docfed.planner.sql.grammar.SqlParser.SingleColumnContext;
import io.docfed.planner.sql.grammar.SqlParser.SubscriptContext;
import io.docfed.planner.sql.grammar.SqlParser.TypeContext;
import io.docfed.planner.sql.grammar.SqlParser.TypedLiteralContext;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** The names that PostgreSQL gives the columns of a select list, which ORDER BY can refer to. */
final class ColumnNames {
  private ColumnNames() {}

  static String getColumnName(SingleColumnContext column) {
    ParserRuleContext alias = column.label() != null ? column.label() : column.alias;
    if (alias != null) {
      return Syntax.getName(alias);
    }
    String name = findOperandName(column.expression());
    return name != null ? name : getConstructName(column.expression());
  }

  /** Returns the name of a column, function or subquery, which passes through casts and ELSE. */
  private static @Nullable String findOperandName(ParserRuleContext expression) {
    return switch (Syntax.unwrap(expression)) {
      case ColumnContext column -> Syntax.getName(column.name);
      case CallContext call -> getFunctionName(call);
      case CastContext cast -> findOperandName(cast.expression());
      case PostfixCastContext cast -> findOperandName(cast.value());
      case CollateContext collate -> findOperandName(collate.value());
      case CaseContext choice when choice.otherwise != null -> findOperandName(choice.otherwise);
      case SubscriptContext subscript -> findOperandName(subscript.value());
      case ArrayContext _ -> "array";
      case ExistsContext _ -> "exists";
      case AtTimeZoneContext _ -> "timezone";
      case PositionContext _ -> "position";
      case ScalarSubqueryContext scalar
          when QuerySyntax.of(scalar.subquery()).first() instanceof SelectContext select
              && select.selectItem(0) instanceof SingleColumnContext column ->
          getColumnName(column);
      default -> null;
    };
  }

  private static String getConstructName(ParserRuleContext expression) {
    return switch (Syntax.unwrap(expression)) {
      case CastContext cast -> getTypeName(cast.type());
      case PostfixCastContext cast -> getTypeName(cast.type());
      case TypedLiteralContext literal -> getTypeName(literal.type());
      case CollateContext collate -> getConstructName(collate.value());
      case CaseContext _ -> "case";
      default -> "?column?";
    };
  }

  private static String getFunctionName(CallContext call) {
    String name = Syntax.getName(call.functionName());
    if (!name.equals("trim")) {
      return name;
    }
    Token side = call.arguments() == null ? null : call.arguments().side;
    return switch (side == null ? SqlParser.BOTH : side.getType()) {
      case SqlParser.LEADING -> "ltrim";
      case SqlParser.TRAILING -> "rtrim";
      default -> "btrim";
    };
  }

  private static String getTypeName(TypeContext node) {
    DataType type = TypeRules.parseType(node);
    return switch (type.kind()) {
      case BOOLEAN -> "bool";
      case INTEGER -> "int4";
      case BIGINT -> "int8";
      case DECIMAL -> "numeric";
      case REAL -> "float4";
      case DOUBLE -> "float8";
      case TIMESTAMPTZ -> "timestamptz";
      default -> node.VARYING() != null ? "varchar" : Syntax.getName(node.name);
    };
  }
}
