package io.docfed.model.catalog;

import io.docfed.model.schema.Field;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.stream.Collectors;

/**
 * How a source stores its view.
 *
 * @param type the name of a store provider
 * @param compositeIndexes field lists of one fragment to index together. Single filterable fields
 *     need no entry
 * @param storedSums collection fields whose sum is kept for each document
 * @param computedFields the fields whose values the database computes
 * @param options the provider's own settings, as maps, lists and scalars
 */
public record StoreConfig(
    String type,
    List<List<Field>> compositeIndexes,
    List<Field> storedSums,
    List<Field> computedFields,
    Map<String, Object> options) {
  /** Creates a store without computed fields. */
  public StoreConfig(
      String type,
      List<List<Field>> compositeIndexes,
      List<Field> storedSums,
      Map<String, Object> options) {
    this(type, compositeIndexes, storedSums, List.of(), options);
  }

  /** An option that the file sets to null. */
  public enum Null {
    VALUE
  }

  public static final String EMBEDDED_TYPE = "embedded";

  /**
   * The embedded store's only option. If it is false, the store builds just the indexes in {@code
   * compositeIndexes}, which may then list single fields too.
   */
  public static final String DERIVE_INDEXES = "derive_indexes";

  /**
   * Set only for the store of a materialized view. The value is no scalar, so no federation file
   * can set it.
   *
   * @param positionsPerCommit an imported document's {@code _version} is its position divided by
   *     this
   * @param reservedFieldCount the positions of the header that no field has had yet
   */
  public record ViewOptions(int positionsPerCommit, int reservedFieldCount) {
    public static final String KEY = "view";
  }

  public ViewOptions getViewOptions() {
    return options.get(ViewOptions.KEY) instanceof ViewOptions view ? view : new ViewOptions(1, 0);
  }

  public static final StoreConfig EMBEDDED =
      new StoreConfig(EMBEDDED_TYPE, List.of(), List.of(), Map.of());

  private static final Map<String, StoreProperties> PROPERTIES_BY_TYPE =
      ServiceLoader.load(StoreType.class).stream()
          .map(ServiceLoader.Provider::get)
          .collect(Collectors.toUnmodifiableMap(StoreType::getName, StoreType::getProperties));

  /** Returns the properties that the {@link StoreType} named by type declares. */
  public StoreProperties getProperties() {
    return PROPERTIES_BY_TYPE.getOrDefault(type, StoreProperties.EXTERNAL);
  }
}
