package io.docfed.model.config;

import com.google.common.collect.Iterables;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Schema;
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
              "VARCHAR",
              DataType.VARCHAR,
              "DATE",
              DataType.DATE,
              "TIMESTAMP",
              DataType.TIMESTAMP));

  private SchemaReader() {}

  static Schema readSchema(ConfigNode root) {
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
    Schema.Builder builder = Schema.builder(name, identityName, identityType);
    addFields(builder, root.get("fields"), identityName);
    Set<String> usedNames = new HashSet<>(root.getMap("fields").keySet());
    usedNames.addAll(List.of(name, identityName));
    root.getMap("collections")
        .forEach(
            (collectionName, fields) -> {
              builder.beginCollection(checkName(collectionName, fields, usedNames));
              addFields(builder, fields, identityName);
              ConfigNode key = fields.asMap().values().iterator().next();
              if (isNullable(key)) {
                throw key.createError(
                    "the first field of a collection is its key, and cannot be nullable");
              }
            });
    return builder.build();
  }

  private static void addFields(Schema.Builder builder, ConfigNode fields, String identityName) {
    if (fields.asMap().isEmpty()) {
      throw fields.createError("expected at least one field");
    }
    fields
        .asMap()
        .forEach(
            (name, type) ->
                builder.addField(
                    checkName(name, type, Set.of(identityName)), readType(type), isNullable(type)));
  }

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
              + SIMPLE_TYPES.keySet());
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
