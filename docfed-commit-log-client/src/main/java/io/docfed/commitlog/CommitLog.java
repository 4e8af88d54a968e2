package io.docfed.commitlog;

import io.docfed.commitlog.capture.CaptureLog;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Shard;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.rpc.Topology;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The total order of all {@linkplain Commit changes}. Commits are numbered 1, 2, 3, ..., with a gap
 * at each restore, and a snapshot is a commit number. Thread-safe.
 *
 * <p>Methods block, and retry through leader changes. They throw a {@link DocfedException} with
 * COMMIT_LOG_UNAVAILABLE if no quorum answers within a few seconds, and with TIMEOUT if the
 * deadline ends first. A write that throws either may still take effect.
 */
public interface CommitLog extends AutoCloseable {
  /** A snapshot stays readable for at least this long after a newer commit supersedes it. */
  Duration SNAPSHOT_RETENTION = Duration.ofMinutes(10);

  /** How often an importer calls {@link #renewImportLease}. */
  Duration IMPORT_RENEWAL_INTERVAL = Duration.ofSeconds(5);

  /**
   * The version that precedes every commit. It is in the metadata, and has no commit of its own.
   */
  long INITIAL_DEFINITION_VERSION = 1;

  /** A metadata key with this prefix keeps its first value. */
  String WRITE_ONCE_PREFIX = "write-once/";

  /**
   * Returns a head that includes every write acknowledged before the call. Concurrent callers share
   * one quorum read, which starts after all of them have called.
   *
   * @throws LogDivergedException if the log lacks a commit that this client has seen
   * @throws io.docfed.model.DefinitionChangedException if the client is bound to an earlier
   *     definition than the head's. {@link #readCommits} throws it too
   */
  LogHead readHead(Deadline deadline);

  default Snapshot readSnapshot(Deadline deadline) {
    return readHead(deadline).snapshot();
  }

  /**
   * Returns an earlier snapshot.
   *
   * @throws DocfedException SNAPSHOT_EXPIRED below the horizon or in a gap, else INVALID_REQUEST
   *     above the head
   */
  Snapshot resolveSnapshot(long number, Deadline deadline);

  /** Returns the newest head that this client has read. Does not block. */
  LogHead getKnownHead();

  default LogPosition getKnownPosition() {
    return getKnownHead().position();
  }

  /**
   * Returns a random number that each restore replaces, as of the last read of the head, or 0
   * before it. Does not block.
   */
  long getKnownHistoryId();

  /**
   * Returns the members as of the last read of the head, or none before it and while they change.
   * Does not block.
   */
  List<Topology.Node> listKnownMembers();

  /** Returns false if a restore has lost or replaced a commit up to the position. */
  boolean containsPosition(LogPosition position, Deadline deadline);

  /**
   * Returns the next commits after a position. If there is none, waits for one for up to half a
   * second, and returns as soon as it is committed. Followers call this in a loop.
   *
   * @param shardName the {@link Shard#name} whose commits and changes to return, or null for all.
   *     They include those of its ancestors, without the changes to other ids
   * @throws LogDivergedException if the log does not contain the position
   * @throws CommitsExpiredException if a later commit of the shard, or of any, has expired
   */
  CommitPage readCommits(@Nullable String shardName, LogPosition after, Deadline deadline);

  /** Like {@link #readCommits}, for the changes to the ids in the range, at all shards. */
  CommitPage readRangeCommits(IdRange range, LogPosition after, Deadline deadline);

  /**
   * Says that a request waits for {@link #readCommits} to reach the number. If no page follows
   * soon, the client searches for a newer leader than the one that holds its poll. Does not block.
   */
  void expectCommit(long number);

  /** Stores one chunk of a large amendment. It stays invisible until a commit refers to it. */
  ChangePart uploadChunk(long readSnapshot, ShardChange change, Deadline deadline);

  /**
   * Deletes uploaded chunks before they expire, except those to which a commit refers. Every batch
   * that was sent with them must have been decided.
   */
  void discardChunks(List<ChangePart> chunks, Deadline deadline);

  /**
   * Decodes a part of an amendment that need not have committed, so its {@code _version} is not
   * filled in.
   *
   * @throws DocfedException SNAPSHOT_EXPIRED if the log does not hold the chunk
   */
  DocumentChange readChange(ChangePart part, Deadline deadline);

  /** Commits all amendments of the batch under consecutive numbers, or none, now or later. */
  Decision commitAmendments(AmendmentBatch batch, Deadline deadline);

  /** Commits changes to several documents under one number, or none of them, now or later. */
  Decision commitTransaction(TransactionRequest request, Deadline deadline);

  CaptureLog getCaptureLog();

  LogExpiry getExpiry();

  LogIndex getIndex();

  RecordStore getRecords();

  /**
   * Commits a version of the cluster definition, which is also a {@linkplain #commitFence fence}.
   * Returns Conflict unless the previous version is the current one and the precondition is met.
   * Idempotent for equal bytes.
   *
   * @param version above {@link #INITIAL_DEFINITION_VERSION}
   */
  Decision commitDefinition(
      long version, byte[] definition, DefinitionPrecondition precondition, Deadline deadline);

  /** Returns a version of the definition, or null if it had not committed before the call. */
  Commit.@Nullable DefinitionChange readDefinition(long version, Deadline deadline);

  /**
   * Commits a {@link Commit.Baseline}, and returns its number. Idempotent for one baselineId. It is
   * also a {@linkplain #commitFence fence}. The parameters and errors are as in {@link
   * #commitImport}. A change to the shard after checkedSnapshot is a VERSION_CONFLICT too, and a
   * checkedSnapshot of {@link Long#MAX_VALUE} conflicts with nothing.
   */
  long commitBaseline(
      String baselineId,
      long checkedSnapshot,
      String shardName,
      byte[] manifest,
      IdRange idBounds,
      Predicate<DocumentId> isAdded,
      Deadline deadline);

