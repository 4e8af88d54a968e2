package io.docfed.store.mongodb;

import io.docfed.model.change.WriteRule;
import io.docfed.model.schema.Field;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/** Finds the mapped fields that a collection's validator and unique indexes read together. */
final class WriteRuleReader {
  /** The keywords of an object's schema that relate no property to another. */
  private static final Set<String> INDEPENDENT_KEYWORDS =
      Set.of(
          "bsonType",
          "type",
          "title",
          "description",
          "required",
          "properties",
          "additionalProperties");

  private static final Set<String> PROPERTY_KEYWORDS =
      Set.of("properties", "patternProperties", "dependencies", "required");

  private WriteRuleReader() {}

  static List<WriteRule> readRules(Database database, MappedFragment fragment) {
    String prefix = fragment.collectionName() + ".";
    List<WriteRule> rules = new ArrayList<>();
    if (!testsPropertiesIndependently(new OwnerValidator(database, fragment).getQuery())) {
      rules.add(WriteRule.createConstraint(prefix + "validator", listFields(fragment, _ -> true)));
    }
    for (BsonDocument index :
        database
            .getCollection(fragment.collectionName())
            .listIndexes(BsonDocument.class)
            .into(new ArrayList<>())) {
      if (index.containsKey("unique")) {
        Predicate<String> isRead =
            path ->
                index.containsKey("partialFilterExpression")
                    || index.getDocument("key").keySet().stream()
                        .anyMatch(key -> (path + ".").startsWith(key + "."));
        rules.add(
            WriteRule.createConstraint(
                prefix + index.getString("name").getValue(), listFields(fragment, isRead)));
      }
    }
    return rules;
  }

  private static List<Field> listFields(MappedFragment fragment, Predicate<String> pathFilter) {
    return fragment.fields().stream()
        .filter(field -> pathFilter.test(field.getPath()))
        .map(BsonField::getField)
        .toList();
  }

  /** Returns whether the query is a conjunction of conditions on one property each. */
  private static boolean testsPropertiesIndependently(BsonDocument query) {
    return query.entrySet().stream()
        .allMatch(
            entry ->
                switch (entry.getKey()) {
                  case "$and" ->
                      entry.getValue().asArray().stream()
                          .allMatch(
                              conjunct -> testsPropertiesIndependently(conjunct.asDocument()));
                  case "$jsonSchema" -> isIndependentObjectSchema(entry.getValue());
                  default -> !entry.getKey().startsWith("$");
                });
  }

  private static boolean isIndependentObjectSchema(BsonValue schema) {
    BsonDocument keywords = schema.asDocument();
    return INDEPENDENT_KEYWORDS.containsAll(keywords.keySet())
        && keywords.getDocument("properties", new BsonDocument()).values().stream()
            .filter(WriteRuleReader::namesProperties)
            .allMatch(WriteRuleReader::isIndependentObjectSchema);
  }

  /** Returns whether a part of the schema describes the properties of an embedded document. */
  private static boolean namesProperties(BsonValue schema) {
    return switch (schema) {
      case BsonDocument keywords ->
          !Collections.disjoint(keywords.keySet(), PROPERTY_KEYWORDS)
              || keywords.values().stream().anyMatch(WriteRuleReader::namesProperties);
      case BsonArray alternatives ->
          alternatives.stream().anyMatch(WriteRuleReader::namesProperties);
      default -> false;
    };
  }
}
