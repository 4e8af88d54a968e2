package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.cli.node.ClusterConfig;
import io.docfed.rpc.CertificateAuthority;
import io.docfed.rpc.Topology;
import io.docfed.systemtests.fixture.CustomsConfig;
import io.docfed.systemtests.fixture.ProcessCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The commands reach a mediator whose TLS settings differ from those of the nodes. */
class MediatorTlsTest {
  @ParameterizedTest
  @CsvSource({"true, http", "true, https", "false, https"})
  void commandsFollowTheMediatorSection(boolean usesNodeTls, String scheme) throws Exception {
    try (ProcessCluster cluster = new ProcessCluster(new CustomsConfig(1).toTree())) {
      cluster.runUp().requireSuccess();
      cluster.runCommand("cluster", "down").requireSuccess();
      Path file = cluster.getDataDirectory().resolve("cluster.yaml");
      writeCertificate(file.getParent(), "host");
      writeCertificate(file.getParent(), "public");
      Files.writeString(
          file,
          "tls: %s\nmediator: {warm_up_ms: 0, %s}\n"
              .formatted(
                  usesNodeTls
                      ? "{authority: host.ca, certificate: host.pem, private_key: host.key}"
                      : "false",
                  scheme.equals("https")
                      ? "tls: {certificate: public.pem, private_key: public.key}"
                      : "allow_plaintext: true"),
          StandardOpenOption.APPEND);
      ClusterConfig config = ClusterConfig.load(file);
      assertThat(config.getUrl(config.getNodes(Topology.Role.MEDIATOR).getFirst()))
          .hasScheme(scheme);

      cluster.runUp().requireSuccess();
      assertThat(cluster.runCommand("sql", "SELECT 41 + 1").standardOutput()).contains("42");
    }
  }

  private static void writeCertificate(Path directory, String name) throws Exception {
    CertificateAuthority authority = new CertificateAuthority();
    var issued = authority.issueCertificate(List.of("127.0.0.1"));
    Files.writeString(directory.resolve(name + ".ca"), authority.getCertificate());
    Files.writeString(directory.resolve(name + ".pem"), issued.certificate());
    Files.writeString(directory.resolve(name + ".key"), issued.privateKey());
  }
}
