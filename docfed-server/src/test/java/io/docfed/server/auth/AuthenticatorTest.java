package io.docfed.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import io.docfed.mediator.access.AccessPolicy;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.access.Role;
import io.docfed.mediator.admission.AdmissionController;
import io.docfed.model.Deadline;
import io.docfed.model.config.ConfigNode;
import io.docfed.server.ServerOptions;
import io.docfed.server.request.ActiveRequest;
import io.docfed.server.request.Client;
import io.docfed.server.request.Operation;
import io.docfed.server.request.RequestTracker;
import io.docfed.server.request.RevocationMonitor;
import io.docfed.server.request.ServerMetrics;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AuthenticatorTest {
  private static final String ISSUER = "https://issuer.invalid";
  private static final Principal ALICE =
      new Principal("alice", Role.ANALYST, new AccessPolicy("region = 'N'", Set.of("total")));

  private final InMemoryAccountStore store = new InMemoryAccountStore();
  private final Map<String, byte[]> entries = store.entries;
  private final AtomicLong skewNanos = new AtomicLong();
  private final AccountDirectory directory = createDirectory();
  private ECKey key;
  private HttpServer provider;

  private AccountDirectory createDirectory() {
    return new AccountDirectory(
        store, Clock.systemUTC(), () -> System.nanoTime() + skewNanos.get());
  }

  private void putUser(Principal user) {
    directory.putUser(user.name(), user.role(), _ -> user.policy());
  }

  private String issueToken(String userName) {
    String secret = Tokens.generateToken();
    directory.addToken(userName, secret, Duration.ofHours(1));
    return secret;
  }

  @BeforeEach
  void startProvider() throws IOException, JOSEException {
    key = new ECKeyGenerator(Curve.P_256).generate();
    provider = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    provider.createContext(
        "/keys",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(new JWKSet(key).toString().getBytes(UTF_8));
          }
        });
    provider.start();
  }

  @AfterEach
  void stopProvider() {
    provider.stop(0);
  }

  /** Returns the authenticator of another mediator, whose clock is ahead by the offset. */
  private Authenticator createAuthenticator(Duration offset) throws IOException {
    URI keys = URI.create("http://127.0.0.1:" + provider.getAddress().getPort() + "/keys");
    JwtVerifier verifier =
        new JwtVerifier(new OidcSettings(ISSUER, "docfed", keys, "sub", "roles", null));
    return new Authenticator(
        Tokens.hashToken("root"),
        createDirectory(),
        verifier,
        Clock.offset(Clock.systemUTC(), offset));
  }

  private static JWTClaimsSet.Builder createClaims(String user) {
    return new JWTClaimsSet.Builder()
        .issuer(ISSUER)
        .audience("docfed")
        .subject(user)
        .claim("roles", List.of("staff", "officer"))
        .expirationTime(Date.from(Instant.now().plus(Duration.ofHours(1))));
  }

  private static String sign(JWTClaimsSet.Builder claims, ECKey signingKey) throws JOSEException {
    SignedJWT jwt = new SignedJWT(new JWSHeader(JWSAlgorithm.ES256), claims.build());
    jwt.sign(new ECDSASigner(signingKey));
    return jwt.serialize();
  }

  private static void assertRefused(Authenticator authenticator, String token) {
    assertThatThrownBy(() -> authenticator.authenticate(token))
        .hasMessageContaining("unknown, expired or revoked");
  }

  @Test
  void appliesAStoredPolicyToAnyPrintableSubject() throws IOException, JOSEException {
    for (String subject :
        List.of(
            "o'neil@x.org",
            "_9xQ=",
            "f:1b:eve",
            "https://x.org/u#1",
            "José Núñez",
            "x".repeat(255))) {
      Principal user = new Principal(subject, ALICE.role(), ALICE.policy());
      putUser(user);
      assertThat(createAuthenticator(Duration.ZERO).authenticate(sign(createClaims(subject), key)))
          .isEqualTo(user);
    }
  }

  @Test
  void refusesAUserNameWithControlCharactersOrPadding() {
    for (String name :
        List.of("", " eve", "eve ", "eve\r", "e\nve", "\uFEFFeve", "x".repeat(256))) {
      assertThatThrownBy(() -> putUser(new Principal(name, ALICE.role(), ALICE.policy())))
          .hasMessageContaining("a user name has");
    }
  }

  @Test
  void aTokenIsStoredHashedAndExpires() throws IOException {
    putUser(ALICE);
    String token = issueToken("alice");
    assertThat(createAuthenticator(Duration.ZERO).authenticate(token)).isEqualTo(ALICE);
    assertRefused(createAuthenticator(Duration.ofHours(2)), token);
    entries.forEach(
        (name, value) -> assertThat(name + new String(value, UTF_8)).doesNotContain(token));
  }

  @Test
  void aTokenDoesNotPassToALaterUserOfTheSameName() throws IOException {
    putUser(ALICE);
    String token = issueToken("alice");
    Map<String, byte[]> before = Map.copyOf(entries);
    directory.deleteUser("alice");
    assertThat(entries).containsOnlyKeys("deleted-user/alice");
    putUser(ALICE);
    before.forEach(entries::putIfAbsent);
    assertRefused(createAuthenticator(Duration.ZERO), token);
  }

  @Test
  void mediatorPartitionedFromTheStoreExpiresItsCachedAccounts() throws IOException {
    putUser(ALICE);
    String token = issueToken("alice");
    Authenticator authenticator = createAuthenticator(Duration.ZERO);
    assertThat(authenticator.authenticate(token)).isEqualTo(ALICE);
    store.isDown = true;
    skewNanos.set(AccountDirectory.MAX_AGE.toNanos());
    assertThatThrownBy(() -> authenticator.authenticate(token)).hasMessage("no quorum");
    assertThat(authenticator.authenticate("root")).isEqualTo(Principal.ADMINISTRATOR);
  }

  @Test
  void aJwtGetsTheStoredUsersPolicyOrElseThatOfItsRole() throws IOException, JOSEException {
    putUser(ALICE);
    Authenticator authenticator = createAuthenticator(Duration.ZERO);
    String jwt = sign(createClaims("bob").claim("roles", List.of("analyst", "officer")), key);
    assertThat(authenticator.authenticate(sign(createClaims("alice"), key))).isEqualTo(ALICE);
    assertThatThrownBy(() -> authenticator.authenticate(jwt))
        .hasMessageContaining("its role officer has no policy");

    directory.putRolePolicy(Role.ANALYST, _ -> ALICE.policy());
    Principal analyst = authenticator.authenticate(jwt);
    assertThat(analyst).isEqualTo(new Principal("bob", Role.ANALYST, ALICE.policy()));
    assertThat(authenticator.isRevoked(jwt, analyst)).isFalse();

    directory.putRolePolicy(Role.OFFICER, stored -> stored);
    directory.deleteRolePolicy(Role.ANALYST);
    skewNanos.addAndGet(2 * AccountDirectory.MAX_AGE.toNanos());
    assertThat(authenticator.isRevoked(jwt, analyst)).isTrue();
    assertThat(authenticator.authenticate(jwt))
        .isEqualTo(new Principal("bob", Role.OFFICER, AccessPolicy.UNRESTRICTED));
  }

  @Test
  void readsAUserThatAnEarlierReleaseStored() {
    String entry =
        """
        {"name": "alice", "incarnation": "1", "role": "ANALYST", "row_filter": "region = 'N'",
         "hidden_fields": ["total"]}""";
    entries.put("user/alice", entry.getBytes(UTF_8));
    assertThat(directory.readLatest().usersByName().get("alice").toPrincipal()).isEqualTo(ALICE);
  }

  @Test
  void refusesOnlyGrowthBeyondTheSizeLimit() throws IOException {
    putUser(ALICE);
    String token = issueToken("alice");
    entries.put("other", new byte[32 << 20]);
    assertThatThrownBy(() -> issueToken("alice")).hasMessageContaining("the limit is 33554432");
    assertThat(directory.readLatest().tokensByHash()).hasSize(1);

    directory.deleteUser("alice");
    assertRefused(createAuthenticator(Duration.ZERO), token);
    entries.remove("other");
    putUser(ALICE);
  }

  @Test
  void readSendsNoOutputWhileTheAccountsAreTooOld() throws IOException {
    putUser(ALICE);
    RequestTracker tracker = createTracker();
    ActiveRequest request = tracker.begin(Operation.QUERY, ALICE, new Client("http", "local"));
    request.setToken(issueToken("alice"));
    request.start(Duration.ofHours(1).toMillis());
    try (var _ = new RevocationMonitor(tracker, createAuthenticator(Duration.ZERO))) {
      request.awaitAudit();
      store.isDown = true;
      skewNanos.addAndGet(2 * AccountDirectory.MAX_AGE.toNanos());
      assertThatThrownBy(request::awaitAudit).hasMessageContaining("no quorum");
    }
  }

  private static RequestTracker createTracker() {
    AdmissionController admission =
        new AdmissionController(
            ServerOptions.parse(ConfigNode.parse("test", "{}"), Path.of("")).limits());
    return new RequestTracker(
        admission, new ServerMetrics(admission, () -> 0), null, Duration.ofDays(1));
  }

  @Test
  void refusesAJwtWhoseHeaderIsNull() throws IOException {
    assertRefused(createAuthenticator(Duration.ZERO), "bnVsbA.e30.eA");
  }

  @Test
  void aDeletedUserDoesNotFallBackToTheClaimedRole() throws IOException, JOSEException {
    String jwt = sign(createClaims("alice"), key);
    directory.putRolePolicy(Role.OFFICER, stored -> stored);
    putUser(ALICE);
    directory.deleteUser("alice");
    Authenticator authenticator = createAuthenticator(Duration.ZERO);
    assertRefused(authenticator, jwt);
    assertThat(authenticator.isRevoked(jwt, ALICE)).isTrue();
    putUser(ALICE);
    assertThat(authenticator.authenticate(jwt)).isEqualTo(ALICE);
  }

  @Test
  void restoredAccountsGrantNothingUntilConfirmed() throws IOException, JOSEException {
    putUser(ALICE);
    String token = issueToken("alice");
    String storedUserJwt = sign(createClaims("alice"), key);
    String roleClaimJwt = sign(createClaims("bob"), key);
    directory.putRolePolicy(Role.OFFICER, stored -> stored);
    entries.put("other", new byte[0]);
    Map<String, byte[]> restored = Accounts.suspendAccess(entries);
    assertThat(restored).containsKey("other");
    entries.clear();
    entries.putAll(restored);

    Authenticator authenticator = createAuthenticator(Duration.ZERO);
    assertRefused(authenticator, storedUserJwt);
    assertRefused(authenticator, roleClaimJwt);
    assertThat(authenticator.authenticate("root")).isEqualTo(Principal.ADMINISTRATOR);

    directory.confirmAccess(List.of(), true);
    assertThat(authenticator.authenticate(roleClaimJwt).role()).isEqualTo(Role.OFFICER);
    assertRefused(authenticator, storedUserJwt);

    directory.confirmAccess(List.of("alice"), false);
    assertThat(authenticator.authenticate(storedUserJwt)).isEqualTo(ALICE);
    assertRefused(authenticator, token);
  }

  @Test
  void mediatorPartitionedFromTheStoreCancelsRunningReads() throws IOException {
    putUser(ALICE);
    RequestTracker tracker = createTracker();
    ActiveRequest request = tracker.begin(Operation.QUERY, ALICE, new Client("http", "local"));
    request.setToken(issueToken("alice"));
    Deadline deadline = request.start(Duration.ofHours(1).toMillis()).getDeadline();
    store.isDown = true;
    try (var _ = new RevocationMonitor(tracker, createAuthenticator(Duration.ZERO))) {
      await()
          .untilAsserted(() -> assertThatThrownBy(deadline::check).hasMessageContaining("cancel"));
    }
  }

  @Test
  void refusesInvalidJwts() throws IOException, JOSEException {
    directory.putRolePolicy(Role.OFFICER, stored -> stored);
    Authenticator authenticator = createAuthenticator(Duration.ZERO);
    assertRefused(
        authenticator, sign(createClaims("bob"), new ECKeyGenerator(Curve.P_256).generate()));
    assertRefused(authenticator, sign(createClaims("bob").issuer("https://other.invalid"), key));
    assertRefused(authenticator, sign(createClaims("bob").audience("other"), key));
    assertRefused(authenticator, sign(createClaims("bob").expirationTime(null), key));
    assertRefused(authenticator, sign(createClaims("bob").claim("roles", "staff"), key));
    assertRefused(authenticator, sign(createClaims("admin"), key));
    assertRefused(authenticator, new PlainJWT(createClaims("bob").build()).serialize());
    assertRefused(authenticator, "a.b.c");
    assertRefused(createAuthenticator(Duration.ofHours(2)), sign(createClaims("bob"), key));
  }
}
