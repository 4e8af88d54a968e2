package io.docfed.server.auth;

import io.docfed.mediator.access.AccessPolicy;
import io.docfed.mediator.access.Role;
import io.docfed.server.json.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * An immutable copy of the stored users and tokens.
 *
 * @param policiesByRoleName the roles that a JWT without a stored user can claim
 * @param deletedNames every name that was ever deleted
 * @param unconfirmedNames users from a backup, who have no access until they are confirmed
 * @param roleClaimsUnconfirmed whether JWTs without a stored user are refused since a restore
 */
public record Accounts(
    Map<String, User> usersByName,
    Map<String, StoredToken> tokensByHash,
    Map<String, RolePolicy> policiesByRoleName,
    Set<String> deletedNames,
    Set<String> unconfirmedNames,
    boolean roleClaimsUnconfirmed) {
  static final String USER_PREFIX = "user/";
  static final String TOKEN_PREFIX = "token/";
  static final String ROLE_POLICY_PREFIX = "role-policy/";
  static final String DELETED_PREFIX = "deleted-user/";
  static final String UNCONFIRMED_PREFIX = "unconfirmed-user/";
  static final String UNCONFIRMED_ROLE_CLAIMS_KEY = "unconfirmed-role-claims";

  public static Accounts decode(Map<String, byte[]> entries) {
    return new Accounts(
        decodeEntries(entries, USER_PREFIX, User.class),
        decodeEntries(entries, TOKEN_PREFIX, StoredToken.class),
        decodeEntries(entries, ROLE_POLICY_PREFIX, RolePolicy.class),
        listNames(entries, DELETED_PREFIX),
        listNames(entries, UNCONFIRMED_PREFIX),
        entries.containsKey(UNCONFIRMED_ROLE_CLAIMS_KEY));
  }

  /**
   * Returns a backup's entries in a form that grants no access, because the backup lacks all later
   * revocations, deletions and policies.
   */
  public static Map<String, byte[]> suspendAccess(Map<String, byte[]> entries) {
    Map<String, byte[]> suspended = new HashMap<>(entries);
    suspended.keySet().removeIf(key -> key.startsWith(TOKEN_PREFIX));
    for (String name : listNames(entries, USER_PREFIX)) {
      suspended.put(UNCONFIRMED_PREFIX + name, new byte[0]);
    }
    suspended.put(UNCONFIRMED_ROLE_CLAIMS_KEY, new byte[0]);
    return suspended;
  }

  private static Set<String> listNames(Map<String, byte[]> entries, String prefix) {
    return entries.keySet().stream()
        .filter(key -> key.startsWith(prefix))
        .map(key -> key.substring(prefix.length()))
        .collect(Collectors.toSet());
  }

  private static <T> Map<String, T> decodeEntries(
      Map<String, byte[]> entries, String prefix, Class<T> type) {
    Map<String, T> values = new HashMap<>();
    for (Map.Entry<String, byte[]> entry : entries.entrySet()) {
      if (entry.getKey().startsWith(prefix)) {
        try {
          values.put(
              entry.getKey().substring(prefix.length()),
              Json.MAPPER.readValue(entry.getValue(), type));
        } catch (IOException e) {
          throw new UncheckedIOException("cannot decode the entry " + entry.getKey(), e);
        }
      }
    }
    return values;
  }

  @Nullable User findConfirmedUser(String name) {
    return unconfirmedNames.contains(name) ? null : usersByName.get(name);
  }

  /** Returns whether a JWT for this name may take its role from the provider. */
  boolean acceptsRoleClaim(String name) {
    return !roleClaimsUnconfirmed && !usersByName.containsKey(name) && !deletedNames.contains(name);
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
