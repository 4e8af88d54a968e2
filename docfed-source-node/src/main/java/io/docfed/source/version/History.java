package io.docfed.source.version;

import com.google.common.collect.Lists;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.memory.HeapShare;
import io.docfed.model.memory.MemoryPool;
import io.docfed.source.store.HeapBudget;
import io.docfed.source.store.StoreWriter;
import java.lang.ref.SoftReference;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The revisions after the oldest readable snapshot. One thread writes, and readers take no lock.
 *
 * <p>A durable history is in the store's journal, and keeps only its newest records in memory.
 * Older revisions are packed into {@link RevisionBlock}s.
 */
final class History {
  private static final String REVISION_PREFIX = "revision/";
  private static final String STATE_KEY = "history";

  private static final HeapBudget RESIDENT_BUDGET =
      new HeapBudget(
          MemoryPool.PROCESS.createChild(
              Math.min(HeapShare.VERSION_HISTORY.getMaxBytes(), 32 << 20)));

  /** The heap size of a revision beside its record. */
  private static final int REVISION_BYTES = 128;

  private static final int MAX_EXPIRED_PER_WRITE = 4096;

  private final StoreWriter store;
  private final boolean durable;

  /** Oldest first. They precede the resident ones, and have no records on the heap. */
  private final Deque<Revision> evictedRevisions = new ArrayDeque<>();

  private final Deque<Revision> residentRevisions = new ArrayDeque<>();
  private final TreeSet<Long> importPositions = new TreeSet<>();
  private final HeapBudget.Account residentAccount;
  private long residentBytes;
  private long lastSequenceNumber;
  private volatile @Nullable Revision newest;
  private volatile long oldestSnapshot;
  private final AtomicInteger revisionCount = new AtomicInteger();

  History(StoreWriter store, boolean durable) {
    this(store, durable, RESIDENT_BUDGET);
  }

  History(StoreWriter store, boolean durable, HeapBudget residentBudget) {
    residentAccount = residentBudget.openAccount();
    this.store = store;
    this.durable = durable;
    if (durable) {
      store.scanJournal(STATE_KEY, (_, value) -> readState(new ByteReader(value)));
      List<Revision> run = new ArrayList<>();
      store.scanJournal(REVISION_PREFIX, (_, value) -> loadRevision(value, run));
      publishRun(run);
    }
  }

  /** Collects in run the consecutive revisions that form a {@link RevisionGroup}. */
  private void loadRevision(byte[] encoded, List<Revision> run) {
    Revision revision = decodeRevision(encoded);
    revision.encoded = revision.imageKey == null ? encoded : null;
    if (!run.isEmpty() && !(canGroup(run.getLast(), 0, null) && canExtendRun(run, revision))) {
      publishRun(run);
    }
    run.add(revision);
  }

  private static boolean canExtendRun(List<Revision> run, Revision next) {
    Revision last = run.getLast();
    return next.position == last.position
        && next.importPosition == last.importPosition
        && canGroup(next, run.size(), last.id);
  }

  private static boolean canGroup(Revision revision, int memberCount, @Nullable DocumentId lastId) {
    DocumentChange change = revision.change;
    return change != null && RevisionGroup.canAppend(memberCount, lastId, change);
  }

  private void publishRun(List<Revision> run) {
    if (!run.isEmpty()) {
      Revision first = run.getFirst();
      IdList ids = IdList.copyOf(Lists.transform(run, revision -> revision.id));
      Revision loaded =
          run.size() == 1
              ? first
              : Revision.ofGroup(
                  first.position,
                  first.importPosition,
                  new RevisionGroup(ids, first.partIndex, null));
      loaded.written = true;
      loaded.change = null;
      publish(loaded);
      evictRows();
      run.clear();
    }
  }

  boolean isDurable() {
    return durable;
  }

  @Nullable Revision getNewest() {
    return newest;
  }

  long getOldestSnapshot() {
    return oldestSnapshot;
  }

  int getRevisionCount() {
    return revisionCount.get();
  }

  /** Returns the imports that some readable snapshot does not include, oldest first. */
  Set<Long> getImportPositions() {
    return importPositions;
  }

  /** A read must call this after its last use of the history, which may expire meanwhile. */
  void checkReadable(long snapshot) {
    if (snapshot < oldestSnapshot) {
      throw new DocfedException(
          ErrorCode.SNAPSHOT_EXPIRED,
          "snapshot %d has expired: the oldest is %d".formatted(snapshot, oldestSnapshot));
    }
  }

