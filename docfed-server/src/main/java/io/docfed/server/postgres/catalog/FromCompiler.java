package io.docfed.server.postgres.catalog;

import static io.docfed.server.postgres.PostgresType.REGCLASS;

import io.docfed.model.expression.SqlValues;
import io.docfed.server.postgres.PostgresException;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.AliasContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.DerivedTableContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.ExpressionContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.JoinContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.JoinTreeContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.LogicalContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.NestedJoinContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.RelationContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.SelectContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.TableContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.TableFunctionContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compiles the FROM and WHERE of one SELECT, and adds its tables to the scope. */
final class FromCompiler {
  private static final int MAX_TABLE_COUNT = 64;

  private final Compilation compilation;
  private final Scope outer;
  private final Scope scope;
  private final ExpressionCompiler compiler;

  FromCompiler(Compilation compilation, Scope outer, Scope scope) {
    this.compilation = compilation;
    this.outer = outer;
    this.scope = scope;
    compiler = new ExpressionCompiler(compilation, scope, null);
  }

  RowSource compileSource(SelectContext select) {
    RowSource source =
        new RowSource.Scan(
            compilation, "", new Relation(List.of(), () -> List.of(List.of())), false);
    for (JoinTreeContext tree : select.joinTree()) {
      source = new RowSource.Join(source, compileJoinTree(tree), null);
    }
    if (select.where != null) {
      addFilters(source, select.where);
    }
    return source;
  }

  private RowSource compileJoinTree(JoinTreeContext tree) {
    RowSource source = compileRelation(tree.relation());
    for (JoinContext join : tree.join()) {
      RowSource joined = compileRelation(join.relation());
      if (join.LEFT() != null) {
        source = new RowSource.Join(source, joined, compiler.compileCondition(join.expression()));
      } else if (join.RIGHT() != null) {
        source = new RowSource.Join(joined, source, compiler.compileCondition(join.expression()));
      } else {
        source = new RowSource.Join(source, joined, null);
        if (join.expression() != null) {
          addFilters(source, join.expression());
        }
      }
    }
    return source;
  }

  private void addFilters(RowSource source, ExpressionContext condition) {
    if (Names.unwrap(condition) instanceof LogicalContext logical && logical.AND() != null) {
      logical.expression().forEach(conjunct -> addFilters(source, conjunct));
      return;
    }
    List<Binding> references = compilation.referencedBindings;
    int referenceCount = references.size();
    Operand filter = compiler.compileCondition(condition);
    source.addFilter(filter, references.subList(referenceCount, references.size()));
  }

  private RowSource compileRelation(RelationContext node) {
    return switch (node) {
      case NestedJoinContext nested -> compileJoinTree(nested.joinTree());
      case DerivedTableContext derived -> {
        boolean isLateral = derived.LATERAL() != null;
        Relation query =
            new QueryCompiler(compilation, isLateral ? scope : outer).compileQuery(derived.query());
        yield addTable("", derived.alias(), query, isLateral);
      }
      case TableContext table -> {
        List<String> path = Names.parsePath(table.path());
        yield addTable(path.getLast(), table.alias(), resolveTable(path), false);
      }
      case TableFunctionContext call -> {
        String name = Names.parseObjectName(call.path());
        Relation result =
            TableFunctions.compileCall(
                compilation, name, compiler.compileAll(call.expressions()), call.alias());
        yield addTable(
            name,
            call.alias(),
            call.ORDINALITY() == null ? result : TableFunctions.addOrdinality(result),
            true);
      }
      default -> throw new IllegalArgumentException("not a table: " + node.getText());
    };
  }

  private Relation resolveTable(List<String> path) {
    Relation commonTable = path.size() == 1 ? outer.findCommonTable(path.getLast()) : null;
    if (commonTable != null) {
      return commonTable;
    }
    SystemTable table = SystemTable.find(path);
    if (table == null && compilation.catalog.findObject(REGCLASS, path) != null) {
      throw Compilation.createUnsupported("reading the table " + SqlValues.quote(path.getLast()));
    } else if (table == null) {
      throw new PostgresException(
          PostgresException.UNDEFINED_TABLE,
          "the table " + SqlValues.quote(String.join(".", path)) + " does not exist");
    }
    compilation.usesSystemObject = true;
    return new Relation(table.columns(), () -> compilation.catalog.getRows(table));
  }

  private RowSource addTable(
      String defaultAlias, @Nullable AliasContext alias, Relation relation, boolean isLateral) {
    if (scope.bindings.size() == MAX_TABLE_COUNT) {
      throw Compilation.createUnsupported("a join of more than " + MAX_TABLE_COUNT + " tables");
    }
    RowSource scan =
        alias == null
            ? new RowSource.Scan(compilation, defaultAlias, relation, isLateral)
            : new RowSource.Scan(
                compilation,
                Names.parseName(alias.name()),
                relation.renameColumns(alias.columnNames()),
                isLateral);
    scope.bindings.addAll(scan.bindings);
    return scan;
  }
}
