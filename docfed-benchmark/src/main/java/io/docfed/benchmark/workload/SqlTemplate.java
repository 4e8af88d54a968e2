package io.docfed.benchmark.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * SQL whose {@code :name} placeholders have been replaced by {@code $1}, {@code $2} and so on.
 *
 * @param parameterNames the name of each position
 */
public record SqlTemplate(String sql, List<String> parameterNames) {
  private static final Pattern PLACEHOLDER = Pattern.compile("(?<![:\\w]):([a-z][a-z0-9_]*)");

  private static final Map<String, SqlTemplate> CACHE = new ConcurrentHashMap<>();

  /** For the few statements of a workload: the cache never evicts. */
  static SqlTemplate parseCached(String text) {
    return CACHE.computeIfAbsent(text, SqlTemplate::parse);
  }

  public static SqlTemplate parse(String text) {
    List<String> names = new ArrayList<>();
    String sql =
        replacePlaceholders(
            text,
            name -> {
              if (!names.contains(name)) {
                names.add(name);
              }
              return "$" + (names.indexOf(name) + 1);
            });
    return new SqlTemplate(sql, List.copyOf(names));
  }

  /** Replaces each {@code :name} by the SQL text that {@code replacer} gives for the name. */
  public static String replacePlaceholders(String text, UnaryOperator<String> replacer) {
    return PLACEHOLDER
        .matcher(text)
        .replaceAll(match -> Matcher.quoteReplacement(replacer.apply(match.group(1))));
  }
}
