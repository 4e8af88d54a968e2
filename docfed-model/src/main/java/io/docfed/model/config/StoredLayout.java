package io.docfed.model.config;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.docfed.model.catalog.Federation;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a cluster's history adds to its federation file: the position of each field and collection,
 * and the removed sources. A file has it as one generated comment, unless it follows from the file.
 *
 * @param fragments by fragment index: the fragment's name, then its declared fields' names by
 *     position. {@link #DROPPED} stands for a dropped collection or field
 */
public record StoredLayout(List<List<String>> fragments, List<String> removedSources) {
  static final String DROPPED = "";
  static final StoredLayout EMPTY = new StoredLayout(List.of(), List.of());

  private static final String PREFIX = "# docfed-layout (generated; do not edit): ";
  private static final Pattern LINE = Pattern.compile("(?m)^" + Pattern.quote(PREFIX) + "(.*)\\R?");
  private static final ObjectMapper MAPPER = new ObjectMapper();

  public static StoredLayout of(Federation federation) {
    return of(federation.getSchema(), federation.getRemovedSourceNames());
  }

  static StoredLayout of(Schema schema, List<String> removedSources) {
    List<List<String>> fragments = new ArrayList<>();
    for (int index = 0; index < schema.fragmentIndexCount(); index++) {
      Fragment fragment = schema.findFragment(index);
      List<String> names = new ArrayList<>(List.of(fragment == null ? DROPPED : fragment.name()));
      for (int i = index == Schema.HEADER_INDEX ? 1 : 0;
          fragment != null && i < fragment.rowWidth();
          i++) {
        Field field = fragment.findField(i);
        names.add(field == null ? DROPPED : field.name());
      }
      fragments.add(names);
    }
    return new StoredLayout(fragments, removedSources);
  }

  /** Returns the layout in a federation file's text, or {@link #EMPTY}. */
  static StoredLayout find(String fileName, String text) {
    Matcher line = LINE.matcher(text);
    try {
      return line.find() ? MAPPER.readValue(line.group(1), StoredLayout.class) : EMPTY;
    } catch (JsonProcessingException e) {
      throw new ConfigException(
          "%s:%d: the generated layout is damaged; `docfed cluster versions --show N` prints the cluster's file"
              .formatted(fileName, text.substring(0, line.start()).lines().count() + 1));
    }
  }

  public StoredLayout withRemovedSources(List<String> names) {
    return new StoredLayout(fragments, names);
  }

  /**
   * Returns this layout of an earlier version, with the positions that {@code later} has added
   * since as dropped ones.
   */
  public StoredLayout padTo(StoredLayout later) {
    List<List<String>> padded = new ArrayList<>();
    for (int index = 0; index < later.fragments.size(); index++) {
      List<String> names =
          new ArrayList<>(index < fragments.size() ? fragments.get(index) : List.of());
      while (names.size() < later.fragments.get(index).size()) {
        names.add(DROPPED);
      }
      padded.add(names);
    }
    return new StoredLayout(padded, later.removedSources);
  }

  /** Returns the text of a federation file with this layout instead of its own. */
  public String writeTo(String text) {
    String plain = removeFrom(text);
    return plain + (plain.endsWith("\n") ? "" : "\n") + PREFIX + MAPPER.valueToTree(this) + "\n";
  }

  static String removeFrom(String text) {
    return LINE.matcher(text).replaceAll("");
  }
}
