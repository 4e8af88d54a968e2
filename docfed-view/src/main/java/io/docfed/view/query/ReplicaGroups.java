package io.docfed.view.query;

import io.docfed.rpc.Peer;
import io.docfed.source.client.ReplicaGroup;
import io.docfed.view.ViewDirectory;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ReplicaGroup} of each list of view nodes. A node that is down leaves the lists before
 * a call to it fails, so its slow start follows from what the directory knows. Thread-safe.
 */
final class ReplicaGroups {
  private record Entry(ReplicaGroup group, Set<Peer> coldNodes) {}

  private final ViewDirectory directory;
  private final Map<List<Peer>, Entry> entries = new ConcurrentHashMap<>();

  ReplicaGroups(ViewDirectory directory) {
    this.directory = directory;
  }

  @SuppressWarnings("ReferenceEquality") // The directory keeps one instance until a node starts.
  ReplicaGroup getGroup(List<Peer> replicas) {
    Set<Peer> coldNodes = directory.getColdNodes();
    Entry entry = entries.get(replicas);
    if (entry == null || entry.coldNodes() != coldNodes) {
      entry = entries.compute(replicas, (_, known) -> updateEntry(replicas, known, coldNodes));
    }
    return entry.group();
  }

  private static Entry updateEntry(
      List<Peer> replicas, @Nullable Entry known, Set<Peer> coldNodes) {
    ReplicaGroup group = known == null ? new ReplicaGroup(replicas) : known.group();
    if (!coldNodes.containsAll(replicas)) {
      coldNodes.forEach(group::beginSlowStart);
    }
    return new Entry(group, coldNodes);
  }
}
