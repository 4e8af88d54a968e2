package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.cli.Main;
import io.docfed.rpc.CertificateAuthority;
import io.docfed.systemtests.fixture.Commands;
import io.docfed.systemtests.fixture.CustomsConfig;
import io.docfed.systemtests.fixture.ProcessCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;

/** {@code docfed verify} on real processes. */
class VerifyCommandTest {
  @Test
  void trustsThePrivateAuthorityOnBothProtocols() throws Exception {
    try (ProcessCluster cluster = new ProcessCluster(new CustomsConfig(2).toTree())) {
      cluster.runUp().requireSuccess();
      cluster.runCommand("cluster", "down").requireSuccess();
      Path directory = cluster.getDataDirectory();
      configureTls(directory);
      cluster.runUp().requireSuccess();

      List<String> arguments =
          List.of(
              "verify",
              "--url=https://127.0.0.1:" + cluster.getFirstPort(),
              "--jdbc-url=jdbc:postgresql://127.0.0.1:" + (cluster.getFirstPort() + 20) + "/docfed",
              "--ca-file=" + directory.resolve("authority.pem"),
              "--token-file=" + directory.resolve("admin.token"),
              "--history=" + cluster.resolvePath("history.jsonl.gz"),
              "--ports=2",
              "--rate=100",
              "--duration=5");
      Commands.runCommand(
              new ProcessBuilder(Commands.createJavaCommand(List.of(), Main.class, arguments)))
          .requireSuccess();
      assertThat(Files.readAllLines(directory.resolve("nodes/mediator-1/data/audit/audit.jsonl")))
          .anyMatch(line -> line.contains("\"protocol\":\"postgresql\",\"operation\":\"query\""));
    }
  }

  private static void configureTls(Path directory) throws Exception {
    CertificateAuthority authority = new CertificateAuthority();
    var host = authority.issueCertificate(List.of("127.0.0.1"));
    Files.writeString(directory.resolve("authority.pem"), authority.getCertificate());
    Files.writeString(directory.resolve("host.pem"), host.certificate());
    Files.writeString(directory.resolve("host.key"), host.privateKey());
    Files.writeString(
        directory.resolve("cluster.yaml"),
        "tls: {authority: authority.pem, certificate: host.pem, private_key: host.key}\n",
        StandardOpenOption.APPEND);
  }
}
