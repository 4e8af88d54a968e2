package io.docfed.server.auth;

import io.docfed.mediator.access.AccessPolicy;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.access.Role;
import io.docfed.mediator.alert.Owner;
import org.jspecify.annotations.Nullable;

/** What one version of the accounts says of the owners of saved searches. */
public record AccountOwners(Accounts accounts) implements Owner.Directory {
  /**
   * A name's first user keeps the searches that were saved with a JWT before the account existed.
   */
  public Owner getOwner(String userName) {
    User user = accounts.usersByName().get(userName);
    return new Owner(
        userName,
        user != null && accounts.deletedNames().contains(userName) ? user.incarnation() : "");
  }

  @Override
  public boolean isDeleted(Owner owner) {
    return accounts.deletedNames().contains(owner.name())
        && (owner.incarnation().isEmpty() || !owner.equals(getOwner(owner.name())));
  }

  @Override
  public @Nullable AccessPolicy findPolicy(Owner owner, Role role) {
    if (owner.name().equals(Principal.ADMINISTRATOR.name())) {
      return Principal.ADMINISTRATOR.policy();
    }
    User user = accounts.findConfirmedUser(owner.name());
    if (user != null) {
      return user.toPrincipal().policy();
    }
    return accounts.acceptsRoleClaim(owner.name()) ? accounts.findRolePolicy(role) : null;
  }
}
