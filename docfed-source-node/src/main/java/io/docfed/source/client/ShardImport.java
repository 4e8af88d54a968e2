package io.docfed.source.client;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.source.store.BulkLoad;
import java.time.Duration;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * One shard's part of an import: any number of parallel loads, then {@link #finish}, then the log
 * entry that names the import. Thread-safe, and all methods block.
 */
public interface ShardImport {
  /** How often an importer calls {@link #renewLease}. */
  Duration RENEWAL_INTERVAL = Duration.ofSeconds(1);

  /** Returns the number of the shard's nodes in the topology, whether or not they run. */
  int getReplicaCount();

  /**
   * Begins a load for one thread, which streams documents to the replicas. Add only the non-empty
   * result of {@link Source#select} for ids of this shard, with {@code _version} null or 0.
   */
  BulkLoad beginLoad();

  /**
   * Has each replica compute its documents with a {@link io.docfed.model.load.DocumentGenerator},
   * instead of any load.
   *
   * @param progress receives the number of documents that the shard has staged so far
   */
  void generate(String generatorName, Map<String, String> parameters, LongConsumer progress);

  /**
   * Records durably that the import is complete, and returns the shard's manifest for the log
   * entry. Every load must have finished.
   */
  @CanIgnoreReturnValue
  byte[] finish();

  /**
   * Throws VERSION_CONFLICT if the shard's replicas have changed since this part began, and too few
   * of the present ones hold it. For a finished part that the commit log cannot reproduce.
   */
  default void checkReplicas() {}

  /**
   * Tells the replicas, without blocking, that the importer still runs. They abandon an import
   * otherwise.
   */
  void renewLease();

  /** Deletes the staged data where it can. Only for an import that can never commit. */
  void discard();
}
