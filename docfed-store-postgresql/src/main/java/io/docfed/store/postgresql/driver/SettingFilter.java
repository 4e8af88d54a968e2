package io.docfed.store.postgresql.driver;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;

/**
 * Filters the streams of one connection.
 *
 * <p>The driver's StartupMessage sets TimeZone and DateStyle, and the server then does not reveal
 * its own values. So the output omits both. The driver closes a connection that reports another
 * DateStyle than ISO, so the input renames that report. Callers must not read dates as text.
 *
 * <p>The driver allocates each message whole, so the input fails at an oversized row.
 *
 * <p>Streams without a StartupMessage, such as those of TLS or a cancel request, pass unchanged.
 */
final class SettingFilter {
  private static final Set<String> OMITTED_NAMES = Set.of("TimeZone", "DateStyle");
  private static final int PROTOCOL_MAJOR_VERSION = 3;

  /** A StartupMessage begins with its length and version. An SSLRequest has nothing more. */
  private static final int STARTUP_HEADER_BYTES = 8;

  /** A server's message begins with its type and length. */
  private static final int MESSAGE_HEADER_BYTES = 5;

  private static final byte PARAMETER_STATUS = 'S';
  private static final byte COPY_DATA = 'd';
  private static final byte[] HIDDEN_NAME = "DateStyle".getBytes(ISO_8859_1);

  private boolean awaitsStartup = true;
  private boolean hasStarted;

  /** The bytes of the server's current message that have passed. */
  private long messagePosition;

  /** The length field of that message, which excludes the type. */
  private long messageLength;

  /** Whether those bytes are the start of a report of HIDDEN_NAME. */
  private boolean matchesHiddenName;

  private boolean isCopyData;

  OutputStream filterOutput(OutputStream output) {
    return new FilterOutputStream(output) {
      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        if (awaitsStartup && length > STARTUP_HEADER_BYTES) {
          awaitsStartup = false;
          ByteBuffer message = ByteBuffer.wrap(bytes, offset, length).slice();
          hasStarted = message.get(0) == 0 && message.getShort(4) == PROTOCOL_MAJOR_VERSION;
          if (hasStarted) {
            out.write(omitSettings(message));
            return;
          }
        }
        out.write(bytes, offset, length);
      }
    };
  }

  private static byte[] omitSettings(ByteBuffer message) throws IOException {
    if (message.getInt() != message.limit()) {
      throw new IOException("the parameters of the connection exceed the driver's send buffer");
    }
    int version = message.getInt();
    List<String> texts = Splitter.on('\0').splitToList(ISO_8859_1.decode(message));
    StringBuilder parameters = new StringBuilder();
    // The terminators of the last value and of the list leave two empty texts.
    for (List<String> parameter : Lists.partition(texts.subList(0, texts.size() - 2), 2)) {
      if (!OMITTED_NAMES.contains(parameter.getFirst())) {
        parameter.forEach(text -> parameters.append(text).append('\0'));
      }
    }
    byte[] body = parameters.append('\0').toString().getBytes(ISO_8859_1);
    int length = STARTUP_HEADER_BYTES + body.length;
    return ByteBuffer.allocate(length).putInt(length).putInt(version).put(body).array();
  }

  InputStream filterInput(InputStream input) {
    return new InputStream() {
      @Override
      public int read() throws IOException {
        byte[] single = new byte[1];
        return read(single, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(single[0]);
      }

      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        int count = input.read(bytes, offset, length);
        if (hasStarted) {
          renameReports(bytes, offset, offset + count);
        }
        return count;
      }

      @Override
      public int available() throws IOException {
        return input.available();
      }

      @Override
      public void close() throws IOException {
        input.close();
      }
    };
  }

  /** Replaces the last letter of HIDDEN_NAME, which is known only once the others have passed. */
  private void renameReports(byte[] bytes, int start, int end) throws OversizedRowException {
    for (int index = start; index < end; ) {
      long passedCount = 1;
      if (messagePosition == 0) {
        matchesHiddenName = bytes[index] == PARAMETER_STATUS;
        isCopyData = bytes[index] == COPY_DATA;
        messageLength = 0;
      } else if (messagePosition < MESSAGE_HEADER_BYTES) {
        messageLength = messageLength << Byte.SIZE | Byte.toUnsignedInt(bytes[index]);
        if (isCopyData && messageLength > OversizedRowException.MAX_BYTES) {
          throw new OversizedRowException(messageLength);
        }
      } else if (matchesHiddenName) {
        int nameIndex = (int) messagePosition - MESSAGE_HEADER_BYTES;
        matchesHiddenName = bytes[index] == HIDDEN_NAME[nameIndex];
        if (matchesHiddenName && nameIndex == HIDDEN_NAME.length - 1) {
          bytes[index] = '_';
          matchesHiddenName = false;
        }
      } else {
        passedCount = Math.min(end - index, messageLength + 1 - messagePosition);
      }
      index += (int) passedCount;
      messagePosition += passedCount;
      if (messagePosition >= MESSAGE_HEADER_BYTES && messagePosition > messageLength) {
        messagePosition = 0;
      }
    }
  }
}
