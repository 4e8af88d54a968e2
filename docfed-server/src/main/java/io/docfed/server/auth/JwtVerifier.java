package io.docfed.server.auth;

import com.google.common.collect.Sets;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import io.docfed.mediator.access.Role;
import java.net.MalformedURLException;
import java.text.ParseException;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks the signature, issuer, audience and validity period of a provider's JWTs. Thread-safe. */
public final class JwtVerifier {
  private static final Logger LOG = LoggerFactory.getLogger(JwtVerifier.class);

  /** For connecting and for each read. A distant provider exceeds the library's 500 ms. */
  private static final int KEY_TIMEOUT_MILLIS = 5000;

  private static final int MAX_KEY_SET_BYTES = 1 << 20;

  /** The claims of a verified JWT. Its {@code roles} are in descending order. */
  record Identity(String user, List<Role> roles, long expiresAtMillis) {}

  private final OidcSettings settings;
  private final DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();

  public JwtVerifier(OidcSettings settings) throws MalformedURLException {
    this.settings = settings;
    processor.setJWSTypeVerifier(
        new DefaultJOSEObjectTypeVerifier<>(
            JOSEObjectType.JWT, new JOSEObjectType("at+jwt"), null));
    Set<JWSAlgorithm> algorithms = Sets.union(JWSAlgorithm.Family.RSA, JWSAlgorithm.Family.EC);
    processor.setJWSKeySelector(
        new JWSVerificationKeySelector<>(
            algorithms,
            JWKSourceBuilder.create(
                    settings.jwksUrl().toURL(),
                    new DefaultResourceRetriever(
                        KEY_TIMEOUT_MILLIS, KEY_TIMEOUT_MILLIS, MAX_KEY_SET_BYTES))
                .retrying(true)
                .build()));
    processor.setJWTClaimsSetVerifier(
        new DefaultJWTClaimsVerifier<>(
            settings.audience(),
            new JWTClaimsSet.Builder().issuer(settings.issuer()).build(),
            new HashSet<>(List.of("exp", settings.userClaim()))));
  }

  /** Returns whether a JWT can grant a role without a stored user. */
  boolean hasRoleClaim() {
    return settings.roleClaim() != null;
  }

  /** Returns null if the JWT is not valid. May block to fetch the provider's keys. */
  @Nullable Identity verify(String jwt) {
    try {
      JWTClaimsSet claims = processor.process(jwt, null);
      String user = claims.getStringClaim(settings.userClaim());
      return user == null || claims.getExpirationTime() == null
          ? null
          : new Identity(
              user, listRoles(claims), claims.getExpirationTime().toInstant().toEpochMilli());
    } catch (ParseException | BadJOSEException | RuntimeException e) {
      // The parser throws unchecked exceptions for some malformed JWTs, such as a null header.
      return null;
    } catch (JOSEException e) {
      LOG.warn("cannot verify a JWT with the keys at {}: {}", settings.jwksUrl(), e.toString());
      return null;
    }
  }

  private List<Role> listRoles(JWTClaimsSet claims) {
    Object claim = settings.roleClaim() == null ? null : claims.getClaim(settings.roleClaim());
    List<?> names = claim instanceof List<?> list ? list : Collections.singletonList(claim);
    return Arrays.stream(Role.values())
        .filter(role -> names.contains(role.getName()))
        .sorted(Comparator.reverseOrder())
        .toList();
  }
}
