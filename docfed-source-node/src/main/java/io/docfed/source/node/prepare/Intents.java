package io.docfed.source.node.prepare;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.docfed.commitlog.CommitLog;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import io.docfed.source.node.transfer.ImportStaging;
import io.docfed.source.store.ChangeDependence;
import io.docfed.source.store.ConcurrentDryRunStore;
import io.docfed.source.store.ConstraintValue;
import io.docfed.source.store.Store;
import io.docfed.source.version.JournalUpdate;
import io.docfed.source.version.VersionedStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The prepared changes of a shard. They make an amendment durable here before it commits, and are
 * never applied: the commit carries the changes again. Thread-safe.
 */
public final class Intents {
  private static final String PREFIX = "intent/";
  private static final int MAX_COUNT = 200_000;

  /** Above this many, undecided changes slow each dry run down noticeably. */
  private static final int MAX_IDLE_UNDECIDED_COUNT = 16;

  /** An intent that is still undecided after this time has most likely been abandoned. */
  static final long STALE_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** The horizon has passed an older prepare, unless nothing has committed since. */
  static final long MAX_AGE_NANOS = 2 * CommitLog.SNAPSHOT_RETENTION.toNanos();

  /** A journal key, the snapshot that its change was computed from, and the values it reserves. */
  record Intent(
      String key,
      DocumentId id,
      long snapshot,
      List<ConstraintValue> constraintValues,
      long startNanos) {}

  /**
   * @param needsMajority whether the changes can conflict with those of other documents
   */
  record DryRun(List<ConstraintValue> reservedValues, boolean needsMajority) {
    static final DryRun INDEPENDENT = new DryRun(List.of(), false);
  }

  private final Store store;
  private final VersionedStore versions;
  private final ImportStaging imports;
  private final Map<DocumentId, List<Intent>> intentsById = new HashMap<>();
  private final Reservations reservations = new Reservations();

  /** Held from the check of a change until its values are reserved. */
  private final Object checkLock = new Object();

  private final ChangeDryRuns dryRuns;
  private final ComputationQueue computations = new ComputationQueue(System::nanoTime);

  /** Covers the commits that can have overtaken a prepare. */
  private final Cache<DocumentId, Long> lastCommitsById =
      CacheBuilder.newBuilder().maximumSize(4096).build();

  private volatile int intentCount;

  /** The store's rule version before the dry run of the oldest intent that can commit. */
  private volatile long ruleVersion;

  /** When an intent last kept another change from being accepted, or null if that is long ago. */
  private volatile @Nullable Long conflictNanos;

  public Intents(Store store, VersionedStore versions, ImportStaging imports) {
    this.imports = imports;
    this.store = store;
    this.versions = versions;
    dryRuns = new ChangeDryRuns(store);
  }

  public void load() {
    ruleVersion = store.readRuleVersion();
    computations.raiseMinSnapshot(versions.getPosition());
    boolean tracksChanges = store.getChangeDependence() == ChangeDependence.ARBITRARY;
    store.scanJournal(
        PREFIX,
        (key, value) -> {
          ByteReader input = new ByteReader(value);
          long snapshot = input.readVarLong();
          List<ConstraintValue> values = Codecs.readList(input, ConstraintValue::read);
          DocumentChange change =
              tracksChanges
                  ? DocumentChange.read(input)
                  : new DocumentChange(DocumentId.read(input), List.of());
          reservations.reserve(change.id(), values);
          if (tracksChanges) {
            dryRuns.addLoaded(snapshot, change);
          }
          track(List.of(new Intent(key, change.id(), snapshot, values, System.nanoTime())));
        });
  }

  public int getCount() {
    return intentCount;
  }

  /** Reads each intent's snapshot and change from the journal. */
  public void scanChanges(BiConsumer<Long, DocumentChange> consumer) {
    store.scanJournal(
        PREFIX,
        (_, value) -> {
          ByteReader input = new ByteReader(value);
          long snapshot = input.readVarLong();
          var _ = Codecs.readList(input, ConstraintValue::read);
          consumer.accept(snapshot, DocumentChange.read(input));
        });
  }

  /** Returns, for each document with an intent, the snapshot of its newest one. */
  public synchronized Map<DocumentId, Long> listSnapshotsById() {
    Map<DocumentId, Long> snapshots = new HashMap<>();
    intentsById.values().stream()
        .flatMap(List::stream)
        .forEach(intent -> snapshots.merge(intent.id(), intent.snapshot(), Math::max));
    return snapshots;
  }

