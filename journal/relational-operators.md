# A tree of relational operators

## Problem

Every expression read one implicit current document, and a plan was a fixed sequence: filter, joins within the document, groupings, sort, limit. A query could not relate two documents, so "which dossiers used a container within 30 days of its seizure" was refused, as were window functions, `INTERSECT`, `EXCEPT` and recursion. That sequence is also what makes searches fast: the view rewriter sees the whole predicate of a document at once.

## Options

| Option | Verdict |
|---|---|
| DuckDB or Calcite as the engine | Not built. Each has a second type system, and neither knows the request's memory ticket, row policies or unknown values |
| Analyze every table as a relation, and recover the document plan by optimization | Not built. Every search would depend on a new optimizer finding the plan that it has today |
| Keep the document plan as the leaf of a tree, and build a tree only where the leaf cannot express the query | Chosen |

## Design

`PlanNode<Q>` is a sealed tree whose leaves hold a query: a `QueryBlock` in the analyzer, a `SelectPlan` after optimization, a `PreparedQuery` in the mediator. A `SelectPlan` reads either documents or a tree, and adds groupings, a sort and a limit. Above a leaf, expressions read only slots.

**Analysis.** A statement is first analyzed as before. A `FROM` clause or subquery that does not fit within one document records its parse node, and the analysis restarts with that node marked. A retry in place would need to undo the scope's state, and is exponential in the nesting depth. A statement that needed no operator before gets the plan that it had.

Subqueries across documents, window functions and `random()` are first ordinary calls whose arguments are the values that they read. So grouping, `DISTINCT` and name resolution needed no change. `OperatorPlacer` then cuts the block at the stage of each call, and inserts the operator.

**Invariants.**

1. The order of every operator's output depends only on the statement and the snapshot. A join returns its left rows in order, each with its matches in the right input's order. Statistics, batch sizes, views and spilling choose how matches are found, never their order. So any mediator can recompute any page, and `row_number()`, `string_agg` and `LIMIT` break ties alike everywhere.
2. A dynamic filter is a hint. It compares bare fields with constants, so it cannot fail on a document that a policy hides, and the join tests its keys again.
3. Every leaf is planned by the code that adds the row filter. Operators see only permitted rows. Under a row filter, estimates come from the filter's shape, because statistics cover hidden documents.
4. A partial answer is allowed only where fewer input rows cannot add or change an output row: inner joins of plain scans. Any other tree needs all its sources.
5. A value that is computed earlier than SQL says, such as a subquery in a `CASE` branch, carries its error, which is raised when the value is read.

**The selective side goes first**, although the order of rows is fixed. If the right input is estimated to be smaller, it is read into a hash table and its keys become a filter on the left scan. Otherwise batches of left keys become filters on the right scan (a bind join). Filters pass through joins, so a selective table reaches a scan that is several joins away.

**Correlated subqueries and `LATERAL`** are one operator, `Apply`. If equalities correlate the subquery, its rows are looked up like a join's, and the rest of it (other conditions, grouping, order, limit) runs on the matches of each outer row. This needs no rewrite rule for each form, and has no "count bug". If there are few distinct outer values with many matches each, it runs the subquery once for each value instead, so that the sources count and rank.
