import io.docfed.model.Deadline;
import io.docfed.rpc.*;
import io.docfed.source.client.ReplicaGroup;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;

/**
 * Usage: FIRST_PORT. Calls two replicas 300 times a second. 88% of the calls take 3 ms and the others
 * 80 ms, and once a second one replica, chosen round-robin, stalls for 150 ms. Prints the short calls' latency.
 */
final class HedgeBenchmark {
  private static final int WORK = 1;
  private static final int STALL = 2;

  static void main(String[] arguments) throws Exception {
    Credentials credentials = Credentials.ofSecret("the-secret-of-this-benchmark");
    Transport client = new Transport(credentials, 1);
    List<Peer> peers = new ArrayList<>();
    for (int i = 0; i < 2; i++) {
      var node = new Topology.Node("replica-" + i, Topology.Role.MEDIATOR, null, 0, "127.0.0.1", Integer.parseInt(arguments[0]) + i);
      new Transport(credentials, 1).listen(node, new Routes()
          .addBlocking(WORK, call -> { Thread.sleep(call.getPayload()[0]); return call.getPayload(); })
          .addInline(STALL, call -> { Thread.sleep(150); call.respond(call.getPayload()); }));
      peers.add(client.connect(node));
    }
    ReplicaGroup group = new ReplicaGroup(peers);
    Queue<Long> latencies = new ConcurrentLinkedQueue<>();
    Random random = new Random(1);
    for (int i = 0; i < 300 * 35; i++) {
      LockSupport.parkNanos(1_000_000_000 / 300);
      if (i % 300 == 0) {
        peers.get(i / 300 % 2).send(TrafficClass.INTERACTIVE, STALL, new byte[0], Deadline.createUnlimited(), ResponseListener.createCompleting(new CompletableFuture<>()));
      }
      byte millis = (byte) (random.nextInt(100) < 88 ? 3 : 80);
      boolean isMeasured = millis == 3 && i >= 300 * 15;
      long start = System.nanoTime();
      group.send(WORK, new byte[] {millis}, false, Deadline.createUnlimited(), 0)
          .thenRun(() -> { if (isMeasured) { latencies.add(System.nanoTime() - start); } });
    }
    double[] sorted = latencies.stream().mapToDouble(nanos -> nanos / 1e6).sorted().toArray();
    System.out.printf("p50 %.1f, p99 %.1f, p99.9 %.1f ms%n", sorted[sorted.length / 2], sorted[sorted.length * 99 / 100], sorted[sorted.length * 999 / 1000]);
  }
}
