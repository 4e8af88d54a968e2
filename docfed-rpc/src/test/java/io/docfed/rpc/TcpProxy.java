package io.docfed.rpc;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Forwards connections to a node, and injects the faults of a network or a machine. */
final class TcpProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final List<Connection> connections = new CopyOnWriteArrayList<>();
  private final Topology.Node target;
  private volatile Mode newConnectionMode = Mode.FORWARD;

  enum Mode {
    FORWARD,
    /** Drops all bytes, as a partition does. */
    DISCARD,
    /** Closes the connection when bytes arrive, as a machine does after a power loss. */
    RESET
  }

  private static final class Connection {
    volatile Mode mode;
  }

  TcpProxy(Topology.Node target) throws IOException {
    this.target = target;
    Thread.startVirtualThread(this::acceptConnections);
  }

  /** Returns the target node with the address of this proxy. */
  Topology.Node getNode() {
    return new Topology.Node(
        target.name(), target.role(), null, 0, target.host(), listener.getLocalPort());
  }

  void setModes(Mode existingConnectionMode, Mode newConnectionMode) {
    this.newConnectionMode = newConnectionMode;
    connections.forEach(connection -> connection.mode = existingConnectionMode);
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket client = listener.accept();
        Socket server = new Socket(target.host(), target.port());
        Connection connection = new Connection();
        connection.mode = newConnectionMode;
        connections.add(connection);
        Thread.startVirtualThread(() -> copyBytes(connection, client, server));
        Thread.startVirtualThread(() -> copyBytes(connection, server, client));
      }
    } catch (IOException _) {
      // The proxy was closed.
    }
  }

  private static void copyBytes(Connection connection, Socket input, Socket output) {
    byte[] buffer = new byte[8192];
    try (input;
        output) {
      int length;
      while ((length = input.getInputStream().read(buffer)) > 0 && connection.mode != Mode.RESET) {
        if (connection.mode == Mode.FORWARD) {
          output.getOutputStream().write(buffer, 0, length);
        }
      }
    } catch (IOException _) {
      // The other direction closed both sockets.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
