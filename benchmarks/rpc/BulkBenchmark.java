import io.docfed.model.Deadline;
import io.docfed.rpc.*;
import java.util.*;
import java.util.concurrent.atomic.LongAdder;

/**
 * Usage: server|client HOST PORT [STREAM_COUNT [LANE]]. The client reads incompressible bulk streams for 8 s,
 * and times 20 KB calls beside them. bulk-link.sh runs both ends over a shaped link.
 */
final class BulkBenchmark {
  private static final int CALL = 1;
  private static final int STREAM = 2;

  static void main(String[] arguments) throws Exception {
    var node = new Topology.Node("server", Topology.Role.MEDIATOR, null, 0, arguments[1], Integer.parseInt(arguments[2]));
    Transport transport = new Transport(Credentials.ofSecret("the-secret-of-this-benchmark"), 2);
    byte[] item = new byte[256 << 10];
    new Random(1).nextBytes(item);
    if (arguments[0].equals("server")) {
      transport.listen(node, new Routes()
          .addInline(CALL, call -> call.respond(Arrays.copyOf(item, 20_000)))
          .addStream(STREAM, call -> { while (true) { call.sendItem(item); } }));
      Thread.currentThread().join();
    }
    Peer peer = transport.connect(node);
    TrafficClass trafficClass = arguments.length > 4 ? TrafficClass.valueOf(arguments[4]) : TrafficClass.BULK;
    LongAdder bulkBytes = new LongAdder();
    for (int i = 0; i < Integer.parseInt(arguments[3]); i++) {
      Thread.startVirtualThread(() -> {
        try (ResponseStream stream = peer.openStream(trafficClass, STREAM, new byte[0], Deadline.createUnlimited())) {
          while (true) { bulkBytes.add(stream.readItem().length); }
        } catch (InterruptedException e) {
          throw new IllegalStateException(e);
        }
      });
    }
    measureCalls(peer, 3);
    bulkBytes.reset();
    double[] millis = measureCalls(peer, 8);
    System.out.printf("calls p50 %.1f, p99 %.1f ms; bulk %.0f MB/s%n", millis[millis.length / 2], millis[millis.length * 99 / 100], bulkBytes.sum() / 8e6);
  }

  private static double[] measureCalls(Peer peer, int seconds) throws InterruptedException {
    List<Long> nanos = new ArrayList<>();
    for (Deadline end = Deadline.afterMillis(seconds * 1000L); !end.isExpired(); Thread.sleep(2)) {
      long start = System.nanoTime();
      peer.call(TrafficClass.INTERACTIVE, CALL, new byte[0], Deadline.createUnlimited());
      nanos.add(System.nanoTime() - start);
    }
    return nanos.stream().mapToDouble(value -> value / 1e6).sorted().toArray();
  }
}
