package io.docfed.planner.sql;

import com.google.common.collect.Iterables;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.antlr.v4.runtime.ParserRuleContext;

/**
 * Which tables of one FROM clause are known to be at the same document.
 *
 * <p>All expressions are evaluated within one document. That equals the relational meaning only if
 * paths or equalities of identities link every table to the others, and a correlated subquery's
 * tables to the enclosing query. Anything else needs operators.
 */
final class TableLinks {
  /** Represents every relation of the enclosing queries. */
  private static final Object ENCLOSING_QUERY = new Object();

  private final AnalysisContext context;
  private final MutableGraph<Object> links =
      GraphBuilder.undirected().allowsSelfLoops(true).build();
  private final Map<Relation, ParserRuleContext> tables = new LinkedHashMap<>();

  TableLinks(AnalysisContext context) {
    this.context = context;
    links.addNode(ENCLOSING_QUERY);
  }

  /** Returns whether no table reads documents. */
  boolean isEmpty() {
    return tables.isEmpty();
  }

  void add(Relation relation, ParserRuleContext node) {
    tables.put(relation, node);
    links.addNode(relation);
  }

  /** Records that two relations have equal identities in every row. */
  void link(Relation left, Relation right) {
    links.putEdge(
        tables.containsKey(left) ? left : ENCLOSING_QUERY,
        tables.containsKey(right) ? right : ENCLOSING_QUERY);
  }

  void linkToEnclosingQuery(Relation relation) {
    links.putEdge(relation, ENCLOSING_QUERY);
  }

  void check(boolean isCorrelated) {
    Object root =
        isCorrelated
            ? ENCLOSING_QUERY
            : Iterables.<Object>getFirst(tables.keySet(), ENCLOSING_QUERY);
    Set<Object> linked = Graphs.reachableNodes(links, root);
    tables.forEach(
        (relation, table) -> {
          if (!linked.contains(relation)) {
            throw isCorrelated
                ? context.requireSubplan(table)
                : context.requireJoinOperators(table);
          }
        });
  }
}
