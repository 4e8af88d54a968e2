package io.docfed.source.node.read;

import com.google.errorprone.annotations.FormatMethod;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Capabilities;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Output;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;

/** Refuses, with SOURCE_ERROR, a subquery that the source's view and capabilities do not allow. */
public final class CapabilityCheck {
  private static final int MAX_FETCH_BYTES = 16 << 20;
  private static final int MAX_FETCH_BLOCKS = 1 << 20;
  private static final int MAX_RESULT_VALUES = 1 << 21;
  private static final int MAX_SAMPLE_SIZE = 100_000;

  private final Source source;
  private final Capabilities capabilities;

  public CapabilityCheck(Source source) {
    this.source = source;
    capabilities = source.capabilities();
  }

  public void checkSubquery(Subquery<?> subquery) {
    switch (subquery) {
      case Subquery.Find find -> checkFind(find);
      case Subquery.Fetch fetch -> checkFetch(fetch);
      case Subquery.FindAny any -> any.listFinds().forEach(this::checkFind);
      case Subquery.FetchChunk chunk -> {
        checkLimit("documents in chunks", chunk.fetch().ids().size(), 1);
        checkFetch(chunk.fetch());
      }
      case Subquery.Count(Selection selection) -> {
        if (!capabilities.count()) {
          throw refuse("it cannot count documents");
        }
        checkSelection(selection);
      }
      case Subquery.Aggregate aggregate -> checkGroups(aggregate);
      case Subquery.Bounds(Selection selection) -> checkSelection(selection);
      case Subquery.Statistics(int sampleSize) ->
          checkLimit("sampled rows", sampleSize, MAX_SAMPLE_SIZE);
    }
  }

  private void checkFind(Subquery.Find find) {
    checkSelection(find.selection());
    IdList ids = find.selection().ids();
    int maxResultSize = ids == null ? find.limit() : Math.min(find.limit(), ids.size());
    checkLimit("ids in one result", maxResultSize, Subquery.MAX_IDS);
    checkLimit(
        "values in one result", (long) maxResultSize * find.outputs().size(), MAX_RESULT_VALUES);
    Field orderField = find.order().field();
    if (orderField != null && !capabilities.topKFields().contains(orderField)) {
      throw refuse("it cannot order by %s", orderField);
    }
    for (Output output : find.outputs()) {
      switch (output) {
        case Output.HeaderValue(Field field) -> checkHeld(field);
        case Output.ItemCount(Atom atom) -> checkAggregate(atom);
        case Output.ItemSum(Atom atom, Field field) -> {
          checkAggregate(atom);
          checkHeld(field);
          if (!field.type().isExactNumeric()) {
            throw refuse("it cannot sum %s", field);
          }
        }
      }
    }
  }

  private void checkAggregate(Atom atom) {
    if (!capabilities.aggregates() || atom.fragment().isHeader()) {
      throw refuse("it cannot count or sum %s for each document", atom.fragment());
    }
    checkAtom(atom);
  }

  private void checkGroups(Subquery.Aggregate aggregate) {
    if (!capabilities.groups()) {
      throw refuse("it cannot group rows");
    }
    checkSelection(aggregate.selection());
    checkAtom(aggregate.grouping().rows());
    checkLimit("bytes in one result", aggregate.maxBytes(), MAX_FETCH_BYTES);
    aggregate.grouping().listFields().forEach(this::checkHeld);
  }

  private void checkFetch(Subquery.Fetch fetch) {
    checkLimit("bound ids", fetch.ids().size(), capabilities.maxBoundIds());
    checkLimit("bytes in one result", fetch.maxBytes(), MAX_FETCH_BYTES);
    checkLimit(
        "blocks in one result",
        (long) fetch.ids().size() * fetch.projections().size(),
        MAX_FETCH_BLOCKS);
    for (RowProjection projection : fetch.projections()) {
      checkAtom(projection.atom());
      projection.fields().forEach(this::checkHeld);
    }
  }

  private void checkSelection(Selection selection) {
    selection.atoms().forEach(this::checkAtom);
    IdList ids = selection.ids();
    if (ids != null) {
      checkLimit("bound ids", ids.size(), capabilities.maxBoundIds());
    } else if (!capabilities.isBoundBy(selection.atoms())) {
      throw refuse("it needs a set of ids or a filter on one of %s", capabilities.bindingFields());
    }
  }

  private void checkAtom(Atom atom) {
    if (source.findView(atom.fragment()) == null) {
      throw refuse("it does not hold %s", atom.fragment());
    }
    for (FieldFilter filter : atom.filters()) {
      if (!capabilities.accepts(filter)) {
        throw refuse("it has no %s filter on %s", filter.getOperator(), filter.field());
      }
    }
  }

  private void checkHeld(Field field) {
    for (FragmentView view : source.views()) {
      if (view.fragment().index() == field.fragmentIndex() && view.fields().contains(field)) {
        return;
      }
    }
    throw refuse("it does not hold %s", field);
  }

  private void checkLimit(String unit, long actual, long limit) {
    if (actual > limit) {
      throw refuse("%d %s exceed its limit of %d", actual, unit, limit);
    }
  }

  @FormatMethod
  private DocfedException refuse(String format, Object... arguments) {
    return new DocfedException(
        ErrorCode.SOURCE_ERROR,
        "source "
            + source.name()
            + " refuses the subquery: "
            + String.format(format, arguments)
            + "; after an edit, restart its nodes and then the mediator with the current federation file");
  }
}
