package io.docfed.mediator.amendment;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.mediator.access.Principal;
import io.docfed.model.DocfedException;
import io.docfed.model.id.DocumentId;
import io.docfed.rpc.Credentials;
import io.docfed.rpc.Peer;
import io.docfed.rpc.Routes;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ForwarderTest {
  @Test
  void resendRunsLocallyAfterTheOwnerReachedNoSource() throws IOException {
    Topology.Node node;
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      node =
          new Topology.Node(
              "owner", Topology.Role.MEDIATOR, null, 0, "127.0.0.1", socket.getLocalPort());
    }
    AmendmentOutcome refusal =
        new AmendmentOutcome.Aborted(
            DocfedException.createSourceUnreachable(List.of("north"), "cut off"));
    try (Transport transport = new Transport(Credentials.ofSecret("the-secret-of-this-test"), 1)) {
      var _ =
          transport.listen(
              node,
              new Routes().addBlocking(Forwarder.METHOD, _ -> Forwarder.encodeOutcome(refusal)));
      Peer owner = transport.connect(node);
      Forwarder forwarder = new Forwarder("own", List.of(owner));
      List<DocumentId> ids = LongStream.range(0, 20).mapToObj(DocumentId::of).toList();
      ids.forEach(forwarder::recordConflict);
      assertThat(ids).anyMatch(id -> forwarder.findOwner(id) != null);

      assertThat(
              forwarder.forward(
                  owner, new Forwarder.ForwardedRequest(new byte[0], Principal.ADMINISTRATOR, 0)))
          .isInstanceOf(AmendmentOutcome.Aborted.class);
      assertThat(ids).allMatch(id -> forwarder.findOwner(id) == null);
    }
  }
}
