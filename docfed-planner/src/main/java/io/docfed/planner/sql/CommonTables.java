package io.docfed.planner.sql;

import io.docfed.model.SqlState;
import io.docfed.model.expression.SqlValues;
import io.docfed.planner.logical.QueryBlock;
import io.docfed.planner.sql.grammar.SqlParser.CommonTableContext;
import io.docfed.planner.sql.grammar.SqlParser.WithContext;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The tables of one WITH clause. Each reference is analyzed as a derived table of its own. */
final class CommonTables {
  private record Definition(CommonTableContext node, Scope scope) {}

  private final Map<String, Definition> definitions = new LinkedHashMap<>();
  private final Set<String> usedNames = new HashSet<>();

  /** The tables that are being analyzed. With RECURSIVE, each sees all others. */
  private final Set<String> openNames = new HashSet<>();

  private final Scope scope;

  CommonTables(Scope enclosing, @Nullable WithContext with) {
    Scope current = enclosing;
    if (with != null) {

      for (CommonTableContext table : with.commonTable()) {
        String name = Syntax.getName(table.identifier());
        if (definitions.put(name, new Definition(table, current)) != null) {
          throw SqlException.createInvalid(
              SqlState.DUPLICATE_ALIAS,
              table,
              "WITH defines " + SqlValues.quote(name) + " more than once");
        }
        enclosing.getContext().countTable(table);
        current = current.defineTable(name, () -> analyze(name));
      }
      if (with.RECURSIVE() != null) {
        Scope complete = current;
        definitions.replaceAll((_, definition) -> new Definition(definition.node(), complete));
      }
    }
    scope = current;
  }

  /** Returns the scope in which all the tables are visible. */
  Scope getScope() {
    return scope;
  }

  /** Reports the errors and counts the parameters of the tables that nothing has read. */
  void checkUnusedTables() {
    for (String name : definitions.keySet().stream().toList().reversed()) {
      if (!usedNames.contains(name)) {
        QueryBlock _ = analyze(name);
      }
    }
  }

  private QueryBlock analyze(String name) {
    if (!openNames.add(name)) {
      throw SqlException.createUnsupported(
          Objects.requireNonNull(definitions.get(name)).node(),
          "mutual recursion between the tables of WITH");
    }
    try {
      return analyzeDefinition(name);
    } finally {
      openNames.remove(name);
    }
  }

  private QueryBlock analyzeDefinition(String name) {
    Definition definition = Objects.requireNonNull(definitions.get(name));
    CommonTableContext node = definition.node();
    if (!usedNames.add(name)) {
      scope.getContext().countCopiedNodes(node.getSourceInterval().length(), node);
    }
    if (((WithContext) node.getParent()).RECURSIVE() != null
        && RecursiveTable.namesTable(node.query(), name)) {
      return new RecursiveTable(definition.scope(), node).analyze();
    }
    return QueryAnalyzer.renameColumns(
        QueryAnalyzer.analyzeUncorrelated(definition.scope(), QuerySyntax.of(node.query()), false),
        node.columnNames());
  }
}
