package io.docfed.model.catalog;

import io.docfed.model.schema.Field;
import java.util.List;
import java.util.Map;

/**
 * How a source stores its view.
 *
 * @param type the name of a store provider
 * @param compositeIndexes field lists of one fragment to index together. Single filterable fields
 *     need no entry
 * @param storedSums collection fields whose sum is kept for each document
 * @param options the provider's own settings, as maps, lists and scalars
 */
public record StoreConfig(
    String type,
    List<List<Field>> compositeIndexes,
    List<Field> storedSums,
    Map<String, Object> options) {
  /** An option that the file sets to null. */
  public enum Null {
    VALUE
  }

  public static final String EMBEDDED_TYPE = "embedded";
  public static final StoreConfig EMBEDDED =
      new StoreConfig(EMBEDDED_TYPE, List.of(), List.of(), Map.of());

  /** Returns true if only the engine has written the data, so that no item lacks its header. */
  public boolean isEmbedded() {
    return type.equals(EMBEDDED_TYPE);
  }
}
