package io.docfed.planner.rewrite;

import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.ViewGroup;
import io.docfed.model.expression.Expression;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Local-as-view rewriting for views that all export the identity. Each atom is answered by the
 * union of the views that cover it, and atoms that the same views cover share one subquery.
 */
public final class ViewRewriter {
  private final ViewSelector views;

  public ViewRewriter(ViewSelector views) {
    this.views = views;
  }

  /** Returns the operands of the top-level intersection. */
  public List<SearchPlan> rewrite(Condition condition) {
    return rewriteConjuncts(condition, List.of());
  }

  /**
   * Returns the lookup of every existing document that the header filters do not exclude by its
   * source.
   */
  public SearchPlan.Lookup createRootLookup(List<FieldFilter> headerFilters) {
    ViewGroup root = views.getFederation().getRootGroup();
    Atom atom = Atom.of(root.fragment());
    return createLookup(views.select(root, atom, headerFilters), List.of(atom));
  }

  /** Rewrites a part of a conjunction, whose other parts have outerHeaderFilters. */
  public List<SearchPlan> rewriteConjuncts(
      Condition condition, List<FieldFilter> outerHeaderFilters) {
    List<FieldFilter> headerFilters = new ArrayList<>(outerHeaderFilters);
    headerFilters.addAll(condition.getHeaderFilters());
    List<SearchPlan> operands = new ArrayList<>();
    Map<List<Source>, List<Atom>> atomsBySources = new LinkedHashMap<>();
    for (Condition conjunct : condition.getConjuncts()) {
      switch (conjunct) {
        case Condition.Match(Atom atom) -> {
          List<Source> sources = selectViews(atom, headerFilters);
          if (ViewSelector.isExclusive(sources, atom.fragment())) {
            addAtom(atomsBySources.computeIfAbsent(sources, _ -> new ArrayList<>()), atom);
          } else {
            operands.add(createLookup(sources, List.of(atom)));
          }
        }
        case Condition.NoMatch(Atom atom) ->
            operands.add(
                new SearchPlan.Complement(
                    createLookup(selectViews(atom, headerFilters), List.of(atom))));
        case Condition.Any any ->
            operands.add(
                new SearchPlan.Union(
                    any.operands().stream()
                        .map(operand -> intersect(rewriteConjuncts(operand, headerFilters)))
                        .toList(),
                    any,
                    headerFilters));
        case Condition.All all -> operands.addAll(rewriteConjuncts(all, headerFilters));
        case Condition.IdIn(IdList ids) -> operands.add(new SearchPlan.IdIn(ids));
        case Condition.IdWithin(IdRange range) -> operands.add(new SearchPlan.IdWithin(range));
        case Condition.Residual(Expression expression) ->
            operands.add(new SearchPlan.Residual(expression, headerFilters));
      }
    }
    atomsBySources.forEach((sources, atoms) -> operands.add(createLookup(sources, atoms)));
    return operands;
  }

  private static SearchPlan intersect(List<SearchPlan> operands) {
    return operands.size() == 1 ? operands.getFirst() : new SearchPlan.Intersect(operands);
  }

  private List<Source> selectViews(Atom atom, List<FieldFilter> headerFilters) {
    List<Field> fields = atom.filters().stream().map(FieldFilter::field).toList();
    Federation federation = views.getFederation();
    return views.select(
        fields.isEmpty()
            ? federation.getGroup(atom.fragment())
            : federation.getGroup(fields.getFirst()),
        atom,
        headerFilters);
  }

  /** A document has one header row, so its filters join one atom, which comes first. */
  private static void addAtom(List<Atom> atoms, Atom atom) {
    if (!atom.fragment().isHeader()) {
      atoms.add(atom);
      return;
    }
    List<FieldFilter> filters = new ArrayList<>();
    if (!atoms.isEmpty() && atoms.getFirst().fragment().isHeader()) {
      filters.addAll(atoms.removeFirst().filters());
    }
    filters.addAll(atom.filters());
    atoms.addFirst(new Atom(atom.fragment(), filters));
  }

  private static SearchPlan.Lookup createLookup(List<Source> sources, List<Atom> atoms) {
    List<SearchPlan.Branch> branches = new ArrayList<>(sources.size());
    for (Source source : sources) {
      List<Atom> pushedAtoms = new ArrayList<>(atoms.size());
      List<SearchPlan.Recheck> rechecks = new ArrayList<>(0);
      for (Atom atom : atoms) {
        SearchPlan.Recheck split = ViewSelector.split(atom, source);
        pushedAtoms.add(split.pushedAtom());
        if (!split.filters().isEmpty()) {
          rechecks.add(split);
        }
      }
      branches.add(new SearchPlan.Branch(source, pushedAtoms, rechecks));
    }
    return new SearchPlan.Lookup(
        atoms, branches, ViewSelector.isExclusive(sources, atoms.getFirst().fragment()));
  }
}
