package io.docfed.store.mysql.protocol;

import com.google.common.net.HostAndPort;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;

/** The packets of one socket. For one thread, except {@link #close}. */
final class PacketChannel implements AutoCloseable {
  static final int MAX_PACKET_BYTES =
      (int) Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 8);

  private static final int MAX_FRAME_BYTES = 0xFFFFFF;
  private static final int HEADER_BYTES = 4;
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int ERROR_MARKER = 0xFF;

  private final Socket socket = new Socket();
  private final byte[] header = new byte[HEADER_BYTES];
  private DataInputStream input = new DataInputStream(InputStream.nullInputStream());
  private OutputStream output = OutputStream.nullOutputStream();
  private int sequenceNumber;

  void connect(HostAndPort host, Duration timeout) throws IOException {
    socket.connect(new InetSocketAddress(host.getHost(), host.getPort()), (int) timeout.toMillis());
    socket.setTcpNoDelay(true);
    socket.setKeepAlive(true);
    setTimeout(timeout);
    useStreams(socket);
  }

  void startTls(Endpoint endpoint, HostAndPort host) throws IOException {
    useStreams(TlsSockets.upgradeSocket(socket, endpoint, host));
  }

  private void useStreams(Socket source) throws IOException {
    input = new DataInputStream(new BufferedInputStream(source.getInputStream(), BUFFER_BYTES));
    output = source.getOutputStream();
  }

  void setTimeout(Duration timeout) throws IOException {
    socket.setSoTimeout((int) timeout.toMillis());
  }

  /** Returns the next packet, and throws it if it is an error. */
  ByteBuffer readPacket() throws IOException {
    byte[] payload = {};
    for (int length = MAX_FRAME_BYTES; length == MAX_FRAME_BYTES; ) {
      input.readFully(header);
      length = (int) WireFormat.readLittleEndian(ByteBuffer.wrap(header), 3);
      sequenceNumber = header[3] + 1;
      if (payload.length + length > MAX_PACKET_BYTES) {
        throw new OversizedPacketException();
      }
      payload = Arrays.copyOf(payload, payload.length + length);
      input.readFully(payload, payload.length - length, length);
    }
    if (payload.length == 0) {
      throw new IOException("the server sent an empty packet");
    }
    ByteBuffer packet = WireFormat.wrapBytes(payload);
    if (Byte.toUnsignedInt(payload[0]) == ERROR_MARKER) {
      throw ServerException.decodePacket(packet);
    }
    return packet;
  }

  /** Begins a new exchange. */
  void writeCommand(int code, byte[] arguments) throws IOException {
    sequenceNumber = 0;
    writePacket(ByteBuffer.allocate(1 + arguments.length).put((byte) code).put(arguments).array());
  }

  void writePacket(byte[] payload) throws IOException {
    for (int offset = 0; offset <= payload.length; offset += MAX_FRAME_BYTES) {
      int length = Math.min(payload.length - offset, MAX_FRAME_BYTES);
      output.write(
          WireFormat.wrapBytes(new byte[HEADER_BYTES + length])
              .putInt(length | sequenceNumber++ << 24)
              .put(payload, offset, length)
              .array());
    }
  }

  /** Also ends another thread's wait. */
  @Override
  public void close() {
    try {
      socket.close();
    } catch (IOException _) {
      // The descriptor is released in any case.
    }
  }
}
