package io.docfed.mediator.alert;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Ordering;
import io.docfed.commitlog.RecordStore;
import io.docfed.model.Deadline;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Collects the alerts of one batch, and appends them to the inboxes together with the position. */
final class InboxWriter {
  /** Bounds the heap and the log's work for one batch, over all owners. */
  private static final int MAX_PENDING_COUNT = 200_000;

  private static final int MAX_RECORDS_PER_WRITE = 4096;

  private final EvaluatorLease lease;
  private final Map<String, AlertRecords.InboxHead> heads = new HashMap<>();
  private final Set<String> changedOwnerKeys = new HashSet<>();
  private final ListMultimap<String, Alert> pendingAlerts = ArrayListMultimap.create();
  private final Set<String> overflowedOwnerKeys = new HashSet<>();
  private final Map<String, Optional<byte[]>> otherChanges = new HashMap<>();

  InboxWriter(EvaluatorLease lease, RecordStore records, Deadline deadline) {
    this.lease = lease;
    AlertRecords.readAll(records, AlertRecords.HEAD_PREFIX, 0, deadline)
        .forEach(
            (key, value) ->
                heads.put(
                    key.substring(AlertRecords.HEAD_PREFIX.length()),
                    AlertRecords.InboxHead.decode(value)));
  }

  /** The policy may change between an owner's first search and its first evaluation. */
  void initializePolicy(String ownerKey, long policyHash) {
    if (!heads.containsKey(ownerKey)) {
      var _ = setPolicy(ownerKey, policyHash);
    }
  }

  /** Returns whether the owner's searches were last evaluated under another policy. */
  boolean setPolicy(String ownerKey, long policyHash) {
    AlertRecords.InboxHead head = getHead(ownerKey);
    if (head.policyHash() == policyHash) {
      return false;
    }
    heads.put(ownerKey, new AlertRecords.InboxHead(head.lastSequence(), policyHash));
    changedOwnerKeys.add(ownerKey);
    return true;
  }

  private AlertRecords.InboxHead getHead(String ownerKey) {
    return heads.getOrDefault(ownerKey, AlertRecords.InboxHead.EMPTY);
  }

  void addAlert(String ownerKey, Alert alert) {
    List<Alert> own = pendingAlerts.get(ownerKey);
    if (own.size() < AlertRecords.INBOX_CAPACITY && pendingAlerts.size() < MAX_PENDING_COUNT) {
      own.add(alert);
    } else {
      overflowedOwnerKeys.add(ownerKey);
    }
  }

  /** Deletes the record when the position next advances. */
  void deleteRecord(String key) {
    otherChanges.put(key, Optional.empty());
  }

  /** Deletes the alerts of a deleted user at once. */
  void deleteInbox(String ownerKey, Deadline deadline) {
    long lastSequence = getHead(ownerKey).lastSequence();
    Map<String, Optional<byte[]>> changes = new HashMap<>();
    for (long sequence = Math.max(0, lastSequence - AlertRecords.INBOX_CAPACITY);
        sequence <= lastSequence;
        sequence++) {
      changes.put(AlertRecords.getAlertKey(ownerKey, sequence), Optional.empty());
    }
    changes.put(AlertRecords.HEAD_PREFIX + ownerKey, Optional.empty());
    changes.put(AlertRecords.SEARCH_VERSION_PREFIX + ownerKey, Optional.empty());
    lease.writeRecords(changes, deadline);
    heads.remove(ownerKey);
    changedOwnerKeys.remove(ownerKey);
    pendingAlerts.removeAll(ownerKey);
  }

  boolean hasChanges() {
    return !pendingAlerts.isEmpty() || !changedOwnerKeys.isEmpty() || !otherChanges.isEmpty();
  }

  /** The last write publishes the alerts of all the others. */
  void commitBatch(long position, String pendingReason, Instant now, Deadline deadline) {
    for (String ownerKey : overflowedOwnerKeys) {
      pendingAlerts.put(
          ownerKey,
          Alert.createResynchronization(
              "", position, now, "too many documents have changed at once"));
    }
    Map<String, Optional<byte[]>> changes = new HashMap<>();
    for (String ownerKey : pendingAlerts.keySet()) {
      AlertRecords.InboxHead head = getHead(ownerKey);
      long sequence = head.lastSequence();
      for (Alert alert :
          Ordering.from(Comparator.comparingLong(Alert::snapshot))
              .sortedCopy(pendingAlerts.get(ownerKey))) {
        if (changes.size() >= MAX_RECORDS_PER_WRITE) {
          lease.writeRecords(changes, deadline);
          changes.clear();
        }
        changes.put(
            AlertRecords.getAlertKey(ownerKey, ++sequence),
            Optional.of(new AlertRecords.StoredAlert(alert, head.policyHash()).encode()));
        if (sequence > AlertRecords.INBOX_CAPACITY) {
          changes.put(
              AlertRecords.getAlertKey(ownerKey, sequence - AlertRecords.INBOX_CAPACITY),
              Optional.empty());
        }
      }
      heads.put(ownerKey, new AlertRecords.InboxHead(sequence, head.policyHash()));
      changedOwnerKeys.add(ownerKey);
    }
    changedOwnerKeys.forEach(
        key -> changes.put(AlertRecords.HEAD_PREFIX + key, Optional.of(getHead(key).encode())));
    changes.putAll(otherChanges);
    lease.advancePosition(position, pendingAlerts.size(), pendingReason, changes, deadline);
    pendingAlerts.clear();
    overflowedOwnerKeys.clear();
    changedOwnerKeys.clear();
    otherChanges.clear();
  }
}
