import io.docfed.benchmark.customs.*;
import io.docfed.model.*;
import io.docfed.model.catalog.*;
import io.docfed.model.change.*;
import io.docfed.model.id.*;
import io.docfed.model.subquery.*;
import io.docfed.model.value.*;
import io.docfed.source.store.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.stream.*;

/** Usage: DIRECTORY DOSSIER_COUNT CHANGE_COUNT SOURCE.... Applies changes to loaded stores, then times subqueries on one thread. */
final class ReadBenchmark {
  private static final ReadOptions LATEST = ReadOptions.createLatest(Deadline.createUnlimited());
  private static final int SUBQUERY_COUNT = Integer.getInteger("subqueryCount", 3000);
  private static final int WARM_UP_ROUNDS = Integer.getInteger("warmUpRounds", 3);
  private static final String SHAPE_PATTERN = System.getProperty("shapes", ".*");

  /** If positive, each shape is also timed this many times after its store was evicted from memory. */
  private static final int COLD_COUNT = Integer.getInteger("coldCount", 0);

  static void main(String[] arguments) throws Throwable {
    CustomsGenerator generator = new CustomsGenerator(1, Long.parseLong(arguments[1]));
    for (Source source : Arrays.stream(arguments).skip(3).map(Stores::getSource).toList()) {
      long start = System.nanoTime();
      try (Store store = Stores.open(Path.of(arguments[0]), source)) {
        System.out.printf("%s: opened in %d ms%n", source, (System.nanoTime() - start) / 1_000_000);
        applyChanges(store, source, generator, Integer.parseInt(arguments[2]));
        var shapes = new Subqueries(generator).list(source);
        shapes.keySet().removeIf(name -> !name.matches(SHAPE_PATTERN));
        for (int round = 0; round <= WARM_UP_ROUNDS; round++) {
          for (var shape : shapes.entrySet()) {
            String summary = measure(store, Stream.generate(shape.getValue()).limit(SUBQUERY_COUNT).toList());
            if (round == WARM_UP_ROUNDS) { System.out.printf("  %-32s %s%n", shape.getKey(), summary); }
            if (round == WARM_UP_ROUNDS && COLD_COUNT > 0) {
              PageCache.evictSegments();
              System.out.printf("  %-32s %s%n", "  cold", measure(store, Stream.generate(shape.getValue()).limit(COLD_COUNT).toList()));
            }
          }
        }
      }
    }
  }

  private static String measure(Store store, List<? extends Subquery<?>> subqueries) {
    long[] nanos = new long[subqueries.size()];
    long resultSize = 0;
    for (int i = 0; i < nanos.length; i++) {
      long start = System.nanoTime();
      resultSize += switch (subqueries.get(i)) {
        case Subquery.Find find -> store.find(find, LATEST).ids().size();
        case Subquery.Fetch fetch -> store.fetch(fetch, LATEST).getByteCount();
        case Subquery.Bounds bounds -> store.getBounds(bounds.selection(), LATEST).isEmpty() ? 0 : 1;
        default -> throw new IllegalArgumentException();
      };
      nanos[i] = System.nanoTime() - start;
    }
    return summarize(nanos) + "  result size %.1f".formatted((double) resultSize / nanos.length);
  }

  static String summarize(long[] nanos) {
    Arrays.sort(nanos);
    return "mean %7.1f  p50 %7.1f  p99 %8.1f us".formatted(Arrays.stream(nanos).average().orElseThrow() / 1e3, nanos[nanos.length / 2] / 1e3, nanos[nanos.length * 99 / 100] / 1e3);
  }

  /** Rewrites the first row of documents drawn Zipf(1.0) from the newest. */
  private static void applyChanges(Store store, Source source, CustomsGenerator generator, int changeCount) {
    if (changeCount == 0) { return; }
    ZipfDistribution ages = new ZipfDistribution(generator.getDossierCount(), 1.0);
    Random random = new Random(3);
    FragmentView view = source.views().getFirst();
    List<DocumentChange> changes = new ArrayList<>();
    while (changes.size() < changeCount) {
      long id = generator.getDossierCount() - ages.sampleIndex(random.nextLong());
      RowProjection projection = new RowProjection(Atom.of(view.fragment()), view.fields(), 1);
      FetchResult result = store.fetch(new Subquery.Fetch(IdList.of(DocumentId.of(id)), List.of(projection), null, 1024), LATEST);
      if (!result.getIds().isEmpty()) {
        Row row = result.readRows(0, 0, projection).getFirst();
        changes.add(new DocumentChange(DocumentId.of(id), List.of(new RowChange(view.fragment().index(), row, row))));
      }
    }
    Duration cpuBefore = ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    long[] nanos = new long[changeCount];
    for (int i = 0; i < changeCount; i++) {
      long start = System.nanoTime();
      store.write(new StoreWrite(store.getPosition() + 1, List.of(changes.get(i)), null, Map.of(), List.of(), false));
      nanos[i] = System.nanoTime() - start;
    }
    Duration cpu = ProcessHandle.current().info().totalCpuDuration().orElseThrow().minus(cpuBefore);
    System.out.printf("  %-32s %s  process CPU %.0f us%n", "write", summarize(nanos), cpu.toNanos() / 1e3 / changeCount);
  }
}
