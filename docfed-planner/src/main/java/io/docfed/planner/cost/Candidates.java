package io.docfed.planner.cost;

/**
 * The input of a filter.
 *
 * @param documentCount the number of documents in the candidates' id range
 * @param located whether the partition that holds each candidate is known
 */
public record Candidates(double count, double documentCount, boolean located) {
  /** Returns the candidates that pass the filter. */
  Candidates pass(Estimate filter) {
    return new Candidates(
        count * filter.selectivity(), documentCount, located || filter.locatesDocuments());
  }
}