  /** Encodes the intent of a change that has passed its dry run into puts, for {@link #save}. */
  Intent encodeIntent(
      long snapshot,
      DocumentChange change,
      List<ConstraintValue> values,
      Map<String, byte[]> puts) {

    String key = PREFIX + snapshot + "/" + Long.toHexString(ThreadLocalRandom.current().nextLong());
    ByteWriter output = new ByteWriter(512);
    output.writeVarLong(snapshot);
    output.writeVarLong(values.size());
    values.forEach(value -> value.write(output));
    change.write(output);
    puts.put(key, output.toByteArray());
    return new Intent(key, change.id(), snapshot, values, System.nanoTime());
  }

  /**
   * Has the store try a document's consecutive changes, and reserves what they need. The caller
   * must save an intent with those values.
   *
   * @param isLarge whether the changes may not be kept in memory. Later dry runs read the list
   *     again
   */
  DryRun checkAndReserve(
      long snapshot, DocumentId id, List<DocumentChange> changes, boolean isLarge) {
    checkCapacity();
    boolean hasTriggers = store.getChangeDependence() == ChangeDependence.ARBITRARY;
    if (!hasTriggers || !store.computesFromOtherRows()) {
      return tryAndReserve(snapshot, id, changes, isLarge, hasTriggers);
    }
    synchronized (checkLock) {
      if (getLastCommit(id) > snapshot) {
        throw ComputationQueue.createOutdatedError();
      }
      boolean hasOtherIntent = dryRuns.hasOtherUndecided(id, versions.getPosition());
      if (hasOtherIntent) {
        recordConflict();
      }
      computations.admitAmendment(id, snapshot, isLarge, hasOtherIntent);
      try {
        return tryAndReserve(snapshot, id, changes, isLarge, true);
      } catch (RuntimeException e) {
        computations.removeEntry(id);
        throw e;
      } finally {
        // A slow replica may apply the commit during its prepare.
        if (getLastCommit(id) > snapshot) {
          computations.removeEntry(id);
        }
      }
    }
  }

  private DryRun tryAndReserve(
      long snapshot,
      DocumentId id,
      List<DocumentChange> changes,
      boolean isLarge,
      boolean hasTriggers) {
    synchronized (checkLock) {
      if (intentCount == 0) {
        ruleVersion = store.readRuleVersion();
      }
      long checkedPosition = versions.getPosition();
      if (hasTriggers) {
        imports.checkNoExclusiveImport();
        if (dryRuns.hasAbandonedLargeChange(id)) {
          recordConflict();
        }
        dryRuns.checkRepeatable(id, checkedPosition);
      }
      long startNanos = System.nanoTime();
      List<ConstraintValue> values;
      try {
        values = store.checkChanges(changes);
      } catch (DocfedException e) {
        // The store has judged other rows than the changes expect. The log will reject them, and
        // the mediator then tries again.
        if (e.getCode() == ErrorCode.INVALID_REQUEST && getLastCommit(id) > snapshot) {
          return DryRun.INDEPENDENT;
        }
        throw e;
      }
      try {
        reservations.checkAvailable(id, values, checkedPosition);
        if (hasTriggers) {
          dryRuns.checkAfterUndecided(id, changes, checkedPosition);
        }
      } catch (DocfedException e) {
        recordConflict();
        throw e;
      }
      reservations.reserve(id, values);
      if (hasTriggers) {
        if (isLarge) {
          dryRuns.addLargeUndecided(id, snapshot, changes, System.nanoTime() - startNanos);
        } else {
          dryRuns.addUndecided(id, snapshot, changes);
        }
        // A slow replica may get the prepare after its commit.
        dryRuns.markDecided(id, getLastCommit(id));
      }
      return new DryRun(values, hasTriggers || !values.isEmpty());
    }
  }

  private void checkCapacity() {
    if (intentCount >= MAX_COUNT) {
      throw new DocfedException(
          ErrorCode.OVERLOADED, "the source holds " + intentCount + " uncommitted intents");
    }
  }

  /**
   * Like {@link #checkAndReserve}, during a large commit. Returns false unless the changes are
   * accepted and need no reservation.
   */
  boolean acceptsDuringLargeCommit(List<DocumentChange> changes, Deadline deadline) {
    checkCapacity();
    return !store.computesFromOtherRows()
        && ((ConcurrentDryRunStore) store).acceptsIndependently(changes, deadline);
  }

  /** Like {@link #save}, during a large commit. */
  void saveDuringLargeCommit(List<Intent> intents, Map<String, byte[]> puts) {
    ((ConcurrentDryRunStore) store).saveJournalRecords(puts);
    track(intents);
  }

