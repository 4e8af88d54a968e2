package io.docfed.model.catalog;

/**
 * What the engine may assume about every store of one {@link StoreType}.
 *
 * @param hasExternalDatabase whether the rows are in a system that others may have written to. Such
 *     rows are adopted and checked, an item may lack its header, and docfed cannot create further
 *     shards or replicas. Otherwise a store is empty in an empty directory
 * @param isInProcess whether reads and writes need no round trip, so that a quick read may run on
 *     an event loop, and many commits may share one write
 * @param hasLinkableFiles whether the store implements {@code Store.linkFiles}, so that a replica
 *     can copy its files instead of its documents
 */
public record StoreProperties(
    boolean hasExternalDatabase, boolean isInProcess, boolean hasLinkableFiles) {
  /** The properties of a type that declares none. They are safe for every store. */
  public static final StoreProperties EXTERNAL = new StoreProperties(true, false, false);
}
