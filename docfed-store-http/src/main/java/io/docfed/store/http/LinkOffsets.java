package io.docfed.store.http;

import java.net.URI;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Recognizes an offset in the URL that a link or a cursor gives for the next page. */
final class LinkOffsets {
  private static final Pattern INTEGER_PARAMETER =
      Pattern.compile("[?&]([^?&=]+)=(\\d{1,18})(?=[&#]|$)");
  private static final Pattern PAGE_SIZE_NAME =
      Pattern.compile("(?i)limit|size|count|length|per_?page|top|take|rows|max");

  private LinkOffsets() {}

  /**
   * Returns the URL of the page that starts one record earlier, or null if no parameter is the
   * offset, from 0 or from 1, that follows recordCount records.
   */
  static @Nullable URI findOverlappingUrl(URI url, long recordCount) {
    String text = url.toString();
    Matcher parameter = INTEGER_PARAMETER.matcher(text);
    while (parameter.find()) {
      long value = Long.parseLong(parameter.group(2));
      if ((value == recordCount || value == recordCount + 1)
          && !PAGE_SIZE_NAME.matcher(parameter.group(1)).find()) {
        return URI.create(
            text.substring(0, parameter.start(2)) + (value - 1) + text.substring(parameter.end()));
      }
    }
    return null;
  }
}
