package io.docfed.server.auth;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.mediator.access.Principal;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.server.json.Json;
import java.time.Clock;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.regex.Pattern;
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
  private static final Pattern USER_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.@|+-]{0,127}");
  private static final Logger LOG = LoggerFactory.getLogger(AccountDirectory.class);

  private record Copy(Accounts accounts, Map<String, byte[]> entries, long readStartNanos) {}

  /** A new token. {@code secret} cannot be recovered later. */
  public record IssuedToken(String secret, StoredToken stored) {}

  private final AccountStore store;
  private final Clock clock;
  private final LongSupplier nanoClock;
  private final AtomicBoolean refreshing = new AtomicBoolean();
  private volatile @Nullable Copy copy;
  private @Nullable DocfedException lastFailure;
  private long lastFailureNanos;

  public AccountDirectory(AccountStore store, Clock clock, LongSupplier nanoClock) {
    this.store = store;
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
              : Accounts.decode(entries);
      copy = new Copy(accounts, entries, startNanos);
      return accounts;
    }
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

  /** Creates a user, or replaces the role and policy of one, whose tokens stay valid. */
  public User putUser(Principal principal) {
    String name = principal.name();
    if (!USER_NAME.matcher(name).matches() || name.equals(Principal.ADMINISTRATOR.name())) {
      throw new DocfedException(
          ErrorCode.INVALID_REQUEST,
          "a user name has 1 to 128 letters, digits or _.@|+- and is not \"admin\", which is built in");
    }
    User existing = readLatest().usersByName().get(name);
    User user =
        new User(
            name,
            existing == null ? UUID.randomUUID().toString() : existing.incarnation(),
            principal.role(),
            principal.policy().rowFilter(),
            principal.policy().hiddenFields());
    store.put(Accounts.USER_PREFIX + name, Json.encode(user));
    readLatest();
    return user;
  }

  /** Deletes a user and all of the user's tokens. No JWT's role claim applies to the name again. */
  public void deleteUser(String name) {
    getUser(name);
    // The tombstone is first, so that no intermediate state accepts the role claim.
    store.put(Accounts.DELETED_PREFIX + name, new byte[0]);
    store.put(Accounts.USER_PREFIX + name, null);
    store.put(Accounts.UNCONFIRMED_PREFIX + name, null);
    deleteTokens(token -> token.user().equals(name));
  }

  /** Ends {@link Accounts#suspendAccess} for the named users, and optionally for role claims. */
  public void confirmAccess(List<String> userNames, boolean roleClaims) {
    userNames.forEach(this::getUser);
    userNames.forEach(name -> store.put(Accounts.UNCONFIRMED_PREFIX + name, null));
    if (roleClaims) {
      store.put(Accounts.UNCONFIRMED_ROLE_CLAIMS_KEY, null);
    }
    readLatest();
  }

  public IssuedToken issueToken(String userName, Duration lifetime) {
    User user = getUser(userName);
    if (readLatest().unconfirmedNames().contains(userName)) {
      throw new DocfedException(
          ErrorCode.INVALID_REQUEST,
          "the user %s was restored from a backup; check the role and policy, then run docfed user confirm"
              .formatted(userName));
    }
    String secret = Tokens.generateToken();
    long nowMillis = clock.millis();
    StoredToken token =
        new StoredToken(
            Tokens.hashToken(secret),
            userName,
            user.incarnation(),
            nowMillis,
            nowMillis + lifetime.toMillis());
    store.put(Accounts.TOKEN_PREFIX + token.hash(), Json.encode(token));
    deleteTokens(other -> other.user().equals(userName) && other.expiresAtMillis() < nowMillis);
    return new IssuedToken(secret, token);
  }

  public void revokeToken(String tokenId) {
    if (deleteTokens(token -> token.id().equals(tokenId)) == 0) {
      throw new DocfedException(ErrorCode.NOT_FOUND, "no token has the id " + tokenId);
    }
  }

  @CanIgnoreReturnValue
  private int deleteTokens(Predicate<StoredToken> selector) {
    List<StoredToken> selected =
        readLatest().tokensByHash().values().stream().filter(selector).toList();
    if (!selected.isEmpty()) {
      selected.forEach(token -> store.put(Accounts.TOKEN_PREFIX + token.hash(), null));
      readLatest();
    }
    return selected.size();
  }

  @CanIgnoreReturnValue
  private User getUser(String name) {
    User user = readLatest().usersByName().get(name);
    if (user == null) {
      throw new DocfedException(ErrorCode.NOT_FOUND, "no user is named " + name);
    }
    return user;
  }
}
