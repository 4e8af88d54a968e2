package io.docfed.store.postgresql;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;

/** Forwards loopback connections to a port, and can drop the bytes of the established ones. */
final class TcpRelay implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final Set<Socket> blackholedSockets = ConcurrentHashMap.newKeySet();
  private final AtomicLong byteCount = new AtomicLong();

  TcpRelay(int targetPort) throws IOException {
    Thread.startVirtualThread(() -> acceptConnections(targetPort));
  }

  int getPort() {
    return listener.getLocalPort();
  }

  /** Returns the number of bytes received in both directions. */
  long getByteCount() {
    return byteCount.get();
  }

  void blackholeConnections() {
    blackholedSockets.addAll(sockets);
  }

  private void acceptConnections(int targetPort) {
    try {
      while (true) {
        Socket client = listener.accept();
        Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort);
        sockets.addAll(List.of(client, server));
        Thread.startVirtualThread(() -> forwardBytes(client, server));
        Thread.startVirtualThread(() -> forwardBytes(server, client));
      }
    } catch (IOException _) {
      // The listener is closed.
    }
  }

  private void forwardBytes(Socket input, Socket output) {
    byte[] buffer = new byte[8192];
    try {
      for (int length; (length = input.getInputStream().read(buffer)) >= 0; ) {
        byteCount.addAndGet(length);
        if (!blackholedSockets.contains(input)) {
          output.getOutputStream().write(buffer, 0, length);
        }
      }
      if (!blackholedSockets.contains(input)) {
        output.close();
      }
    } catch (IOException _) {
      // One of the sockets is closed.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
