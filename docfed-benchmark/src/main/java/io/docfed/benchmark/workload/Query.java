package io.docfed.benchmark.workload;

import io.docfed.benchmark.customs.DossierJson;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/** A statement with its parameters, and the same filter and order in Java for the checks. */
public sealed interface Query permits Search, ShapeSearch {
  SearchKind getKind();

  /** Returns the statement, with {@code :name} placeholders. */
  String buildSql();

  /** Returns a Long, a String, or a LocalDateTime in UTC. */
  Object getParameter(String name);

  /** Evaluates the filter without SQL or engine code. */
  boolean matches(DossierAttributes dossier);

  SortOrder getOrder();

  /** Returns the filter's range of {@code lodged_at}, if it has one. */
  Search.@Nullable Window getLodgedWindow();

  /** Returns the filter's conditions on a line item, if it has any. */
  Search.@Nullable Commodity getItemFilter();

  /** Returns the same query with another {@code :threshold}, in whole currency units. */
  Query withThreshold(long threshold);

  default long getSortKey(DossierAttributes dossier) {
    return getOrder().getSortKey(dossier);
  }

  /** Returns the body for {@code POST /v1/query}. */
  default byte[] encodeRequest(Duration timeout, boolean useViews) {
    return encodeRequest(timeout, useViews, null);
  }

  /** Returns the body for {@code POST /v1/query}, at {@code snapshot} unless that is null. */
  default byte[] encodeRequest(Duration timeout, boolean useViews, @Nullable Long snapshot) {
    SqlTemplate template = SqlTemplate.parseCached(buildSql());
    return DossierJson.toBytes(
        json -> {
          json.writeStartObject();
          json.writeStringField("sql", template.sql());
          json.writeArrayFieldStart("parameters");
          for (String name : template.parameterNames()) {
            switch (getParameter(name)) {
              case Long number -> json.writeNumber(number);
              case LocalDateTime time ->
                  json.writeString(time.toInstant(ZoneOffset.UTC).toString());
              case Object text -> json.writeString(text.toString());
            }
          }
          json.writeEndArray();
          json.writeNumberField("max_collection_size", Search.MAX_COLLECTION_SIZE);
          json.writeNumberField("timeout_ms", timeout.toMillis());
          if (!useViews) {
            json.writeBooleanField("use_views", false);
          }
          if (snapshot != null) {
            json.writeNumberField("snapshot", snapshot);
          }
          json.writeEndObject();
        });
  }
}