  /** See {@link ChangeDryRuns#recordLease}. */
  public void recordLease(DocumentId id, Deadline lease) {
    dryRuns.recordLease(id, lease);
  }

  /** Keeps the intents from committing if the store's rules have changed since their dry runs. */
  void fenceIfRulesChanged(Runnable fence) {
    long currentVersion = intentCount == 0 ? ruleVersion : store.readRuleVersion();
    if (intentCount > 0 && currentVersion != ruleVersion) {
      fence.run();
      ruleVersion = currentVersion;
    }
  }

  /** Notes that an intent has kept a write from being accepted, for {@link #needsFence}. */
  public void recordConflict() {
    conflictNanos = System.nanoTime();
  }

  /** Returns the recent commit that has last changed the document, or is about to, or else 0. */
  private long getLastCommit(DocumentId id) {
    return lastCommitsById.asMap().getOrDefault(id, 0L);
  }

  /**
   * Returns whether abandoned intents are blocking or slowing down other amendments, so that a
   * fence should let them expire before the horizon does.
   */
  public boolean needsFence() {
    if (intentCount >= MAX_COUNT / 2) {
      return true;
    }
    Long conflict = conflictNanos;
    long maxAgeNanos =
        conflict == null && dryRuns.getUndecidedCount() <= MAX_IDLE_UNDECIDED_COUNT
            ? MAX_AGE_NANOS
            : STALE_NANOS;
    long nowNanos = System.nanoTime();
    if (conflict != null && nowNanos - conflict > 2 * STALE_NANOS) {
      conflictNanos = null;
    }
    synchronized (this) {
      return intentsById.values().stream()
          .flatMap(List::stream)
          .anyMatch(intent -> nowNanos - intent.startNanos() > maxAgeNanos);
    }
  }

  /**
   * Returns the reserved values of every change whose check has begun. A later check sees the loads
   * that have finished by now.
   */
  public List<ConstraintValue> listReservedValues() {
    synchronized (checkLock) {
      return reservations.listValues(versions.getPosition());
    }
  }

  /** Returns whether a store with triggers has yet to apply a change whose check has begun. */
  public boolean hasUndecidedChanges() {
    synchronized (checkLock) {
      return dryRuns.hasUndecided(versions.getPosition());
    }
  }

  /** Makes the intents durable with one flush, during which commits are still applied. */
  void save(List<Intent> intents, Map<String, byte[]> puts) {
    versions.writeJournal(new JournalUpdate(puts, List.of()));
    track(intents);
    store.sync();
  }

  private synchronized void track(List<Intent> intents) {
    for (Intent intent : intents) {
      intentsById.computeIfAbsent(intent.id(), _ -> new ArrayList<>(2)).add(intent);
    }
    intentCount += intents.size();
  }

  /**
   * Removes the intents that a commit to their document decides, and returns their keys. One that
   * was computed before that commit is either the commit itself, or conflicts with it.
   */
  public synchronized List<String> removeDecided(DocumentId id, long commitNumber) {
    lastCommitsById.put(id, commitNumber);
    computations.raiseMinSnapshot(commitNumber);
    computations.removeEntry(id);
    dryRuns.markDecided(id, commitNumber);
    List<String> keys = new ArrayList<>();
    intentsById.computeIfPresent(
        id, (_, intents) -> removeBelow(intents, commitNumber, keys) ? null : intents);
    return keys;
  }

  /**
   * Frees the constraint values of removed intents. Every commit that the log holds must be
   * applied.
   */
  public void releaseReservations() {
    reservations.releaseDecided(versions.getPosition());
  }

  /** Deletes the intents below {@code horizon}. Every commit that the log holds must be applied. */
  public void expire(long horizon) {
    computations.expire(horizon);
    dryRuns.expire(horizon);
    List<String> keys = new ArrayList<>();
    synchronized (this) {
      intentsById.values().removeIf(intents -> removeBelow(intents, horizon, keys));
    }
    if (!keys.isEmpty()) {
      versions.writeJournal(new JournalUpdate(Map.of(), keys));
    }
  }

  /** Returns whether no intent is left. */
  private synchronized boolean removeBelow(
      List<Intent> intents, long snapshot, List<String> removedKeys) {
    for (Iterator<Intent> iterator = intents.iterator(); iterator.hasNext(); ) {
      Intent intent = iterator.next();
      if (intent.snapshot() < snapshot) {
        removedKeys.add(intent.key());
        reservations.markDecided(intent.id(), intent.constraintValues());
        iterator.remove();
        intentCount -= 1;
      }
    }
    return intents.isEmpty();
  }
}
