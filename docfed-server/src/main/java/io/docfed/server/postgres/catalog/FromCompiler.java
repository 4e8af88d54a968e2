package io.docfed.server.postgres.catalog;

import static io.docfed.server.postgres.PostgresType.BOOL;
import static io.docfed.server.postgres.PostgresType.REGCLASS;

import io.docfed.model.expression.SqlValues;
import io.docfed.server.postgres.PostgresException;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.AliasContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.ColumnNamesContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.DerivedTableContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.ExpressionContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.JoinContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.JoinTreeContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.LogicalContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.NameContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.NestedJoinContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.RelationContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.SelectContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.TableContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.TableFunctionContext;
import java.util.ArrayList;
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
      RowSource left = join.RIGHT() == null ? source : joined;
      RowSource right = join.RIGHT() == null ? joined : source;
      if (join.LEFT() != null || join.RIGHT() != null) {
        Operand condition =
            join.USING() == null
                ? compiler.compileCondition(join.expression())
                : compileUsing(join.columnNames(), left, right);
        source = new RowSource.Join(left, right, condition);
      } else {
        source = new RowSource.Join(left, right, null);
        if (join.USING() != null) {
          source.addFilter(compileUsing(join.columnNames(), left, right), source.bindings);
        } else if (join.ON() != null) {
          addFilters(source, join.expression());
        }
      }
    }
    return source;
  }

  private Operand compileUsing(ColumnNamesContext names, RowSource left, RowSource right) {
    List<Operand> equalities = new ArrayList<>();
    for (NameContext name : names.name()) {
      Scope.Slot retained = getJoinColumn(left, Identifiers.parseName(name));
      Scope.Slot merged = getJoinColumn(right, Identifiers.parseName(name));
      scope.mergedSlots.add(merged);
      equalities.add(
          new Operators(compilation)
              .compileBinary("=", compiler.compileSlot(retained), compiler.compileSlot(merged)));
    }
    return compilation.createOperand(BOOL, () -> equalities.stream().allMatch(Operand::isTrue));
  }

  private Scope.Slot getJoinColumn(RowSource side, String name) {
    List<Scope.Slot> slots =
        compilation.retain(scope.listSlots(null)).stream()
            .filter(
                slot ->
                    slot.getColumn().name().equals(name) && side.bindings.contains(slot.binding()))
            .toList();
    if (slots.size() != 1) {
      throw Compilation.createInvalid(
          "USING needs one column " + SqlValues.quote(name) + " on each side");
    }
    return slots.getFirst();
  }

  private void addFilters(RowSource source, ExpressionContext condition) {
    if (Identifiers.unwrap(condition) instanceof LogicalContext logical && logical.AND() != null) {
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
        List<String> path = Identifiers.parsePath(table.path());
        yield addTable(path.getLast(), table.alias(), resolveTable(path), false);
      }
      case TableFunctionContext call -> {
        String name = Identifiers.parseObjectName(call.path());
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
                Identifiers.parseName(alias.name()),
                relation.renameColumns(alias.columnNames()),
                isLateral);
    scope.bindings.addAll(scan.bindings);
    return scan;
  }
}
