package io.docfed.cli.placement;

import static java.util.Objects.requireNonNull;

import io.docfed.cli.cluster.DataDirectoryOption;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.node.AgentCalls;
import io.docfed.definition.placement.Host;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.rpc.CertificateAuthority;
import io.docfed.rpc.Peer;
import io.docfed.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code docfed cluster renew-certificates}. */
@Command(
    name = "renew-certificates",
    description = "Give every machine a new certificate. No node restarts.")
public final class RenewCertificatesCommand implements Callable<Integer> {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

  @Mixin private DataDirectoryOption dataDirectory = new DataDirectoryOption();

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    try (PlacementSession session = new PlacementSession(dataDirectory.getPath())) {
      CertificateAuthority authority = session.findAuthority();
      if (authority == null) {
        throw new CommandException("the cluster does not use TLS");
      }
      Path ownFile = requireNonNull(session.getConfig().tls()).certificate();
      String ownHost = Files.readString(session.getDirectory().getHostFile()).strip();
      DurableFiles.writeString(
          ownFile, authority.renewCertificate(ownHost, Files.readString(ownFile)));
      List<String> failures = new ArrayList<>();
      for (Host host : session.observe().placement().hosts()) {
        try {
          Peer agent = session.getAgent(host.name());
          Deadline deadline = Deadline.after(CALL_TIMEOUT);
          AgentCalls.installCertificate(
              agent,
              authority.renewCertificate(host.name(), AgentCalls.readCertificate(agent, deadline)),
              deadline);
          System.out.println(host.name() + " renewed");
        } catch (DocfedException e) {
          failures.add(host.name() + " (" + e.getMessage() + ")");
        }
      }
      if (!failures.isEmpty()) {
        throw new CommandException(
            "these machines keep their certificates; repeat the command: "
                + String.join(", ", failures));
      }
    }
    return 0;
  }
}
