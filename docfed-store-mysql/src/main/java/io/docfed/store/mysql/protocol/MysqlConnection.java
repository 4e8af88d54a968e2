package io.docfed.store.mysql.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.HostAndPort;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.Deadline;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import javax.net.ssl.SSLHandshakeException;

/**
 * A session that runs statements as text, several at once if they are separated by semicolons. For
 * one thread, except {@link #abort}. It stays usable only after a {@link ServerException}.
 */
public final class MysqlConnection implements AutoCloseable {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(4);
  private static final int QUIT_COMMAND = 0x01;
  private static final int QUERY_COMMAND = 0x03;
  private static final int DUMP_COMMAND = 0x12;
  private static final int DUMP_HEADER_BYTES = 10;
  private static final int OK_MARKER = 0;
  private static final int NULL_MARKER = 0xFB;
  private static final int END_MARKER = 0xFE;
  private static final int MAX_END_PACKET_BYTES = 8;
  private static final int MORE_RESULTS_STATUS = 0x8;
  private static final int NAMES_BEFORE_COLUMN_NAME = 4;

  private final PacketChannel channel = new PacketChannel();
  private final Runnable canceller = channel::close;
  private final Deadline lifetime;
  private final HostAndPort host;
  private boolean isMariaDb;
  private String version = "";

  private MysqlConnection(HostAndPort host, Deadline lifetime) {
    this.host = host;
    this.lifetime = lifetime;
    lifetime.addCancelListener(canceller);
  }

  /**
   * Logs in. The session has no default database, and its results are not converted to another
   * character set.
   *
   * @param timeout limits each wait for the server
   * @param lifetime aborts the connection when it is cancelled
   * @throws SSLHandshakeException if the server's TLS or the account's plugin is unacceptable
   */
  public static MysqlConnection open(
      Endpoint endpoint, HostAndPort host, Duration timeout, Deadline lifetime) throws IOException {
    MysqlConnection connection = new MysqlConnection(host, lifetime);
    boolean isOpen = false;
    try {
      connection.channel.connect(host, CONNECT_TIMEOUT);
      String version = new Handshake(connection.channel, endpoint).logIn(host);
      connection.isMariaDb = version.contains("MariaDB");
      connection.version = version.replaceFirst("^5\\.5\\.5-", "");
      connection.channel.setTimeout(timeout);
      // The server's options can override the character set of the handshake.
      connection.execute(
          "SET NAMES utf8mb4, character_set_results = binary, autocommit = 1, sql_select_limit = 18446744073709551615");
      isOpen = true;
      return connection;
    } catch (GeneralSecurityException e) {
      throw new SSLHandshakeException(e.getMessage(), e);
    } catch (BufferUnderflowException e) {
      throw new IOException("the server does not speak the MySQL protocol", e);
    } finally {
      if (!isOpen) {
        connection.abort();
      }
    }
  }

  public HostAndPort getHost() {
    return host;
  }

  public boolean isMariaDb() {
    return isMariaDb;
  }

  public String getVersion() {
    return version;
  }

  /** Returns whether the server has the version or a later one. */
  public boolean hasVersion(int major, int minor, int patch) {
    String[] parts = version.split("[^0-9]", 4);
    int[] actual = {
      Integer.parseInt(parts[0]), Integer.parseInt(parts[1]), Integer.parseInt(parts[2])
    };
    return Arrays.compare(actual, new int[] {major, minor, patch}) >= 0;
  }

  /** Returns, for each statement, the number of rows that it has matched or selected. */
  @CanIgnoreReturnValue
  public List<Long> execute(String statements) throws IOException {
    return execute(statements, _ -> {});
  }

