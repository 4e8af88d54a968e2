package io.docfed.model.config;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Schema;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the {@code document}, {@code identity}, {@code fields} and {@code collections} keys. */
final class SchemaReader {
  private static final Pattern NAME = Pattern.compile("[a-z][a-z0-9_]{0,62}");
  private static final Pattern DECIMAL =
      Pattern.compile("(?:DECIMAL|NUMERIC)\\((\\d{1,2})(?:,(\\d{1,2}))?\\)");
  private static final Map<String, DataType> SIMPLE_TYPES =
      new TreeMap<>(
          Map.of(
              "BOOLEAN",
              DataType.BOOLEAN,
              "INTEGER",
              DataType.INTEGER,
              "BIGINT",
              DataType.BIGINT,
              "DOUBLE",
              DataType.DOUBLE,
              "JSON",
              DataType.JSON,
              "VARCHAR",
              DataType.VARCHAR,
              "DATE",
              DataType.DATE,
              "TIMESTAMP",
              DataType.TIMESTAMP));

  private SchemaReader() {}

  /**
   * Keeps the positions of {@code layout}, and appends the fields and collections that it lacks.
   */
  static Schema readSchema(ConfigNode root, StoredLayout layout) {
    String name = checkName(root.get("document").asString(), root.get("document"), Set.of());
    Map<String, ConfigNode> identity = root.get("identity").asMap();
    if (identity.size() != 1) {
      throw root.get("identity")
          .createError("expected one name with its type, as in {order_id: BIGINT}");
    }
    ConfigNode identityNode = Iterables.getOnlyElement(identity.values());
    String identityName =
        checkName(Iterables.getOnlyElement(identity.keySet()), identityNode, Set.of());
    DataType identityType = readType(identityNode);
    if (isNullable(identityNode)
        || !(identityType.isText() || identityType.equals(DataType.BIGINT))) {
      throw identityNode.createError(
          "the identity must be BIGINT or VARCHAR and not nullable, but is "
              + identityNode.asString());
    }
    Map<String, ConfigNode> renames = root.getMap("renamed");
    Map<String, ConfigNode> collections = root.getMap("collections");
    renames.forEach((oldName, newName) -> checkRename(root, oldName, newName));
    List<List<String>> stored = layout.fragments();
    Schema.Builder builder = Schema.builder(name, identityName, identityType);
    ConfigNode header = root.get("fields");
    addFields(
        builder,
        header,
        identityName,
        assignPositions(listFieldNames(stored, Schema.HEADER_INDEX), header.asMap(), renames, ""));

    Set<String> usedNames = new HashSet<>(header.asMap().keySet());
    usedNames.addAll(List.of(name, identityName));
    List<String> collectionNames =
        assignPositions(
            stored.stream().skip(1).map(List::getFirst).toList(), collections, renames, "");
    for (int i = 0; i < collectionNames.size(); i++) {
      String collectionName = collectionNames.get(i);
      builder.beginCollection(collectionName);
      ConfigNode fields = collections.get(collectionName);
      if (fields != null) {
        checkName(collectionName, fields, usedNames);
        List<String> names =
            assignPositions(
                listFieldNames(stored, i + 1), fields.asMap(), renames, collectionName + ".");
        addFields(builder, fields, identityName, names);
        checkKey(fields, names.getFirst());
      }
    }
    return builder.build();
  }

  private static void checkRename(ConfigNode root, String oldName, ConfigNode newName) {
    int separator = oldName.indexOf('.');
    Set<String> declaredNames =
        separator < 0
            ? Sets.union(root.getMap("fields").keySet(), root.getMap("collections").keySet())
            : root.findClosest("collections", oldName.substring(0, separator)).asMap().keySet();
    if (!declaredNames.contains(newName.asString())) {
      throw newName.createError(
          "the file declares no \"%s\"; expected `OLD: NEW` or `COLLECTION.OLD: NEW`, with the collection's new name"
              .formatted(newName.asString()));
    }
  }

  private static List<String> listFieldNames(List<List<String>> stored, int fragmentIndex) {
    return fragmentIndex < stored.size()
        ? stored.get(fragmentIndex).stream().skip(1).toList()
        : List.of();
  }

