package io.docfed.store.embedded.segment;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A string to look up, encoded and hashed once for all segments. */
public record Utf8Key(byte[] bytes, int hash) {
  private static final HashFunction HASH = Hashing.murmur3_32_fixed();

  public static Utf8Key of(String value) {
    byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
    return new Utf8Key(bytes, computeHash(bytes, 0, bytes.length));
  }

  /** Returns the non-negative hash that is part of the stored format. */
  static int computeHash(byte[] array, int offset, int length) {
    return HASH.hashBytes(array, offset, length).asInt() >>> 1;
  }

  /**
   * Returns the bytes that follow every string with the prefix and precede all later ones. 0xFF
   * never occurs in UTF-8.
   */
  public static byte[] getPrefixEnd(byte[] prefix) {
    byte[] end = Arrays.copyOf(prefix, prefix.length + 1);
    end[prefix.length] = (byte) 0xFF;
    return end;
  }
}
