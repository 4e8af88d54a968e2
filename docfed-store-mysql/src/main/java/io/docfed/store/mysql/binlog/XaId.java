package io.docfed.store.mysql.binlog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import io.docfed.store.mysql.protocol.MysqlConnection;
import io.docfed.store.mysql.protocol.SqlText;
import io.docfed.store.mysql.protocol.WireFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Identifies an XA transaction. Each character of its texts is one byte. */
public record XaId(String globalId, String branchQualifier, int formatId) {
  private static final Pattern LOGGED_FORM =
      Pattern.compile("X'(\\p{XDigit}*)',X'(\\p{XDigit}*)',(-?[0-9]+)");

  /** Parses the id in a logged XA statement. */
  public static XaId parse(String statement) throws IOException {
    Matcher parts = LOGGED_FORM.matcher(statement);
    if (!parts.find()) {
      throw new IOException("an XA statement has no id");
    }
    return new XaId(
        decodeHex(parts.group(1)), decodeHex(parts.group(2)), (int) Long.parseLong(parts.group(3)));
  }

  private static String decodeHex(String digits) {
    return new String(HexFormat.of().parseHex(digits), ISO_8859_1);
  }

  /** Reads the id of an XA_PREPARE event. */
  public static XaId read(ByteBuffer body) {
    int formatId = body.getInt();
    int globalIdLength = body.getInt();
    return splitData(
        formatId,
        globalIdLength,
        WireFormat.readBytes(body, (long) globalIdLength + body.getInt()));
  }

  private static XaId splitData(int formatId, int globalIdLength, byte[] data) {
    String text = new String(data, ISO_8859_1);
    return new XaId(text.substring(0, globalIdLength), text.substring(globalIdLength), formatId);
  }

  /** Returns the prepared transactions of the whole server. */
  public static Set<XaId> listPrepared(MysqlConnection connection) throws IOException {
    return connection.queryRows("XA RECOVER").stream()
        .map(
            row ->
                splitData(
                    (int) row.getLong(0), (int) row.getLong(1), requireNonNull(row.cells()[3])))
        .collect(Collectors.toSet());
  }

  /** Returns the id as the argument of an XA statement. */
  @Override
  public String toString() {
    return "%s,%s,%d"
        .formatted(
            SqlText.quoteBytes(globalId.getBytes(ISO_8859_1)),
            SqlText.quoteBytes(branchQualifier.getBytes(ISO_8859_1)),
            formatId);
  }
}
