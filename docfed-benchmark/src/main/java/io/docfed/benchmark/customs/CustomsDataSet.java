package io.docfed.benchmark.customs;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Shard;
import io.docfed.model.load.DocumentGenerator;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Document;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * The customs data set as a generator that source nodes run. Its parameters are seed and dossiers.
 */
public final class CustomsDataSet implements DocumentGenerator {
  public static final String NAME = "customs";

  public static Map<String, String> createParameters(long seed, long dossierCount) {
    return new TreeMap<>(
        Map.of("seed", Long.toString(seed), "dossiers", Long.toString(dossierCount)));
  }

  public static CustomsGenerator createGenerator(Map<String, String> parameters) {
    try {
      return new CustomsGenerator(
          Long.parseLong(parameters.getOrDefault("seed", "")),
          Long.parseLong(parameters.getOrDefault("dossiers", "")));
    } catch (IllegalArgumentException e) {
      throw new DocfedException(
          ErrorCode.INVALID_REQUEST, "cannot generate " + parameters + ": " + e.getMessage());
    }
  }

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
    createDocuments(schema, parameters).iterateShard(shard, firstId, lastId).forEachRemaining(sink);
  }

  @Override
  public long countDocuments(Map<String, String> parameters) {
    return createGenerator(parameters).getDossierCount();
  }

  @Override
  public List<Document> sampleDocuments(Schema schema, Map<String, String> parameters, int count) {
    long total = countDocuments(parameters);
    long size = Math.min(count, total);
    CustomsDocuments documents = createDocuments(schema, parameters);
    return LongStream.range(0, size)
        .mapToObj(index -> documents.generateDocument(1 + index * (total / size)))
        .toList();
  }

  private static CustomsDocuments createDocuments(Schema schema, Map<String, String> parameters) {
    try {
      CustomsDocuments.checkSchema(schema);
    } catch (IllegalArgumentException e) {
      throw new DocfedException(ErrorCode.INVALID_REQUEST, String.valueOf(e.getMessage()));
    }
    return new CustomsDocuments(createGenerator(parameters));
  }
}
