package io.docfed.planner.cost;

/**
 * The input of a filter.
 *
 * @param documentCount the number of documents in the candidates' id range
 * @param located whether the partition that holds each candidate is known
 */
public record Candidates(double candidateCount, double documentCount, boolean located) {
  /** Returns the candidates that pass the filter. */
  Candidates applyFilter(Estimate filter) {
    return new Candidates(
        candidateCount * filter.selectivity(), documentCount, located || filter.locatesDocuments());
  }
}
