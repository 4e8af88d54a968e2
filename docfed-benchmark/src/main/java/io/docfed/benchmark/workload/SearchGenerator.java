package io.docfed.benchmark.workload;

import static io.docfed.benchmark.customs.CustomsGenerator.DAY_SECONDS;
import static io.docfed.benchmark.customs.CustomsGenerator.END_TIME;
import static io.docfed.benchmark.customs.CustomsGenerator.START_TIME;

import io.docfed.benchmark.customs.AliasTable;
import io.docfed.benchmark.customs.CodeLists;
import io.docfed.benchmark.customs.CustomsGenerator;
import io.docfed.benchmark.customs.Nomenclature;
import io.docfed.benchmark.customs.ZipfDistribution;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;

/** Draws searches in the proportions of the mix. Immutable: the caller supplies the randomness. */
public final class SearchGenerator {
  private static final List<QueryClass> CLASSES = List.of(QueryClass.values());
  private static final List<QueryShape> SHAPES = List.of(QueryShape.values());
  private static final AliasTable CLASS_TABLE =
      new AliasTable(CLASSES.stream().mapToDouble(QueryClass::getPercent).toArray());

  /** That of the carriers in the data. */
  private static final double CARRIER_EXPONENT = 1.1;

  private final CustomsGenerator data;
  private final SearchParameters parameters;
  private final ZipfDistribution carriers;
  private final ZipfDistribution ports;
  private final ZipfDistribution traders;
  private final ZipfDistribution codes;
  private final ZipfDistribution origins;

  public SearchGenerator(CustomsGenerator data, SearchParameters parameters) {
    this.data = data;
    this.parameters = parameters;
    double exponent = parameters.isUniform() ? 0 : 1;
    carriers = new ZipfDistribution(CodeLists.CARRIERS.size(), exponent);
    ports = new ZipfDistribution(CodeLists.PORTS.size(), exponent);
    traders =
        new ZipfDistribution((long) (data.getTraderCount() * parameters.matchFactor()), exponent);
    codes = new ZipfDistribution(Nomenclature.CODE_COUNT, exponent);
    origins = new ZipfDistribution(CodeLists.COUNTRIES.size(), exponent);
  }

  public Search drawSearch(RandomGenerator random) {
    return drawSearch(CLASSES.get(CLASS_TABLE.sampleIndex(random.nextLong())), random);
  }

  public Search drawSearch(QueryClass queryClass, RandomGenerator random) {
    long id = random.nextLong(data.getDossierCount()) + 1;
    boolean hasWindow =
        switch (queryClass) {
          case LOOKUP, RARE_INSPECTION, NEVER_INSPECTED -> false;
          case CARRIER_FAILED_UNPAID -> random.nextBoolean();
          default -> true;
        };
    String codePrefix =
        data.getNomenclature()
            .getCode(drawIndex(codes, random))
            .substring(0, random.nextBoolean() ? 4 : 6);
    return new Search(
        queryClass,
        id,
        queryClass == QueryClass.LOOKUP && random.nextBoolean() ? data.generateMrn(id) : null,
        drawCarrier(random),
        CodeLists.PORTS.get(parameters.scaleIndex(drawIndex(ports, random), 1)),
        // The traders grow with the data set, so their frequencies fall about in proportion.
        parameters.scaleIndex(drawIndex(traders, random), 1),
        CodeLists.selectElement(CodeLists.TRANSPORT_MODES, random.nextLong()),
        new Search.Commodity(
            codePrefix,
            CodeLists.COUNTRIES.get(parameters.scaleIndex(drawIndex(origins, random), 1))),
        drawThreshold(queryClass, random),
        hasWindow ? drawWindow(queryClass, random) : null);
  }

  private String drawCarrier(RandomGenerator random) {
    return CodeLists.CARRIERS.get(
        parameters.scaleIndex(drawIndex(carriers, random), CARRIER_EXPONENT));
  }

  /** The threshold is the only selective parameter of a rare_inspection search. */
  private long drawThreshold(QueryClass queryClass, RandomGenerator random) {
    long threshold = drawLogUniform(1000, 100_000, random);
    return queryClass == QueryClass.RARE_INSPECTION
        ? (long) (threshold / parameters.matchFactor())
        : threshold;
  }

  public Query drawQuery(Mix mix, RandomGenerator random) {
    return mix == Mix.STANDARD
        ? drawSearch(random)
        : drawQuery(SHAPES.get(random.nextInt(SHAPES.size())), random);
  }

  public Query drawQuery(SearchKind kind, RandomGenerator random) {
    return switch (kind) {
      case QueryClass queryClass -> drawSearch(queryClass, random);
      case QueryShape shape ->
          drawShapeSearch(
              shape,
              drawSearch(QueryClass.TRADER_HISTORY, random),
              drawContainerNumber(random),
              random);
    };
  }

  ShapeSearch drawShapeSearch(
      QueryShape shape, Search common, String containerNumber, RandomGenerator random) {
    return new ShapeSearch(
        shape,
        common,
        random.nextBoolean() ? "HELD" : "SEIZED",
        CodeLists.selectElement(CodeLists.TAX_TYPES, random.nextLong()),
        CodeLists.selectElement(CodeLists.LABS, random.nextLong()),
        CodeLists.selectElement(CodeLists.TEST_TYPES, random.nextLong()),
        drawCarrier(random),
        containerNumber);
  }

  /** Returns the number of a container that some dossier has, if ten draws find one. */
  private String drawContainerNumber(RandomGenerator random) {
    return random
        .longs(10, 1, data.getDossierCount() + 1)
        .mapToObj(data::generateContainerNumber)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse("");
  }

  /** The window is the only parameter of a top_value search. */
  private Search.Window drawWindow(QueryClass queryClass, RandomGenerator random) {
    long length = drawLogUniform(7 * DAY_SECONDS, 1096 * DAY_SECONDS, random);
    if (queryClass == QueryClass.TOP_VALUE) {
      length = Math.min((long) (length * parameters.matchFactor()), END_TIME - START_TIME - 1);
    }
    long end = random.nextBoolean() ? END_TIME : random.nextLong(START_TIME + length, END_TIME);
    return new Search.Window(end - length, end);
  }

  private static long drawLogUniform(long min, long max, RandomGenerator random) {
    return (long) (min * Math.pow((double) max / min, random.nextDouble()));
  }

  private static int drawIndex(ZipfDistribution distribution, RandomGenerator random) {
    return (int) distribution.sampleIndex(random.nextLong());
  }
}
