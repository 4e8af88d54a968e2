package io.docfed.view.summary;

/**
 * Bounds of the header values that the commits above {@code afterNumber}, up to {@code
 * throughNumber}, gave to the documents of one id range.
 */
public record HeaderWrites(long afterNumber, long throughNumber, HeaderBounds bounds) {
  /** Covers no commit. */
  public static final HeaderWrites UNKNOWN =
      new HeaderWrites(Long.MAX_VALUE, 0, HeaderBounds.UNBOUNDED);
}
