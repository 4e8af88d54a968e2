package io.docfed.model.load;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Shard;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Document;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.function.Consumer;

/**
 * A data set that is a pure function of its parameters, so that each source node can compute its
 * own shard without a file. Found by {@link ServiceLoader}.
 */
public interface DocumentGenerator {
  String getName();

  /**
   * Passes the non-empty part of each document in {@code firstId..lastId} that the shard holds to
   * {@code sink}, in ascending id order, with {@code _version} 1. Equal parameters give equal
   * documents on every node.
   *
   * @throws DocfedException INVALID_REQUEST if the parameters or the schema do not fit this
   *     generator
   */
  void generateShard(
      Schema schema,
      Shard shard,
      Map<String, String> parameters,
      long firstId,
      long lastId,
      Consumer<Document> sink);

  /** Returns the number of documents in the whole data set, whose ids are 1 to that number. */
  long countDocuments(Map<String, String> parameters);

  /** Returns about {@code count} whole documents, drawn evenly from the data set. */
  List<Document> sampleDocuments(Schema schema, Map<String, String> parameters, int count);

  /** Returns the generator with that name, or throws INVALID_REQUEST. */
  static DocumentGenerator getByName(String name) {
    return ServiceLoader.load(DocumentGenerator.class).stream()
        .map(ServiceLoader.Provider::get)
        .filter(generator -> generator.getName().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new DocfedException(
                    ErrorCode.INVALID_REQUEST, "no generator named " + name + " is installed"));
  }
}
