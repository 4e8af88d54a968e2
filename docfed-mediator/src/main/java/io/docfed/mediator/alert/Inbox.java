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
   * It is 0 after a withheld alert, whose commit must stay unknown.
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
  private final long policyHash;

  public Inbox(RecordStore records, Owner owner, AccessPolicy policy) {
    this.records = records;
    ownerKey = owner.getKey();
    this.policy = policy;
    policyHash = AlertRecords.hashPolicy(policy);
  }

  String getOwnerKey() {
    return ownerKey;
  }

  /**
   * Returns whether the owner's searches were last evaluated under another policy than this one.
   */
  public boolean isEvaluatedUnderOtherPolicy(Deadline deadline) {
    long evaluatedHash = readHead(deadline).policyHash();
    return evaluatedHash != 0 && evaluatedHash != policyHash;
  }

  /** A notice about all searches is the only alert that says nothing about a document. */
  private boolean isWithheld(AlertRecords.StoredAlert stored) {
    return stored.policyHash() != policyHash
        && !policy.isUnrestricted()
        && !stored.alert().searchId().isEmpty();
  }

  /** Returns the position after the newest alert. */
  public Position readEnd(Deadline deadline) {
    long sequence = readLastSequence(deadline);
    AlertRecords.StoredAlert last = readAlerts(sequence, sequence, 1, deadline).get(sequence);
    return new Position(sequence, last == null || isWithheld(last) ? 0 : last.alert().snapshot());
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
    if (previous != null
        && after.snapshot() != 0
        && previous.alert().snapshot() != after.snapshot()) {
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
    boolean isWithholding = previous != null && after.snapshot() == 0 && isWithheld(previous);
    for (Map.Entry<Long, AlertRecords.StoredAlert> entry :
        Iterables.limit(stored.entrySet(), limit)) {
      Alert alert = entry.getValue().alert();
      if (entry.getKey() != position.sequence() + 1) {
        deliveries.add(createNotice(new Position(entry.getKey() - 1, 0), OVERFLOW_REASON));
      }
      boolean isWithheld = isWithheld(entry.getValue());
      position = new Position(entry.getKey(), isWithheld ? 0 : alert.snapshot());
      if (!isWithheld) {
        deliveries.add(new Delivery(alert, position));
      } else if (!isWithholding) {
        deliveries.add(
            createNotice(position, "alerts from before a change of your policy are withheld"));
      }
      isWithholding = isWithheld;
    }
    return new Page(deliveries, position, lastSequence);
  }

  private static Delivery createNotice(Position position, String reason) {
    return new Delivery(Alert.createResynchronization("", 0, Instant.now(), reason), position);
  }

  private long readLastSequence(Deadline deadline) {
    return readHead(deadline).lastSequence();
  }

  private AlertRecords.InboxHead readHead(Deadline deadline) {
    byte[] head = records.readValue(AlertRecords.HEAD_PREFIX + ownerKey, deadline);
    return head == null ? AlertRecords.InboxHead.EMPTY : AlertRecords.InboxHead.decode(head);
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
