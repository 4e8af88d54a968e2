package io.docfed.source.node;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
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

/**
 * The prepared changes of a shard. They make an amendment durable here before it commits, and are
 * never read: the commit carries the changes again. Thread-safe.
 */
final class Intents {
  private static final String PREFIX = "intent/";
  private static final int MAX_COUNT = 200_000;

  /** A journal key, the snapshot that its change was computed from, and the values it reserves. */
  record Intent(String key, DocumentId id, long snapshot, List<ConstraintValue> constraintValues) {}

  private final Store store;
  private final VersionedStore versions;
  private final Map<DocumentId, List<Intent>> intentsById = new HashMap<>();
  private final Reservations reservations = new Reservations();

  /** Held from the check of a change until its values are reserved. */
  private final Object checkLock = new Object();

  private volatile int intentCount;

  Intents(Store store, VersionedStore versions) {
    this.store = store;
    this.versions = versions;
  }

  void load() {
    store.scanJournal(
        PREFIX,
        (key, value) -> {
          ByteReader input = new ByteReader(value);
          long snapshot = input.readVarLong();
          List<ConstraintValue> values = new ArrayList<>();
          for (int i = input.readVarInt(); i > 0; i--) {
            values.add(ConstraintValue.read(input));
          }
          reservations.reserve(values);
          track(List.of(new Intent(key, DocumentId.read(input), snapshot, values)));
        });
  }

  int getCount() {
    return intentCount;
  }

  /** Has the store check the change, and encodes its intent into puts, for {@link #save}. */
  Intent checkAndEncode(long snapshot, DocumentChange change, Map<String, byte[]> puts) {
    if (intentCount >= MAX_COUNT) {
      throw new DocfedException(
          ErrorCode.OVERLOADED, "the source holds " + intentCount + " uncommitted intents");
    }
    List<ConstraintValue> values = checkAndReserve(change);
    String key = PREFIX + snapshot + "/" + Long.toHexString(ThreadLocalRandom.current().nextLong());
    ByteWriter output = new ByteWriter(512);
    output.writeVarLong(snapshot);
    output.writeVarLong(values.size());
    values.forEach(value -> value.write(output));
    change.write(output);
    puts.put(key, output.toByteArray());
    return new Intent(key, change.id(), snapshot, values);
  }

  private List<ConstraintValue> checkAndReserve(DocumentChange change) {
    synchronized (checkLock) {
      long checkedPosition = versions.getPosition();
      List<ConstraintValue> values = store.checkChanges(List.of(change));
      reservations.checkAvailable(values, checkedPosition);
      reservations.reserve(values);
      return values;
    }
  }

  /**
   * Returns the reserved values of every change whose check has begun. A later check sees the loads
   * that have finished by now.
   */
  List<ConstraintValue> listReservedValues() {
    synchronized (checkLock) {
      return reservations.listValues(versions.getPosition());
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
  synchronized List<String> removeDecided(DocumentId id, long commitNumber) {
    List<String> keys = new ArrayList<>();
    intentsById.computeIfPresent(
        id, (_, intents) -> removeBelow(intents, commitNumber, keys) ? null : intents);
    return keys;
  }

  /**
   * Frees the constraint values of removed intents. Every commit that the log holds must be
   * applied.
   */
  void releaseReservations() {
    reservations.releaseDecided(versions.getPosition());
  }

  /** Deletes the intents below {@code horizon}. Every commit that the log holds must be applied. */
  void expire(long horizon) {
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
        reservations.markDecided(intent.constraintValues());
        iterator.remove();
        intentCount -= 1;
      }
    }
    return intents.isEmpty();
  }
}
