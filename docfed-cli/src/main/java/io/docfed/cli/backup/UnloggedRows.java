package io.docfed.cli.backup;

import com.google.common.collect.Maps;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.migration.UntypedImports;
import io.docfed.commitlog.protocol.CommitRecord;
import io.docfed.commitlog.state.ArchiveItem;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.source.node.baseline.Adoption;
import io.docfed.source.node.baseline.AdoptionCommits;
import java.time.Instant;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A commit that has given managed shards rows which the commit log does not hold, so that their
 * files in an earlier backup cannot be replayed past it.
 *
 * @param isImport true for documents that only the replicas hold, false for a database's own rows
 */
record UnloggedRows(long number, Set<String> shardNames, boolean isImport) {
  /**
   * Returns null for any other commit. A live source's mirror is loaded from its database again.
   */
  static @Nullable UnloggedRows find(ArchiveItem.Committed commit) {
    CommitRecord record = commit.record();
    long number = record.position().number();
    CommitRecord.Body body =
        record.body() instanceof CommitRecord.UntypedImport untyped
            ? UntypedImports.convertToTyped(untyped)
            : record.body();
    if (body instanceof CommitRecord.Import imported && commit.liveSourceName().isEmpty()) {
      Set<String> names =
          Maps.filterValues(imported.manifestsByShard(), manifest -> manifest.length == 0).keySet();
      return names.isEmpty() ? null : new UnloggedRows(number, Set.copyOf(names), true);
    }
    if (body instanceof CommitRecord.Baseline stored) {
      Commit.Baseline baseline =
          new Commit.Baseline(
              record.position(),
              Instant.ofEpochMilli(record.wallMillis()),
              stored.id(),
              stored.shardName(),
              stored.manifest(),
              stored.idBounds());
      if (!AdoptionCommits.isAdoption(baseline) || AdoptionCommits.coversValues(baseline)) {
        return new UnloggedRows(number, Set.of(stored.shardName()), false);
      }
    }
    return null;
  }

  /** Returns the rows of the databases that the definition in commit number begins to manage. */
  static @Nullable UnloggedRows findAdopted(
      long number, Federation earlier, Federation later, Map<String, byte[]> metadata) {
    Set<String> names =
        later.getShards().stream()
            .filter(shard -> shard.source().isManaged() && shard.source().hasOwnerRows())
            .filter(
                shard -> !hasSameKind(earlier.findSource(shard.source().name()), shard.source()))
            .filter(shard -> !Adoption.recordsEmptyStart(shard, metadata))
            .map(Shard::getName)
            .collect(Collectors.toSet());
    return names.isEmpty() ? null : new UnloggedRows(number, names, false);
  }

  /** Returns whether the rows of the earlier source are what the later one has begun with. */
  static boolean hasSameKind(@Nullable Source earlier, Source later) {
    return earlier != null
        && earlier.mode() == later.mode()
        && earlier.store().type().equals(later.store().type());
  }

  boolean affectsShard(Shard shard) {
    return shard.listLineage().stream().map(Shard::getName).anyMatch(shardNames::contains);
  }

  String describe() {
    return (isImport
            ? "commit %d is an import whose documents only the replicas of %s hold"
            : "commit %d has accepted rows that only the database of %s holds")
        .formatted(number, String.join(", ", new TreeSet<>(shardNames)));
  }
}
