package io.docfed.benchmark.history;

/** A guarantee that a history contradicts, and the evidence. */
public record Violation(Kind kind, long timeMicros, String description) {
  /** The ways in which a history can be wrong. */
  public enum Kind {
    /** An acknowledged amendment is later unknown, or absent after recovery. */
    LOST_WRITE,
    /** An amendment committed although its last attempt was reported as aborted. */
    ABORTED_WRITE_COMMITTED,
    /** One amendment id has two results. */
    REPEATED_COMMIT,
    /** The commits have no valid serial order that agrees with real time. */
    INVALID_COMMIT,
    /** An amendment was acknowledged while a source that it touches was stopped. */
    COMMIT_WITHOUT_SOURCE,
    /** A query did not see an amendment that was visible before it began. */
    STALE_READ,
    /** The parts of one dossier come from different committed versions. */
    TORN_READ,
    /** A dossier has content that no committed version has. */
    UNCOMMITTED_READ,
    /** A page or a dossier belongs to a snapshot other than the query's. */
    WRONG_SNAPSHOT,
    OMISSION,
    DUPLICATE,
    /** A row does not match the filter, is out of order or exceeds the limit. */
    WRONG_ROW,
    /** An incomplete answer was not allowed or does not name its unreachable sources. */
    UNMARKED_PARTIAL,
    /** A dossier's history differs from its committed amendments or from their order. */
    WRONG_HISTORY,
    /** Neither the dossier's state nor the sources that an amendment needs explain its refusal. */
    UNJUSTIFIED_REFUSAL,
    /** A response reports a source or a log as unavailable, although it had no outage. */
    FALSE_OUTAGE,
    /** A valid request got an error that no fault explains. */
    UNEXPECTED_ERROR,
    /** A request still failed after all faults had ended. */
    NO_RECOVERY
  }

  @Override
  public String toString() {
    return "%s at %.3f s: %s".formatted(kind, timeMicros / 1e6, description);
  }
}
