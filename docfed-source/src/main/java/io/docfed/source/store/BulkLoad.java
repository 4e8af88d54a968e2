package io.docfed.source.store;

import io.docfed.model.value.Document;

/**
 * Stages documents, which stay invisible until a {@link StoreWrite} attaches their import. For one
 * thread.
 */
public interface BulkLoad extends AutoCloseable {
  /**
   * Begins the import id of a replica's copy or a backup, whose rows the source has accepted
   * already.
   */
  String COPY_ID_PREFIX = "copy-";

  /** Adds the non-empty part of a document that this shard holds. Ids may come in any order. */
  void add(Document document);

  /** Makes the staged documents durable. Throws INVALID_REQUEST if an id was added twice. */
  void finish();

  /** Releases resources, and discards the documents unless the load was finished. */
  @Override
  void close();
}
