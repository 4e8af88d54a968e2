package io.docfed.commitlog.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.docfed.commitlog.AmendmentBatch;
import io.docfed.commitlog.ChangePart;
import io.docfed.commitlog.DocumentWrite;
import io.docfed.commitlog.capture.CommittedAttempt;
import io.docfed.commitlog.protocol.CommitRecord;
import io.docfed.model.io.ByteReader;
import io.docfed.storage.KeyValueStore;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads commits as the items of an incremental backup, which {@link ArchiveReplay} applies. */
public final class ArchiveExport {
  private final KeyValueStore store;
  private final Archive archive;

  ArchiveExport(KeyValueStore store, Archive archive) {
    this.store = store;
    this.archive = archive;
  }

  /** Returns whether a captured change after the commit has expired. */
  public boolean hasExpiredAfter(long number) {
    return number < archive.getState().expiry.getOldestPosition(null);
  }

  /** Returns the record of an existing commit, and then its data, which iteration reads. */
  public Iterable<ArchiveItem> listItems(long number) {
    CommitRecord record = archive.readRecord(number);
    String sourceName = findLiveSource(record);
    List<byte[]> keys = new ArrayList<>();
    if (!sourceName.isEmpty()) {
      byte[] conditionKey = CaptureArchive.createConditionKey(sourceName, number);
      if (store.get(conditionKey) != null) {
        keys.add(conditionKey);
      }
    }
    String uploadId = CaptureTransition.getUploadId(record.body());
    if (!uploadId.isEmpty()) {
      byte[] prefix = Table.IMPORT_CHUNKS.createKey(uploadId);
      keys.addAll(store.scanKeys(prefix, Table.appendNumber(prefix, -1), false, Integer.MAX_VALUE));
    } else if (record.body() instanceof CommitRecord.DocumentChanges changes) {
      addPartKeys(changes, keys);
      if (changes instanceof CommitRecord.Transaction) {
        addAttemptKeys(record, keys);
      }
    }
    return Iterables.concat(
        List.of(new ArchiveItem.Committed(record, sourceName)),
        Lists.transform(
            keys,
            key ->
                new ArchiveItem.Data(
                    new KeyValueStore.Entry(key, requireNonNull(store.get(key))))));
  }

  /**
   * Capture commits a prepared transaction only if the log knows that its attempt has committed. An
   * attempt is stored under its batch's first commit, which need not change the attempt's sources.
   */
  private void addAttemptKeys(CommitRecord record, List<byte[]> keys) {
    for (String sourceName : archive.getState().captures.keySet()) {
      byte[] key =
          Table.appendNumber(Table.ATTEMPTS.createKey(sourceName), record.position().number());
      byte[] attempt = store.get(key);
      if (attempt != null) {
        keys.add(key);
        keys.add(
            Table.AMENDMENTS.createKey(
                AmendmentBatch.formatAttemptKey(
                    CommittedAttempt.read(new ByteReader(attempt)).attemptId())));
      }
    }
  }

  /** Returns the attempt of which a replay has appended only the first commits, or null. */
  public @Nullable CommittedAttempt findDividedAttempt() {
    for (String sourceName : archive.getState().captures.keySet()) {
      byte[] prefix = Table.ATTEMPTS.createKey(sourceName);
      for (byte[] key : store.scanKeys(prefix, Table.appendNumber(prefix, -1), true, 1)) {
        CommittedAttempt last =
            CommittedAttempt.read(new ByteReader(requireNonNull(store.get(key))));
        if (last.firstNumber() + last.amendmentCount() - 1 > archive.getLastCommit(null)) {
          return last;
        }
      }
    }
    return null;
  }

  private static void addPartKeys(CommitRecord.DocumentChanges changes, List<byte[]> keys) {
    for (ChangePart part :
        Iterables.concat(Lists.transform(changes.writes(), DocumentWrite::parts))) {
      if (part instanceof ChangePart.Chunk chunk) {
        keys.add(Table.CHUNKS.createKey(chunk));
      } else if (part instanceof ChangePart.Deduplicated references) {
        references.valueHashes().forEach(hash -> keys.add(Table.VALUES.createKey(hash)));
      }
    }
  }

  /** A first load and a new condition have the bodies of an ordinary import and fence. */
  private String findLiveSource(CommitRecord record) {
    return switch (record.body()) {
      case CommitRecord.Capture capture -> capture.sourceName();
      case CommitRecord.BulkCapture capture -> capture.sourceName();
      case CommitRecord.Import _, CommitRecord.Fence _ ->
          archive.getState().captures.keySet().stream()
              .filter(name -> hasSupersededHead(name, record.position().number()))
              .findFirst()
              .orElse("");
      default -> "";
    };
  }

  private boolean hasSupersededHead(String sourceName, long number) {
    return store.get(
            Table.appendNumber(Table.SUPERSEDED_MIRROR_HEADS.createKey(sourceName), number))
        != null;
  }
}
