package io.docfed.store.http;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.DocumentId;
import io.docfed.model.json.JsonInput;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.model.value.ValueParser;
import io.docfed.model.value.Values;
import io.docfed.source.store.Store;
import io.docfed.source.store.conformance.ReadOnlyConformanceSuite;
import io.docfed.source.store.conformance.TestCatalog;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;

/**
 * The service shuffles its rows, compares text without regard to case, and pages each fragment in
 * another way.
 */
class HttpStoreConformanceTest extends ReadOnlyConformanceSuite {
  private static final int PAGE_SIZE = 700;
  private static final List<Map<String, String>> PAGINGS =
      List.of(
          Map.of("type", "offset", "parameter", "from", "stable_order", "true"),
          Map.of(
              "type", "cursor", "parameter", "from", "next", "meta.next", "stable_order", "true"),
          Map.of("type", "page", "parameter", "page", "first", "1", "monotonic", "true"));

  private record Entry(DocumentId id, Row row, ObjectNode json) {}

  @AutoClose private final FakeService service = new FakeService();

  @Override
  protected Store openStore(Schema schema, Source source, List<Document> documents) {
    Map<String, Object> endpoints = new HashMap<>();
    Map<String, Function<FakeService.Call, FakeService.Reply>> handlers = new HashMap<>();
    for (FragmentView view : source.views()) {
      Fragment fragment = view.fragment();
      Map<String, Object> filters = new HashMap<>();
      fragment
          .getDeclaredFields()
          .forEach(
              field ->
                  filters.put(
                      field.name(),
                      Stream.of("equals", "prefix", "min", "max", "validated", "immutable")
                          .collect(
                              Collectors.toMap(
                                  kind -> kind,
                                  kind ->
                                      kind.equals("validated")
                                          ? "true"
                                          : kind.equals("immutable")
                                              ? String.valueOf(field.index() % 2 == 0)
                                              : field.name() + "_" + kind))));
      endpoints.put(
          fragment.name(),
          Map.of(
              fragment.isHeader() ? "document_version_header" : "immutable",
              fragment.isHeader() ? "ETag" : source.views().getFirst().equals(view),
              "path",
              "/" + fragment.name(),
              "records",
              "data",
              "id_parameter",
              "id",
              "max_ids",
              100,
              "filters",
              filters,
              "paging",
              PAGINGS.get(fragment.index())));
      List<Entry> entries = new ArrayList<>();
      documents.forEach(
          document ->
              document
                  .getRows(fragment)
                  .forEach(
                      row ->
                          entries.add(
                              new Entry(
                                  document.id(),
                                  row,
                                  toJson(schema, fragment, document.id(), row)))));
      Collections.shuffle(entries, new Random(1));
      handlers.put("/" + fragment.name(), call -> createReply(fragment, entries, call));
    }
    service.setHandler(call -> handlers.get(call.path()).apply(call));
    return new HttpStore(
        schema,
        TestCatalog.createShard(
            source,
            "http",
            Map.of(
                "url",
                service.getUrl(),
                "requests_per_second",
                1_000_000,
                "time_zone",
                "UTC",
                "timeout_ms",
                60_000,
                "endpoints",
                endpoints)));
  }

  private static ObjectNode toJson(Schema schema, Fragment fragment, DocumentId id, Row row) {
    ObjectNode json =
        JsonInput.MAPPER.createObjectNode().putPOJO(schema.identityName(), id.getStoredValue());
    for (Field field : fragment.getDeclaredFields()) {
      Object value = field.type().toSqlValue(row.get(field));
      json.putPOJO(
          field.name(),
          value instanceof LocalDate || value instanceof LocalDateTime ? value.toString() : value);
    }
    return json;
  }

  private static FakeService.Reply createReply(
      Fragment fragment, List<Entry> entries, FakeService.Call call) {
    Set<String> ids = new HashSet<>(call.parameters().getOrDefault("id", List.of()));
    Stream<Entry> matching =
        entries.stream().filter(entry -> ids.isEmpty() || ids.contains(entry.id().toString()));
    for (Field field : fragment.getDeclaredFields()) {
      for (String kind : List.of("equals", "prefix", "min", "max")) {
        for (String text : call.parameters().getOrDefault(field.name() + "_" + kind, List.of())) {
          Object constant = ValueParser.parse(kind, field.type(), text);
          matching =
              matching.filter(
                  entry ->
                      entry.row().get(field) != null
                          && matches(kind, entry.row().get(field), constant));
        }
      }
    }
    List<Entry> all = matching.toList();
    int from =
        Integer.parseInt(call.get("from", "0"))
            + (Integer.parseInt(call.get("page", "1")) - 1) * PAGE_SIZE;
    ObjectNode body = JsonInput.MAPPER.createObjectNode();
    ArrayNode data = body.putArray("data");
    all.stream().skip(from).limit(PAGE_SIZE).map(Entry::json).forEach(data::add);
    body.putObject("meta")
        .put("next", from + PAGE_SIZE < all.size() ? (Integer) (from + PAGE_SIZE) : null);
    return new FakeService.Reply(200, body.toString(), Map.of("ETag", "\"1\""));
  }

  private static boolean matches(String kind, Object value, Object constant) {
    return switch (kind) {
      case "equals" -> value.toString().equalsIgnoreCase(constant.toString());
      case "prefix" ->
          value
              .toString()
              .regionMatches(true, 0, constant.toString(), 0, constant.toString().length());
      case "min" -> Values.compare(value, constant) >= 0;
      default -> Values.compare(value, constant) <= 0;
    };
  }
}
