package io.docfed.store.http;

import static io.docfed.source.store.conformance.RandomStoreWorkload.LATEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Capabilities;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.StoreConfig;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Selection;
import io.docfed.source.store.Store;
import io.docfed.source.store.conformance.TestCatalog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;

/** A fake service with one endpoint, whose options a test changes before it opens the store. */
abstract class LicencesFixture {
  static final String ONE_ROW =
      "[{\"id\": \"a\", \"number\": 1, \"status\": \"V\", \"fee\": 1.50}]";

  final Schema schema =
      Schema.builder("traders", "id", DataType.VARCHAR)
          .beginCollection("licences")
          .addField("number", DataType.INTEGER, false)
          .addField("status", DataType.VARCHAR, false)
          .addField("fee", DataType.decimal(18, 2), true)
          .build();
  final Fragment licences = schema.getCollection("licences");
  final Field status = licences.getField("status");
  final Map<String, Object> endpoint =
      new HashMap<>(Map.of("path", "/licences", "paging", Map.of("type", "none")));
  final Map<String, Object> options = new HashMap<>();
  final Map<String, Object> feeMapping = new HashMap<>(Map.of("may_be_absent", true));
  final Map<String, Object> identityMapping = new HashMap<>();
  Set<Field> bindingFields;
  @AutoClose final FakeService service = new FakeService();

  long count(Selection selection) {
    try (Store store = openStore()) {
      return store.count(selection, LATEST);
    }
  }

  void assertCountFails(ErrorCode code, String message) {
    assertThatThrownBy(() -> count(Selection.of()))
        .hasMessageContaining(message)
        .isInstanceOfSatisfying(
            DocfedException.class, e -> assertThat(e.getCode()).isEqualTo(code));
  }

  Store openStore() {
    return new HttpStore(schema, createShard());
  }

  Shard createShard() {
    options.putIfAbsent("url", service.getUrl());
    options.putAll(
        Map.of(
            "endpoints",
            Map.of("licences", endpoint),
            "mapping",
            Map.of(
                "licences",
                Map.of(
                    "identity",
                    identityMapping,
                    "fields",
                    Map.of(
                        "fee",
                        feeMapping,
                        "status",
                        Map.of("codes", Map.of("V", "VALID", "R", "REVOKED")))))));
    Capabilities capabilities =
        new Capabilities(
            Map.of(status, Set.of(FieldFilter.Operator.EQUALITY)),
            Set.of(),
            true,
            false,
            false,
            1000,
            bindingFields == null,
            bindingFields == null ? Set.of() : bindingFields);
    Source source =
        new Source(
            "tested",
            List.of(FragmentView.of(licences)),
            capabilities,
            true,
            1,
            1,
            StoreConfig.EMBEDDED);
    return TestCatalog.createShard(source, "http", options);
  }
}
