package io.docfed.source.testing;

import io.docfed.model.catalog.Shard;
import io.docfed.model.load.DocumentGenerator;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Document;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Generates a few {@link Orders} for a source with one shard. */
public final class OrderGenerator implements DocumentGenerator {
  public static final String NAME = "test-orders";

  /** A test changes this to act as a release whose generator gives other documents. */
  public static final AtomicLong SEED_OFFSET = new AtomicLong();

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public void generateShard(
      Schema schema,
      Shard shard,
      Map<String, String> parameters,
      long firstId,
      long lastId,
      Consumer<Document> sink) {
    generateDocuments(firstId, lastId).forEach(sink);
  }

  @Override
  public long countDocuments(Map<String, String> parameters) {
    return Orders.ID_COUNT;
  }

  @Override
  public List<Document> sampleDocuments(Schema schema, Map<String, String> parameters, int count) {
    return generateDocuments(1, Math.min(count, Orders.ID_COUNT));
  }

  private static List<Document> generateDocuments(long firstId, long lastId) {
    return LongStream.rangeClosed(firstId, lastId)
        .mapToObj(id -> new Orders(new Random(id + SEED_OFFSET.get())).drawDocument(id, 4))
        .toList();
  }
}
