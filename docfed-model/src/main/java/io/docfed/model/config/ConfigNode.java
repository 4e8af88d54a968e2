package io.docfed.model.config;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.DocfedException;
import io.docfed.model.Suggestions;
import io.docfed.model.catalog.StoreConfig;
import io.docfed.model.schema.DataType;
import io.docfed.model.value.ValueParser;
import java.io.IOException;
import java.io.StringReader;
import java.math.BigDecimal;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.constructor.SafeConstructor;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;

/**
 * A value in a YAML file. Every accessor throws a {@link ConfigException} that names its line and
 * key.
 */
public final class ConfigNode {
  private static final int MAX_DEPTH = 50;
  private static final Pattern DURATION = Pattern.compile("([1-9][0-9]{0,5}) ?([smh])");

  private final String fileName;
  private final String path;
  private final int line;
  private final int depth;
  private final Node node;

  private ConfigNode(String fileName, String path, int line, int depth, Node node) {
    this.fileName = fileName;
    this.path = path;
    this.line = line;
    this.depth = depth;
    this.node = node;
    if (depth > MAX_DEPTH) {
      throw createError("is nested deeper than " + MAX_DEPTH + " levels");
    }
  }

  public static ConfigNode load(Path file) throws IOException {
    return parse(file.toString(), readText(file));
  }

  public static String readText(Path file) throws IOException {
    try {
      return Files.readString(file);
    } catch (CharacterCodingException e) {
      throw new ConfigException(file + ": is not UTF-8 text; save it as UTF-8");
    }
  }

  public static ConfigNode parse(String fileName, String text) {
    try {
      Node root =
          new Yaml(new SafeConstructor(new LoaderOptions())).compose(new StringReader(text));
      if (root == null) {
        throw new ConfigException(fileName + ":1: the file is empty");
      }
      return new ConfigNode(fileName, "", root.getStartMark().getLine() + 1, 0, root);
    } catch (MarkedYAMLException e) {
      throw new ConfigException(
          fileName
              + ":"
              + (e.getProblemMark().getLine() + 1)
              + ": invalid YAML: "
              + e.getProblem());
    } catch (YAMLException e) {
      throw new ConfigException(fileName + ": invalid YAML: " + e.getMessage());
    }
  }

  public boolean isMap() {
    return node instanceof MappingNode;
  }

  public boolean isList() {
    return node instanceof SequenceNode;
  }

  public int getLine() {
    return line;
  }

  public ConfigException createError(String message) {
    return new ConfigException(
        fileName + ":" + line + ": " + (path.isEmpty() ? "" : path + ": ") + message);
  }

  /** Returns the entries of a mapping in file order. A key without a value is an empty mapping. */
  public Map<String, ConfigNode> asMap() {
    Map<String, ConfigNode> entries = new LinkedHashMap<>();
    if (node instanceof MappingNode mapping) {
      for (NodeTuple tuple : mapping.getValue()) {
        int keyLine = tuple.getKeyNode().getStartMark().getLine() + 1;
        String key = new ConfigNode(fileName, path, keyLine, depth, tuple.getKeyNode()).asString();
        ConfigNode child =
            new ConfigNode(
                fileName,
                path.isEmpty() ? key : path + "." + key,
                keyLine,
                depth + 1,
                tuple.getValueNode());
        ConfigNode previous = entries.put(key, child);
        if (previous != null) {
          throw child.createError("is already defined on line " + previous.line);
        }
      }
    } else if (!isNull()) {
      throw createError("expected a mapping of keys to values");
    }
    return entries;
  }

  /** Rejects any key of this mapping that is not listed. */
  @CanIgnoreReturnValue
  public ConfigNode checkKeys(String... allowedKeys) {
    List<String> allowed = List.of(allowedKeys);
    asMap()
        .forEach(
            (key, child) -> {
              if (!allowed.contains(key)) {
                String suggestion = Suggestions.suggestName(key, allowed);
                throw child.createError(
                    "unknown key"
                        + (suggestion.isEmpty() ? "; expected one of " + allowed : suggestion));
              }
            });
    return this;
  }

