package io.docfed.store.mysql.catalog;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_32BE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import io.docfed.store.mysql.protocol.MysqlConnection;
import io.docfed.store.mysql.protocol.SqlText;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decodes stored text as the server would. Its single-byte character sets differ from Java's, so
 * their tables come from the server.
 */
public final class CharacterSets {
  private static final Map<String, Charset> UNICODE_CHARSETS =
      Map.of(
          "utf8", UTF_8, "utf8mb3", UTF_8, "utf8mb4", UTF_8, "ucs2", UTF_16BE, "utf16", UTF_16BE,
          "utf16le", UTF_16LE, "utf32", UTF_32BE);
  private static final int BYTE_VALUE_COUNT = 256;
  private static final char BYTE_ORDER_MARK = '\uFEFF';
  private static final char REPLACEMENT = '\uFFFD';

  /** Decodes one character set. */
  public interface TextDecoder {
    /** Returns null if a byte sequence has no character. */
    @Nullable String decodeText(byte[] bytes);
  }

  private final MysqlConnection connection;
  private final Map<String, TextDecoder> decodersByName = new HashMap<>();

  public CharacterSets(MysqlConnection connection) {
    this.connection = connection;
  }

  /** Returns null for a multi-byte character set that is not Unicode. */
  public @Nullable TextDecoder findDecoder(String name) throws IOException {
    Charset charset = UNICODE_CHARSETS.get(name);
    if (charset != null) {
      return bytes -> decodeUnicode(bytes, charset);
    }
    if (!decodersByName.containsKey(name)
        && connection
            .queryText(
                "SELECT max(maxlen) FROM information_schema.character_sets WHERE character_set_name = '%s'"
                    .formatted(name))
            .equals("1")) {
      String characters = readCharacters(name);
      decodersByName.put(name, bytes -> decodeSingleBytes(bytes, characters));
    }
    return decodersByName.get(name);
  }

  private static @Nullable String decodeUnicode(byte[] bytes, Charset charset) {
    String text = new String(bytes, charset);
    // Only this decoder takes a leading U+FEFF for a byte order mark, and removes it.
    if (charset.equals(UTF_32BE)
        && bytes.length >= Integer.BYTES
        && Ints.fromByteArray(bytes) == BYTE_ORDER_MARK) {
      text = BYTE_ORDER_MARK + text;
    }
    return text.indexOf(REPLACEMENT) < 0 || Arrays.equals(text.getBytes(charset), bytes)
        ? text
        : null;
  }

  /** Returns the character of each byte value, with a question mark where there is none. */
  private String readCharacters(String name) throws IOException {
    return connection.queryText(
        IntStream.range(0, BYTE_VALUE_COUNT)
            .mapToObj(
                value ->
                    "coalesce(CONVERT(CONVERT(%s USING %s) USING utf8mb4), '?')"
                        .formatted(SqlText.quoteBytes(new byte[] {(byte) value}), name))
            .collect(Collectors.joining(", ", "SELECT concat(", ")")));
  }

  private static @Nullable String decodeSingleBytes(byte[] bytes, String characters) {
    char[] text = new char[bytes.length];
    for (int index = 0; index < bytes.length; index++) {
      text[index] = characters.charAt(Byte.toUnsignedInt(bytes[index]));
      if (text[index] == '?' && bytes[index] != '?') {
        return null;
      }
    }
    return new String(text);
  }
}
