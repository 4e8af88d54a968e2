package io.docfed.mediator.read;

/**
 * One subquery that has run.
 *
 * @param source a source's name, or a materialized view's
 * @param round the subqueries of one round ran in parallel
 * @param callCount 1, or more if the entry sums the subqueries at the end of a long trace
 * @param rowCount the number of documents in the result
 */
public record SubqueryTrace(
    int round,
    String source,
    String subquery,
    long callCount,
    long boundIdCount,
    long rowCount,
    long byteCount,
    double elapsedMillis) {}
