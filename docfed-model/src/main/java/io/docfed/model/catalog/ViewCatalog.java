package io.docfed.model.catalog;

import java.util.List;

/**
 * The materialized views of a federation.
 *
 * @param uncopiedSources the sources that are read-only or forbid copies
 * @param warnings what the declared views omit because of {@code uncopiedSources}
 */
public record ViewCatalog(
    List<MaterializedView> views, List<Source> uncopiedSources, List<String> warnings) {
  public static final ViewCatalog EMPTY = new ViewCatalog(List.of(), List.of(), List.of());
}
