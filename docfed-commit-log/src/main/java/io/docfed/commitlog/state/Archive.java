package io.docfed.commitlog.state;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.docfed.commitlog.ChangePart;
import io.docfed.commitlog.FeatureLevel;
import io.docfed.commitlog.ImportChunkId;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.capture.CaptureState;
import io.docfed.commitlog.protocol.CommitRecord;
import io.docfed.commitlog.protocol.Query;
import io.docfed.model.catalog.ShardLineage;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.storage.KeyValueStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the committed data up to one state. Later commits may already be in the store, and are not
 * returned: a reader must not learn of a commit that a snapshot read could still miss.
 */
public final class Archive {
  private final KeyValueStore store;
  private final LogState state;
  private final RecentCommits recentCommits;

  Archive(KeyValueStore store, LogState state) {
    this(store, state, new RecentCommits());
  }

  private Archive(KeyValueStore store, LogState state, RecentCommits recentCommits) {
    this.store = store;
    this.recentCommits = recentCommits;
    this.state = state;
  }

  /** Returns the archive of the next state. */
  Archive advanceTo(LogState next) {
    return new Archive(store, next, recentCommits);
  }

  RecentCommits getRecentCommits() {
    return recentCommits;
  }

  public LogState getState() {
    return state;
  }

  /** Returns the record of an existing commit. */
  public CommitRecord readRecord(long number) {
    CommitRecord record = findRecord(number);
    checkState(record != null, "commit %s is missing from the archive", number);
    return requireNonNull(record);
  }

  /** Returns null if the commit has been deleted. */
  public @Nullable CommitRecord findRecord(long number) {
    CommitRecord recent = recentCommits.findRecord(number);
    if (recent != null) {
      return recent;
    }
    byte[] bytes = store.get(Table.COMMITS.createKey(number));
    return bytes == null ? null : CommitRecord.decode(bytes);
  }

  /** Returns whether the log up to this state contains the position. */
  public boolean contains(LogPosition position) {
    LogPosition head = state.position;
    if (position.number() >= head.number()) {
      return position.number() == head.number() && position.matchesChecksum(head.checksum());
    }
    if (position.number() == 0 || state.isSkipped(position.number())) {
      return position.number() == 0;
    }
    CommitRecord record = findRecord(position.number());
    return record == null
        ? new ExpiredChecksums(store).matchesPosition(position)
        : position.matchesChecksum(record.position().checksum());
  }

  /**
   * Returns the numbers of the first limit commits above afterNumber at a shard and its ancestors,
   * or at any.
   */
  public List<Long> listCommits(@Nullable String shardName, long afterNumber, int limit) {
    long lastNumber = getLastCommit(shardName);
    if (lastNumber <= afterNumber) {
      return List.of();
    }
    if (shardName == null) {
      return LongStream.iterate(
              state.gaps.getNextNumber(afterNumber),
              number -> number <= lastNumber,
              state.gaps::getNextNumber)
          .limit(limit)
          .boxed()
          .toList();
    }
    String parentName = ShardLineage.findParentName(shardName);
    List<Long> inherited =
        parentName == null ? List.of() : listCommits(parentName, afterNumber, limit);
    List<Long> own = listOwnCommits(shardName, afterNumber, lastNumber, limit);
    return inherited.isEmpty()
        ? own
        : Stream.concat(inherited.stream(), own.stream()).sorted().distinct().limit(limit).toList();
  }

  private List<Long> listOwnCommits(
      String shardName, long afterNumber, long lastNumber, int limit) {
    List<Long> recent = recentCommits.listCommits(shardName, afterNumber + 1, lastNumber, limit);
    return recent != null
        ? recent
        : scanNumbers(
            Table.SHARD_COMMITS.createKey(shardName), afterNumber + 1, lastNumber, false, limit);
  }

  /** Returns the id bounds of the last consecutive commits above afterNumber that are in memory. */
  public List<IdRange> listChangedIds(long afterNumber) {
    List<IdRange> newestFirst = new ArrayList<>();
    for (long number = state.position.number(); number > afterNumber; number--) {
      IdRange bounds = recentCommits.findIdBounds(number);
      if (bounds == null) {
        break;
      }
      newestFirst.add(bounds);
    }
    return newestFirst.reversed();
  }

