package io.docfed.source.node.lifecycle;

import io.docfed.commitlog.CommitLog;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Shard;
import io.docfed.source.node.storage.ShardStorage;

/**
 * What the parts of a replica's life cycle share.
 *
 * @param lifetime is cancelled when the node stops
 */
public record ReplicaContext(
    Shard shard, CommitLog log, NodeState state, ShardStorage storage, Deadline lifetime) {}