  /**
   * Commits an import and returns its commit number. Idempotent for one importId.
   *
   * @param checkedSnapshot a snapshot, of any age, at which none of the imported ids existed
   * @param manifestsByShard by {@link Shard#name}: opaque bytes that name the shard's segments
   * @param idBounds contains every imported id
   * @param isImported tests the ids of the documents created after checkedSnapshot
   * @param checkMetadata runs if a {@linkplain #commitFence fence} follows checkedSnapshot, with
   *     metadata that is read after the fence. It throws to cancel the import
   * @throws DocfedException ALREADY_EXISTS if such a document is imported, or VERSION_CONFLICT if
   *     an import without {@link ImportedIds} committed after checkedSnapshot or this one was
   *     abandoned. Both are final
   */
  long commitImport(
      String importId,
      long checkedSnapshot,
      Map<String, byte[]> manifestsByShard,
      IdRange idBounds,
      Predicate<DocumentId> isImported,
      Consumer<Map<String, byte[]>> checkMetadata,
      Deadline deadline);

  /** Commits an import that depends on no metadata. */
  default long commitImport(
      String importId,
      long checkedSnapshot,
      Map<String, byte[]> manifestsByShard,
      IdRange idBounds,
      Predicate<DocumentId> isImported,
      Deadline deadline) {
    return commitImport(
        importId, checkedSnapshot, manifestsByShard, idBounds, isImported, _ -> {}, deadline);
  }

  /** Commits an import that may hold any id. */
  default long commitImport(
      String importId,
      long checkedSnapshot,
      Map<String, byte[]> manifestsByShard,
      Predicate<DocumentId> isImported,
      Deadline deadline) {
    return commitImport(
        importId, checkedSnapshot, manifestsByShard, IdRange.ALL, isImported, deadline);
  }

  /**
   * Stores a chunk of an import's documents, and retries through an outage of up to two minutes.
   * The log keeps it permanently if the import commits, and abandons an import whose {@linkplain
   * #renewImportLease lease} has expired.
   *
   * @throws DocfedException VERSION_CONFLICT if the import was abandoned, or LIMIT_EXCEEDED if the
   *     log's disk is nearly full
   */
  void uploadImportChunk(ImportChunkId id, byte[] bytes, Deadline deadline);

  /**
   * Keeps the log from abandoning an import, which it does an hour after the last renewal or chunk,
   * and after six times {@link #IMPORT_RENEWAL_INTERVAL} if a member's disk has little free space.
   */
  default void renewImportLease(String importId, Deadline deadline) {
    uploadImportChunk(new ImportChunkId(importId, "", 0), new byte[0], deadline);
  }

  /** Returns a chunk of a committed import. */
  byte[] readImportChunk(ImportChunkId id, Deadline deadline);

  /**
   * Returns the commit number of importId. If it has none, deletes its chunks, makes every later
   * {@link #commitImport} of it fail, and returns 0.
   */
  long abandonImport(String importId, Deadline deadline);

  /**
   * Commits a fence, and returns its commit number. The log then rejects every write that read an
   * older snapshot. An amendment starts again from a new head, and an import checks the metadata
   * again, so each later commit has seen the metadata that was written before this call. A fence
   * changes no data and conflicts with nothing, but the log is no longer empty after it.
   */
  long commitFence(Deadline deadline);

  /** Makes all later commit numbers exceed those of the lost history that issued lostNumber. */
  void skipCommitNumbers(long lostNumber, Deadline deadline);

  /** Like {@link #commitFence}, but rejects only the older amendments that change the shard. */
  long commitShardFence(String shardName, Deadline deadline);

  /**
   * Returns the first document of the transaction amendmentId, or null if it had not committed
   * before the call.
   */
  Commit.@Nullable Amendment findAmendment(String amendmentId, Deadline deadline);

  /**
   * Returns the commit of amendmentId. If there is none, raises the id's epoch, so that no attempt
   * that read its {@link LogHead#epoch} before the call can commit, and returns null.
   */
  Commit.@Nullable Amendment abortUnlessCommitted(String amendmentId, Deadline deadline);

  /**
   * Returns a document's amendments numbered below beforeNumber, newest first. Returns at most
   * limit of them, fewer if they are large, and none only at the end.
   */
  List<Commit.Amendment> readHistory(
      DocumentId id, long beforeNumber, int limit, Deadline deadline);

  /** Returns, for each id, the number of the document's last amendment up to snapshot, or 0. */
  long[] readVersions(IdList ids, long snapshot, Deadline deadline);

  /** Sets an entry of a small replicated map. A null value removes it. */
  void putMetadata(String key, byte @Nullable [] value, Deadline deadline);

  /**
   * Reads and changes the map atomically. The editor returns the entries to change, of which an
   * empty value removes its key. It runs again if another write intervenes. At most one of its
   * results takes effect.
   */
  void updateMetadata(
      Function<Map<String, byte[]>, Map<String, Optional<byte[]>>> editor, Deadline deadline);

  /**
   * Returns the map with every acknowledged write. While it is unchanged, this costs one {@link
   * #readHead} and returns the same instance.
   */
  Map<String, byte[]> readMetadata(Deadline deadline);

  /**
   * Returns the map that this client read last, without blocking. Unless the client is a follower,
   * it is at least as new as every head that was returned.
   */
  Map<String, byte[]> getKnownMetadata();

  @Override
  void close();
}