  /** Returns the declared names by position. A rename that has already happened is ignored. */
  private static List<String> assignPositions(
      List<String> storedNames,
      Map<String, ConfigNode> declared,
      Map<String, ConfigNode> renames,
      String renamePrefix) {
    List<String> names = new ArrayList<>();
    for (String storedName : storedNames) {
      ConfigNode rename = renames.get(renamePrefix + storedName);
      String name =
          rename == null || storedNames.contains(rename.asString())
              ? storedName
              : rename.asString();
      if (rename != null && names.contains(name)) {
        throw rename.createError("another entry of renamed has the new name " + name + " too");
      }
      names.add(declared.containsKey(name) ? name : StoredLayout.DROPPED);
    }
    declared.forEach(
        (name, node) -> {
          if (!names.contains(checkName(name, node, Set.of()))) {
            names.add(name);
          }
        });
    return names;
  }

  private static void checkKey(ConfigNode fields, String storedKeyName) {
    Map.Entry<String, ConfigNode> key = fields.asMap().entrySet().iterator().next();
    if (!key.getKey().equals(storedKeyName)) {
      throw key.getValue()
          .createError("the first field of a collection is its key, which cannot be replaced");
    }
    if (isNullable(key.getValue())) {
      throw key.getValue()
          .createError("the first field of a collection is its key, and cannot be nullable");
    }
    if (!readType(key.getValue()).hasStoredEquality()) {
      throw key.getValue()
          .createError(
              "the first field of a collection is its key, and cannot be DOUBLE, JSON or an array");
    }
  }

  private static void addFields(
      Schema.Builder builder, ConfigNode fields, String identityName, List<String> names) {
    Map<String, ConfigNode> types = fields.asMap();
    if (types.isEmpty()) {
      throw fields.createError("expected at least one field");
    }
    for (String name : names) {
      ConfigNode type = types.get(name);
      if (type == null) {
        builder.skipField();
      } else {
        builder.addField(
            checkName(name, type, Set.of(identityName)), readType(type), isNullable(type));
      }
    }
  }

  @CanIgnoreReturnValue
  private static String checkName(String name, ConfigNode node, Set<String> usedNames) {
    if (!NAME.matcher(name).matches()) {
      throw node.createError("the name \"" + name + "\" must match " + NAME);
    }
    if (usedNames.contains(name)) {
      throw node.createError("the name \"" + name + "\" is already used in this document type");
    }
    return name;
  }

  private static boolean isNullable(ConfigNode type) {
    return type.asString().endsWith("?");
  }

  private static DataType readType(ConfigNode node) {
    String text = node.asString().replaceAll("\\s|\\?$", "").toUpperCase(Locale.ROOT);
    if (!text.endsWith("[]")) {
      return parseScalarType(node, text);
    }
    DataType elementType = parseScalarType(node, text.substring(0, text.length() - "[]".length()));
    if (elementType.isStructured()) {
      throw node.createError(
          "an array cannot have JSON elements; use JSON, which can hold an array");
    }
    return DataType.storedArrayOf(elementType);
  }

  private static DataType parseScalarType(ConfigNode node, String text) {
    DataType simpleType = SIMPLE_TYPES.get(text);
    if (simpleType != null) {
      return simpleType;
    }
    Matcher decimal = DECIMAL.matcher(text);
    if (!decimal.matches()) {
      throw node.createError(
          "unknown type \""
              + node.asString()
              + "\"; expected DECIMAL(precision,scale) or one of "
              + SIMPLE_TYPES.keySet()
              + ", followed by [] for an array");
    }
    int precision = Integer.parseInt(decimal.group(1));
    int scale = decimal.group(2) == null ? 0 : Integer.parseInt(decimal.group(2));
    if (precision < 1 || precision > DataType.MAX_STORED_PRECISION || scale > precision) {
      throw node.createError(
          "a DECIMAL needs a precision in 1.."
              + DataType.MAX_STORED_PRECISION
              + " and a scale of at most its precision");
    }
    return DataType.decimal(precision, scale);
  }
}
