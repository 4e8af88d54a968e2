package io.docfed.source.node.lifecycle;

/** What a store that has caught up must pass before it answers, in this order. */
enum ReadinessCheck {
  /** No other partition has one of its ids. Rows that fail this must not be recorded. */
  PARTITION,
  /** It began with the recorded rows. If none are recorded, its own are. */
  INITIAL_ROWS,
  /** What an earlier release has left unverified is verified, and recorded. */
  UPGRADE,
  /** Its headers have the versions that their documents have in the log. */
  VERSIONS,
  /**
   * No write that the node acknowledged with its previous store can commit any more. It is last,
   * because it holds for this store from then on.
   */
  RESERVATIONS
}
