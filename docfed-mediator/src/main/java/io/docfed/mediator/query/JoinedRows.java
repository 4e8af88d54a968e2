package io.docfed.mediator.query;

import io.docfed.mediator.operator.OperatorContext;
import io.docfed.mediator.read.AssembledDocument;
import io.docfed.model.DocfedException;
import io.docfed.model.expression.EvaluationContext;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Interpreter;
import io.docfed.model.value.Row;
import io.docfed.planner.logical.ItemJoin;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Binds an evaluation context to each row of the nested-loop join of documents with their items.
 * Within a document, rows are in the order of the items' keys.
 *
 * <p>In a partial answer, a row is produced only if it is certain: an outer join does not pad a
 * document that may have a matching item at an unreachable source.
 */
final class JoinedRows {
  private final Iterator<AssembledDocument> documents;
  private final List<Level> levels;
  private final EvaluationContext values;
  private final OperatorContext context;
  private @Nullable AssembledDocument document;

  /** The deepest level that may have further items, or -1 if the document is exhausted. */
  private int depth = -1;

  JoinedRows(
      Iterator<AssembledDocument> documents,
      List<ItemJoin> joins,
      EvaluationContext values,
      OperatorContext context) {
    this.documents = documents;
    this.levels = joins.isEmpty() ? List.of() : joins.stream().map(Level::new).toList();
    this.values = values;
    this.context = context;
  }

  @Nullable AssembledDocument getDocument() {
    return document;
  }

  /** Moves to the next row, and returns false if there is none. */
  boolean advance() {
    while (true) {
      if (depth < 0) {
        if (!documents.hasNext()) {
          return false;
        }
        context.countRow();
        document = documents.next();
        values.setDocument(document);
      } else if (!levels.get(depth).advance()) {
        depth--;
        continue;
      }
      if (depth == levels.size() - 1) {
        return true;
      }
      levels.get(++depth).restart();
    }
  }

  private final class Level {
    private final ItemJoin join;
    private @Nullable Iterator<Row> items;
    private boolean needsPadding;

    Level(ItemJoin join) {
      this.join = join;
    }

    void restart() {
      items = null;
      needsPadding = join.outer();
    }

    boolean advance() {
      for (Row item = readItem(); item != null; item = readItem()) {
        context.countRow();
        values.setItem(join.variable(), item);
        if (test(join.condition())) {
          needsPadding = false;
          if (test(join.postFilter())) {
            return true;
          }
        }
      }
      if (!needsPadding) {
        return false;
      }
      needsPadding = false;
      values.setItem(join.variable(), null);
      return test(join.postFilter());
    }

    private @Nullable Row readItem() {
      try {
        if (items == null) {
          items = values.findCandidates(join.variable(), join.condition(), true).iterator();
        }
        return items.hasNext() ? items.next() : null;
      } catch (DocfedException e) {
        context.markPartialOrRethrow(e);
        items = Collections.emptyIterator();
        needsPadding = false;
        return null;
      }
    }

    private boolean test(Expression condition) {
      try {
        return Interpreter.isTrue(condition, values);
      } catch (DocfedException e) {
        context.markPartialOrRethrow(e);
        needsPadding = false;
        return false;
      }
    }
  }
}
