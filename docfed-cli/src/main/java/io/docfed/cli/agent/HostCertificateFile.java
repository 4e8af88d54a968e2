package io.docfed.cli.agent;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.docfed.cli.node.AgentCalls;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.rpc.CertificateAuthority;
import io.docfed.rpc.Routes;
import io.docfed.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import org.jspecify.annotations.Nullable;

/** Lets the administrator renew this machine's certificate. Its key stays, and never leaves. */
record HostCertificateFile(ClusterConfig.TlsFiles files) {
  static void addRoutes(Routes routes, ClusterConfig.@Nullable TlsFiles files) {
    if (files != null) {
      routes
          .addBlocking(
              AgentCalls.READ_CERTIFICATE_METHOD, _ -> Files.readAllBytes(files.certificate()))
          .addBlocking(
              AgentCalls.INSTALL_CERTIFICATE_METHOD,
              call -> {
                new HostCertificateFile(files).install(new String(call.getPayload(), UTF_8));
                return new byte[0];
              });
    }
  }

  /** A certificate that the other machines refuse would cut this one off at its next connection. */
  private void install(String text) throws IOException {
    try {
      CertificateAuthority.checkRenewal(
          Files.readString(files.certificate()), text, Files.readString(files.authority()));
    } catch (GeneralSecurityException e) {
      throw new DocfedException(
          ErrorCode.INVALID_REQUEST, "the certificate is refused: " + e.getMessage());
    }
    DurableFiles.writeString(files.certificate(), text);
  }
}
