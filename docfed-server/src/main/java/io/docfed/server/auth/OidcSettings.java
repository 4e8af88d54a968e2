package io.docfed.server.auth;

import java.net.URI;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An OpenID Connect provider whose JWTs are accepted as tokens.
 *
 * @param jwksUrl where the provider publishes its keys
 * @param userClaim the claim that holds the user's name
 * @param roleClaim the claim that lists roles for people who are not stored users, or null to
 *     accept only stored users
 * @param console the client with which the web console gets a JWT, or null if users paste one
 */
public record OidcSettings(
    String issuer,
    String audience,
    URI jwksUrl,
    String userClaim,
    @Nullable String roleClaim,
    @Nullable ConsoleClient console) {
  private static final Set<String> LOOPBACK_HOSTS = Set.of("localhost", "127.0.0.1", "[::1]");

  /** A public client of the authorization code flow. It has no secret, so anyone may read it. */
  public record ConsoleClient(String clientId, URI authorizationUrl, URI tokenUrl, String scope) {}

  /**
   * Parses the URL of one of a provider's endpoints.
   *
   * @throws IllegalArgumentException unless it uses https, or http on the loopback address
   */
  public static URI parseUrl(String text) {
    URI url = URI.create(text);
    if (url.getHost() == null
        || !("https".equals(url.getScheme())
            || ("http".equals(url.getScheme()) && LOOPBACK_HOSTS.contains(url.getHost())))) {
      throw new IllegalArgumentException("an OIDC URL must use https and name a host: " + text);
    }
    return url;
  }
}
