import io.docfed.benchmark.customs.*;
import io.docfed.model.catalog.*;
import io.docfed.model.id.*;
import io.docfed.model.schema.*;
import io.docfed.model.subquery.*;
import java.util.*;
import java.util.function.*;
import java.util.stream.*;

/** Subqueries like those that the benchmark's searches cause, by source. */
final class Subqueries {
  private final CustomsGenerator generator;
  private final Random random = new Random(7);
  private final Map<Integer, ZipfDistribution> distributions = new HashMap<>();

  Subqueries(CustomsGenerator generator) { this.generator = generator; }

  Map<String, Supplier<Subquery<?>>> list(Source source) {
    Map<String, Supplier<Subquery<?>>> shapes = new LinkedHashMap<>();
    Order newest = new Order(Stores.getField("lodged_at"), true);
    Atom failed = createAtom(createEquality("inspections.result", "FAILED"));
    Supplier<Atom> unpaidDuty = () -> createAtom(createEquality("payments.tax_type", "DUTY"), createEquality("payments.status", "UNPAID"), createMinAmountFilter("payments.amount"));
    if (!source.name().startsWith("view")) {
      shapes.put("fetch 50 ids", () -> new Subquery.Fetch(drawIds(50), source.views().stream().map(view -> new RowProjection(Atom.of(view.fragment()), view.fields(), 500)).toList(), null, 1 << 20));
    }
    switch (source.name()) {
      case "tariff" -> {
        Fragment items = Stores.SCHEMA.getCollection("line_items");
        shapes.put("256 KiB of a huge dossier", () -> new Subquery.Fetch(IdList.of(DocumentId.of(generator.listHugeIds()[0])), List.of(RowProjection.of(items, items.fields())), random.nextLong(490_000), 1 << 18));
        shapes.put("prefix, origin, id range, 2000", () -> find(Selection.of(drawCommodityAtom()).withRange(drawIdRange()), 2000));
        shapes.put("prefix, value, 2000", () -> find(Selection.of(createAtom(drawCommodityAtom().filters().getFirst(), createMinAmountFilter("line_items.item_value"))), 2000));
        shapes.put("prefix, 50", () -> find(Selection.of(createAtom(drawCommodityAtom().filters().getFirst())), 50));
        shapes.put("prefix, origin, 2000 ids", () -> find(Selection.of(drawCommodityAtom()).withIds(drawIds(2000)), 2000));
        shapes.put("sum of duty, 500 ids", () -> new Subquery.Find(Selection.of().withIds(drawIds(500)), Order.IDENTITY_DESCENDING, 500,
            List.of(new Output.ItemSum(Atom.of(Stores.SCHEMA.getCollection("line_items")), Stores.getField("line_items.duty")))));
      }
      case "lab" -> {
        shapes.put("failed, radiological", () -> find(Selection.of(createAtom(createEquality("inspections.result", "FAILED"), createEquality("inspections.test_type", "RADIOLOGICAL"))), 2000));
        shapes.put("many: failed", () -> find(Selection.of(failed), 20_000));
      }
      case "treasury" -> {
        shapes.put("unpaid duty, 500 ids", () -> find(Selection.of(unpaidDuty.get()).withIds(drawIds(500)), 500));
        shapes.put("unpaid duty over T, 3000", () -> find(Selection.of(unpaidDuty.get()), 3000));
        Atom largeUnpaidDuty = createAtom(createEquality("payments.tax_type", "DUTY"), createEquality("payments.status", "UNPAID"), new FieldFilter.Range(Stores.getField("payments.amount"), 500_000, Long.MAX_VALUE));
        shapes.put("many: unpaid duty over 5000", () -> find(Selection.of(largeUnpaidDuty), 20_000));
        shapes.put("many: the same, 5000 ids", () -> find(Selection.of(largeUnpaidDuty).withIds(drawIds(5000)), 5000));
        shapes.put("many: unpaid, 5000 ids", () -> find(Selection.of(createAtom(createEquality("payments.status", "UNPAID"))).withIds(drawIds(5000)), 5000));
        shapes.put("narrow amount range", () -> {
          long amount = random.nextLong(10_000, 100_000);
          return find(Selection.of(createAtom(new FieldFilter.Range(Stores.getField("payments.amount"), amount, amount + 1))), 3000);
        });
        shapes.put("unpaid, id range, 2000", () -> find(Selection.of(createAtom(createEquality("payments.status", "UNPAID"))).withRange(drawIdRange()), 2000));
      }
      case "view-failed" -> {
        shapes.put("carrier_failed_unpaid", () -> find(Selection.of(random.nextBoolean() ? createAtom(drawCarrierFilter()) : createAtom(drawCarrierFilter(), drawTimeWindow()), failed, unpaidDuty.get()), 50));
        shapes.put("rare_inspection", () -> find(Selection.of(createAtom(createEquality("transport_mode", "SEA"), createMinAmountFilter("declared_value")),
            createAtom(createEquality("inspections.result", "FAILED"), createEquality("inspections.test_type", "RADIOLOGICAL"))), 50));
        shapes.put("top_value", () -> new Subquery.Find(Selection.of(createAtom(drawTimeWindow()), failed), new Order(Stores.getField("declared_value"), true), 50, List.of()));
        shapes.put("count_by_port", () -> new Subquery.Find(Selection.of(createAtom(drawCarrierFilter(), drawTimeWindow()), failed), Order.IDENTITY_DESCENDING, Subquery.MAX_IDS, List.of(new Output.HeaderValue(Stores.getField("port")))));
      }
      default -> {
        shapes.put("trader_history", () -> new Subquery.Find(Selection.of(createAtom(drawTimeWindow()), createAtom(createEquality("parties.trader_id", CodeLists.formatTraderId(drawZipf(generator.getTraderCount()))))), newest, 50, List.of()));
        shapes.put("carrier, value, 64", () -> find(Selection.of(createAtom(drawCarrierFilter(), createMinAmountFilter("declared_value"))), 64));
        shapes.put("top 1000 values of a window", () -> new Subquery.Find(Selection.of(createAtom(drawTimeWindow())), new Order(Stores.getField("declared_value"), true), 1000, List.of()));
        shapes.put("many: carrier", () -> find(Selection.of(createAtom(drawCarrierFilter())), 20_000));
        shapes.put("many: carrier, window", () -> find(Selection.of(createAtom(drawCarrierFilter(), drawTimeWindow())), 20_000));
        shapes.put("many: carrier, 5000 ids", () -> find(Selection.of(createAtom(drawCarrierFilter())).withIds(drawIds(5000)), 5000));
        shapes.put("many: value of 5000 ids", () -> new Subquery.Find(Selection.of().withIds(drawIds(5000)), Order.IDENTITY_DESCENDING, 5000, List.of(new Output.HeaderValue(Stores.getField("declared_value")))));
        shapes.put("bounds of a window", () -> new Subquery.Bounds(Selection.of(createAtom(drawTimeWindow()))));
        if (source.equals(Stores.VIEW_ALL)) {
          shapes.put("port of 50 ids", () -> new Subquery.Find(Selection.of().withIds(drawIds(50)), Order.IDENTITY_DESCENDING, 50, List.of(new Output.HeaderValue(Stores.getField("port")))));
          shapes.put("port, window, disputed", () -> find(Selection.of(createAtom(createEquality("port", CodeLists.PORTS.get(drawZipf(30))), drawTimeWindow()), createAtom(createEquality("payments.status", "DISPUTED"), createMinAmountFilter("payments.amount"))), 50));
          shapes.put("window, unpaid, 2000", () -> find(Selection.of(createAtom(drawTimeWindow()), createAtom(createEquality("payments.status", "UNPAID"))), 2000));
          shapes.put("carrier_failed_unpaid", () -> find(Selection.of(random.nextBoolean() ? createAtom(drawCarrierFilter()) : createAtom(drawCarrierFilter(), drawTimeWindow()), failed, unpaidDuty.get()), 50));
        } else {
          shapes.put("mrn", () -> find(Selection.of(createAtom(createEquality("mrn", generator.generateMrn(1 + random.nextLong(generator.getDossierCount()))))), 50));
        }
      }
    }
    return shapes;
  }

