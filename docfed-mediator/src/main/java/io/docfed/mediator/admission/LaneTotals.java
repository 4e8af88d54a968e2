package io.docfed.mediator.admission;

/**
 * The requests of a lane since its start.
 *
 * @param arrivalCount includes the refused requests
 * @param turnNanos the sum of the completed turns
 */
record LaneTotals(long arrivalCount, long turnCount, long turnNanos) {
  LaneTotals subtract(LaneTotals earlier) {
    return new LaneTotals(
        arrivalCount - earlier.arrivalCount,
        turnCount - earlier.turnCount,
        turnNanos - earlier.turnNanos);
  }

  long getMeanTurnNanos() {
    return turnNanos / Math.max(1, turnCount);
  }
}
