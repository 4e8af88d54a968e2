package io.docfed.model.config;

import com.google.common.collect.Lists;
import io.docfed.model.Suggestions;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import java.util.List;
import java.util.stream.Stream;

/** Resolves plain and collection-qualified names among the fields that a source holds. */
record FieldNames(Schema schema, List<Field> fields) {
  String qualify(Field field) {
    return field.isHeaderField()
        ? field.name()
        : schema.getFragment(field.fragmentIndex()) + "." + field;
  }

  Field resolve(ConfigNode node) {
    return resolve(node.asString(), node);
  }

  /**
   * An unqualified name is a header field if the source holds one, else the only collection field
   * so named.
   */
  Field resolve(String name, ConfigNode node) {
    List<Field> matches = fields.stream().filter(field -> qualify(field).equals(name)).toList();
    if (matches.isEmpty()) {
      matches = fields.stream().filter(field -> field.name().equals(name)).toList();
    }
    if (matches.size() > 1) {
      throw node.createError(
          "\"" + name + "\" is ambiguous; write one of " + Lists.transform(matches, this::qualify));
    }
    if (matches.isEmpty()) {
      List<String> names =
          fields.stream().flatMap(field -> Stream.of(field.name(), qualify(field))).toList();
      throw node.createError(
          "the view selects no field \"" + name + "\"" + Suggestions.suggestName(name, names));
    }
    return matches.getFirst();
  }

  /**
   * Throws if one of the fields, which the node lists, has no filters that an index could serve.
   */
  static void checkIndexable(List<Field> fields, ConfigNode node) {
    for (Field field : fields) {
      if (field.type().isStructured()) {
        throw node.createError(field + " is " + field.type() + ", which cannot be indexed");
      }
    }
  }
}
