package io.docfed.mediator.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.mediator.operator.SpillSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpillTest {
  private static final long OPERATOR_MEMORY_BYTES = 4000;

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, code, price, placed_on::timestamp, amount > 2 FROM orders JOIN lines USING (id) ORDER BY price DESC, code",
        "SELECT * FROM orders ORDER BY code || 'x' LIMIT 700 OFFSET 100",
        "SELECT DISTINCT code, price / 3 FROM orders o, o.lines",
        "SELECT id % 500, count(*), count(code), sum(price), avg(DISTINCT price), min(code), count(DISTINCT amount)"
            + " FROM orders LEFT JOIN lines USING (id) GROUP BY 1 HAVING count(*) > 1",
        "SELECT count(DISTINCT code), sum(DISTINCT id % 900), max(amount) FROM orders",
        "SELECT code, count(*) FROM orders GROUP BY code",
        "SELECT id % 700, string_agg(code, ',' ORDER BY id DESC), string_agg(DISTINCT region, ''), stddev(amount),"
            + " sum(id * INTERVAL '1 hour'), max(amount::float8) FROM orders GROUP BY 1",
        "SELECT code FROM orders UNION SELECT body FROM notes",
        "SELECT count(DISTINCT CASE WHEN id % 2 = 0 THEN id / 2 ELSE id * 1.00 END) FROM orders"
      })
  void spillingDoesNotChangeTheResult(String sql) throws IOException {
    OrdersFixture spilling = createFixture(3000, OPERATOR_MEMORY_BYTES, Long.MAX_VALUE);

    assertThat(spilling.query(sql))
        .isEqualTo(new OrdersFixture(3000, directory.resolve("unused")).query(sql));
    try (Stream<Path> files = Files.list(directory)) {
      assertThat(files).containsExactly(directory.resolve("spill"));
    }
    assertThat(directory.resolve("spill")).isEmptyDirectory();
  }

  @Test
  void reservedMemoryStaysBoundedAndIsReleased() {
    long operatorMemoryBytes = 1 << 20;
    OrdersFixture orders = createFixture(60_000, operatorMemoryBytes, Long.MAX_VALUE);
    AtomicLong reservedBytes = new AtomicLong();
    AtomicLong peakBytes = new AtomicLong();
    orders.governor = new CountingGovernor(reservedBytes, peakBytes);

    assertThat(orders.query("SELECT code, max(id) FROM orders GROUP BY 1 ORDER BY 2"))
        .hasSize(48_001);
    // The hash table, its overflow and the final sort.
    assertThat(peakBytes.get()).isBetween(operatorMemoryBytes, 3 * operatorMemoryBytes + 1000);
    assertThat(reservedBytes.get()).isZero();
  }

  @Test
  void aSmallLimitNeedsNoDiskAndALargeSortIsCapped() {
    OrdersFixture orders = createFixture(3000, 100_000, 1000);

    assertThat(orders.query("SELECT id FROM orders ORDER BY -id DESC LIMIT 2"))
        .containsExactly("{'id':1}", "{'id':2}");
    assertThat(orders.getError("SELECT id FROM orders ORDER BY -id"))
        .startsWith("LIMIT_EXCEEDED")
        .contains("1000 bytes of disk");
  }

  private OrdersFixture createFixture(
      int orderCount, long operatorMemoryBytes, long maxSpillBytes) {
    return new OrdersFixture(
        OrdersFixture.createOrders(orderCount),
        new SpillSettings(directory.resolve("spill"), operatorMemoryBytes, maxSpillBytes));
  }
}
