package io.docfed.model.catalog;

/** The store type of a source that names none, and of materialized views. */
public final class EmbeddedStoreType implements StoreType {
  @Override
  public String getName() {
    return StoreConfig.EMBEDDED_TYPE;
  }

  @Override
  public StoreProperties getProperties() {
    return new StoreProperties(
        /* hasExternalDatabase= */ false, /* isInProcess= */ true, /* hasLinkableFiles= */ true);
  }
}