  public Optional<ConfigNode> find(String key) {
    return Optional.ofNullable(asMap().get(key));
  }

  /** Returns the value at the longest prefix of the path that exists, to locate an error. */
  public ConfigNode findClosest(String... keys) {
    ConfigNode closest = this;
    for (String key : keys) {
      ConfigNode child = closest.isMap() ? closest.asMap().get(key) : null;
      if (child == null) {
        break;
      }
      closest = child;
    }
    return closest;
  }

  public ConfigNode get(String key) {
    return find(key).orElseThrow(() -> createError("the key \"" + key + "\" is required"));
  }

  /** Returns the entries of the mapping under key, which may be absent. */
  public Map<String, ConfigNode> getMap(String key) {
    return find(key).map(ConfigNode::asMap).orElse(Map.of());
  }

  /** Returns the elements of the list under key, which may be absent. */
  public List<ConfigNode> getList(String key) {
    return find(key).map(ConfigNode::asList).orElse(List.of());
  }

  /** Returns the elements of a list. A single value is a list of one. */
  public List<ConfigNode> asList() {
    if (node instanceof SequenceNode sequence) {
      return sequence.getValue().stream()
          .map(
              element ->
                  new ConfigNode(
                      fileName, path, element.getStartMark().getLine() + 1, depth + 1, element))
          .toList();
    }
    return isNull() ? List.of() : List.of(this);
  }

  /** Returns a scalar as it is written, so that {@code 007} and {@code NO} stay text. */
  public String asString() {
    if (node instanceof ScalarNode scalar && !isNull()) {
      return scalar.getValue();
    }
    throw createError("expected a single value");
  }

  public boolean asBoolean() {
    return (Long) parseAs(DataType.BOOLEAN) != 0;
  }

  public int asInt(int min, int max) {
    long value = (Long) parseAs(DataType.BIGINT);
    if (value < min || value > max) {
      throw createError(value + " is not in " + min + ".." + max);
    }
    return (int) value;
  }

  public Duration asDuration() {
    Matcher matcher = DURATION.matcher(asString());
    if (!matcher.matches()) {
      throw createError("expected a duration of at least 1s, such as 5s, 10m or 2h");
    }
    return Duration.parse("PT" + matcher.group(1) + matcher.group(2));
  }

  /** Returns the stored value that a scalar spells. */
  public Object parseAs(DataType type) {
    String text = asString();
    try {
      return ValueParser.parse("invalid value", type, text);
    } catch (DocfedException e) {
      throw createError(e.getMessage());
    }
  }

  /**
   * Returns a mapping as nested maps, lists, strings, longs, decimals and booleans. Null values are
   * omitted.
   */
  public Map<String, Object> toPlainMap() {
    Map<String, Object> values = new LinkedHashMap<>();
    asMap()
        .forEach(
            (key, child) ->
                values.put(key, child.isNull() ? StoreConfig.Null.VALUE : child.toPlainValue()));
    return values;
  }

  private Object toPlainValue() {
    if (node instanceof MappingNode) {
      return toPlainMap();
    }
    if (node instanceof SequenceNode) {
      return asList().stream().map(ConfigNode::toPlainValue).toList();
    }
    String text = asString();
    if (node.getTag().equals(Tag.STR)) {
      return text;
    }
    if (text.matches("(?i)true|false")) {
      return Boolean.valueOf(text);
    }
    if (text.matches("-?(0|[1-9]\\d{0,17})")) {
      return Long.valueOf(text);
    }
    return text.matches("-?\\d+\\.\\d+") ? new BigDecimal(text) : text;
  }

  private boolean isNull() {
    return node.getTag().equals(Tag.NULL);
  }
}
