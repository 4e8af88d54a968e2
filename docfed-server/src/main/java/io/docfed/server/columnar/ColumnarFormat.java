package io.docfed.server.columnar;

import com.google.common.base.Ascii;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The formats of a {@link ColumnarExport}. */
public enum ColumnarFormat {
  PARQUET("application/vnd.apache.parquet"),
  /** The IPC file format, also known as Feather. */
  ARROW("application/vnd.apache.arrow.file"),
  /** The IPC streaming format, which has no footer. */
  ARROW_STREAM("application/vnd.apache.arrow.stream");

  private final String mediaType;

  ColumnarFormat(String mediaType) {
    this.mediaType = mediaType;
  }

  public static @Nullable ColumnarFormat findByName(String name) {
    return Arrays.stream(values())
        .filter(format -> format.toString().equals(name))
        .findFirst()
        .orElse(null);
  }

  public String getMediaType() {
    return mediaType;
  }

  @Override
  public String toString() {
    return Ascii.toLowerCase(name()).replace('_', '-');
  }
}