  /** Shows a revision to readers, which must precede its write to the store. */
  Revision addRevision(
      long position,
      int partIndex,
      long importPosition,
      DocumentChange change,
      Map<String, byte[]> journalPuts) {
    Revision revision = new Revision(position, partIndex, importPosition, change);
    if (durable) {
      byte[] encoded = encodeRevision(position, partIndex, importPosition, change).toByteArray();
      journalPuts.put(formatKey(position, partIndex), encoded);
      revision.encoded = encoded;
      revision.change = null;
      evictRows();
    }

    publish(revision);
    return revision;
  }

  /** Like {@link #addRevision}, for changes that {@link RevisionGroup#canAppend} has accepted. */
  RevisionGroup addGroup(
      long position,
      int firstPartIndex,
      long importPosition,
      List<DocumentChange> changes,
      Map<String, byte[]> journalPuts) {
    for (int i = 0; i < changes.size(); i++) {
      int partIndex = firstPartIndex + i;
      journalPuts.put(
          formatKey(position, partIndex),
          encodeRevision(position, partIndex, importPosition, changes.get(i)).toByteArray());
    }
    RevisionGroup group =
        new RevisionGroup(
            IdList.copyOf(Lists.transform(changes, DocumentChange::id)), firstPartIndex, changes);
    publish(Revision.ofGroup(position, importPosition, group));
    return group;
  }

  /** Like {@link #addRevision}, for a change that is already in the journal, and then owns it. */
  Revision addStagedRevision(
      long position,
      int partIndex,
      long importPosition,
      DocumentId id,
      StagedImage image,
      Map<String, byte[]> journalPuts) {
    ByteWriter output =
        encodeRevision(position, partIndex, importPosition, new DocumentChange(id, List.of()));
    image.write(output);
    journalPuts.put(formatKey(position, partIndex), output.toByteArray());
    Revision revision = new Revision(position, partIndex, importPosition, id, image, null);
    publish(revision);
    return revision;
  }

  void addImport(long position, Map<String, byte[]> journalPuts) {
    importPositions.add(position);
    writeState(journalPuts);
  }

  /** Makes the snapshots below {@code position} unreadable. */
  void startAt(long position, Map<String, byte[]> journalPuts) {
    oldestSnapshot = position;
    writeState(journalPuts);
  }

  /** Deletes some revisions up to {@code horizon}, and returns false if there were none. */
  boolean expire(long horizon, Map<String, byte[]> journalPuts, List<String> journalDeletes) {
    int expiredCount = 0;
    for (Revision revision = findOldest();
        revision != null && revision.position <= horizon && expiredCount < MAX_EXPIRED_PER_WRITE;
        revision = findOldest()) {
      var _ = evictedRevisions.isEmpty() ? removeResident() : evictedRevisions.removeFirst();
      oldestSnapshot = Math.max(oldestSnapshot, revision.position);
      if (durable) {
        revision.forEachMember(
            IdRange.ALL,
            null,
            member -> journalDeletes.add(formatKey(member.position, member.partIndex)));
      }
      revisionCount.addAndGet(-revision.getPartCount());
      if (revision.imageKey != null) {
        journalDeletes.add(revision.imageKey);
      }
      expiredCount += revision.getPartCount();
    }

    while (!importPositions.isEmpty() && importPositions.getFirst() <= horizon) {
      oldestSnapshot = Math.max(oldestSnapshot, importPositions.removeFirst());
      expiredCount++;
    }
    if (expiredCount == 0) {
      return false;
    }
    Revision oldest = findOldest();
    if (oldest == null) {
      newest = null;
    } else {
      oldest.previous = null;
    }
    residentAccount.setByteCount(residentBytes);
    writeState(journalPuts);
    return true;
  }

  /**
   * Returns the rows of a revision after {@code snapshot}. Those of a large one may be omitted
   * unless their span is relevant.
   */
  Iterable<RowChange> readRows(Revision revision, long snapshot, Predicate<KeySpan> isRelevant) {
    DocumentChange change = revision.change;
    if (change != null) {
      return change.rows();
    } else if (revision.keySpans == null) {
      return DocumentChange.read(openChange(revision, snapshot)).rows();
    }
    ByteReader input;
    // A transaction's change is one record of up to 16 MiB, which readers must not each load.
    synchronized (revision) {
      SegmentedChange segmented = revision.segmented == null ? null : revision.segmented.get();
      if (segmented != null) {
        return segmented.readRows(isRelevant);
      }
      input = openChange(revision, snapshot);
      if (input.getRemaining() > 2 * SegmentedChange.SEGMENT_BYTES) {
        segmented = new SegmentedChange(input);
        revision.segmented = new SoftReference<>(segmented);
        return segmented.readRows(isRelevant);
      }
    }
    return DocumentChange.read(input).rows();
  }

