package io.docfed.mediator.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.mediator.access.AccessPolicy;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.access.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Bounds the subqueries, rounds and ids of random searches. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class BoundedWorkTest {
  private static final int DOCUMENT_COUNT = 150_000;
  private static final int QUERIES_PER_SEED = 40;
  private static final int SHARD_COUNT = MeteredFederation.PARTITION_COUNT + 3;

  private MeteredFederation federation;

  @BeforeAll
  void loadFederation(@TempDir Path directory) throws IOException {
    federation = new MeteredFederation(directory, DOCUMENT_COUNT, new Random(1));
  }

  @AfterAll
  void closeFederation() {
    federation.close();
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("docfed.boundedWork.seedCount", 5));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void limitNeverDoublesTheWorkAndRoundsStayLogarithmic(long seed) {
    Random random = new Random(seed);
    SoftAssertions softly = new SoftAssertions();
    for (int count = 0; count < QUERIES_PER_SEED; count++) {
      int predicateCount = 1 + random.nextInt(3);
      String sql =
          "SELECT id FROM orders o WHERE "
              + drawFilter(random, predicateCount)
              + " ORDER BY "
              + List.of("id DESC", "id DESC", "id", "placed DESC", "total").get(random.nextInt(5));
      int limit = List.of(1, 50, 50, 1000).get(random.nextInt(4));
      MeteredFederation.Outcome all = federation.runQuery(sql, Principal.ADMINISTRATOR);
      MeteredFederation.Outcome page =
          federation.runQuery(sql + " LIMIT " + limit, Principal.ADMINISTRATOR);
      String description = "%s LIMIT %d".formatted(sql, limit);
      softly
          .assertThat(page.values())
          .as(description)
          .isEqualTo(all.values().subList(0, Math.min(limit, all.values().size())));
      softly
          .assertThat(page.getCost())
          .as("cost of " + description)
          .isLessThanOrEqualTo(2 * all.getCost());
      // Memory is bounded, so beyond the growing windows each round moves a full batch.
      double windowCount = 1 + Math.log(1 + page.idCount() / 50.0) / Math.log(8);
      double maxRoundCount = 2 + 2 * predicateCount * windowCount + page.idCount() / 4096.0;
      softly
          .assertThat((double) page.roundCount())
          .as("rounds of " + description)
          .isLessThanOrEqualTo(maxRoundCount);
      softly
          .assertThat((double) page.callCount())
          .as("calls of " + description)
          .isLessThanOrEqualTo(
              SHARD_COUNT * (2 + predicateCount * windowCount) + page.idCount() / 1000.0);
    }
    softly.assertAll();
  }

  /** The rare product is the cheapest driver, and its search would read hidden documents. */
  @Test
  void wideRowFilterLeadsASelectivePredicate() {
    String sql =
        "SELECT id FROM orders o WHERE EXISTS (SELECT 1 FROM o.lines l WHERE l.product = 'p1999')";
    Principal restricted =
        new Principal("restricted", Role.ANALYST, new AccessPolicy("total > 1000", Set.of()));
    MeteredFederation.Outcome open =
        federation.runQuery(sql + " AND total > 1000", Principal.ADMINISTRATOR);
    MeteredFederation.Outcome filtered = federation.runQuery(sql, restricted);
    assertThat(filtered.values()).isNotEmpty().isEqualTo(open.values());
    assertThat(open.listingSources()).containsExactly("warehouse");
    assertThat(filtered.listingSources()).doesNotContain("warehouse");
  }

  private static String drawFilter(Random random, int predicateCount) {
    if (predicateCount == 1) {
      return drawPredicate(random);
    }
    return "(%s %s %s)"
        .formatted(
            drawFilter(random, predicateCount - 1),
            random.nextInt(4) == 0 ? "OR" : "AND",
            drawPredicate(random));
  }

  private static String drawPredicate(Random random) {
    int value = MeteredFederation.drawSkewed(random);
    int start = random.nextInt(DOCUMENT_COUNT);
    return switch (random.nextInt(12)) {
      case 0 -> "customer = 'c%d'".formatted(value);
      case 1 -> "customer LIKE 'c%d%%'".formatted(value);
      case 2 -> "note LIKE 'n%d%%'".formatted(random.nextInt(100_000));
      case 3 -> "upper(note) LIKE '%%%d'".formatted(value);
      case 4 -> "placed BETWEEN %d AND %d".formatted(start, start + 50 * value);
      case 5 -> "total > %d".formatted(1_000_000 - 500 * value);
      case 6 -> "region = %d".formatted(random.nextInt(MeteredFederation.PARTITION_COUNT));
      case 7 -> "EXISTS (SELECT 1 FROM o.lines l WHERE l.product = 'p%d')".formatted(value);
      case 8 -> "EXISTS (SELECT 1 FROM o.lines l WHERE l.note = 'n%d')".formatted(value);
      case 9 -> "EXISTS (SELECT 1 FROM o.reviews r WHERE r.verdict = 'v%d')".formatted(value);
      case 10 -> "NOT EXISTS (SELECT 1 FROM o.reviews)";
      default -> "(SELECT sum(amount) FROM o.lines) > %d".formatted(3000 - value);
    };
  }
}
