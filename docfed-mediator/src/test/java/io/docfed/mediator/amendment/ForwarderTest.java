package io.docfed.mediator.amendment;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.mediator.access.Principal;
import io.docfed.mediator.live.DocumentLookup;
import io.docfed.model.Deadline;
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
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ForwarderTest extends AmendmentFixture {
  @Test
  void resendRunsLocallyAfterTheOwnerReachedNoSource() throws IOException {
    Topology.Node node = createOwnerNode();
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
          .isNull();
      assertThat(ids).allMatch(id -> forwarder.findOwner(id) == null);
    }
  }

  @Test
  void amendmentCommitsAlthoughItsOwnerReachesNoSource() throws IOException {
    ReplayingSources cutOff = new ReplayingSources(log);
    federation.getSources().forEach(source -> cutOff.unreachable.add(source.name()));
    Routes routes = new Routes();
    new AmendmentCoordinator(
            federation,
            cutOff,
            cutOff,
            log,
            AmendmentCoordinator.Peers.NONE,
            (_, _) -> null,
            DocumentLookup.NONE)
        .addRoutes(routes, admission);
    commit(ORDER);
    Topology.Node node = createOwnerNode();
    try (Transport transport = new Transport(Credentials.ofSecret("the-secret-of-this-test"), 1)) {
      var _ = transport.listen(node, routes);
      // The names decide which mediator owns the document.
      for (String name : List.of("a", "b", "c", "d", "e", "f", "g", "h")) {
        AmendmentCoordinator receiver =
            createCoordinator(
                new AmendmentCoordinator.Peers(name, List.of(transport.connect(node))));
        stepListener =
            step -> {
              if (step == Step.PREPARED) {
                stepListener = _ -> {};
                commit("'set': {'note': 'conflict'}");
              }
            };
        for (String note : List.of(name + "-contended", name + "-forwarded")) {
          String body = createBody(note, "'set': {'note': '" + note + "'}");
          assertThat(send(receiver, body, Principal.ADMINISTRATOR))
              .isInstanceOf(AmendmentOutcome.Committed.class);
          assertThat(listRows("notes").getFirst()).contains(note);
        }
      }
    }
  }

  @Test
  void ownerReservesTheStoredItemsThatAForwardedAmendmentEdits() throws IOException {
    commit(ORDER);
    commit(
        "'insert': {'items': [%s]}"
            .formatted(joinKeys("{'number': %d, 'shipped': '2019-01-01'}", 12_000)));
    Routes routes = new Routes();
    coordinator.addRoutes(routes, admission);
    Topology.Node node = createOwnerNode();
    try (Transport transport = new Transport(Credentials.ofSecret("the-secret-of-this-test"), 1)) {
      var _ = transport.listen(node, routes);
      Peer owner = transport.connect(node);
      List<Long> reservedBytes = new CopyOnWriteArrayList<>();
      stepListener = _ -> reservedBytes.add(admission.getReservedBytes());

      assertThat(describeRefusal(forwardDelete(owner, 12_000)))
          .startsWith("LIMIT_EXCEEDED")
          .contains("memory limit");
      assertThat(forwardDelete(owner, 5000)).isInstanceOf(AmendmentOutcome.Committed.class);

      assertThat(reservedBytes).isNotEmpty().allMatch(byteCount -> byteCount > 0);
      assertThat(admission.getReservedBytes()).isZero();
    }
  }

  private AmendmentOutcome forwardDelete(Peer owner, int itemCount) throws IOException {
    String body =
        createBody(
            "delete-" + itemCount,
            "'delete': {'items': [%s]}".formatted(joinKeys("%d", itemCount)));
    return new Forwarder("own", List.of(owner))
        .forward(
            owner,
            new Forwarder.ForwardedRequest(
                toStream(body).readAllBytes(),
                Principal.ADMINISTRATOR,
                log.readHead(Deadline.createUnlimited()).epoch()));
  }

  private static String joinKeys(String format, int keyCount) {
    return LongStream.range(2, keyCount + 2)
        .mapToObj(format::formatted)
        .collect(Collectors.joining(","));
  }

  private static Topology.Node createOwnerNode() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return new Topology.Node(
          "owner", Topology.Role.MEDIATOR, null, 0, "127.0.0.1", socket.getLocalPort());
    }
  }
}
