import com.google.common.util.concurrent.Uninterruptibles;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.rpc.CertificateAuthority;
import io.docfed.rpc.Credentials;
import io.docfed.rpc.TrafficClass;
import io.docfed.rpc.Peer;
import io.docfed.rpc.ResponseListener;
import io.docfed.rpc.Routes;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * The CPU cost of a call at both ends, with 33 server processes and Poisson arrivals. A query is
 * three rounds of 2, 5 and 18 calls, each with a request of 100 bytes and a response of 1,000.
 *
 * <p>Arguments: an empty directory, the first port, the client's event loops, {@code plain} or
 * {@code tls}, and comma-separated query rates. Each rate runs unpaced and paced, three times.
 * The system properties {@code servers} and {@code responseBytes} override the defaults.
 */
public final class RpcBenchmark {
  private static final int SERVER_COUNT = Integer.getInteger("servers", 33);
  private static final int[] ROUND_SIZES = {2, 5, 18};
  private static final int RESPONSE_BYTES = Integer.getInteger("responseBytes", 1000);
  private static final int DURATION_SECONDS = 4;

  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    int firstPort = Integer.parseInt(arguments[1]);
    boolean isServer = arguments[2].equals("server");
    Credentials credentials = Credentials.ofSecret("benchmark-secret");
    if (arguments[3].equals("tls")) {
      credentials = addTls(credentials, directory, !isServer);
    }
    if (isServer) {
      byte[] response = new byte[RESPONSE_BYTES];
      Routes routes = new Routes().addInline(1, call -> call.respond(response));
      new Transport(credentials, 1).listen(createNode(firstPort), routes);
      System.out.println();
      System.in.transferTo(OutputStream.nullOutputStream());
      return;
    }
    Transport transport = new Transport(credentials, Integer.parseInt(arguments[2]));
    List<Process> servers = new ArrayList<>();
    List<Peer> unpaced = new ArrayList<>();
    List<Peer> paced = new ArrayList<>();
    for (int port = firstPort; port < firstPort + SERVER_COUNT; port++) {
      servers.add(startServer(directory, port, arguments[3]));
      unpaced.add(transport.connect(createNode(port)));
      paced.add(transport.connectPaced(createNode(port)));
    }
    for (Process server : servers) {
      server.getInputStream().read();
    }
    for (int i = 0; i < 4; i++) {
      measure("warm-up", i % 2 == 0 ? paced : unpaced, servers, 60 * SERVER_COUNT * (i + 1));
    }
    for (String rate : arguments[4].split(",")) {
      for (int i = 0; i < 3; i++) {
        System.out.println(measure("unpaced", unpaced, servers, Integer.parseInt(rate)));
        System.out.println(measure("paced", paced, servers, Integer.parseInt(rate)));
      }
    }
  }

  private static Credentials addTls(Credentials credentials, Path directory, boolean issue)
      throws Exception {
    Path authorityFile = directory.resolve("authority.pem");
    Path certificateFile = directory.resolve("host.pem");
    Path keyFile = directory.resolve("host.key");
    if (issue) {
      CertificateAuthority authority = new CertificateAuthority();
      CertificateAuthority.HostCertificate host = authority.issueCertificate(List.of("127.0.0.1"));
      Files.writeString(authorityFile, authority.getCertificate());
      Files.writeString(certificateFile, host.certificate());
      Files.writeString(keyFile, host.privateKey());
    }
    return credentials.withTls(authorityFile, certificateFile, keyFile);
  }

  private static Topology.Node createNode(int port) {
    return new Topology.Node("node-" + port, Topology.Role.MEDIATOR, null, 0, "127.0.0.1", port);
  }

  private static Process startServer(Path directory, int port, String security) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(ProcessHandle.current().info().command().orElseThrow());
    command.addAll(List.of("-XX:+UseSerialGC", "-Xmx128m", "--enable-native-access=ALL-UNNAMED"));
    command.add("-DresponseBytes=" + RESPONSE_BYTES);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), "RpcBenchmark"));
    command.addAll(List.of(directory.toString(), Integer.toString(port), "server", security));
    return new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();
  }

  private static String measure(String label, List<Peer> peers, List<Process> servers, int rate)
      throws InterruptedException {
    long[] latencies = new long[rate * DURATION_SECONDS];
    CountDownLatch finished = new CountDownLatch(latencies.length);
    long clientNanos = -getCpuNanos(ProcessHandle.current());
    long serverNanos = -servers.stream().mapToLong(server -> getCpuNanos(server.toHandle())).sum();
    Random random = new Random(1);
    long dueNanos = System.nanoTime();
    for (int i = 0; i < latencies.length; i++) {
      dueNanos += (long) (random.nextExponential() * 1e9 / rate);
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      int index = i;
      long startNanos = Math.min(dueNanos, System.nanoTime());
      Thread.startVirtualThread(
          () -> {
            runQuery(peers);
            latencies[index] = System.nanoTime() - startNanos;
            finished.countDown();
          });
    }
    finished.await();
    clientNanos += getCpuNanos(ProcessHandle.current());
    serverNanos += servers.stream().mapToLong(server -> getCpuNanos(server.toHandle())).sum();
    double callCount = (double) latencies.length * Arrays.stream(ROUND_SIZES).sum();
    Arrays.sort(latencies);
    return "%-8s %6d queries/s: client %5.1f + servers %5.1f us/call, p50 %5.2f ms, p99 %6.2f ms"
        .formatted(
            label,
            rate,
            clientNanos / callCount / 1e3,
            serverNanos / callCount / 1e3,
            latencies[latencies.length / 2] / 1e6,
            latencies[latencies.length * 99 / 100] / 1e6);
  }

  private static long getCpuNanos(ProcessHandle process) {
    return process.info().totalCpuDuration().orElseThrow().toNanos();
  }

  private static void runQuery(List<Peer> peers) {
    Deadline deadline = Deadline.afterMillis(30_000);
    for (int size : ROUND_SIZES) {
      CountDownLatch answered = new CountDownLatch(size);
      ResponseListener listener =
          new ResponseListener() {
            @Override
            public void onResponse(byte[] payload) {
              answered.countDown();
            }

            @Override
            public void onFailure(DocfedException failure) {
              System.err.println(failure.getMessage());
              answered.countDown();
            }
          };
      int first = ThreadLocalRandom.current().nextInt(SERVER_COUNT);
      for (int i = 0; i < size; i++) {
        Peer peer = peers.get((first + i) % SERVER_COUNT);
        peer.send(TrafficClass.INTERACTIVE, 1, new byte[100], deadline, listener);
      }
      Uninterruptibles.awaitUninterruptibly(answered);
    }
  }
}
