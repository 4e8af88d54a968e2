package io.docfed.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.model.Deadline;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class MutualTlsTest {
  private static final String HOST = "127.0.0.1";
  private static final byte[] MESSAGE = new byte[300_000];

  @TempDir Path directory;
  private final CertificateAuthority authority = new CertificateAuthority();
  private final AtomicInteger handledCount = new AtomicInteger();

  MutualTlsTest() throws Exception {}

  private Credentials createCredentials(CertificateAuthority issuer, String host) throws Exception {
    return createCredentials(issuer, host, Files.createTempDirectory(directory, "host"));
  }

  private Credentials createCredentials(
      CertificateAuthority issuer, String host, Path hostDirectory) throws Exception {
    CertificateAuthority.HostCertificate issued = issuer.issueCertificate(List.of(host));
    return Credentials.ofSecret(TransportTest.SECRET)
        .withTls(
            Files.writeString(hostDirectory.resolve("authority.pem"), authority.getCertificate()),
            Files.writeString(hostDirectory.resolve("host.pem"), issued.certificate()),
            Files.writeString(hostDirectory.resolve("host.key"), issued.privateKey()));
  }

  private byte[] call(Credentials client, Credentials server) throws IOException {
    Topology.Node node = TransportTest.createNode("server");
    try (Transport serverTransport = new Transport(server, 1);
        Transport clientTransport = new Transport(client, 1)) {
      Routes.Handler echo =
          call -> {
            handledCount.incrementAndGet();
            call.respond(call.getPayload());
          };
      serverTransport.listen(node, new Routes().addInline(1, echo));
      return clientTransport
          .connect(node)
          .call(TrafficClass.INTERACTIVE, 1, MESSAGE, Deadline.createUnlimited());
    }
  }

  private void assertRefused(Credentials client, Credentials server) {
    assertThatThrownBy(() -> call(client, server)).isInstanceOf(PeerUnavailableException.class);
    assertThat(handledCount).hasValue(0);
  }

  @Test
  void nodesWithCertificatesOfOneAuthorityConnect() throws Exception {
    assertThat(
            call(
                createCredentials(authority, "client.example"), createCredentials(authority, HOST)))
        .isEqualTo(MESSAGE);
  }

  @Test
  void refusesSecretWithoutCertificate() throws Exception {
    Credentials trusted = createCredentials(authority, HOST);
    Credentials foreign = createCredentials(new CertificateAuthority(), HOST);
    assertRefused(Credentials.ofSecret(TransportTest.SECRET), trusted);
    assertRefused(foreign, trusted);
    assertRefused(trusted, foreign);
  }

  @Test
  void serverCertificateMustNameItsHost() throws Exception {
    assertRefused(
        createCredentials(authority, HOST), createCredentials(authority, "other.example"));
  }

  @Test
  void unreadableCertificateIsNamed() throws Exception {
    Path file = Files.writeString(directory.resolve("empty.pem"), "");
    assertThatThrownBy(() -> Credentials.ofSecret(TransportTest.SECRET).withTls(file, file, file))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("empty.pem");
  }

  @Test
  void renewedCertificateIsUsedWithoutNewCredentials() throws Exception {
    Credentials client = createCredentials(authority, HOST);
    Credentials server = createCredentials(authority, "other.example", directory);
    assertRefused(client, server);

    CertificateAuthority loaded =
        new CertificateAuthority(
            new CertificateAuthority().getCertificate() + authority.getCertificate(),
            authority.getPrivateKey());
    Path file = directory.resolve("host.pem");
    Files.writeString(file, loaded.renewCertificate(HOST, Files.readString(file)));
    Thread.sleep(ReloadingTlsContext.CHECK_INTERVAL);
    assertThat(call(client, server)).isEqualTo(MESSAGE);

    Files.writeString(file, "damaged");
    Thread.sleep(ReloadingTlsContext.CHECK_INTERVAL);
    assertThat(call(client, server)).isEqualTo(MESSAGE);
  }

  @Test
  void renewalMustKeepTheKeyAndHaveATrustedIssuer() throws Exception {
    String present = authority.issueCertificate(List.of(HOST)).certificate();
    String trusted = authority.getCertificate();
    CertificateAuthority.checkRenewal(present, authority.renewCertificate(HOST, present), trusted);

    assertThatThrownBy(
            () ->
                CertificateAuthority.checkRenewal(
                    present, authority.issueCertificate(List.of(HOST)).certificate(), trusted))
        .hasMessageContaining("another key");
    assertThatThrownBy(
            () ->
                CertificateAuthority.checkRenewal(
                    present, new CertificateAuthority().renewCertificate(HOST, present), trusted))
        .isInstanceOf(GeneralSecurityException.class);
  }
}
