package io.docfed.store.mysql.protocol;

import java.io.IOException;

/** A row or an event would take too much of the heap. The connection is unusable afterwards. */
public final class OversizedPacketException extends IOException {
  public static final int MAX_BYTES = PacketChannel.MAX_PACKET_BYTES;

  private static final long serialVersionUID = 1;

  public OversizedPacketException() {
    super("a row or an event exceeds %d MB".formatted(MAX_BYTES >> 20));
  }
}
