package io.docfed.store.http;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.hc.core5.util.Tokenizer;
import org.jspecify.annotations.Nullable;

/** Parses the value of a Link header, as appendix B of RFC 8288 specifies. */
final class LinkHeader {
  private static final Tokenizer TOKENIZER = Tokenizer.INSTANCE;
  private static final Splitter RELATION_SPLITTER = Splitter.on(CharMatcher.whitespace());

  /**
   * One link.
   *
   * @param target a URI reference
   * @param relations in lower case
   * @param anchor a URI reference to the link's context, or null if that is the response
   */
  record Link(String target, List<String> relations, @Nullable String anchor) {}

  private final String text;
  private final Tokenizer.Cursor cursor;

  private LinkHeader(String text) {
    this.text = text;
    cursor = new Tokenizer.Cursor(0, text.length());
  }

  /** Returns null if the text is malformed. */
  static @Nullable List<Link> parseLinks(String text) {
    // The tokenizer accepts a quoted string that does not end, which would hide the later links.
    boolean hasOpenQuote = CharMatcher.is('"').countIn(text.replaceAll("\\\\.", "")) % 2 != 0;
    return hasOpenQuote ? null : new LinkHeader(text).readLinks();
  }

  private @Nullable List<Link> readLinks() {
    List<Link> links = new ArrayList<>();
    while (true) {
      if (tryConsume(',')) {
        continue;
      }
      if (cursor.atEnd()) {
        return links;
      }
      int targetEnd = tryConsume('<') ? text.indexOf('>', cursor.getPos()) : -1;
      if (targetEnd < 0) {
        return null;
      }
      String target = text.substring(cursor.getPos(), targetEnd);
      cursor.updatePos(targetEnd + 1);
      Map<String, String> parameters = readParameters();
      String relations = Ascii.toLowerCase(parameters.getOrDefault("rel", ""));
      links.add(
          new Link(target, RELATION_SPLITTER.splitToList(relations), parameters.get("anchor")));
      if (!tryConsume(',') && !cursor.atEnd()) {
        return null;
      }
    }
  }

  /** Returns the first value of each parameter, by its name in lower case. */
  private Map<String, String> readParameters() {
    Map<String, String> parameters = new HashMap<>();
    while (tryConsume(';')) {
      String name = TOKENIZER.parseToken(text, cursor, Tokenizer.delimiters('=', ';', ','));
      String value =
          tryConsume('=')
              ? TOKENIZER.parseValue(text, cursor, Tokenizer.delimiters(';', ',', '<'))
              : "";
      parameters.putIfAbsent(Ascii.toLowerCase(name), value);
    }
    return parameters;
  }

  /** Skips whitespace, and then the expected character if it is next. */
  private boolean tryConsume(char expected) {
    TOKENIZER.skipWhiteSpace(text, cursor);
    if (cursor.atEnd() || text.charAt(cursor.getPos()) != expected) {
      return false;
    }
    cursor.updatePos(cursor.getPos() + 1);
    return true;
  }
}
