package io.docfed.server.auth;

import com.google.common.collect.Sets;
import io.docfed.mediator.access.AccessPolicy;
import io.docfed.mediator.access.Role;
import io.docfed.server.json.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A copy of the stored users and tokens, which nothing changes once it is shared.
 *
 * @param policiesByRoleName the roles that a JWT without a stored user can claim
 * @param deletedNames every name that was ever deleted
 * @param unconfirmedNames users from a backup, who have no access until they are confirmed
 * @param flags the keys that name a state of all accounts
 */
public record Accounts(
    Map<String, User> usersByName,
    Map<String, StoredToken> tokensByHash,
    Map<String, RolePolicy> policiesByRoleName,
    Set<String> deletedNames,
    Set<String> unconfirmedNames,
    Set<String> flags) {
  static final String USER_PREFIX = "user/";
  static final String TOKEN_PREFIX = "token/";
  static final String ROLE_POLICY_PREFIX = "role-policy/";
  static final String DELETED_PREFIX = "deleted-user/";
  static final String UNCONFIRMED_PREFIX = "unconfirmed-user/";
  static final String UNCONFIRMED_ROLE_CLAIMS_KEY = "unconfirmed-role-claims";

  private static final Accounts EMPTY =
      new Accounts(Map.of(), Map.of(), Map.of(), Set.of(), Set.of(), Set.of());

  public static Accounts decode(Map<String, byte[]> entries) {
    return EMPTY.copyWithChanges(Map.of(), entries);
  }

  /** Returns a new copy for {@code entries}, and decodes only those that differ from this one's. */
  Accounts copyWithChanges(Map<String, byte[]> ownEntries, Map<String, byte[]> entries) {
    Accounts copy =
        new Accounts(
            new HashMap<>(usersByName),
            new HashMap<>(tokensByHash),
            new HashMap<>(policiesByRoleName),
            new HashSet<>(deletedNames),
            new HashSet<>(unconfirmedNames),
            new HashSet<>(flags));
    Sets.difference(ownEntries.keySet(), entries.keySet()).forEach(key -> copy.setEntry(key, null));
    entries.forEach(
        (key, value) -> {
          if (!Arrays.equals(value, ownEntries.get(key))) {
            copy.setEntry(key, value);
          }
        });
    return copy;
  }

  /** Applies a stored entry, or its removal if value is null. Ignores the keys of other owners. */
  void setEntry(String key, byte @Nullable [] value) {
    int nameStart = key.indexOf('/') + 1;
    String name = key.substring(nameStart);
    switch (nameStart == 0 ? key : key.substring(0, nameStart)) {
      case USER_PREFIX -> setRecord(usersByName, name, value, User.class);
      case TOKEN_PREFIX -> setRecord(tokensByHash, name, value, StoredToken.class);
      case ROLE_POLICY_PREFIX -> setRecord(policiesByRoleName, name, value, RolePolicy.class);
      case DELETED_PREFIX -> setMember(deletedNames, name, value != null);
      case UNCONFIRMED_PREFIX -> setMember(unconfirmedNames, name, value != null);
      case UNCONFIRMED_ROLE_CLAIMS_KEY -> setMember(flags, key, value != null);
      default -> {}
    }
  }

  private static <T> void setRecord(
      Map<String, T> records, String name, byte @Nullable [] value, Class<T> type) {
    try {
      if (value == null) {
        records.remove(name);
      } else {
        records.put(name, Json.MAPPER.readValue(value, type));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot decode the %s %s".formatted(type.getSimpleName(), name), e);
    }
  }

  private static void setMember(Set<String> names, String name, boolean isMember) {
    if (isMember) {
      names.add(name);
    } else {
      names.remove(name);
    }
  }

  /** Returns whether JWTs without a stored user are refused since a restore. */
  public boolean areRoleClaimsUnconfirmed() {
    return flags.contains(UNCONFIRMED_ROLE_CLAIMS_KEY);
  }

  /**
   * Returns a backup's entries in a form that grants no access, because the backup lacks all later
   * revocations, deletions and policies.
   */
  public static Map<String, byte[]> suspendAccess(Map<String, byte[]> entries) {
    Map<String, byte[]> suspended = new HashMap<>(entries);
    suspended.keySet().removeIf(key -> key.startsWith(TOKEN_PREFIX));
    for (String name : decode(entries).usersByName().keySet()) {
      suspended.put(UNCONFIRMED_PREFIX + name, new byte[0]);
    }
    suspended.put(UNCONFIRMED_ROLE_CLAIMS_KEY, new byte[0]);
    return suspended;
  }

  @Nullable User findConfirmedUser(String name) {
    return unconfirmedNames.contains(name) ? null : usersByName.get(name);
  }

  /** Returns whether a JWT for this name may take its role from the provider. */
  boolean acceptsRoleClaim(String name) {
    return !areRoleClaimsUnconfirmed()
        && !usersByName.containsKey(name)
        && !deletedNames.contains(name);
  }

  /** Returns the policy of people who claim the role, or null if the claim grants nothing. */
  public @Nullable AccessPolicy findRolePolicy(Role role) {
    RolePolicy stored = policiesByRoleName.get(role.getName());
    return stored == null ? null : stored.toPolicy();
  }

  /** Returns the owner of a token that is stored and not expired, or null. */
  @Nullable User findOwner(String tokenHash, long nowMillis) {
    StoredToken token = tokensByHash.get(tokenHash);
    if (token == null || token.expiresAtMillis() <= nowMillis) {
      return null;
    }
    User user = findConfirmedUser(token.user());
    return user != null && user.incarnation().equals(token.incarnation()) ? user : null;
  }
}