  /** Returns ids that are scattered over the whole data set, so that none is in a CPU cache. */
  IdList drawIds(int count) {
    return IdList.copyOf(random.longs(count, 1, generator.getDossierCount() + 1).mapToObj(DocumentId::of).toList());
  }

  private Atom drawCommodityAtom() {
    String code = generator.getNomenclature().getCode(drawZipf(Nomenclature.CODE_COUNT));
    return createAtom(new FieldFilter.Prefix(Stores.getField("line_items.hs_code"), code.substring(0, random.nextBoolean() ? 4 : 6)), createEquality("line_items.origin_country", CodeLists.COUNTRIES.get(drawZipf(200))));
  }

  private FieldFilter drawCarrierFilter() { return createEquality("carrier", CodeLists.CARRIERS.get(drawZipf(5000))); }

  private FieldFilter createMinAmountFilter(String field) { return new FieldFilter.Range(Stores.getField(field), (long) (100_000 * Math.pow(100, random.nextDouble())), Long.MAX_VALUE); }

  private FieldFilter.Range drawTimeWindow() {
    long length = (long) (7 * CustomsGenerator.DAY_SECONDS * Math.pow(3 * 365 / 7.0, random.nextDouble()));
    long end = random.nextBoolean() ? CustomsGenerator.END_TIME : random.nextLong(CustomsGenerator.START_TIME + length, CustomsGenerator.END_TIME);
    return new FieldFilter.Range(Stores.getField("lodged_at"), (end - length) * 1_000_000, end * 1_000_000);
  }

  private IdRange drawIdRange() {
    FieldFilter.Range window = drawTimeWindow();
    return IdRange.closed(DocumentId.of(generator.computeMinId(window.min() / 1_000_000)), DocumentId.of(generator.computeMaxId(window.max() / 1_000_000)));
  }

  private int drawZipf(int size) { return (int) distributions.computeIfAbsent(size, _ -> new ZipfDistribution(size, 1.0)).sampleIndex(random.nextLong()); }

  private static FieldFilter createEquality(String field, String value) { return FieldFilter.In.of(Stores.getField(field), value); }

  private static Atom createAtom(FieldFilter... filters) { return Atom.of(Stores.SCHEMA.getFragment(filters[0].field().fragmentIndex()), filters); }

  private static Subquery.Find find(Selection selection, int limit) { return new Subquery.Find(selection, Order.IDENTITY_DESCENDING, limit, List.of()); }
}