  /** Also passes the rows of all results to the consumer, as they arrive. */
  @CanIgnoreReturnValue
  public List<Long> execute(String statements, Consumer<ResultRow> consumer) throws IOException {
    channel.writeCommand(QUERY_COMMAND, statements.getBytes(UTF_8));
    List<Long> rowCounts = new ArrayList<>();
    for (int status = MORE_RESULTS_STATUS; (status & MORE_RESULTS_STATUS) != 0; ) {
      ByteBuffer packet = channel.readPacket();
      long columnCount = WireFormat.readPackedInteger(packet);
      if (columnCount == OK_MARKER) {
        rowCounts.add(WireFormat.readPackedInteger(packet));
        var _ = WireFormat.readPackedInteger(packet);
        status = packet.getShort();
        continue;
      }
      List<String> names = readColumnNames();
      long rowCount = 0;
      for (packet = channel.readPacket(); !isEndPacket(packet); packet = channel.readPacket()) {
        consumer.accept(decodeRow(packet, names));
        rowCount++;
      }
      rowCounts.add(rowCount);
      status = packet.getShort(1 + Short.BYTES);
    }
    return rowCounts;
  }

  public List<ResultRow> queryRows(String statements) throws IOException {
    List<ResultRow> rows = new ArrayList<>();
    execute(statements, rows::add);
    return rows;
  }

  /** Returns the first cell of the first row. */
  public String queryText(String query) throws IOException {
    return queryRows(query).getFirst().getText(0);
  }

  private List<String> readColumnNames() throws IOException {
    List<String> names = new ArrayList<>();
    for (ByteBuffer packet = channel.readPacket();
        !isEndPacket(packet);
        packet = channel.readPacket()) {
      for (int index = 0; index < NAMES_BEFORE_COLUMN_NAME; index++) {
        WireFormat.skipBytes(packet, WireFormat.readPackedInteger(packet));
      }
      names.add(WireFormat.readText(packet, WireFormat.readPackedInteger(packet)));
    }
    return names;
  }

  private static ResultRow decodeRow(ByteBuffer packet, List<String> names) {
    byte[][] cells = new byte[names.size()][];
    for (int index = 0; index < cells.length; index++) {
      if (Byte.toUnsignedInt(packet.get(packet.position())) == NULL_MARKER) {
        packet.get();
      } else {
        cells[index] = WireFormat.readBytes(packet, WireFormat.readPackedInteger(packet));
      }
    }
    return new ResultRow(names, cells);
  }

  private static boolean isEndPacket(ByteBuffer packet) {
    return Byte.toUnsignedInt(packet.get(0)) == END_MARKER
        && packet.limit() <= MAX_END_PACKET_BYTES;
  }

  /**
   * Turns the session into a stream of the binary log.
   *
   * @param fileName empty for the oldest file
   * @param serverId disconnects an earlier reader that has it. With 0, the stream ends at the end
   *     of the log
   */
  public void requestBinlog(String fileName, long offset, long serverId) throws IOException {
    execute(
        "SET @master_binlog_checksum = @@global.binlog_checksum, @source_binlog_checksum = @@global.binlog_checksum, @mariadb_slave_capability = 4"
            + ", @master_heartbeat_period = 1000000000, @source_heartbeat_period = 1000000000");
    byte[] name = fileName.getBytes(UTF_8);
    channel.writeCommand(
        DUMP_COMMAND,
        WireFormat.wrapBytes(new byte[DUMP_HEADER_BYTES + name.length])
            .putInt((int) offset)
            .putShort((short) (serverId == 0 ? 1 : 0))
            .putInt((int) serverId)
            .put(name)
            .array());
  }

  /** Returns the bytes of the next event after {@link #requestBinlog}. */
  public ByteBuffer readEvent() throws IOException {
    ByteBuffer packet = channel.readPacket();
    if (isEndPacket(packet)) {
      throw new IOException("the server has ended the stream of its binary log");
    }
    return packet.position(1).slice().order(packet.order());
  }

  /** Closes the socket, also while another thread waits on it. */
  public void abort() {
    lifetime.removeCancelListener(canceller);
    channel.close();
  }

  /** Logs out, so that the server counts no aborted client. */
  @Override
  public void close() {
    try {
      channel.writeCommand(QUIT_COMMAND, new byte[0]);
    } catch (IOException _) {
      // The connection is broken already.
    }
    abort();
  }
}
