package io.docfed.mediator.alert;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import io.docfed.commitlog.RecordStore;
import io.docfed.mediator.access.AccessPolicy;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.expression.SqlValues;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Reads one owner's alerts under the owner's current policy. */
public final class Inbox {
  /**
   * The position after an alert. Its snapshot reveals a sequence number that a restore has reused.
   */
  public record Position(long sequence, long snapshot) {
    public static final Position START = new Position(0, 0);

    /** Throws INVALID_REQUEST unless {@link #toString} can have returned the text. */
    public static Position parse(String text) {
      List<String> parts = Splitter.on('-').splitToList(text);
      Long sequence = Longs.tryParse(parts.getFirst());
      Long snapshot = Longs.tryParse(parts.getLast());
      if (parts.size() != 2 || sequence == null || snapshot == null) {
        throw new DocfedException(
            ErrorCode.INVALID_REQUEST, SqlValues.quote(text) + " is not the position of an alert");
      }
      return new Position(sequence, snapshot);
    }

    @Override
    public String toString() {
      return sequence + "-" + snapshot;
    }
  }

  /** An alert, and the position from which to continue after it. */
  public record Delivery(Alert alert, Position position) {}

  /** The deliveries after a position, oldest first. */
  public record Page(List<Delivery> deliveries, Position end, long lastSequence) {
    public boolean hasMore() {
      return end.sequence() < lastSequence;
    }
  }

  private static final String OVERFLOW_REASON =
      "only the last " + AlertRecords.INBOX_CAPACITY + " alerts are kept";

  private final RecordStore records;
  private final String ownerKey;
  private final AccessPolicy policy;

  public Inbox(RecordStore records, Owner owner, AccessPolicy policy) {
    this.records = records;
    ownerKey = owner.getKey();
    this.policy = policy;
  }

  String getOwnerKey() {
    return ownerKey;
  }

  /** Returns the position after the newest alert. */
  public Position readEnd(Deadline deadline) {
    long sequence = readLastSequence(deadline);
    AlertRecords.StoredAlert last = readAlerts(sequence, sequence, 1, deadline).get(sequence);
    return new Position(sequence, last == null ? 0 : last.alert().snapshot());
  }

  /** Reports alerts that have been lost since the position by a resynchronization. */
  public Page readPage(Position after, int limit, Deadline deadline) {
    long lastSequence = readLastSequence(deadline);
    if (after.sequence() > lastSequence) {
      // A deposed leader may lack alerts that another mediator has delivered.
      records.synchronize(deadline);
      lastSequence = readLastSequence(deadline);
    }
    return readPage(after, lastSequence, limit, deadline);
  }

  /** Takes a sequence number that the inbox is known to have reached. */
  public Page readPage(Position after, long lastSequence, int limit, Deadline deadline) {
    boolean isContinuous = after.sequence() <= lastSequence;
    NavigableMap<Long, AlertRecords.StoredAlert> stored =
        readAlerts(isContinuous ? after.sequence() : 0, lastSequence, limit + 1, deadline);
    AlertRecords.StoredAlert previous = stored.remove(after.sequence());
    if (previous != null && previous.alert().snapshot() != after.snapshot()) {
      isContinuous = false;
      stored = readAlerts(0, lastSequence, limit, deadline);
    }
    List<Delivery> deliveries = new ArrayList<>();
    Position position = isContinuous ? after : Position.START;
    if (!isContinuous) {
      deliveries.add(createNotice(position, "the cluster was restored from a backup"));
    }
    if (previous == null && stored.isEmpty() && position.sequence() < lastSequence) {
      // Alerts that are not published yet have replaced all the remaining ones.
      position = new Position(lastSequence, 0);
      deliveries.add(createNotice(position, OVERFLOW_REASON));
    }
    long policyHash = AlertRecords.hashPolicy(policy);
    boolean isWithholding = false;
    for (Map.Entry<Long, AlertRecords.StoredAlert> entry :
        Iterables.limit(stored.entrySet(), limit)) {
      Alert alert = entry.getValue().alert();
      if (entry.getKey() != position.sequence() + 1) {
        deliveries.add(createNotice(new Position(entry.getKey() - 1, 0), OVERFLOW_REASON));
      }
      position = new Position(entry.getKey(), alert.snapshot());
      boolean isVisible =
          alert.event() == Alert.Event.RESYNCHRONIZE
              || policy.isUnrestricted()
              || entry.getValue().policyHash() == policyHash;
      if (isVisible) {
        deliveries.add(new Delivery(alert, position));
      } else if (!isWithholding) {
        deliveries.add(
            new Delivery(
                Alert.createResynchronization(
                    "",
                    alert.snapshot(),
                    alert.time(),
                    "alerts from before a change of your policy are withheld"),
                position));
      }
      isWithholding = !isVisible;
    }
    return new Page(deliveries, position, lastSequence);
  }

  private static Delivery createNotice(Position position, String reason) {
    return new Delivery(Alert.createResynchronization("", 0, Instant.now(), reason), position);
  }

  private long readLastSequence(Deadline deadline) {
    byte[] head = records.readValue(AlertRecords.HEAD_PREFIX + ownerKey, deadline);
    return head == null ? 0 : AlertRecords.InboxHead.decode(head).lastSequence();
  }

  private NavigableMap<Long, AlertRecords.StoredAlert> readAlerts(
      long firstSequence, long lastSequence, int limit, Deadline deadline) {
    NavigableMap<Long, AlertRecords.StoredAlert> alerts = new TreeMap<>();
    records
        .readRange(
            AlertRecords.getAlertKey(ownerKey, firstSequence),
            AlertRecords.getAlertKey(ownerKey, lastSequence + 1),
            limit,
            0,
            deadline)
        .forEach(
            (key, value) ->
                alerts.put(AlertRecords.getSequence(key), AlertRecords.StoredAlert.decode(value)));
    return alerts;
  }
}
