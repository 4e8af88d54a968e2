package io.docfed.peers;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.benchmark.customs.CodeLists;
import io.docfed.benchmark.customs.CustomsGenerator;
import io.docfed.benchmark.workload.QueryClass;
import io.docfed.benchmark.workload.Search;
import io.docfed.benchmark.workload.SearchGenerator;
import io.docfed.benchmark.workload.SearchParameters;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.postgresql.util.PSQLState;

/**
 * The fastest way to run each kind of search on the central warehouse, found by timing all six on
 * the loaded data. Searches with one of the 30 busiest carriers or traders are tuned apart.
 */
final class CentralTuning {
  private static final int TRIAL_COUNT = 40;
  private static final int FREQUENT_VALUE_COUNT = 30;
  private static final Duration TRIAL_TIMEOUT = Duration.ofSeconds(3);
  private static final long TRIAL_SEED = -1;

  private enum Plan {
    MATERIALIZED,
    STAGED,
    SUBQUERIES
  }

  private record Strategy(Plan plan, boolean usesGenericPlans) {}

  private record Kind(QueryClass queryClass, boolean hasWindow, boolean isFrequent) {
    static Kind of(Search search) {
      boolean isFrequent =
          switch (search.queryClass()) {
            case TRADER_HISTORY, DUTY_GAP -> search.traderIndex() < FREQUENT_VALUE_COUNT;
            case CARRIER_FAILED_UNPAID, NEVER_INSPECTED, COUNT_BY_PORT ->
                CodeLists.CARRIERS.subList(0, FREQUENT_VALUE_COUNT).contains(search.carrier());
            default -> false;
          };
      return new Kind(search.queryClass(), search.window() != null, isFrequent);
    }
  }

  private static final List<Strategy> STRATEGIES =
      Stream.of(Plan.values())
          .flatMap(plan -> Stream.of(new Strategy(plan, false), new Strategy(plan, true)))
          .toList();

  private final CustomsGenerator data;
  private final Map<Kind, Strategy> strategies = new ConcurrentHashMap<>();

  CentralTuning(Databases databases, CustomsGenerator data) {
    this.data = data;
    SearchGenerator generator = new SearchGenerator(data, SearchParameters.STANDARD);
    SplittableRandom random = new SplittableRandom(TRIAL_SEED);
    Stream.generate(() -> generator.drawSearch(random))
        .limit(20_000)
        .collect(Collectors.groupingBy(Kind::of))
        .entrySet()
        .parallelStream()
        .forEach(
            kind ->
                tuneQueryKind(databases, kind.getKey(), kind.getValue().subList(0, TRIAL_COUNT)));
  }

  /** Returns the rows as a JSON array. */
  String runSearch(PostgresSession session, Search search) throws SQLException {
    return runStrategy(session, search, Objects.requireNonNull(strategies.get(Kind.of(search))));
  }

  /**
   * Times every strategy twice and uses the second pass, when the pages are cached for all of them.
   */
  private void tuneQueryKind(Databases databases, Kind kind, List<Search> trials) {
    try (PostgresSession session = new PostgresSession(databases, false, TRIAL_TIMEOUT)) {
      long bestNanos = Long.MAX_VALUE;
      strategies.put(kind, STRATEGIES.getFirst());
      for (Strategy strategy : STRATEGIES) {
        timeStrategy(session, trials, strategy, bestNanos);
        long nanos = timeStrategy(session, trials, strategy, bestNanos);
        if (nanos < bestNanos) {
          bestNanos = nanos;
          strategies.put(kind, strategy);
        }
      }
      System.out.printf(
          Locale.ROOT,
          "%s: %s, mean %.2f ms%n",
          kind,
          strategies.get(kind),
          bestNanos / 1e6 / trials.size());
    } catch (SQLException e) {
      throw new IllegalStateException("cannot tune " + kind, e);
    }
  }

  /** Returns the total time, or stops with a time above {@code budgetNanos}. */
  @CanIgnoreReturnValue
  private long timeStrategy(
      PostgresSession session, List<Search> trials, Strategy strategy, long budgetNanos)
      throws SQLException {
    long start = System.nanoTime();
    for (int index = 0;
        index < trials.size() && System.nanoTime() - start <= budgetNanos;
        index++) {
      try {
        runStrategy(session, trials.get(index), strategy);
      } catch (SQLException e) {
        if (!PSQLState.QUERY_CANCELED.getState().equals(e.getSQLState())) {
          throw e;
        }
      }
    }
    return System.nanoTime() - start;
  }

  @CanIgnoreReturnValue
  private String runStrategy(PostgresSession session, Search search, Strategy strategy)
      throws SQLException {
    session.setGenericPlans(strategy.usesGenericPlans());
    return switch (strategy.plan()) {
      case MATERIALIZED ->
          SingleStatementPlan.runSearch(
              session, data, search, MaterializedColumns.formatFilter(search));
      case STAGED -> session.runStages(new StagedPlan(session, data, search));
      case SUBQUERIES ->
          SingleStatementPlan.runSearch(
              session, data, search, SingleStatementPlan.formatFilter(search));
    };
  }
}
