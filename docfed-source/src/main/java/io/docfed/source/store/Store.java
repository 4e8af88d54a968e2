package io.docfed.source.store;

/**
 * One shard's storage, holding only the latest applied state. The wrapper above it adds capability
 * checks and versions. Code that needs one of these roles takes only that interface.
 */
public interface Store
    extends StoreReader, StoreWriter, ConstraintValidator, ExternalDatabase, FileBackedStore {}
