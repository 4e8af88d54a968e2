package io.docfed.store.mysql.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;

/** Quotes names and values so that they mean the same in every {@code sql_mode}. */
public final class SqlText {
  private SqlText() {}

  public static String quoteName(String name) {
    return '`' + name.replace("`", "``") + '`';
  }

  public static String joinNames(List<String> names) {
    return names.stream().map(SqlText::quoteName).collect(Collectors.joining(", "));
  }

  public static String quoteText(String text) {
    return "_utf8mb4 " + quoteBytes(text.getBytes(UTF_8));
  }

  public static String quoteBytes(byte[] bytes) {
    return "X'" + HexFormat.of().formatHex(bytes) + "'";
  }
}
