package io.docfed.source.store;

/** How one change can affect whether a store accepts another. */
public enum ChangeDependence {
  /** Only through the {@link ConstraintValue}s that both need. */
  VALUES,
  /** Also through constraints on the rows of one document, such as a foreign key. */
  DOCUMENT,
  /** In any way, such as through a trigger that updates another table. */
  ARBITRARY
}
