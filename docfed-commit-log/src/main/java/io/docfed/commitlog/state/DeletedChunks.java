package io.docfed.commitlog.state;

import java.util.HexFormat;

/**
 * A key range in which chunks were deleted. Its files keep their size until they are compacted.
 *
 * @param keyPrefix the start of every key in the range, in hexadecimal
 * @param version distinguishes successive deletions in one range
 */
public record DeletedChunks(String keyPrefix, long version) {
  /** Returns the inclusive lower bound. */
  public byte[] getStartKey() {
    return HexFormat.of().parseHex(keyPrefix);
  }

  /** Returns the exclusive upper bound. */
  public byte[] getEndKey() {
    return Table.appendNumber(getStartKey(), -1);
  }
}
