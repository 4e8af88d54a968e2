import io.docfed.benchmark.customs.*;
import io.docfed.benchmark.workload.*;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.*;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.id.*;
import io.docfed.model.schema.*;
import io.docfed.model.subquery.*;
import io.docfed.model.value.*;
import io.docfed.source.store.*;
import io.docfed.source.version.*;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.*;
import java.util.stream.*;

/**
 * Loads one slice of a view as it is at 3 billion dossiers, and estimates each search class's CPU
 * time in all slices. Arguments: the federation file, and a directory that keeps the slice.
 */
class SliceCosts {
  static final long DOSSIER_COUNT = 3_000_000_000L;
  static final int SLICE_SIZE = 4 << 20;
  static final double SLICE_COUNT = (double) DOSSIER_COUNT / SLICE_SIZE;
  static final int QUERY_COUNT = 1500;
  final CustomsGenerator data = new CustomsGenerator(1, DOSSIER_COUNT);

  void main(String[] arguments) throws Exception {
    Federation federation = FederationLoader.load(Path.of(arguments[0]));
    for (MaterializedView view : federation.getMaterializedViews()) {
      if (view.placement() == MaterializedView.Placement.MEDIATORS) continue;
      try (Store store = StoreProvider.forSource(view.source()).open(view.schema(), new Shard(0, view.source(), 0), Path.of(arguments[1], view.name()), true)) {
        VersionedStore versions = new VersionedStore(view.source(), store, true);
        if (versions.getPosition() == 0) loadSlice(view, store, versions);
        List<QueryClass> classes = view.filter() != null ? List.of(QueryClass.COMMODITY_UNPAID)
            : List.of(QueryClass.LOOKUP, QueryClass.TRADER_HISTORY, QueryClass.NEVER_INSPECTED, QueryClass.EITHER_RISK, QueryClass.DUTY_GAP);
        Thread.sleep(2000);
        for (int pass = 0; pass < 3; pass++)
          for (QueryClass queryClass : classes) measureClass(view, versions, queryClass, pass);
      }
    }
  }

  void loadSlice(MaterializedView view, Store store, VersionedStore versions) {
    CustomsDocuments documents = new CustomsDocuments(data);
    try (BulkLoad load = store.beginLoad("slice")) {
      for (long start = 0; start < SLICE_SIZE; start += 1 << 14) {
        LongStream.range(start, start + (1 << 14)).parallel()
            .mapToObj(index -> documents.generateDocument(DOSSIER_COUNT / 2 + index))
            .filter(document -> view.filter() == null || Selection.of(view.filter()).matches(document))
            .map(view::createStoredDocument).toList().forEach(load::add);
      }
      load.finish();
    }
    versions.attachCopy(1024, "slice", JournalUpdate.NONE);
  }

  void measureClass(MaterializedView view, VersionedStore versions, QueryClass queryClass, int pass) {
    SearchGenerator searches = new SearchGenerator(data, SearchParameters.STANDARD);
    Random random = new Random(pass);
    double[] totalMillis = new double[QUERY_COUNT];
    double sliceSum = 0, sliceMicros = 0;
    for (int index = 0; index < QUERY_COUNT; index++) {
      Search search = searches.drawSearch(queryClass, random);
      long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      int matchCount = 0;
      Order order = queryClass == QueryClass.TRADER_HISTORY ? new Order(view.schema().getHeader().getField("lodged_at"), true) : Order.IDENTITY_DESCENDING;
      for (List<Atom> atoms : listAlternatives(view.schema(), search)) {
        matchCount += versions.execute(new Subquery.Find(new Selection(IdRange.ALL, null, atoms), order, 50, List.of()), 1024, Deadline.createUnlimited()).ids().size();
      }
      long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
      double windowSlices = search.window() == null ? SLICE_COUNT : 1 + SLICE_COUNT * (search.window().end() - search.window().start()) / (CustomsGenerator.END_TIME - CustomsGenerator.START_TIME);
      double sliceCount = Math.min(windowSlices, Math.ceil(50.0 / matchCount));
      totalMillis[index] = nanos / 1e6 * sliceCount;
      sliceSum += sliceCount;
      sliceMicros += nanos / 1e3;
    }
    Arrays.sort(totalMillis);
    if (pass == 2) System.out.printf("%-18s slices %6.1f, us a slice %7.1f, ms a search: mean %6.2f p50 %6.2f p99 %6.2f%n", queryClass, sliceSum / QUERY_COUNT, sliceMicros / QUERY_COUNT,
        Arrays.stream(totalMillis).average().orElse(0), totalMillis[QUERY_COUNT / 2], totalMillis[QUERY_COUNT * 99 / 100]);
  }

  List<List<Atom>> listAlternatives(Schema schema, Search search) {
    Fragment header = schema.getHeader(), parties = schema.getCollection("parties"), payments = schema.getCollection("payments"), inspections = schema.getCollection("inspections"), items = schema.getCollection("line_items");
    long cents = search.threshold() * 100;
    Atom trader = Atom.of(parties, createEquality(parties, "trader_id", search.getParameter("trader")));
    Atom port = Atom.of(header, createEquality(header, "port", search.port()));
    return switch (search.queryClass()) {
      case LOOKUP -> List.of(List.of(Atom.of(header, createEquality(header, "mrn", data.generateMrn(search.dossierId())))));
      case TRADER_HISTORY -> List.of(List.of(trader));
      case DUTY_GAP -> List.of(List.of(Atom.of(header, createMinimum(header, "duty_gap", cents)), trader));
      case NEVER_INSPECTED -> List.of(List.of(Atom.of(header, createEquality(header, "carrier", search.carrier()), createMinimum(header, "declared_value", cents), new FieldFilter.Range(header.getField("inspection_count"), 0, 0))));
      case EITHER_RISK -> List.of(List.of(port, Atom.of(inspections, createEquality(inspections, "result", "FAILED"))),
          List.of(port, Atom.of(payments, createEquality(payments, "status", "DISPUTED"), createMinimum(payments, "amount", cents))));
      default -> List.of(List.of(Atom.of(items, new FieldFilter.Prefix(items.getField("hs_code"), search.commodity().codePrefix()), createEquality(items, "origin_country", search.commodity().origin())),
          Atom.of(payments, createEquality(payments, "status", "UNPAID"))));
    };
  }

  FieldFilter createEquality(Fragment fragment, String name, Object value) {
    return FieldFilter.In.of(fragment.getField(name), value);
  }

  FieldFilter createMinimum(Fragment fragment, String name, long min) {
    return new FieldFilter.Range(fragment.getField(name), min + 1, Long.MAX_VALUE);
  }
}
