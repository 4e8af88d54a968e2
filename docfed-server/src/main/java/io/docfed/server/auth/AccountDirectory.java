package io.docfed.server.auth;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.mediator.access.AccessPolicy;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.access.Role;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.server.json.Json;
import java.time.Clock;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads and changes the users and tokens that all mediators share. Thread-safe.
 *
 * <p>Requests are authenticated against a local copy. Use refreshes the copy in the background, and
 * a copy older than {@link #MAX_AGE} is never used, which bounds the delay of a revocation.
 */
public final class AccountDirectory {
  public static final Duration MAX_AGE = Duration.ofSeconds(3);
  public static final Duration MAX_TOKEN_LIFETIME = Duration.ofDays(3650);

  private static final Duration REFRESH_AGE = Duration.ofSeconds(1);

  /** An identity provider chooses the subjects, and each needs a stored user to get a policy. */
  private static final Pattern USER_NAME = Pattern.compile("(?!\\p{Z})\\P{C}{1,255}(?<!\\p{Z})");

  private static final Logger LOG = LoggerFactory.getLogger(AccountDirectory.class);

  private record Copy(Accounts accounts, Map<String, byte[]> entries, long readStartNanos) {}

  private final AccountStore store;
  private final AccountWriter writer;
  private final Clock clock;
  private final LongSupplier nanoClock;
  private final AtomicBoolean refreshing = new AtomicBoolean();
  private volatile @Nullable Copy copy;
  private @Nullable DocfedException lastFailure;
  private long lastFailureNanos;

  public AccountDirectory(AccountStore store, Clock clock, LongSupplier nanoClock) {
    this.store = store;
    writer = new AccountWriter(store, this::decodeAccounts);
    this.clock = clock;
    this.nanoClock = nanoClock;
  }

  /** Returns the local copy without blocking, or null if it is too old. */
  @Nullable Accounts findRecent() {
    Copy current = copy;
    if (current == null) {
      return null;
    }
    long ageNanos = nanoClock.getAsLong() - current.readStartNanos();
    if (ageNanos > MAX_AGE.toNanos()) {
      return null;
    }
    if (ageNanos > REFRESH_AGE.toNanos() && refreshing.compareAndSet(false, true)) {
      Thread.startVirtualThread(this::refreshInBackground);
    }
    return current.accounts();
  }

  private void refreshInBackground() {
    try {
      readLatest();
    } catch (DocfedException e) {
      LOG.debug("cannot refresh the accounts", e);
    } finally {
      refreshing.set(false);
    }
  }

  /**
   * Returns the accounts as of this call or later. Concurrent callers share a read or a failure.
   */
  @CanIgnoreReturnValue
  public Accounts readLatest() {
    long callNanos = nanoClock.getAsLong();
    synchronized (this) {
      Copy current = copy;
      if (current != null && current.readStartNanos() - callNanos > 0) {
        return current.accounts();
      }
      if (lastFailure != null && lastFailureNanos - callNanos > 0) {
        throw lastFailure;
      }
      long startNanos = nanoClock.getAsLong();
      Map<String, byte[]> entries = readStore();
      Accounts accounts =
          current != null && haveEqualContent(current.entries(), entries)
              ? current.accounts()
              : decodeAccounts(entries);
      copy = new Copy(accounts, entries, startNanos);
      return accounts;
    }
  }

  private Accounts decodeAccounts(Map<String, byte[]> entries) {
    Copy current = copy;
    return current == null
        ? Accounts.decode(entries)
        : current.accounts().copyWithChanges(current.entries(), entries);
  }

  private Map<String, byte[]> readStore() {
    try {
      return store.readAll();
    } catch (DocfedException e) {
      lastFailure = e;
      lastFailureNanos = nanoClock.getAsLong();
      throw e;
    }
  }

  private static boolean haveEqualContent(Map<String, byte[]> left, Map<String, byte[]> right) {
    return left.size() == right.size()
        && left.entrySet().stream()
            .allMatch(entry -> Arrays.equals(entry.getValue(), right.get(entry.getKey())));
  }

  /**
   * Creates a user, or replaces the role and policy of one, whose tokens stay valid.
   *
   * @param policyEditor maps the stored policy, unrestricted for a new user, to the new one. It
   *     runs again after a concurrent change
   */
  @CanIgnoreReturnValue
  public User putUser(String name, Role role, UnaryOperator<AccessPolicy> policyEditor) {
    if (!USER_NAME.matcher(name).matches() || name.equals(Principal.ADMINISTRATOR.name())) {
      throw new DocfedException(
          ErrorCode.INVALID_REQUEST,
          "a user name has 1 to 255 printable characters, has no leading or trailing space, and is not \"admin\", which is built in");
    }
    return callTransaction(
        (accounts, changes) -> {
          User existing = accounts.usersByName().get(name);
          AccessPolicy policy =
              policyEditor.apply(
                  existing == null ? AccessPolicy.UNRESTRICTED : existing.toPrincipal().policy());
          String incarnation =
              existing == null ? UUID.randomUUID().toString() : existing.incarnation();
          User user =
              new User(
                  name,
                  incarnation,
                  role,
                  policy.rowFilter(),
                  policy.hiddenFields(),
                  policy.trustedRules());
          changes.put(Accounts.USER_PREFIX + name, Optional.of(Json.encode(user)));
          return user;
        });
  }

  /**
   * Deletes a user and all of the user's tokens. No JWT's role claim applies to the name again.
   * Access ends with the second write, which waits for no other change. Each earlier state is safe.
   */
  public void deleteUser(String name) {
    String incarnation = getUser(readLatest(), name).incarnation();
    store.put(Accounts.DELETED_PREFIX + name, new byte[0]);
    store.put(Accounts.USER_PREFIX + name, null);
    runTransaction(
        (accounts, changes) -> {
          changes.put(Accounts.UNCONFIRMED_PREFIX + name, Optional.empty());
          changes.putAll(
              listTokenRemovals(accounts, token -> token.incarnation().equals(incarnation)));
        });
  }

  /** Accepts JWTs that claim the role. For policyEditor, see {@link #putUser}. */
  @CanIgnoreReturnValue
  public AccessPolicy putRolePolicy(Role role, UnaryOperator<AccessPolicy> policyEditor) {
    return callTransaction(
        (accounts, changes) -> {
          AccessPolicy policy =
              policyEditor.apply(
                  Objects.requireNonNullElse(
                      accounts.findRolePolicy(role), AccessPolicy.UNRESTRICTED));
          RolePolicy stored =
              new RolePolicy(policy.rowFilter(), policy.hiddenFields(), policy.trustedRules());
          changes.put(
              Accounts.ROLE_POLICY_PREFIX + role.getName(), Optional.of(Json.encode(stored)));
          return policy;
        });
  }

  public void deleteRolePolicy(Role role) {
    runTransaction(
        (accounts, changes) -> {
          if (accounts.findRolePolicy(role) == null) {
            throw new DocfedException(
                ErrorCode.NOT_FOUND, "the role " + role.getName() + " has no policy");
          }
          changes.put(Accounts.ROLE_POLICY_PREFIX + role.getName(), Optional.empty());
        });
  }

  /** Ends {@link Accounts#suspendAccess} for the named users, and optionally for role claims. */
  public void confirmAccess(List<String> userNames, boolean roleClaims) {
    runTransaction(
        (accounts, changes) -> {
          for (String name : userNames) {
            getUser(accounts, name);
            changes.put(Accounts.UNCONFIRMED_PREFIX + name, Optional.empty());
          }
          if (roleClaims) {
            changes.put(Accounts.UNCONFIRMED_ROLE_CLAIMS_KEY, Optional.empty());
          }
        });
  }

  /**
   * Makes a secret from {@link Tokens#generateToken} valid, and removes the user's expired ones.
   */
  @CanIgnoreReturnValue
  public StoredToken addToken(String userName, String secret, Duration lifetime) {
    return callTransaction(
        (accounts, changes) -> {
          User user = getUser(accounts, userName);
          if (accounts.unconfirmedNames().contains(userName)) {
            throw new DocfedException(
                ErrorCode.INVALID_REQUEST,
                "the user %s was restored from a backup; check the role and policy, then run docfed user confirm"
                    .formatted(userName));
          }
          long nowMillis = clock.millis();
          StoredToken token =
              new StoredToken(
                  Tokens.hashToken(secret),
                  userName,
                  user.incarnation(),
                  nowMillis,
                  nowMillis + lifetime.toMillis());
          changes.put(Accounts.TOKEN_PREFIX + token.hash(), Optional.of(Json.encode(token)));
          changes.putAll(
              listTokenRemovals(
                  accounts,
                  other -> other.user().equals(userName) && other.expiresAtMillis() < nowMillis));
          return token;
        });
  }

  /** Waits for no other change. */
  public void revokeToken(String tokenId) {
    Set<String> keys =
        listTokenRemovals(readLatest(), token -> token.getId().equals(tokenId)).keySet();
    if (keys.isEmpty()) {
      throw new DocfedException(ErrorCode.NOT_FOUND, "no token has the id " + tokenId);
    }
    keys.forEach(key -> store.put(key, null));
    readLatest();
  }

  private void runTransaction(BiConsumer<Accounts, Map<String, Optional<byte[]>>> transaction) {
    callTransaction(
        (accounts, changes) -> {
          transaction.accept(accounts, changes);
          return changes;
        });
  }

  /** Returns once this mediator's copy has the changes. */
  @CanIgnoreReturnValue
  private <T> T callTransaction(AccountWriter.Transaction<T> transaction) {
    T result = writer.callTransaction(transaction);
    readLatest();
    return result;
  }

  private static Map<String, Optional<byte[]>> listTokenRemovals(
      Accounts accounts, Predicate<StoredToken> selector) {
    return accounts.tokensByHash().values().stream()
        .filter(selector)
        .collect(
            Collectors.toMap(token -> Accounts.TOKEN_PREFIX + token.hash(), _ -> Optional.empty()));
  }

  @CanIgnoreReturnValue
  private static User getUser(Accounts accounts, String name) {
    User user = accounts.usersByName().get(name);
    if (user == null) {
      throw new DocfedException(ErrorCode.NOT_FOUND, "no user is named " + name);
    }
    return user;
  }
}
