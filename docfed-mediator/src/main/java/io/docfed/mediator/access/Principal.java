package io.docfed.mediator.access;

/**
 * The authenticated user of a request. The servers check {@code role} before they call a service;
 * the services enforce {@code policy}.
 */
public record Principal(String name, Role role, AccessPolicy policy) {
  /** The built-in user that owns the administrator's token of a new cluster. */
  public static final Principal ADMINISTRATOR =
      new Principal("admin", Role.ADMINISTRATOR, AccessPolicy.UNRESTRICTED);

  public boolean hasRowFilter() {
    return policy.rowFilter() != null;
  }
}
