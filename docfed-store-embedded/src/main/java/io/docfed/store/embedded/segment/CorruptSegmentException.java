package io.docfed.store.embedded.segment;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** A part of a segment file does not match its checksum, or cannot be read. */
public final class CorruptSegmentException extends UncheckedIOException {
  private static final long serialVersionUID = 1;

  CorruptSegmentException(Path path, String part) {
    super(
        new IOException(
            "segment " + path + " is corrupt: " + part + " does not match its checksum"));
  }

  /**
   * @param fault how the JVM reports an I/O error in a mapping, or the truncation of its file
   */
  CorruptSegmentException(Path path, InternalError fault) {
    super(new IOException("a mapped page in " + path + " cannot be read", fault));
  }
}
