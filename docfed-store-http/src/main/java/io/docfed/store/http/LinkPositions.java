package io.docfed.store.http;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import java.net.URI;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Recognizes an offset in the URL that a link or a cursor gives for the next page. */
final class LinkPositions {
  private static final Pattern INTEGER_PARAMETER =
      Pattern.compile("[?&]([^?&=]+)=(\\d{1,18})(?=[&#]|$)");
  private static final Pattern PAGE_SIZE_NAME =
      Pattern.compile("(?i)limit|size|count|length|per_?page|top|take|rows|max");

  /** A parameter whose value is the number of records read, plus base. */
  private record Offset(String name, long base) {}

  private final List<String> firstParameters;
  private final List<String> firstPathSegments;
  private @Nullable Offset recognizedOffset;

  /** The ids and filters in firstUrl are no offsets, although a link may repeat them. */
  LinkPositions(URI firstUrl) {
    firstParameters = Splitter.on('&').splitToList(Strings.nullToEmpty(firstUrl.getRawQuery()));
    firstPathSegments = Splitter.on('/').splitToList(firstUrl.getRawPath());
  }

  /**
   * Returns the URL of the page that starts one record earlier. Returns null unless exactly one
   * parameter is the offset, from 0 or from 1, that follows recordCount records, as in the earlier
   * links.
   */
  @Nullable URI findOverlappingUrl(URI url, long recordCount) {
    String text = url.toString();
    List<MatchResult> candidates =
        INTEGER_PARAMETER
            .matcher(text)
            .results()
            .filter(match -> isOffset(match, recordCount))
            .toList();
    if (candidates.size() != 1) {
      return null;
    }
    MatchResult parameter = candidates.getFirst();
    long value = Long.parseLong(parameter.group(2));
    Offset offset = new Offset(parameter.group(1), value - recordCount);
    if (recognizedOffset != null && !recognizedOffset.equals(offset)) {
      return null;
    }
    recognizedOffset = offset;
    return URI.create(
        text.substring(0, parameter.start(2)) + (value - 1) + text.substring(parameter.end()));
  }

  private boolean isOffset(MatchResult parameter, long recordCount) {
    long value = Long.parseLong(parameter.group(2));
    return (value == recordCount || value == recordCount + 1)
        && !PAGE_SIZE_NAME.matcher(parameter.group(1)).find()
        && !firstParameters.contains(parameter.group().substring(1))
        && !firstPathSegments.contains(parameter.group(2));
  }
}