  /** Returns a reader at the start of the revision's encoded change. */
  private ByteReader openChange(Revision revision, long snapshot) {
    byte[] encoded = revision.encoded;
    if (encoded == null) {
      List<byte[]> stored = new ArrayList<>(1);
      store.scanJournal(
          Objects.requireNonNullElse(
              revision.imageKey, formatKey(revision.position, revision.partIndex)),
          (_, value) -> stored.add(value));
      checkReadable(snapshot);
      encoded = stored.getFirst();
    }
    ByteReader input = new ByteReader(encoded);
    // The position, the part index and the import position precede it, except in a staged image.
    for (int index = 0; revision.imageKey == null && index < 3; index++) {
      var _ = input.readVarLong();
    }
    return input;
  }

  private void publish(Revision revision) {
    revision.previous = newest;
    revision.sequenceNumber = ++lastSequenceNumber;
    residentRevisions.addLast(revision);
    residentBytes += getResidentBytes(revision);
    revisionCount.addAndGet(revision.getPartCount());
    newest = revision;
  }

  private @Nullable Revision findOldest() {
    return (evictedRevisions.isEmpty() ? residentRevisions : evictedRevisions).peekFirst();
  }

  private Revision removeResident() {
    Revision revision = residentRevisions.removeFirst();
    residentBytes -= getResidentBytes(revision);
    return revision;
  }

  private static int getResidentBytes(Revision revision) {
    byte[] encoded = revision.encoded;
    return encoded == null ? 0 : REVISION_BYTES + encoded.length;
  }

  /** A record that the journal does not have yet stays. */
  private void evictRows() {
    residentAccount.setByteCount(residentBytes);
    while (residentAccount.exceedsLimit() && isEvictable(residentRevisions.getFirst())) {
      List<Revision> members = new ArrayList<>();
      // The newest revision keeps its identity, and up to half of the bytes stay.
      for (long minBytes = residentBytes / 2;
          residentBytes > minBytes
              && residentRevisions.size() > 1
              && RevisionBlock.canAppend(members, residentRevisions.getFirst()); ) {
        members.add(removeResident());
      }
      if (members.isEmpty()) {
        evictedRevisions.addLast(removeResident());
        evictedRevisions.getLast().encoded = null;
      } else {
        evictedRevisions.addLast(Revision.ofBlock(members));
        residentRevisions.getFirst().previous = evictedRevisions.getLast();
      }
      residentAccount.setByteCount(residentBytes);
    }
  }

  private static boolean isEvictable(Revision revision) {
    return revision.written || revision.encoded == null;
  }

  private static String formatKey(long position, int partIndex) {
    HexFormat hex = HexFormat.of();
    return REVISION_PREFIX + hex.toHexDigits(position) + hex.toHexDigits(partIndex);
  }

  private static ByteWriter encodeRevision(
      long position, int partIndex, long importPosition, DocumentChange change) {
    ByteWriter output = new ByteWriter(512);
    output.writeVarLong(position);
    output.writeVarLong(partIndex);
    output.writeVarLong(importPosition);
    change.write(output);
    return output;
  }

  private static Revision decodeRevision(byte[] value) {
    ByteReader input = new ByteReader(value);
    long position = input.readVarLong();
    int partIndex = input.readVarInt();
    long importPosition = input.readVarLong();
    DocumentChange change = DocumentChange.read(input);
    return input.getRemaining() == 0
        ? new Revision(position, partIndex, importPosition, change)
        : new Revision(
            position, partIndex, importPosition, change.id(), StagedImage.read(input), null);
  }

  private void writeState(Map<String, byte[]> journalPuts) {
    if (durable) {
      ByteWriter output = new ByteWriter();
      output.writeVarLong(oldestSnapshot);
      importPositions.forEach(output::writeVarLong);
      journalPuts.put(STATE_KEY, output.toByteArray());
    }
  }

  private void readState(ByteReader input) {
    oldestSnapshot = input.readVarLong();
    while (input.getRemaining() > 0) {
      importPositions.add(input.readVarLong());
    }
  }
}