  /** See {@link RecentCommits#listExactIds}. */
  Map<Long, IdList> listExactIds(long afterNumber) {
    return recentCommits.listExactIds(afterNumber + 1, state.position.number());
  }

  /** Returns false only if no commit above afterNumber changed an id in the range. */
  public boolean mayHaveChanged(IdRange range, long afterNumber) {
    List<IdRange> changedIds = listChangedIds(afterNumber);
    return afterNumber + changedIds.size() < state.position.number()
        || changedIds.stream().anyMatch(bounds -> !bounds.intersect(range).isEmpty());
  }

  /** Returns whether the id bounds of an existing commit overlap the range. */
  public boolean changesRange(long number, IdRange range) {
    if (range.isAll()) {
      return true;
    }
    IdRange bounds = recentCommits.findIdBounds(number);
    return !(bounds != null ? bounds : readRecord(number).body().idBounds())
        .intersect(range)
        .isEmpty();
  }

  /** Returns the last commit that touched a shard or its ancestors, or any shard, or 0. */
  public long getLastCommit(@Nullable String shardName) {
    return shardName == null
        ? state.position.number()
        : ShardLineage.findMaxValue(state.lastCommitByShard, shardName);
  }

  /** Returns each shard's last commit up to number, or 0. The number must not have expired. */
  public Map<String, Long> resolveSnapshot(long number) {
    Map<String, Long> result = new HashMap<>();
    state.lastCommitByShard.forEach(
        (shardName, lastCommit) -> {
          long expiredCommit = state.expiry.getOldestPosition(shardName);
          List<Long> found =
              lastCommit <= number
                  ? List.of(lastCommit)
                  : scanNumbers(
                      Table.SHARD_COMMITS.createKey(shardName),
                      Math.min(expiredCommit, number),
                      number,
                      true,
                      1);
          result.put(shardName, found.isEmpty() ? expiredCommit : found.getFirst());
        });
    return result;
  }

  /** Returns the numbers of a document's newest limit amendments below beforeNumber. */
  public List<Long> listHistory(DocumentId id, long beforeNumber, int limit) {
    long lastNumber = Math.clamp(beforeNumber - 1, 0, state.position.number());
    return Stream.concat(
            scanNumbers(Table.DOCUMENT_COMMITS.createKey(id), 0, lastNumber, true, limit).stream(),
            getCaptures().listBulkCommits(id).filter(number -> number <= lastNumber))
        .distinct()
        .sorted(Comparator.reverseOrder())
        .limit(limit)
        .toList();
  }

  /** Returns the number of a document's last amendment up to snapshot, or 0. */
  public long findVersion(DocumentId id, long snapshot) {
    long lastNumber =
        Math.max(
            readNumber(Table.DOCUMENT_HEADS.createKey(id)),
            getCaptures().findMinSnapshot(id, true, ""));
    long version =
        lastNumber <= snapshot
            ? lastNumber
            : listHistory(id, snapshot + 1, 1).stream().findFirst().orElse(0L);
    // Read last, because a deletion moves the number there.
    return state.expiry.number() == 0
        ? version
        : Math.max(version, readNumber(Table.EXPIRED_VERSIONS.createKey(id)));
  }

  /** Returns the last commit that the document's history no longer shows, or 0. */
  long findExpiredVersion(DocumentId id) {
    long bulkNumber =
        getCaptures()
            .listBulkCommits(id)
            .filter(number -> number <= state.expiry.number())
            .reduce(0L, Math::max);
    // No commit lists what had changed when a mirror was loaded again.
    long resetNumber =
        state.captures.values().stream().mapToLong(CaptureState::resetCommit).max().orElse(0);
    return Longs.max(bulkNumber, resetNumber, readNumber(Table.EXPIRED_VERSIONS.createKey(id)));
  }

  /** Returns the last commit that is known to be at least minAgeMillis old, or an expired one. */
  long findAgedNumber(long minAgeMillis) {
    byte[] end = Table.COMMIT_TIMES.createKey(Math.max(0, state.logMillis - minAgeMillis + 1));
    return store.scanKeys(Table.COMMIT_TIMES.getStartKey(), end, true, 1).stream()
        .map(this::readNumber)
        .reduce(state.expiry.number(), Math::max);
  }

  /** Returns the commit number of amendmentId, or 0. */
  public long findAmendment(String amendmentId) {
    long number = readNumber(Table.AMENDMENTS.createKey(amendmentId));
    return number <= state.position.number() ? number : 0;
  }

