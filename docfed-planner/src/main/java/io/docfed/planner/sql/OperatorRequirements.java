package io.docfed.planner.sql;

import io.docfed.model.expression.WorkMeter;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;
import org.antlr.v4.runtime.ParserRuleContext;

/**
 * The FROM clauses and subqueries of a statement that cannot be evaluated within one document.
 *
 * <p>Each is first analyzed as if it could, which gives the fastest plan. If that fails, it is
 * recorded here and the statement's analysis restarts.
 */
final class OperatorRequirements {
  private static final int MAX_NODE_COUNT = 64;

  private final Set<ParserRuleContext> nodes = new HashSet<>();

  private static final class Restart extends RuntimeException {
    private static final long serialVersionUID = 1;

    Restart() {
      super(null, null, false, false);
    }
  }

  private OperatorRequirements() {}

  /** Repeats the analysis until it finds no further requirement. */
  static <T> T analyze(Function<OperatorRequirements, T> analysis) {
    OperatorRequirements requirements = new OperatorRequirements();
    while (true) {
      try {
        return analysis.apply(requirements);
      } catch (Restart _) {
        WorkMeter.getCurrent(null).getDeadline().check();
      }
    }
  }

  boolean contains(ParserRuleContext node) {
    return nodes.contains(node);
  }

  /** Records the innermost node of the class at or above part. Returns the exception to throw. */
  RuntimeException add(Class<? extends ParserRuleContext> nodeClass, ParserRuleContext part) {
    ParserRuleContext node = part;
    while (node != null && !nodeClass.isInstance(node)) {
      node = node.getParent();
    }
    if (node == null || !nodes.add(node)) {
      return SqlException.createUnsupported(part, "this combination of joins and subqueries");
    }
    AnalysisContext.checkLimit(
        nodes.size(), MAX_NODE_COUNT, "joins and subqueries across documents", part);
    return new Restart();
  }
}
