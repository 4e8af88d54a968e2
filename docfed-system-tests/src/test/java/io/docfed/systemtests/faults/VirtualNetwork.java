package io.docfed.systemtests.faults;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.systemtests.fixture.ClusterFile;
import io.docfed.systemtests.fixture.Commands;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;

/**
 * One network namespace for each node, joined by a bridge in this process's namespace.
 *
 * <p>The addresses lie in 127.1.0.0/24, so that the nodes run with their loopback defaults. A
 * partition routes packets into an interface that discards them, so the sender gets no error.
 */
final class VirtualNetwork {
  static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

  /**
   * Runs a command as root in new network and process namespaces; its end kills all that it
   * started.
   */
  static final List<String> ISOLATION_COMMAND =
      List.of(
          ("unshare --net --pid --fork --kill-child --mount-proc"
                  + (IS_ROOT ? "" : " --map-root-user"))
              .split(" "));

  /** The address of this process, and of the database servers. */
  static final String OWN_HOST = formatHost(253);

  private final Map<String, Process> namespaceHolders = new HashMap<>();

  VirtualNetwork() throws IOException, InterruptedException {
    if (ProcessHandle.current().pid() != 1) {
      throw new IllegalStateException("VirtualNetwork must run under " + ISOLATION_COMMAND);
    }
    Commands.runChecked(
        "sh", "-ec", "ip link add eth0 type bridge; " + formatInterfaceSetup(OWN_HOST));
  }

  /**
   * Runs a main class under {@link #ISOLATION_COMMAND}. Skips the test if that is not permitted.
   */
  static Commands.Result runIsolated(Class<?> mainClass, List<String> arguments)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(ISOLATION_COMMAND);
    Commands.Result probe =
        Commands.runCommand(
            new ProcessBuilder(Stream.concat(command.stream(), Stream.of("true")).toList()));
    Assumptions.assumeTrue(
        probe.exitCode() == 0, "no permission to create namespaces: " + probe.standardError());
    command.addAll(Commands.createJavaCommand(List.of(), mainClass, arguments));
    return Commands.runCommand(new ProcessBuilder(command));
  }

  void addNodes(List<ClusterFile.Node> nodes) throws IOException, InterruptedException {
    for (ClusterFile.Node node : nodes) {
      Process holder = new ProcessBuilder("unshare", "--net", "sh", "-c", "echo; exec cat").start();
      // The line signals that the namespace exists.
      holder.getInputStream().readNBytes(1);
      String link = "veth" + namespaceHolders.size();
      namespaceHolders.put(node.name(), holder);
      Commands.runChecked(
          "sh",
          "-ec",
          "ip link add %s type veth peer name eth0 netns %d; ip link set %1$s master eth0 up"
              .formatted(link, holder.pid()));
      runScript(
          node,
          formatInterfaceSetup(node.address().getHostString())
              + "; ip link add discard0 type veth peer name discard1; ip link set discard1 up"
              + "; ip link set discard0 arp off up; ip route add default dev discard0 table 100");
    }
  }

  static String formatHost(int index) {
    return "127.1.0." + (index + 1);
  }

  /** Returns the words that run a command in the node's namespace. */
  List<String> getCommandPrefix(ClusterFile.Node node) {
    return List.of("nsenter", "--net=/proc/" + namespaceHolders.get(node.name()).pid() + "/ns/net");
  }

  /**
   * Discards what {@code sender} sends to the receivers.
   *
   * @param onlyCalls whether to discard only packets to the receivers' listening ports, so that the
   *     receivers can still call the sender and get its responses
   */
  void discardPackets(ClusterFile.Node sender, List<ClusterFile.Node> receivers, boolean onlyCalls)
      throws IOException, InterruptedException {
    StringJoiner script = new StringJoiner("; ");
    for (ClusterFile.Node receiver : receivers) {
      int port = receiver.address().getPort();
      String ports =
          onlyCalls
              ? "ipproto tcp dport %d-%d".formatted(port, port + ClusterFile.PORTS_PER_NODE - 1)
              : "";
      script.add(
          "ip rule add to %s %s lookup 100".formatted(receiver.address().getHostString(), ports));
    }
    runScript(sender, script.toString());
  }

  void deliverPackets(ClusterFile.Node sender) throws IOException, InterruptedException {
    runScript(sender, "ip rule flush table 100");
  }

  /**
   * Resets one of the client's connections to the server, and leaves its others open. Returns false
   * if it has none.
   */
  boolean resetConnection(ClusterFile.Node client, ClusterFile.Node server, Random random)
      throws IOException, InterruptedException {
    String filter = "state established dst " + server.formatAddress(0);
    // The columns are the two queue sizes, the local address and the peer's address.
    List<String> localAddresses =
        runScript(client, "ss -Htn " + filter)
            .lines()
            .map(line -> line.split(" +", -1)[2])
            .toList();
    if (localAddresses.isEmpty()) {
      return false;
    }
    String localAddress = localAddresses.get(random.nextInt(localAddresses.size()));
    return !runScript(client, "ss -Htn --kill " + filter + " src " + localAddress).isBlank();
  }

  /**
   * Returns whether the kernel lets {@code ss} close a socket. Closes one of its own to test it.
   */
  static boolean canResetConnections() throws IOException, InterruptedException {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket socket = new Socket(server.getInetAddress(), server.getLocalPort())) {
      String filter = "sport = %d dport = %d".formatted(socket.getLocalPort(), socket.getPort());
      return !Commands.runCommand(new ProcessBuilder("ss", "-Htn", "--kill", filter))
          .requireSuccess()
          .isBlank();
    }
  }

  @CanIgnoreReturnValue
  private String runScript(ClusterFile.Node node, String script)
      throws IOException, InterruptedException {
    return Commands.runCommand(
            new ProcessBuilder(
                Stream.concat(getCommandPrefix(node).stream(), Stream.of("sh", "-ec", script))
                    .toList()))
        .requireSuccess();
  }

  private static String formatInterfaceSetup(String host) {
    return "echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet; ip link set lo up"
        + "; ip address del 127.0.0.1/8 dev lo; ip address add 127.0.0.1/32 dev lo"
        + "; ip address add "
        + host
        + "/24 dev eth0 scope global; ip link set eth0 up";
  }
}