  /** Returns the commit number of a version of the definition, or 0. */
  public long findDefinition(long version) {
    return version > state.definitionVersion ? 0 : readNumber(Table.DEFINITIONS.createKey(version));
  }

  /** Returns the source's state as of this archive or a later one. */
  CaptureArchive getCaptures() {
    return new CaptureArchive(store, this);
  }

  public ArchiveExport getExport() {
    return new ArchiveExport(store, this);
  }

  StoredRecords getRecords() {
    return new StoredRecords(store, state.appliedIndex);
  }

  CommitFinder getFinder() {
    return new CommitFinder(store, this);
  }

  StoredValues getValues() {
    return new StoredValues(store);
  }

  public byte @Nullable [] findChunk(ChangePart.Chunk chunk) {
    return store.get(Table.CHUNKS.createKey(chunk));
  }

  public byte @Nullable [] findImportChunk(ImportChunkId id) {
    return store.get(Table.IMPORT_CHUNKS.createKey(id));
  }

  /** Returns the log's time at the last chunk of each import that may still commit. */
  public Map<String, Long> listPendingImports() {
    return readTable(Table.PENDING_IMPORTS, Longs::fromByteArray);
  }

  /** Returns the key ranges of abandoned imports, and of the amendments that did not commit. */
  public Set<DeletedChunks> listDeletedChunks() {
    Set<DeletedChunks> ranges = new HashSet<>();
    Map.of(Table.ABANDONED_IMPORTS, Table.IMPORT_CHUNKS, Table.CHUNK_DELETIONS, Table.CHUNKS)
        .forEach(
            (markers, chunks) ->
                store.scanEntries(
                    markers.getStartKey(),
                    markers.getEndKey(),
                    (key, value) ->
                        ranges.add(
                            new DeletedChunks(
                                HexFormat.of().formatHex(chunks.convertKey(key)),
                                value.length == 0 ? 0 : Longs.fromByteArray(value)))));
    return ranges;
  }

  /** Returns the entries of one version, which is this archive's or a later one. */
  public Map<String, byte[]> readMetadata() {
    return readMetadataPage("", Long.MAX_VALUE).entries();
  }

  /** Returns the cluster's {@link FeatureLevel} as of this archive or a later one. */
  public int readFeatureLevel() {
    return FeatureLevel.read(readMetadataPage(FeatureLevel.KEY, 0).entries());
  }

  /** Like {@link #readMetadata}. Returns at most maxBytes from firstName on, or a single entry. */
  Query.Metadata.MetadataPage readMetadataPage(String firstName, long maxBytes) {
    Table table = Table.METADATA;
    while (true) {
      long version = LogState.load(store).metadataVersion;
      Map<String, byte[]> entries = new HashMap<>();
      String nextName = null;
      long byteCount = 0;
      for (byte[] key :
          store.scanKeys(table.createKey(firstName), table.getEndKey(), false, Integer.MAX_VALUE)) {
        byte[] value = store.get(key);
        if (value != null) {
          byteCount += key.length + value.length;
          if (byteCount > maxBytes && !entries.isEmpty()) {
            nextName = Table.getName(key);
            break;
          }
          entries.put(Table.getName(key), value);
        }
      }
      if (LogState.load(store).metadataVersion == version) {
        return new Query.Metadata.MetadataPage(version, entries, nextName);
      }
    }
  }

  /** Returns the number stored under key, or 0. */
  long readNumber(byte[] key) {
    byte[] value = store.get(key);
    return value == null ? 0 : Longs.fromByteArray(value);
  }

  <V> Map<String, V> readTable(Table table, Function<byte[], V> decoder) {
    Map<String, V> result = new HashMap<>();
    for (byte[] key :
        store.scanKeys(table.getStartKey(), table.getEndKey(), false, Integer.MAX_VALUE)) {
      byte[] value = store.get(key);
      if (value != null) {
        result.put(Table.getName(key), decoder.apply(value));
      }
    }
    return result;
  }

  private List<Long> scanNumbers(
      byte[] prefix, long firstNumber, long lastNumber, boolean descending, int limit) {
    byte[] from = Table.appendNumber(prefix, firstNumber);
    byte[] to = Table.appendNumber(prefix, lastNumber + 1);
    return Lists.transform(store.scanKeys(from, to, descending, limit), Table::getLastNumber);
  }
}
