package io.docfed.model.subquery;

/**
 * What a subquery costs at one shard of a source, in nanoseconds of work at both ends.
 *
 * @param callNanos the part that does not depend on the number of ids
 * @param boundIdNanos for each id that the subquery binds
 * @param resultIdNanos for each id that it returns
 * @param roundTripNanos the time from sending to receiving that the source does not spend on the
 *     subquery. Parallel calls incur it once
 */
public record SourceCosts(
    double callNanos, double boundIdNanos, double resultIdNanos, double roundTripNanos) {
  /** The costs of a source that has not answered yet: an embedded store on a local network. */
  public static final SourceCosts DEFAULT = new SourceCosts(80_000, 100, 100, 500_000);

  /** Returns the work of callCount calls that bind and return these numbers of ids in total. */
  public double estimateNanos(double callCount, double boundIdCount, double resultIdCount) {
    return callCount * callNanos + boundIdCount * boundIdNanos + resultIdCount * resultIdNanos;
  }
}
