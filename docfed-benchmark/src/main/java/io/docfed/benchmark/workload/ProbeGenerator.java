package io.docfed.benchmark.workload;

import static io.docfed.benchmark.customs.CustomsGenerator.DAY_SECONDS;

import io.docfed.benchmark.customs.CustomsGenerator;
import io.docfed.benchmark.customs.LineItem;
import io.docfed.benchmark.customs.LineItems;
import io.docfed.benchmark.customs.Party;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * Derives queries from generated dossiers, so that one match of each is known at any data size.
 * Immutable: the caller supplies the randomness.
 */
public final class ProbeGenerator {
  /** A query, and a dossier that matched it before any amendment. */
  public record Probe(Query query, long expectedId) {}

  /** The rarest filter, a failed radiological test, matches one dossier in 80,000. */
  private static final long MAX_CANDIDATE_COUNT = 2_000_000;

  /**
   * Amendments have changed most of the newest dossiers, so their generated values predict few
   * matches.
   */
  private static final long MIN_AGE = 1000;

  private static final long MAX_WINDOW_SECONDS = 1096 * DAY_SECONDS;
  private static final long MAX_THRESHOLD = 100_000;

  private final CustomsGenerator data;
  private final SearchGenerator searches;

  public ProbeGenerator(CustomsGenerator data, SearchGenerator searches) {
    this.data = data;
    this.searches = searches;
  }

  /**
   * Returns nothing if no dossier near the drawn id can match a query of {@code kind}.
   *
   * @param breadth in (0, 1]; a smaller one gives shorter windows, or newer expected dossiers for a
   *     query without a window, so that fewer matches precede the expected dossier
   */
  public Optional<Probe> drawProbe(SearchKind kind, double breadth, RandomGenerator random) {
    long count = data.getDossierCount();
    Query sample = searches.drawQuery(kind, random);
    boolean hasWindow = sample.buildSql().contains(":start");
    long firstAge =
        hasWindow || kind == QueryClass.LOOKUP || kind == QueryShape.CONTAINER_HISTORY
            ? random.nextLong(count)
            : MIN_AGE + drawLength(count, breadth, random);
    for (long step = 0; step < MAX_CANDIDATE_COUNT; step++) {
      RevisedDossier expectedDossier =
          new RevisedDossier(data, count - (firstAge + step) % count, Revision.NONE);
      if (kind == QueryClass.RARE_INSPECTION
          && !Search.hasFailed(expectedDossier, "RADIOLOGICAL")) {
        continue;
      }
      Query query = deriveQuery(kind, expectedDossier, hasWindow, breadth, random);
      if (query.matches(expectedDossier)) {
        return Optional.of(new Probe(raiseThreshold(query, expectedDossier), expectedDossier.id()));
      }
    }
    return Optional.empty();
  }

  /**
   * Takes the parameters that have many values from {@code expectedDossier}, and draws the others.
   */
  private Query deriveQuery(
      SearchKind kind,
      RevisedDossier expectedDossier,
      boolean hasWindow,
      double breadth,
      RandomGenerator random) {
    List<Party> parties = expectedDossier.getParties();
    LineItems items = data.generateLineItems(expectedDossier.id());
    LineItem item = items.get(random.nextInt(items.size()));
    // Payments are due 30 days after lodging, and inspections follow within 7 days.
    long time =
        expectedDossier.getLodgedAt()
            + (kind == QueryShape.OLDEST_DEBTS ? 30 * DAY_SECONDS : 0)
            + (kind == QueryShape.LAB_INCONCLUSIVE ? computeInspectionDelay(expectedDossier) : 0);
    Search.Window window =
        new Search.Window(
            time + 1 - drawLength(MAX_WINDOW_SECONDS, breadth, random),
            time + drawLength(MAX_WINDOW_SECONDS, breadth, random));
    Search common =
        new Search(
            kind instanceof QueryClass queryClass ? queryClass : QueryClass.TOP_VALUE,
            expectedDossier.id(),
            kind == QueryClass.LOOKUP && random.nextBoolean() ? expectedDossier.getMrn() : null,
            expectedDossier.getCarrier(),
            expectedDossier.getPort(),
            Integer.parseInt(parties.get(random.nextInt(parties.size())).traderId().substring(1))
                - 1,
            expectedDossier.getTransportMode(),
            new Search.Commodity(
                item.hsCode().substring(0, random.nextBoolean() ? 4 : 6), item.originCountry()),
            0,
            hasWindow || kind instanceof QueryShape ? window : null);
    return kind instanceof QueryShape shape
        ? searches.drawShapeSearch(
            shape,
            common,
            Objects.requireNonNullElse(expectedDossier.getContainerNumber(), ""),
            random)
        : common;
  }

  private static long computeInspectionDelay(DossierAttributes expectedDossier) {
    return expectedDossier.getInspections().isEmpty()
        ? 0
        : expectedDossier.getInspections().getFirst().inspectedAt() - expectedDossier.getLodgedAt();
  }

  /**
   * Returns the highest threshold that the expected dossier passes, which also tests the boundary.
   */
  private static Query raiseThreshold(Query query, DossierAttributes expectedDossier) {
    long passed = 0;
    long failed = MAX_THRESHOLD + 1;
    while (failed - passed > 1) {
      long middle = (passed + failed) / 2;
      if (query.withThreshold(middle).matches(expectedDossier)) {
        passed = middle;
      } else {
        failed = middle;
      }
    }
    return query.withThreshold(passed);
  }

  /** Returns a log-uniform number in 1..{@code max}^{@code breadth}. */
  private static long drawLength(long max, double breadth, RandomGenerator random) {
    return (long) Math.pow((double) max, breadth * random.nextDouble());
  }
}
