package io.docfed.store.mongodb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Capabilities;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.StoreConfig;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Selection;
import io.docfed.model.value.Row;
import io.docfed.source.store.Store;
import java.util.List;
import java.util.Map;
import org.bson.BsonDocument;

/** A new database with one mapped collection, for each test. */
abstract class PaymentsFixture {
  final MongoServer server;
  final MongoDatabase database;
  final MongoDatabase admin;
  final MongoCollection<BsonDocument> payments;
  final Fragment fragment = createSchema(DataType.BIGINT).getCollection("payments");
  final Selection large =
      Selection.of(
          Atom.of(
              fragment,
              new FieldFilter.Range(fragment.getField("amount"), 10, Long.MAX_VALUE),
              FieldFilter.In.of(fragment.getField("status"), "PAID")));

  PaymentsFixture() {
    this(MongoServer.getShared());
  }

  PaymentsFixture(MongoServer server) {
    this.server = server;
    database = server.createDatabase();
    admin = server.getClient().getDatabase("admin");
    payments = database.getCollection("payments", BsonDocument.class);
  }

  /** Returns how often the fail point was entered before. */
  @CanIgnoreReturnValue
  long setFailPoint(String name, String mode, String data) {
    return admin
        .runCommand(
            BsonDocument.parse(
                "{configureFailPoint: '%s', mode: %s, data: {%s}}".formatted(name, mode, data)),
            BsonDocument.class)
        .getNumber("count")
        .longValue();
  }

  static Schema createSchema(DataType identityType) {
    return Schema.builder("invoices", "id", identityType)
        .beginCollection("payments")
        .addField("number", DataType.INTEGER, false)
        .addField("status", DataType.VARCHAR, false)
        .addField("amount", DataType.decimal(15, 2), false)
        .addField("paid_at", DataType.TIMESTAMP, true)
        .build();
  }

  static DocumentChange createChange(long id, long paidAt) {
    return new DocumentChange(
        DocumentId.of(id), List.of(new RowChange(1, null, Row.of(1L, "PAID", 500L, paidAt))));
  }

  static DocumentChange createUpdate(long paidAt) {
    return new DocumentChange(
        DocumentId.of(1),
        List.of(
            new RowChange(1, Row.of(1L, "UNPAID", 500L, null), Row.of(1L, "PAID", 500L, paidAt))));
  }

  static Map<String, Object> createOptions(Map<String, String> types) {
    return Map.of(
        "types",
        Map.of("payments", types),
        "mapping",
        Map.of(
            "payments",
            Map.of(
                "fields",
                Map.of(
                    "paid_at",
                    Map.of("may_be_absent", true),
                    "status",
                    Map.of("codes", Map.of("P", "PAID", "U", "UNPAID"))))));
  }

  Source createSource(boolean readOnly) {
    return new Source(
        "tested",
        List.of(FragmentView.of(fragment)),
        Capabilities.createUnrestricted(fragment.fields()),
        readOnly,
        1,
        1,
        StoreConfig.EMBEDDED);
  }

  Store openStore(boolean readOnly) {
    return server.openStore(
        createSchema(DataType.BIGINT), createSource(readOnly), database, createOptions(Map.of()));
  }

  void insert(String json) {
    payments.insertOne(BsonDocument.parse(json));
  }

  static void assertFails(Runnable action, ErrorCode code, String message) {
    assertThatThrownBy(action::run)
        .hasMessageContaining(message)
        .isInstanceOfSatisfying(
            DocfedException.class, e -> assertThat(e.getCode()).isEqualTo(code));
  }
}
