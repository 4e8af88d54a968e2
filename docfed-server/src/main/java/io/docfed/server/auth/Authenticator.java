package io.docfed.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.docfed.mediator.access.AccessPolicy;
import io.docfed.mediator.access.Principal;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import java.security.MessageDigest;
import java.time.Clock;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Resolves a bearer token to its user. Thread-safe. */
public final class Authenticator {
  private static final int MAX_CACHED_JWTS = 50_000;

  private final byte[] administratorTokenHash;
  private final AccountDirectory directory;
  private final @Nullable JwtVerifier jwtVerifier;
  private final Clock clock;
  private final Cache<String, JwtVerifier.Identity> identitiesByHash =
      Caffeine.newBuilder()
          .maximumSize(MAX_CACHED_JWTS)
          .expireAfterWrite(Duration.ofMinutes(5))
          .build();

  public Authenticator(
      String administratorTokenHash,
      AccountDirectory directory,
      @Nullable JwtVerifier jwtVerifier,
      Clock clock) {
    this.administratorTokenHash = administratorTokenHash.getBytes(UTF_8);
    this.directory = directory;
    this.jwtVerifier = jwtVerifier;
    this.clock = clock;
  }

  /** Returns the user without blocking, or null if only {@link #authenticate} can decide. */
  public @Nullable Principal findCached(String token) {
    String hash = Tokens.hashToken(token);
    if (MessageDigest.isEqual(hash.getBytes(UTF_8), administratorTokenHash)) {
      return Principal.ADMINISTRATOR;
    }
    Accounts accounts = directory.findRecent();
    return accounts == null ? null : findPrincipal(accounts, hash);
  }

  /** Returns the user, or throws UNAUTHENTICATED or the failure to read the accounts. May block. */
  public Principal authenticate(String token) {
    Principal principal = findCached(token);
    if (principal != null) {
      return principal;
    }
    String hash = Tokens.hashToken(token);
    if (jwtVerifier != null && token.contains(".") && identitiesByHash.getIfPresent(hash) == null) {
      JwtVerifier.Identity identity = jwtVerifier.verify(token);
      if (identity != null) {
        identitiesByHash.put(hash, identity);
      }
    }
    principal = findPrincipal(directory.readLatest(), hash);
    if (principal == null) {
      throw new DocfedException(
          ErrorCode.UNAUTHENTICATED, "the token is unknown, expired or revoked");
    }
    return principal;
  }

  /**
   * Returns whether a change of the accounts has taken from the token the principal that it had.
   * Expiry does not count, so that a long answer can outlast a short-lived JWT. May block, or throw
   * the failure to read the accounts.
   */
  public boolean isRevoked(String token, Principal principal) {
    if (principal.equals(Principal.ADMINISTRATOR)) {
      return false;
    }
    Accounts accounts =
        Objects.requireNonNullElseGet(directory.findRecent(), directory::readLatest);
    boolean isJwt = jwtVerifier != null && token.contains(".");
    User user =
        isJwt
            ? accounts.findConfirmedUser(principal.name())
            : accounts.findOwner(Tokens.hashToken(token), Long.MIN_VALUE);
    if (user != null) {
      return !user.toPrincipal().equals(principal);
    }
    return !(jwtVerifier != null
        && isJwt
        && jwtVerifier.hasRoleClaim()
        && accounts.acceptsRoleClaim(principal.name()));
  }

  private @Nullable Principal findPrincipal(Accounts accounts, String hash) {
    User owner = accounts.findOwner(hash, clock.millis());
    if (owner != null) {
      return owner.toPrincipal();
    }
    JwtVerifier.Identity identity = identitiesByHash.getIfPresent(hash);
    if (identity == null
        || identity.expiresAtMillis() <= clock.millis()
        || identity.user().equals(Principal.ADMINISTRATOR.name())) {
      return null;
    }
    // A stored user's role and policy take precedence over whatever the provider claims.
    User user = accounts.findConfirmedUser(identity.user());
    if (user != null) {
      return user.toPrincipal();
    }
    return identity.role() == null || !accounts.acceptsRoleClaim(identity.user())
        ? null
        : new Principal(identity.user(), identity.role(), AccessPolicy.UNRESTRICTED);
  }
}
