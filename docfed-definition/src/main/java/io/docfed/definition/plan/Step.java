package io.docfed.definition.plan;

/** One line of a plan. */
public record Step(String description, Effect effect) {
  /** What a step does to the stored data and to the requests that are running. */
  public enum Effect {
    /** A request of the previous version still reads the right rows. */
    COMPATIBLE,
    /** A request of the previous version must run again. */
    INCOMPATIBLE,
    /** Like {@link #INCOMPATIBLE}, and stored values can never be read again. */
    DISCARDS_DATA
  }
}
