import io.docfed.model.Deadline;
import io.docfed.rpc.*;
import io.docfed.source.client.ReplicaGroup;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Usage: FIRST_PORT REPLICA_COUNT loop|worker PERCENT_OF_FIRST PERCENT_OF_SECOND. Calls a shard 200 times a second.
 * A call takes 3 to 5 ms, and one in 20 takes 25 ms. Each replica is stalled for its percentage of the time, in
 * stalls of 20 ms on average: its event loop, or only its workers. Prints the short calls' latency, and the calls
 * that the replicas received for each one.
 */
final class WithheldCpuBenchmark {
  private static final int WORK = 1;
  private static final int STALL = 2;
  private static final double MEAN_STALL_NANOS = 20e6;
  private static final int RATE = 200;
  private static final int WARM_UP_SECONDS = 5;
  private static final int DURATION_SECONDS = 30;

  static void main(String[] arguments) throws Exception {
    Credentials credentials = Credentials.ofSecret("the-secret-of-this-benchmark");
    Transport client = new Transport(credentials, 1);
    Transport stallClient = new Transport(credentials, 1);
    List<Peer> peers = new ArrayList<>();
    AtomicLong receivedCount = new AtomicLong();
    for (int i = 0; i < Integer.parseInt(arguments[1]); i++) {
      var node = new Topology.Node("replica-" + i, Topology.Role.MEDIATOR, null, 0, "127.0.0.1", Integer.parseInt(arguments[0]) + i);
      AtomicLong stallEnd = new AtomicLong(System.nanoTime());
      new Transport(credentials, 1).listen(node, new Routes()
          .addBlocking(WORK, call -> {
            receivedCount.incrementAndGet();
            Thread.sleep(call.getPayload()[0]);
            parkUntil(stallEnd.get());
            return call.getPayload();
          })
          .addInline(STALL, call -> { parkUntil(stallEnd.get()); call.respond(call.getPayload()); }));
      peers.add(client.connect(node));
      Peer stalledLoop = arguments[2].equals("loop") ? stallClient.connect(node) : null;
      double share = Integer.parseInt(arguments[3 + i]) / 100.0;
      Random random = new Random(i);
      Thread.ofPlatform().daemon().start(() -> {
        while (share > 0) {
          parkUntil(System.nanoTime() + (long) (random.nextExponential() * MEAN_STALL_NANOS * (1 - share) / share));
          stallEnd.set(System.nanoTime() + (long) (random.nextExponential() * MEAN_STALL_NANOS));
          if (stalledLoop != null) {
            stalledLoop.send(TrafficClass.INTERACTIVE, STALL, new byte[0], Deadline.createUnlimited(), ResponseListener.createCompleting(new CompletableFuture<>()));
          }
          parkUntil(stallEnd.get());
        }
      });
    }
    ReplicaGroup group = new ReplicaGroup(peers);
    Queue<Long> latencies = new ConcurrentLinkedQueue<>();
    Random random = new Random(7);
    for (int i = 0; i < RATE * (WARM_UP_SECONDS + DURATION_SECONDS); i++) {
      parkUntil(System.nanoTime() + (long) (random.nextExponential() * 1e9 / RATE));
      if (i == RATE * WARM_UP_SECONDS) {
        receivedCount.set(0);
      }
      byte millis = (byte) (random.nextInt(20) == 0 ? 25 : 3 + random.nextInt(3));
      boolean isMeasured = millis < 25 && i >= RATE * WARM_UP_SECONDS;
      long start = System.nanoTime();
      group.send(WORK, new byte[] {millis}, false, Deadline.createUnlimited(), 0)
          .thenRun(() -> { if (isMeasured) { latencies.add(System.nanoTime() - start); } });
    }
    double[] sorted = latencies.stream().mapToDouble(nanos -> nanos / 1e6).sorted().toArray();
    System.out.printf("p50 %.1f, p90 %.1f, p99 %.1f, p99.8 %.1f ms; %.2f calls%n", sorted[sorted.length / 2], sorted[sorted.length * 9 / 10],
        sorted[sorted.length * 99 / 100], sorted[sorted.length * 998 / 1000], (double) receivedCount.get() / RATE / DURATION_SECONDS);
    System.exit(0);
  }

  private static void parkUntil(long endNanos) {
    while (endNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(endNanos - System.nanoTime());
    }
  }
}
