package io.docfed.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JwtVerifierTest {
  @ParameterizedTest
  @CsvSource({"800, 0", "0, 100000"})
  void readsASlowOrLargeKeySet(int delayMillis, int paddingLength)
      throws IOException, JOSEException {
    ECKey key = new ECKeyGenerator(Curve.P_256).generate();
    byte[] keySet = (new JWKSet(key) + " ".repeat(paddingLength)).getBytes(UTF_8);
    HttpServer provider =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    provider.createContext(
        "/keys",
        exchange -> {
          try (exchange) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(delayMillis));
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(keySet);
          }
        });
    provider.start();
    try {
      URI url = URI.create("http://127.0.0.1:" + provider.getAddress().getPort() + "/keys");
      SignedJWT jwt =
          new SignedJWT(
              new JWSHeader(JWSAlgorithm.ES256),
              new JWTClaimsSet.Builder()
                  .issuer("provider")
                  .audience("docfed")
                  .subject("eve")
                  .expirationTime(Date.from(Instant.now().plus(Duration.ofHours(1))))
                  .build());
      jwt.sign(new ECDSASigner(key));

      JwtVerifier verifier =
          new JwtVerifier(new OidcSettings("provider", "docfed", url, "sub", null, null));
      assertThat(verifier.verify(jwt.serialize()))
          .isNotNull()
          .extracting(JwtVerifier.Identity::user)
          .isEqualTo("eve");
    } finally {
      provider.stop(0);
    }
  }
}
