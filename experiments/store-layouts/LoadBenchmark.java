import io.docfed.benchmark.customs.*;
import io.docfed.model.catalog.*;
import io.docfed.model.value.*;
import io.docfed.source.store.*;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.*;
import java.util.stream.*;

/** Usage: DIRECTORY DOSSIER_COUNT [SOURCE...]. Loads the sources, all 33 by default, and prints size and CPU time without generation. */
final class LoadBenchmark {
  private static final int BATCH_SIZE = 256;

  static void main(String[] arguments) {
    Path directory = Path.of(arguments[0]);
    long count = Long.parseLong(arguments[1]);
    CustomsGenerator generator = new CustomsGenerator(1, count);
    List<Source> sources = arguments.length == 2 ? Stores.FEDERATION.getSources() : Arrays.stream(arguments).skip(2).map(Stores::getSource).toList();
    Map<String, long[]> totals = new TreeMap<>();
    sources.reversed().parallelStream().forEach(source -> {
      long nanos = load(directory, generator, source);
      long bytes = Stores.measureBytes(directory.resolve(source.name()).resolve("segments"));
      synchronized (totals) {
        for (String key : List.of(source.name().replaceAll("-\\d+", "s"), "total")) {
          long[] total = totals.computeIfAbsent(key, _ -> new long[2]);
          total[0] += bytes;
          total[1] += nanos;
        }
      }
    });
    totals.forEach((name, total) -> System.out.printf("%-12s %7.1f bytes/dossier %,10.0f dossiers/CPU s%n", name, (double) total[0] / count, count * 1e9 / total[1]));
  }

  private static long load(Path directory, CustomsGenerator generator, Source source) {
    long nanos = 0;
    try (Store store = Stores.open(directory, source); BulkLoad load = store.beginLoad("load")) {
      Iterator<Document> documents = Stores.generate(generator, source, 1, generator.getDossierCount());
      while (documents.hasNext()) {
        List<Document> batch = new ArrayList<>();
        while (documents.hasNext() && batch.size() < BATCH_SIZE) {
          Document document = documents.next();
          batch.add(new Document(document.id(), document.rowsByFragment().stream().map(List::copyOf).toList()));
        }
        nanos += measureCpuNanos(() -> batch.forEach(load::add));
      }
      nanos += measureCpuNanos(load::finish);
      store.write(new StoreWrite(1, List.of(), "load", Map.of(), List.of(), true));
    }
    return nanos;
  }

  static long measureCpuNanos(Runnable action) {
    long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    action.run();
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
  }
}
