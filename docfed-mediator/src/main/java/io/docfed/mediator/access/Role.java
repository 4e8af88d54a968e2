package io.docfed.mediator.access;

import java.util.Locale;

/** The operations that a user may call. Each role includes the roles declared before it. */
public enum Role {
  /** Reads documents and runs queries. */
  ANALYST,
  /** Also amends documents. */
  OFFICER,
  /** Also imports documents, manages users, and lists and cancels the queries of all users. */
  ADMINISTRATOR;

  /** Returns the name in requests, answers and claims. */
  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns whether this role permits everything that {@code other} permits. */
  public boolean includes(Role other) {
    return compareTo(other) >= 0;
  }
}
