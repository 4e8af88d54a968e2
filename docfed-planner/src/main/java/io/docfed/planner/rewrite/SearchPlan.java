package io.docfed.planner.rewrite;

import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.ViewGroup;
import io.docfed.model.expression.Expression;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import java.util.List;

/** Set operations over the ids that sources return. Unions stay factored under intersections. */
public sealed interface SearchPlan {
  /** Returns whether every id that this plan yields is known to have a header. */
  default boolean provesExistence(Federation federation) {
    return switch (this) {
      case Intersect intersect ->
          intersect.operands().stream().anyMatch(operand -> operand.provesExistence(federation));
      case Barrier barrier -> new Intersect(barrier.operands()).provesExistence(federation);
      case Union union ->
          union.operands().stream().allMatch(operand -> operand.provesExistence(federation));
      case Lookup lookup -> {
        ViewGroup root = federation.getRootGroup();
        Atom first = lookup.atoms().getFirst();
        yield (first.fragment().isHeader()
                && (first.filters().isEmpty()
                    || federation.getGroup(first.filters().getFirst().field()).isRoot()))
            || (areWrittenByEngine(lookup.getSources())
                && areWrittenByEngine(root.sources())
                && federation.getRemovedSourceNames().isEmpty());
      }
      default -> false;
    };
  }

  private static boolean areWrittenByEngine(List<Source> sources) {
    return sources.stream().noneMatch(Source::hasOwnerRows);
  }

  /** The ids in every operand. The executor chooses the order. */
  record Intersect(List<SearchPlan> operands) implements SearchPlan {}

  /**
   * An intersection that reads no documents but its candidates, and gets only those that have
   * passed its siblings. It keeps a user's predicates away from the documents that a row filter
   * hides.
   */
  record Barrier(List<SearchPlan> operands) implements SearchPlan {}

  /**
   * The ids in any operand, which are those of the condition among documents that satisfy
   * headerFilters.
   */
  record Union(List<SearchPlan> operands, Condition condition, List<FieldFilter> headerFilters)
      implements SearchPlan {}

  /**
   * The documents that satisfy all atoms, as a union over the sources that may hold them.
   *
   * @param exclusive whether one source holds all that the atoms read of a document
   */
  record Lookup(List<Atom> atoms, List<Branch> branches, boolean exclusive) implements SearchPlan {
    public List<Source> getSources() {
      return branches.stream().map(Branch::source).toList();
    }

    /** Returns whether the sources evaluate every filter themselves. */
    public boolean isExact() {
      return branches.stream().allMatch(branch -> branch.rechecks().isEmpty());
    }

    /** Returns whether every source answers without being given ids. */
    public boolean isBound() {
      return branches.stream()
          .allMatch(branch -> branch.source().capabilities().isBoundBy(branch.pushedAtoms()));
    }
  }

  /** The ids that the lookup certainly does not yield. */
  record Complement(Lookup lookup) implements SearchPlan {}

  /** Constant ids. */
  record IdIn(IdList ids) implements SearchPlan {}

  /** A constant id range. */
  record IdWithin(IdRange range) implements SearchPlan {}

  /** An expression that the mediator evaluates, over documents that satisfy headerFilters. */
  record Residual(Expression expression, List<FieldFilter> headerFilters) implements SearchPlan {}

  /** One source's part of a lookup: what it evaluates, and what the mediator checks afterwards. */
  record Branch(Source source, List<Atom> pushedAtoms, List<Recheck> rechecks) {}

  /** Some row that matches pushedAtom must also satisfy the filters. */
  record Recheck(Atom pushedAtom, List<FieldFilter> filters) {}
}
