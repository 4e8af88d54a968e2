package io.docfed.source.node.prepare;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.Commit;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import io.docfed.source.store.Store;
import io.docfed.source.version.JournalUpdate;
import io.docfed.source.version.VersionedStore;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The rows that amendments mean to move to another source, because they had no unmapped data. A
 * commit shows a move as a delete, so only these journal records tell the store which deletes must
 * not reach the data that the owner has added since. Thread-safe.
 */
public final class CheckedMoves {
  /** Precedes the hash of an amendment's body. */
  private static final String PREFIX = "move/";

  private record Move(long snapshot, DocumentChange removals) {}

  private final Store store;
  private final VersionedStore versions;
  private final Map<String, Move> movesByKey = new ConcurrentHashMap<>();

  public CheckedMoves(Store store, VersionedStore versions) {
    this.store = store;
    this.versions = versions;
  }

  public void load() {
    store.scanJournal(
        PREFIX,
        (key, value) -> {
          ByteReader input = new ByteReader(value);
          movesByKey.put(key, new Move(input.readVarLong(), DocumentChange.read(input)));
        });
  }

  /** Durably records the removals of an amendment that has read the snapshot. */
  synchronized void add(HashCode bodyHash, long snapshot, DocumentChange removals) {
    String key = formatKey(bodyHash, removals.id());
    Move other = movesByKey.get(key);
    if (other == null || other.snapshot() < snapshot) {
      ByteWriter output = new ByteWriter();
      output.writeVarLong(snapshot);
      removals.write(output);
      versions.writeJournal(new JournalUpdate(Map.of(key, output.toByteArray()), List.of()));
      store.sync();
      movesByKey.put(key, new Move(snapshot, removals));
    }
  }

  /** The documents of a transaction share its hash. */
  private static String formatKey(HashCode bodyHash, DocumentId id) {
    return PREFIX + bodyHash + "/" + Hashing.sha256().hashBytes(Codecs.encode(id::write));
  }

  /** Runs a write or a dry run of the commits, which fails if a move would destroy data. */
  public void runWithMovedRows(List<? extends Commit> commits, Runnable write) {
    store.setExistingIds(listExistingIds(commits));
    if (movesByKey.isEmpty()) {
      write.run();
      return;
    }
    store.setMovedRows(
        commits.stream()
            .flatMap(commit -> commit.amendments().stream())
            .map(
                amendment ->
                    movesByKey.get(formatKey(amendment.info().bodyHash(), amendment.documentId())))
            .filter(Objects::nonNull)
            .map(Move::removals)
            .toList());
    try {
      write.run();
    } finally {
      store.setMovedRows(List.of());
    }
  }

  private static Set<DocumentId> listExistingIds(List<? extends Commit> commits) {
    Set<DocumentId> ids = new HashSet<>();
    Set<DocumentId> createdIds = new HashSet<>();
    for (Commit commit : commits) {
      for (Commit.Amendment amendment : commit.amendments()) {
        (amendment.info().kind() == AmendmentInfo.Kind.CREATE ? createdIds : ids)
            .add(amendment.documentId());
      }
    }
    ids.removeAll(createdIds);
    return ids;
  }

  /** Deletes the moves that were checked before the snapshot, which can no longer commit. */
  public synchronized void expire(long snapshot) {
    List<String> keys =
        movesByKey.entrySet().stream()
            .filter(entry -> entry.getValue().snapshot() < snapshot)
            .map(Map.Entry::getKey)
            .toList();
    if (!keys.isEmpty()) {
      versions.writeJournal(new JournalUpdate(Map.of(), keys));
      keys.forEach(movesByKey::remove);
    }
  }
}
