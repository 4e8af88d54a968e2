package io.docfed.server.auth;

import io.docfed.mediator.access.AccessPolicy;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.access.Role;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A stored user.
 *
 * @param incarnation a random value that tokens refer to, so that they stay invalid when a deleted
 *     name is used again
 * @param trustedRules null in an entry that lacks the field
 */
public record User(
    String name,
    String incarnation,
    Role role,
    @Nullable String rowFilter,
    Set<String> hiddenFields,
    @Nullable Set<String> trustedRules) {
  public Principal toPrincipal() {
    return new Principal(
        name,
        role,
        new AccessPolicy(
            rowFilter, hiddenFields, Objects.requireNonNullElse(trustedRules, Set.of())));
  }
}
