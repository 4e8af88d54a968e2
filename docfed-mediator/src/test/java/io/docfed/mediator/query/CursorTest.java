package io.docfed.mediator.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.docfed.mediator.access.AccessPolicy;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.access.Role;
import io.docfed.mediator.operator.SpillSettings;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Schema;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CursorTest {
  @TempDir private Path directory;
  private OrdersFixture orders;

  @BeforeEach
  void createOrders() {
    orders = new OrdersFixture(60, directory);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM orders",
        "SELECT * FROM orders ORDER BY amount LIMIT 21 OFFSET 4",
        "SELECT id, lines FROM orders ORDER BY code DESC",
        "SELECT id FROM orders ORDER BY code NULLS FIRST",
        "SELECT * FROM orders ORDER BY placed_on DESC, region",
        "SELECT o.* FROM orders o, o.lines ORDER BY price",
        "SELECT * FROM orders o LEFT JOIN o.lines ON price > 5 LEFT JOIN o.notes ON true",
        "SELECT a.number, b.number FROM orders o, o.lines a, o.lines b ORDER BY amount",
        "SELECT id, price FROM lines ORDER BY id, price DESC",
        "SELECT DISTINCT id, price > 9 FROM lines",
        "SELECT price, count(*) FROM lines GROUP BY 1 ORDER BY 2",
        "SELECT o.*  FROM orders o, o.lines GROUP BY o.id HAVING count(*) > 1 ORDER BY amount",
        "SELECT DISTINCT count(*), placed_on FROM orders GROUP BY placed_on, region"
      })
  void pagesOfAnySizeConcatenateToTheWholeResult(String sql) {
    List<String> expected = orders.query(sql);

    assertThat(expected).hasSizeGreaterThan(7);
    for (int pageSize : new int[] {1, 2, 7, expected.size()}) {
      assertThat(orders.queryInPages(sql, pageSize)).isEqualTo(expected);
    }
  }

  @Test
  void aPageReadsNothingThatEarlierPagesReturned() {
    orders.queryInPages("SELECT * FROM orders ORDER BY amount", 10);
    assertThat(orders.readers.scannedDocumentCount).isEqualTo(60 + 5);

    OrdersFixture huge =
        new OrdersFixture(
            List.of(OrdersFixture.createOrder(1, 1000)), SpillSettings.createDefault(directory));
    huge.resume(
        huge.execute(QueryRequest.of("SELECT * FROM lines").withPageSize(900))
            .summary()
            .nextCursor());
    assertThat(huge.readers.itemCount).isEqualTo(1000 + 101);
  }

  @Test
  void anotherEngineResumesAtTheFirstSnapshotWithTheSameParameters() {
    QueryRequest request =
        QueryRequest.of(
            "SELECT id FROM orders WHERE placed_on = $1 AND amount < $2",
            "1970-01-02",
            new BigDecimal("4.5"));
    String cursor = orders.execute(request.withPageSize(2)).summary().nextCursor();
    OrdersFixture other = new OrdersFixture(60, directory);
    other.latestSnapshot = 99;

    OrdersFixture.Page page = other.resume(cursor);

    assertThat(page.rows()).containsExactly("{'id':23}", "{'id':1}");
    assertThat(page.summary().snapshot()).isEqualTo(5);
    assertThat(page.summary().nextCursor()).isNull();
  }

  @Test
  void aCursorIsValidOnlyForItsUserAndPolicy() {
    String cursor =
        orders
            .execute(QueryRequest.of("SELECT id FROM orders").withPageSize(1))
            .summary()
            .nextCursor();

    orders.user = new Principal("other", Role.ADMINISTRATOR, AccessPolicy.UNRESTRICTED);
    assertThatThrownBy(() -> orders.resume(cursor))
        .hasMessage("the cursor belongs to another user");
    orders.user = new Principal("admin", Role.ANALYST, new AccessPolicy("id < 3", Set.of()));
    assertThatThrownBy(() -> orders.resume(cursor)).hasMessageContaining("policy has changed");
  }

  @Test
  void aCursorIsRefusedAfterAFieldIsAppended() {
    Schema.Builder schema =
        Schema.builder("orders", "id", DataType.BIGINT).addField("region", DataType.VARCHAR, false);
    SpillSettings settings = SpillSettings.createDefault(directory);
    OrdersFixture before =
        new OrdersFixture(schema.build(), OrdersFixture.createOrders(3), settings);
    OrdersFixture after =
        new OrdersFixture(
            schema.addField("note", DataType.VARCHAR, true).build(),
            OrdersFixture.createOrders(3),
            settings);
    String cursor =
        before
            .execute(QueryRequest.of("SELECT id FROM orders").withPageSize(1))
            .summary()
            .nextCursor();

    assertThatThrownBy(() -> after.resume(cursor))
        .hasMessageContainingAll("schema", "run the query again");
    assertThat(after.queryInPages("SELECT id FROM orders", 1)).hasSize(3);
  }

  @Test
  void everyAlteredCursorIsRefused() {
    String cursor =
        orders
            .execute(QueryRequest.of("SELECT id FROM orders").withPageSize(1))
            .summary()
            .nextCursor();
    byte[] original = Base64.getUrlDecoder().decode(cursor);
    List<String> altered = new ArrayList<>(List.of("", "not base64!", cursor + cursor));
    Random random = new Random(1);
    for (int index = 0; index < original.length; index++) {
      byte[] flipped = original.clone();
      flipped[index] ^= (byte) (1 + random.nextInt(255));
      byte[] randomBytes = new byte[index];
      random.nextBytes(randomBytes);
      Stream.of(flipped, randomBytes, Arrays.copyOf(original, index))
          .map(Base64.getUrlEncoder()::encodeToString)
          .forEach(altered::add);
    }

    for (String text : altered) {
      assertThat(catchThrowableOfType(DocfedException.class, () -> orders.resume(text)).getCode())
          .isEqualTo(ErrorCode.INVALID_REQUEST);
    }
    assertThatThrownBy(() -> new CursorCodec(new byte[] {1}).decode(cursor, orders.user))
        .isInstanceOf(DocfedException.class);
  }
}
