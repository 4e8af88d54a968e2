package io.docfed.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.docfed.mediator.access.AccessPolicy;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.access.Role;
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

  /** Returns the user, or throws the refusal or the failure to read the accounts. May block. */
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
    Accounts accounts = directory.readLatest();
    principal = findPrincipal(accounts, hash);
    if (principal != null) {
      return principal;
    }
    JwtVerifier.Identity identity = findIdentity(hash);
    if (identity != null
        && !identity.roles().isEmpty()
        && accounts.acceptsRoleClaim(identity.user())) {
      String roleName = identity.roles().getFirst().getName();
      throw new DocfedException(
          ErrorCode.FORBIDDEN,
          "the JWT names no stored user, and its role %s has no policy; an administrator can set one with docfed role set %s"
              .formatted(roleName, roleName));
    }
    throw new DocfedException(
        ErrorCode.UNAUTHENTICATED, "the token is unknown, expired or revoked");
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
        && accounts.acceptsRoleClaim(principal.name())
        && principal.policy().equals(accounts.findRolePolicy(principal.role())));
  }

  private @Nullable Principal findPrincipal(Accounts accounts, String hash) {
    User owner = accounts.findOwner(hash, clock.millis());
    if (owner != null) {
      return owner.toPrincipal();
    }
    JwtVerifier.Identity identity = findIdentity(hash);
    if (identity == null) {
      return null;
    }
    // A stored user's role and policy take precedence over whatever the provider claims.
    User user = accounts.findConfirmedUser(identity.user());
    if (user != null) {
      return user.toPrincipal();
    }
    if (accounts.acceptsRoleClaim(identity.user())) {
      for (Role role : identity.roles()) {
        AccessPolicy policy = accounts.findRolePolicy(role);
        if (policy != null) {
          return new Principal(identity.user(), role, policy);
        }
      }
    }
    return null;
  }

  /** Returns the claims of a verified JWT, unless it has expired or names the built-in user. */
  private JwtVerifier.@Nullable Identity findIdentity(String hash) {
    JwtVerifier.Identity identity = identitiesByHash.getIfPresent(hash);
    return identity == null
            || identity.expiresAtMillis() <= clock.millis()
            || identity.user().equals(Principal.ADMINISTRATOR.name())
        ? null
        : identity;
  }
}
