package io.docfed.store.mysql.protocol;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Set;

/** The server's error packet. Its message may quote stored values. */
public final class ServerException extends IOException {
  private static final long serialVersionUID = 1;
  private static final int STATE_LENGTH = 5;

  /**
   * The denials of a database, a login, a table, a column and a global privilege, and that of XA
   * RECOVER.
   */
  private static final Set<Integer> DENIAL_ERRORS = Set.of(1044, 1045, 1142, 1143, 1227, 1401);

  private final int number;
  private final String state;

  private ServerException(int number, String state, String message) {
    super(message);
    this.number = number;
    this.state = state;
  }

  static ServerException decodePacket(ByteBuffer packet) {
    packet.position(1);
    int number = (int) WireFormat.readLittleEndian(packet, 2);
    String state = "";
    if (packet.hasRemaining() && packet.get(packet.position()) == '#') {
      state = WireFormat.readText(packet, 1 + STATE_LENGTH).substring(1);
    }
    return new ServerException(number, state, WireFormat.readText(packet, packet.remaining()));
  }

  public boolean isDenial() {
    return DENIAL_ERRORS.contains(number);
  }

  /** Returns whether a database or a table does not exist. */
  public boolean isAbsence() {
    return number == 1049 || number == 1146;
  }

  /** Returns whether a lock's timeout, or NOWAIT, has ended a statement. */
  public boolean isLockConflict() {
    return number == 1205 || number == 3572;
  }

  public int getNumber() {
    return number;
  }

  /** Returns the SQLSTATE, or an empty text for an error before the handshake. */
  public String getState() {
    return state;
  }
}
