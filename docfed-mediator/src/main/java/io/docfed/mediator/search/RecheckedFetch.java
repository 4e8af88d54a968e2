package io.docfed.mediator.search;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.docfed.mediator.fetch.BindJoin;
import io.docfed.mediator.fetch.DocumentAssembler;
import io.docfed.mediator.fetch.FetchedDocument;
import io.docfed.mediator.fetch.RowCopies;
import io.docfed.mediator.fetch.SubqueryRunner;
import io.docfed.mediator.read.Projection;
import io.docfed.mediator.read.Scan;
import io.docfed.model.catalog.Source;
import io.docfed.model.expression.EvaluationContext;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Interpreter;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.rewrite.ViewSelector;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Fetches documents that have matched a filter. A read-only source may have changed since, so
 * whatever is read of it comes with the filter's fields, and the filter is applied again.
 */
final class RecheckedFetch {
  private final SubqueryRunner runner;
  private final DocumentAssembler assembler;
  private final EvaluationContext evaluation;

  /** The conjuncts that read a read-only source, or null if the fetch cannot contradict them. */
  private final @Nullable Expression recheck;

  /** Which of the assembler's projections has the fields of the recheck. */
  private final int recheckIndex;

  /** Creates a fetch that reads only sources. */
  RecheckedFetch(Expression filter, Projection projection, Search search) {
    this(
        filter,
        List.of(projection),
        search.headerFilters(),
        search.context().bindJoin(),
        RowCopies.NONE);
  }

  /** See {@link DocumentAssembler#DocumentAssembler}. */
  RecheckedFetch(
      Expression filter,
      List<Projection> projections,
      List<FieldFilter> headerFilters,
      BindJoin bindJoin,
      RowCopies copies) {
    runner = bindJoin.getRunner();
    evaluation =
        new EvaluationContext(runner.getOptions().parameters(), runner.getContext().getDeadline());
    ViewSelector views = new ViewSelector(runner.getFederation());
    Function<Projection, Set<Source>> findReadOnlySources =
        projection -> Sets.filter(projection.findSources(views, headerFilters), Source::readOnly);
    Set<Source> fetchedSources = new HashSet<>();
    if (runner.getFederation().hasReadOnlySource()) {
      projections.forEach(
          projection -> fetchedSources.addAll(findReadOnlySources.apply(projection)));
    }
    Schema schema = runner.getFederation().getSchema();
    List<Projection> allProjections = new ArrayList<>(projections);
    Expression conjuncts = null;
    int index = 0;
    if (!fetchedSources.isEmpty()) {
      conjuncts =
          Expressions.and(
              Expressions.getConjuncts(filter).stream()
                  .filter(
                      conjunct ->
                          !findReadOnlySources
                              .apply(Projection.readBy(schema, List.of(conjunct)))
                              .isEmpty())
                  .toList());
      Projection needed = ResidualOperator.createProjection(schema, conjuncts, Integer.MAX_VALUE);
      if (Collections.disjoint(fetchedSources, findReadOnlySources.apply(needed))) {
        conjuncts = null;
      } else if (!covers(projections.getFirst(), needed)) {
        index = allProjections.size();
        allProjections.add(needed);
      }
      if (Projection.needsExistenceCheck(allProjections, views, headerFilters)) {
        allProjections.add(Projection.EXISTENCE);
      }
    }
    recheck = conjuncts;
    recheckIndex = index;
    assembler = new DocumentAssembler(bindJoin, views, allProjections, headerFilters, copies);
  }

  private static boolean covers(Projection fetched, Projection needed) {
    return fetched.headerFields().containsAll(needed.headerFields())
        && needed.collections().stream()
            .allMatch(
                items ->
                    fetched.collections().stream().anyMatch(available -> covers(available, items)));
  }

  private static boolean covers(Projection.Items available, Projection.Items needed) {
    return available.maxItems() == Integer.MAX_VALUE
        && available.fields().containsAll(needed.fields())
        && (available.filterHint().equals(Expression.TRUE)
            || available.filterHint().equals(needed.filterHint()));
  }

  DocumentAssembler getAssembler() {
    return assembler;
  }

  boolean hasRecheck() {
    return recheck != null;
  }

  int getMaxBatchSize() {
    return assembler.getMaxBatchSize();
  }

  /** Like {@link DocumentAssembler#assemble}, without the documents that no longer match. */
  Iterable<FetchedDocument> assemble(List<Scan.Position> positions) {
    Iterable<FetchedDocument> documents = assembler.assemble(positions);
    Expression filter = recheck;
    return filter == null
        ? documents
        : Iterables.filter(documents, document -> matches(filter, document));
  }

  private boolean matches(Expression filter, FetchedDocument document) {
    evaluation.setDocument(document.getCompanion(recheckIndex));
    return runner.tryEvaluate(() -> Interpreter.isTrue(filter, evaluation)).orElse(false);
  }

  void release() {
    assembler.release();
  }
}
