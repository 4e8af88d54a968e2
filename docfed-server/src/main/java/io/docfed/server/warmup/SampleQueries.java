package io.docfed.server.warmup;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.ViewGroup;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.server.json.Json;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;

/** Draws searches on the fields that the sources filter on, with the values of sample documents. */
final class SampleQueries {
  private static final int MAX_CONJUNCTS = 3;
  private static final int MAX_FILTERS_PER_CONJUNCT = 2;
  private static final int MAX_COLLECTION_SIZE = 50;
  private static final int QUERIES_PER_COLLECTION_SIZE = 512;

  /** Each rare construct appears in one of this many queries. */
  private static final int RARE_INVERSE_PROBABILITY = 8;

  private final Federation federation;
  private final List<JsonNode> documents;
  private final JsonNode firstId;
  private final Random random = new Random(0);
  private int queryCount;

  /** A query that no view of all documents answers searches only the ids from {@code firstId}. */
  SampleQueries(Federation federation, List<JsonNode> documents, JsonNode firstId) {
    this.federation = federation;
    this.documents = documents;
    this.firstId = firstId;
  }

  /** Returns a query for the newest {@code count} documents after skipping {@code offset}. */
  static ObjectNode createNewestQuery(Schema schema, String selectList, int count, int offset) {
    return createQuery(
        "SELECT %s FROM %s ORDER BY %s DESC LIMIT %d OFFSET %d"
            .formatted(
                selectList, quote(schema.name()), quote(schema.identityName()), count, offset));
  }

  private static ObjectNode createQuery(String sql) {
    return Json.createObject()
        .put("sql", sql)
        .put("max_collection_size", MAX_COLLECTION_SIZE)
        .put("allow_partial", true);
  }

  synchronized ObjectNode drawQuery() {
    ArrayNode parameters = Json.createObject().arrayNode();
    List<Field> usedFields = new ArrayList<>();
    List<ViewGroup> groups = new ArrayList<>(federation.getGroups());
    Collections.shuffle(groups, random);
    JsonNode document = draw(documents);
    StringBuilder filter = new StringBuilder("(");
    for (ViewGroup group : Iterables.limit(groups, 1 + random.nextInt(MAX_CONJUNCTS))) {
      filter.append(
          filter.length() == 1 ? "" : isRare() ? " AND NOT " : isRare() ? " OR " : " AND ");
      filter.append(drawConjunct(group, document, parameters, usedFields));
    }
    filter.append(')');
    String identity = "d." + quote(federation.getSchema().identityName());
    boolean isCount = isRare();
    if (isCount
        || federation.getMaterializedViews().stream()
            .noneMatch(
                view -> view.filter() == null && usedFields.stream().allMatch(view::holds))) {
      filter
          .append(" AND ")
          .append(identity)
          .append(" >= $")
          .append(parameters.add(firstId).size());
    }
    String source = " FROM " + quote(federation.getSchema().name()) + " d WHERE " + filter;
    List<Field> orderFields =
        List.copyOf(federation.getRootGroup().sources().getFirst().capabilities().topKFields());
    String order =
        orderFields.isEmpty() || random.nextBoolean()
            ? identity
            : "d." + quote(draw(orderFields).name());
    // Each size has its own entries in the document cache, so the fetches keep running too.
    return createQuery(
            isCount
                ? "SELECT count(*)" + source
                : "SELECT *" + source + " ORDER BY " + order + " DESC LIMIT 20")
        .put(
            "max_collection_size", MAX_COLLECTION_SIZE + queryCount++ / QUERIES_PER_COLLECTION_SIZE)
        .set("parameters", parameters);
  }

  /** All filters of a conjunct hold for one row, so that they are never contradictory. */
  private String drawConjunct(
      ViewGroup group, JsonNode document, ArrayNode parameters, List<Field> usedFields) {
    Fragment fragment = group.fragment();
    JsonNode row = fragment.isHeader() ? document : document.path(fragment.name()).path(0);
    List<Field> fields = new ArrayList<>(group.fields());
    usedFields.add(fields.getFirst());
    Collections.shuffle(fields, random);
    List<String> filters = new ArrayList<>();
    int filterCount = 1 + random.nextInt(MAX_FILTERS_PER_CONJUNCT);
    for (Field field : fields) {
      Set<FieldFilter.Operator> operators =
          group.sources().getFirst().capabilities().filters().get(field);
      if (operators != null && row.hasNonNull(field.name()) && filters.size() < filterCount) {
        usedFields.add(field);
        filters.add(
            (fragment.isHeader() ? "d." : "i.")
                + quote(field.name())
                + (operators.contains(FieldFilter.Operator.RANGE) ? " >= $" : " = $")
                + parameters.add(row.get(field.name())).size());
      }
    }
    String condition = filters.isEmpty() ? "TRUE" : String.join(" AND ", filters);
    return fragment.isHeader()
        ? "(" + condition + ")"
        : "EXISTS (SELECT 1 FROM d." + quote(fragment.name()) + " i WHERE " + condition + ")";
  }

  private boolean isRare() {
    return random.nextInt(RARE_INVERSE_PROBABILITY) == 0;
  }

  private <T> T draw(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  static String quote(String name) {
    return '"' + name + '"';
  }
}
