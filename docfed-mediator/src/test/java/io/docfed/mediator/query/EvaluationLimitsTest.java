package io.docfed.mediator.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.mediator.read.QueryContext;
import io.docfed.mediator.read.ResourceGovernor;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Evaluation reports its work and its memory to the query's governor. */
class EvaluationLimitsTest {
  private static final String LARGE_TEXT = "a".repeat(500_000);

  private final RecordingGovernor governor = new RecordingGovernor();
  private OrdersFixture orders;

  private static final class RecordingGovernor implements ResourceGovernor {
    private int sliceCount;
    private long reservedBytes;
    private long peakBytes;

    @Override
    public boolean admitWork(QueryContext context) {
      sliceCount++;
      return false;
    }

    @Override
    public void reserveMemory(long byteCount) {
      reservedBytes += byteCount;
      peakBytes = Math.max(peakBytes, reservedBytes);
    }

    @Override
    public void releaseMemory(long byteCount) {
      reservedBytes -= byteCount;
    }
  }

  @BeforeEach
  void createOrders(@TempDir Path directory) {
    orders =
        new OrdersFixture(
            List.of(OrdersFixture.createOrder(1, 10)), SpillSettings.createDefault(directory));
    orders.governor = governor;
  }

  @Test
  void oneLongMatchIsDividedIntoSlices() {
    orders.query(
        "SELECT 1 FROM orders WHERE region || $1 LIKE $2",
        LARGE_TEXT.substring(400_000),
        "%" + "a_".repeat(10_000) + "b%");

    assertThat(governor.sliceCount).isGreaterThan(10);
  }

  /** Each statement holds at least five copies of the text simultaneously. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT $1 || 1, $1 || 2, $1 || 3, $1 || 4, $1 || 5 FROM orders",
        "SELECT (SELECT count(DISTINCT $1 || number) FROM o.lines) FROM orders o",
        "SELECT $1 || 1 < ($1 || 2 < ($1 || 3 < ($1 || 4 < ($1 || 5 < region)::text)::text)::text)::text FROM orders"
      })
  void retainedValuesReserveAndReleaseMemory(String sql) {
    orders.query(sql, LARGE_TEXT);

    assertThat(governor.peakBytes).isGreaterThan(5L * LARGE_TEXT.length());
    assertThat(governor.reservedBytes).isZero();
  }

  /** The long runs reach the linear-time search and masks of more than one word. */
  @Test
  void likeAgreesWithARegularExpression() {
    Random random = new Random(1);
    List<String> pieces = List.of("a", "b", "😀", "ab".repeat(20), "a".repeat(35));
    int matchCount = 0;
    for (int i = 0; i < 3000; i++) {
      StringBuilder text = new StringBuilder();
      StringBuilder pattern = new StringBuilder();
      for (int count = random.nextInt(8); count > 0; count--) {
        String piece = pieces.get(random.nextInt(pieces.size()));
        text.append(piece);
        pattern.append(
            List.of(piece, piece, piece, "%", "%", "_", "%" + piece).get(random.nextInt(7)));
      }
      boolean expected =
          text.toString().matches(pattern.toString().replace('_', '.').replace("%", ".*"));
      matchCount += expected ? 1 : 0;

      assertThat(orders.query("SELECT $1 LIKE $2 AS m", text.toString(), pattern.toString()))
          .as("%s LIKE %s", text, pattern)
          .containsExactly("{'m':" + expected + "}");
    }
    assertThat(matchCount).isBetween(500, 2900);
  }
}
