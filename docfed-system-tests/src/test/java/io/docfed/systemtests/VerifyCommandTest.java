package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.cli.Main;
import io.docfed.rpc.CertificateAuthority;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.Commands;
import io.docfed.systemtests.fixture.CustomsConfig;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.ProcessCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

  @Test
  void reportsAnUnreachableSourceThatMayNotFail(@TempDir Path directory) throws Exception {
    try (LocalFederation federation =
        LocalFederation.start(new CustomsConfig(2).toTree(), List.of(), 1)) {
      ApiClient client = federation.getClient(0);
      List<String> arguments =
          List.of(
              "verify",
              "--url=" + client.address(),
              "--token-file=" + Files.writeString(directory.resolve("token"), client.token()),
              "--history=" + directory.resolve("history.jsonl.gz"),
              "--ports=2",
              "--duration=0",
              "--may-fail=lab,port-01");
      federation.stopSource("port-02");
      FutureTask<Commands.Result> verify =
          new FutureTask<>(
              () ->
                  Commands.runCommand(
                      new ProcessBuilder(
                          Commands.createJavaCommand(List.of(), Main.class, arguments))));
      Thread.startVirtualThread(verify);
      Path auditLog =
          federation.getClusterFile().path().resolveSibling("mediator-1/data/audit/audit.jsonl");
      // The first refusal may have come too late for the client.
      Polling.waitUntil(
          "two creates are refused",
          () ->
              Files.readAllLines(auditLog).stream()
                      .filter(line -> line.contains("SOURCE_UNREACHABLE"))
                      .count()
                  >= 2);
      federation.startStoppedSources();

      assertThat(verify.get().standardOutput()).contains("FALSE_OUTAGE", "unreachable [port-02]");
      assertThat(verify.get().exitCode()).isEqualTo(1);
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
