import io.docfed.benchmark.customs.*;
import io.docfed.model.catalog.*;
import io.docfed.model.id.*;
import io.docfed.model.io.*;
import io.docfed.model.schema.*;
import io.docfed.model.subquery.*;
import io.docfed.model.value.*;
import java.nio.*;
import java.nio.file.*;
import java.util.*;
import java.util.function.*;
import org.rocksdb.*;

/**
 * Usage: DIRECTORY DOSSIER_COUNT. The alternative layout for the tariff source: one LZ4-compressed RocksDB value for each dossier, already in the fetch encoding. It has no index, which biases the comparison toward it.
 */
final class RocksRowBenchmark {
  private static final long BLOCK_CACHE_BYTES = 256 << 20;
  private static final int SUBQUERY_COUNT = 1500;
  private static final int MAX_ROWS = 500;

  static void main(String[] arguments) throws Exception {
    Path directory = Files.createDirectories(Path.of(arguments[0]));
    CustomsGenerator generator = new CustomsGenerator(1, Long.parseLong(arguments[1]));
    Source source = Stores.getSource("tariff");
    Fragment fragment = source.views().getFirst().fragment();
    RocksDB.loadLibrary();
    try (Options options = new Options().setCreateIfMissing(true).setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setTableFormatConfig(new BlockBasedTableConfig().setBlockCache(new LRUCache(BLOCK_CACHE_BYTES)));
        RocksDB database = RocksDB.open(options, directory.toString())) {
      if (database.get(encodeKey(1)) == null) { load(database, options, directory, generator, source); }
      System.out.printf("%.1f bytes/dossier%n", (double) Stores.measureBytes(directory) / generator.getDossierCount());
      Subqueries subqueries = new Subqueries(generator);
      Field duty = fragment.getField("duty");
      for (int round = 0; round < 3; round++) {
        measure("fetch 50 ids", database, () -> subqueries.drawIds(50), values -> {
          ByteWriter output = new ByteWriter(1 << 16);
          for (byte[] value : values) {
            ByteReader input = new ByteReader(value);
            int end = value.length;
            if (input.readVarInt() > MAX_ROWS) {
              for (int row = 0; row < MAX_ROWS; row++) { RowCodec.skip(input, fragment.fields()); }
              end = input.getPosition();
            }
            output.writeBytes(value, 0, end);
          }
          return output.size();
        });
        measure("sum of duty, 500 ids", database, () -> subqueries.drawIds(500), values -> {
          long sum = 0;
          List<Field> earlierFields = fragment.fields().subList(0, duty.index());
          for (byte[] value : values) {
            ByteReader input = new ByteReader(value);
            for (int remaining = input.readVarInt(); remaining > 0; remaining--) {
              RowCodec.skip(input, earlierFields);
              sum += input.readSignedVarLong();
            }
          }
          return sum;
        });
      }
    }
  }

  private static void load(RocksDB database, Options options, Path directory, CustomsGenerator generator, Source source) throws RocksDBException {
    FragmentView view = source.views().getFirst();
    String file = directory.resolve("load.tmp").toString();
    try (SstFileWriter writer = new SstFileWriter(new EnvOptions(), options)) {
      writer.open(file);
      for (Iterator<Document> documents = Stores.generate(generator, source, 1, generator.getDossierCount()); documents.hasNext(); ) {
        Document document = documents.next();
        ByteWriter value = new ByteWriter();
        value.writeVarLong(document.getRows(view.fragment()).size());
        document.getRows(view.fragment()).forEach(row -> RowCodec.write(value, view.fields(), row));
        writer.put(encodeKey((Long) document.id().getStoredValue()), value.toByteArray());
      }
      writer.finish();
    }
    database.ingestExternalFile(List.of(file), new IngestExternalFileOptions().setMoveFiles(true));
  }

  private static void measure(String name, RocksDB database, Supplier<IdList> ids, ToLongFunction<List<byte[]>> evaluator) throws RocksDBException {
    long[] nanos = new long[SUBQUERY_COUNT];
    long checksum = 0;
    for (int i = 0; i < nanos.length; i++) {
      List<byte[]> keys = ids.get().toList().stream().map(id -> encodeKey((Long) id.getStoredValue())).toList();
      long start = System.nanoTime();
      checksum += evaluator.applyAsLong(database.multiGetAsList(keys));
      nanos[i] = System.nanoTime() - start;
    }
    System.out.printf("  %-32s %s  mean result %d%n", name, ReadBenchmark.summarize(nanos), checksum / nanos.length);
  }

  private static byte[] encodeKey(long id) { return ByteBuffer.allocate(Long.BYTES).putLong(id).array(); }
}
