package io.docfed.model;

import java.util.Collection;
import java.util.Locale;
import java.util.Map;
import org.apache.commons.text.similarity.LevenshteinDistance;

/** Suggests the known name nearest to a misspelled one. */
public final class Suggestions {
  private static final int MAX_DISTANCE = 3;

  private Suggestions() {}

  /** Returns {@code ; did you mean "x"?} to append to a message, or "" if no candidate is near. */
  public static String suggestName(String name, Collection<String> candidates) {
    LevenshteinDistance distance =
        new LevenshteinDistance(Math.min(MAX_DISTANCE, 1 + name.length() / 4));
    String lowerCaseName = name.toLowerCase(Locale.ROOT);
    return candidates.stream()
        .map(
            candidate ->
                Map.entry(
                    candidate, distance.apply(lowerCaseName, candidate.toLowerCase(Locale.ROOT))))
        .filter(entry -> entry.getValue() >= 0)
        .min(Map.Entry.comparingByValue())
        .map(entry -> "; did you mean \"" + entry.getKey() + "\"?")
        .orElse("");
  }
}
