package io.docfed.server.auth;

import io.docfed.mediator.access.AccessPolicy;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The stored policy of a role that JWTs claim. */
public record RolePolicy(
    @Nullable String rowFilter, Set<String> hiddenFields, Set<String> trustedRules) {
  public AccessPolicy toPolicy() {
    return new AccessPolicy(rowFilter, hiddenFields, trustedRules);
  }
}
