package io.docfed.store.mysql;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.docfed.model.catalog.Federation;
import io.docfed.model.config.FederationLoader;
import io.docfed.source.capture.CaptureProvider;
import io.docfed.source.inspect.FederationDrafter;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class MysqlInspectorTest {
  private static final String TABLES =
      """
      SET sql_mode = 'ALLOW_INVALID_DATES';
      CREATE TABLE countries (code char(2) PRIMARY KEY, name varchar(40));
      CREATE TABLE Orders (OrderId int unsigned PRIMARY KEY, country char(2), paid boolean NOT NULL, priority tinyint(1), hash bigint unsigned, serial_number bigint unsigned,
        total decimal(30, 10), price decimal(8, 2), due date NOT NULL, guessed date, placed datetime NOT NULL, changed timestamp NOT NULL DEFAULT now() ON UPDATE now(),
        photo blob, next_id int AS (OrderId + 1), FOREIGN KEY (country) REFERENCES countries (code));
      CREATE TABLE order_lines (id serial PRIMARY KEY, order_ref int unsigned NOT NULL, position smallint NOT NULL, kind enum('a', 'b'), UNIQUE (order_ref, position),
        FOREIGN KEY (order_ref) REFERENCES Orders (OrderId) ON DELETE CASCADE);
      CREATE TABLE audit_log (id serial PRIMARY KEY, OrderId int, note text);
      INSERT INTO Orders (OrderId, paid, priority, hash, serial_number, total, due, guessed, placed) VALUES
        (1, 0, 3, 18446744073709551615, 5, -123456789012.125, 0, '2026-02-30', '2026-01-31 10:00'), (2, 1, 0, 0, 6, 0.5, '2024-02-29', NULL, '2026-02-28')""";

  @ParameterizedTest
  @EnumSource
  void draftsALiveSourceThatHoldsEveryValue(TestServer.Product product) throws Exception {
    TestServer server = TestServer.getShared(product);
    String url = server.getUrl(server.createDatabase(TABLES));
    FederationDrafter.Draft draft =
        MysqlInspector.inspect(
            url, "root", null, FederationDrafter.Choice.NONE, Map.of("url", url, "user", "root"));
    JsonNode file = new ObjectMapper().valueToTree(draft.federation());
    assertThat(file.path("fields").toString().replace("\"", ""))
        .isEqualTo(
            "{country:VARCHAR?,paid:BOOLEAN,priority:INTEGER?,hash:VARCHAR?,serial_number:BIGINT?,total:DECIMAL(18,6)?,price:DECIMAL(8,2)?,due:DATE?,guessed:VARCHAR?,placed:TIMESTAMP,changed:TIMESTAMP?}");
    assertThat(file.path("collections").toString().replace("\"", ""))
        .isEqualTo("{order_lines:{position:INTEGER,id:BIGINT,kind:VARCHAR?}}");
    assertThat(file.findValue("time_zone").asText()).isEqualTo("+09:00");
    assertThat(String.join("\n", draft.notes()))
        .contains("Orders.photo", "(virtual)", "audit_log", "zero date");
    Federation federation = FederationLoader.parse(file.toString());
    assertThat(
            CaptureProvider.forSource(federation.getSchema(), federation.getSources().getFirst())
                .checkPrerequisites(true))
        .isEmpty();
  }
}
