package io.docfed.server.request;

import java.util.Locale;

/** What a request does, which decides its lane and its label in metrics and the audit log. */
public enum Operation {
  QUERY,
  DOCUMENT,
  HISTORY,
  CHANGES,
  SAVED_SEARCHES,
  /** Reads or awaits alerts, for up to an hour. */
  ALERTS,

  PREVIEW,
  /** Queries the system tables of the PostgreSQL protocol. */
  CATALOG,
  AMENDMENT,
  AMENDMENT_STATUS,
  IMPORT,
  ACCOUNTS,
  CANCEL,
  WARM_UP,

  /** Opens a session of the PostgreSQL protocol. */
  LOGIN,
  /** Reads no documents: health, metrics, the schema, static files. Audited only if refused. */
  STATUS;

  private final String label = name().toLowerCase(Locale.ROOT);

  public String getLabel() {
    return label;
  }

  boolean usesAmendmentLane() {
    return this == AMENDMENT || this == AMENDMENT_STATUS;
  }

  /** Returns whether the STARTED record needs a snapshot or ids that are unknown at the start. */
  boolean defersAudit() {
    return this == QUERY || this == DOCUMENT || this == PREVIEW || this == AMENDMENT;
  }

  /** Returns whether the operation only reads, so that it can be stopped at any point. */
  public boolean isCancellable() {
    return switch (this) {
      case QUERY, DOCUMENT, HISTORY, CHANGES, ALERTS, PREVIEW -> true;
      default -> false;
    };
  }

  /** Returns whether the operation may change documents or accounts. */
  boolean makesChanges() {
    return this == AMENDMENT || this == IMPORT || this == ACCOUNTS;
  }

  /** Returns whether the operation needs a slot. The others must work under overload. */
  public boolean isAdmissionControlled() {
    return isCancellable() || this == CATALOG || this == SAVED_SEARCHES || usesAmendmentLane();
  }
}
