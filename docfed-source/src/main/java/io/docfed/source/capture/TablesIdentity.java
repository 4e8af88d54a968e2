package io.docfed.source.capture;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import java.util.List;

/** Hashes of what tells a restore or a truncation of the mapped tables from other DDL. */
public record TablesIdentity(String objects, String storage, String definitions) {
  /**
   * Hashes the descriptions.
   *
   * @param objects changes only if a table is dropped and created again. Empty if nothing does
   * @param storage changes then too, and may at a truncation or any other DDL
   * @param definitions changes with the DDL that explains another storage, and not by a restore
   */
  public static TablesIdentity of(
      List<String> objects, List<String> storage, List<String> definitions) {
    return new TablesIdentity(hashTexts(objects), hashTexts(storage), hashTexts(definitions));
  }

  private static String hashTexts(List<String> texts) {
    return Hashing.murmur3_128().hashString(texts.toString(), UTF_8).toString();
  }

  /** Returns a text without spaces. */
  public String format() {
    return objects + "/" + storage + "/" + definitions;
  }

  /** Takes an earlier {@link #format}. Any other text counts as replaced. */
  public boolean replaces(String earlier) {
    List<String> parts = Splitter.on('/').splitToList(earlier);
    return parts.size() != 3
        || !parts.getFirst().equals(objects)
        || (!parts.get(1).equals(storage) && parts.getLast().equals(definitions));
  }
}
