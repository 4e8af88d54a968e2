package io.docfed.mediator.search;

import com.google.common.collect.Iterables;
import io.docfed.mediator.fetch.DocumentAssembler;
import io.docfed.mediator.fetch.FetchedDocument;
import io.docfed.mediator.fetch.SubqueryRunner;
import io.docfed.mediator.fetch.UnverifiedIds;
import io.docfed.mediator.read.PlanStep;
import io.docfed.mediator.read.Projection;
import io.docfed.mediator.read.Scan;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.expression.EvaluationContext;
import io.docfed.model.expression.Expression;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.planner.cost.Costs;
import io.docfed.planner.rewrite.ViewRewriter;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Drops the documents with {@link UnverifiedIds} whose filter or sort key depends on other sources'
 * rows. The other operators match those rows by id alone.
 */
final class UnverifiedIdOperator implements SearchOperator {
  private final Expression filter;
  private final boolean hasForeignSortKey;
  private final SearchContext context;
  private final LookupOperator headerLookup;
  private final DocumentAssembler assembler;

  private UnverifiedIdOperator(
      Expression filter,
      boolean hasForeignSortKey,
      Projection projection,
      List<FieldFilter> headerFilters,
      SearchContext context) {
    this.filter = filter;
    this.hasForeignSortKey = hasForeignSortKey;
    this.context = context;
    headerLookup =
        new LookupOperator(
            new ViewRewriter(context.views()).createRootLookup(List.of(), headerFilters), context);
    assembler =
        new DocumentAssembler(context.bindJoin(), context.views(), projection, headerFilters);
  }

  /** Returns whether the query's answer may have a document with an unverified id. */
  static boolean isApplicable(SubqueryRunner runner) {
    List<Source> partitions = runner.federation().rootGroup().sources();
    return runner.options().allowPartial()
        && partitions.size() > 1
        && partitions.stream().anyMatch(Source::readOnly);
  }

  /** Returns null if the filter and sortField read only the header's root. */
  static @Nullable UnverifiedIdOperator tryCreate(
      Expression filter,
      @Nullable Field sortField,
      List<FieldFilter> headerFilters,
      SearchContext context) {
    Federation federation = context.views().federation();
    Projection read = Projection.readBy(federation.schema(), List.of(filter));
    List<Field> headerFields =
        Stream.concat(read.headerFields().stream(), Stream.ofNullable(sortField))
            .distinct()
            .toList();
    List<Field> rootFields = federation.rootGroup().fields();
    if (read.collections().isEmpty() && rootFields.containsAll(headerFields)) {
      return null;
    }
    return new UnverifiedIdOperator(
        filter,
        sortField != null && !rootFields.contains(sortField),
        new Projection(headerFields, read.collections()),
        headerFilters,
        context);
  }

  @Override
  public IdList filter(IdList candidateIds) {
    IdList ids = headerLookup.filter(candidateIds);
    IdList matches = ids;
    for (UnverifiedIds unverified : UnverifiedIds.findAll(context.bindJoin(), ids)) {
      matches = matches.subtract(unverified.ids()).union(selectCertainMatches(unverified.ids()));
    }
    context.bindJoin().locator().retain(IdList.EMPTY);
    return matches;
  }

  private IdList selectCertainMatches(IdList ids) {
    SubqueryRunner runner = context.runner();
    EvaluationContext evaluation =
        new EvaluationContext(runner.options().parameters(), runner.context().deadline());
    IdList.Builder matches = new IdList.Builder(ids.size());
    for (List<DocumentId> batch : Iterables.partition(ids, assembler.getMaxBatchSize())) {
      for (FetchedDocument document :
          assembler.assemble(batch.stream().map(id -> new Scan.Position(null, id)).toList())) {
        evaluation.setDocument(document);
        boolean hasSortKey =
            !hasForeignSortKey
                || document.getMissingSources(runner.federation().schema().header()).isEmpty();
        if (hasSortKey
            && ResidualOperator.test(filter, evaluation, runner.options(), runner.context())
                .orElse(false)) {
          matches.add(document.id());
        }
      }
    }
    assembler.release();
    return matches.build();
  }

  /** Makes this the last operand of its intersection. */
  @Override
  public double getSelectivity() {
    return 1;
  }

  @Override
  public double getFilterCost() {
    return Costs.ROW + headerLookup.getFilterCost();
  }

  @Override
  public PlanStep describe() {
    return new PlanStep(
        "residual",
        "the filter, for unverified ids",
        List.of(),
        0,
        List.of(headerLookup.describe()));
  }
}
