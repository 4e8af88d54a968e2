package io.docfed.mediator.alert;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.docfed.commitlog.RecordStore;
import io.docfed.mediator.access.AccessPolicy;
import io.docfed.model.Deadline;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.value.Values;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/** The keys and small values of this package's records. They are part of the stored format. */
final class AlertRecords {
  /** The {@link Checkpoint}. It guards every write of an evaluator. */
  static final String CHECKPOINT_KEY = "alerts/checkpoint";

  /** The owner's key and a search's id, to the {@link SavedSearch}. */
  static final String SEARCH_PREFIX = "alerts/search/";

  /** The owner's key, to a random value that guards each change of the owner's searches. */
  static final String SEARCH_VERSION_PREFIX = "alerts/search-version/";

  /** That random value, to the key of the search that was saved or deleted with it. */
  static final String EDIT_PREFIX = "alerts/edit/";

  /** The owner's key, to the {@link InboxHead}. */
  static final String HEAD_PREFIX = "alerts/head/";

  /** An owner keeps this many alerts. */
  static final int INBOX_CAPACITY = 10_000;

  /**
   * The evaluator's lease and progress.
   *
   * @param token random, so that no value repeats
   * @param position the inboxes hold the alerts of all commits up to this one
   * @param alertCount grows with every alert
   * @param pendingReason why all owners must resynchronize and have not been told yet, or ""
   */
  record Checkpoint(long token, long position, long alertCount, String pendingReason) {
    byte[] encode() {
      ByteWriter output = new ByteWriter();
      output.writeSignedVarLong(token);
      output.writeVarLong(position);
      output.writeVarLong(alertCount);
      output.writeString(pendingReason);
      return output.toByteArray();
    }

    static Checkpoint decode(byte[] bytes) {
      ByteReader input = new ByteReader(bytes);
      return new Checkpoint(
          input.readSignedVarLong(), input.readVarLong(), input.readVarLong(), input.readString());
    }
  }

  /**
   * The end of an inbox. A record above lastSequence is from an unfinished write, and is ignored.
   *
   * @param policyHash that of the policy under which the owner's searches were last evaluated
   */
  record InboxHead(long lastSequence, long policyHash) {
    static final InboxHead EMPTY = new InboxHead(0, 0);

    byte[] encode() {
      return Bytes.concat(Longs.toByteArray(lastSequence), Longs.toByteArray(policyHash));
    }

    static InboxHead decode(byte[] bytes) {
      ByteBuffer input = ByteBuffer.wrap(bytes);
      return new InboxHead(input.getLong(), input.getLong());
    }
  }

  /** An alert, and the hash of the policy under which it was found. */
  record StoredAlert(Alert alert, long policyHash) {
    byte[] encode() {
      ByteWriter output = new ByteWriter();
      alert.write(output);
      output.writeSignedVarLong(policyHash);
      return output.toByteArray();
    }

    static StoredAlert decode(byte[] bytes) {
      ByteReader input = new ByteReader(bytes);
      return new StoredAlert(Alert.read(input), input.readSignedVarLong());
    }
  }

  private AlertRecords() {}

  static String getSearchKey(String ownerKey, String searchId) {
    return SEARCH_PREFIX + ownerKey + "/" + searchId;
  }

  static String getAlertKey(String ownerKey, long sequence) {
    return "alerts/inbox/" + ownerKey + "/" + HexFormat.of().toHexDigits(sequence);
  }

  static long getSequence(String alertKey) {
    return HexFormat.fromHexDigitsToLong(alertKey.substring(alertKey.lastIndexOf('/') + 1));
  }

  /** Returns a nonzero hash of what the policy lets its user read. */
  static long hashPolicy(AccessPolicy policy) {
    ByteWriter output = new ByteWriter();
    Values.write(output, policy.rowFilter());
    new TreeSet<>(policy.hiddenFields()).forEach(output::writeString);
    return Hashing.sha256().hashBytes(output.toByteArray()).asLong() | 1;
  }

  /** Reads all records under an ASCII prefix, as {@link RecordStore#readRange} does. */
  static Map<String, byte[]> readAll(
      RecordStore records, String prefix, long minCommit, Deadline deadline) {
    Map<String, byte[]> all = new TreeMap<>();
    readPages(records, prefix, minCommit, deadline, all::putAll);
    return all;
  }

  /** Like {@link #readAll}, for records that may not fit the heap together. */
  static void readPages(
      RecordStore records,
      String prefix,
      long minCommit,
      Deadline deadline,
      Consumer<Map<String, byte[]>> consumer) {
    for (String fromKey = prefix; ; ) {
      SortedMap<String, byte[]> page =
          records.readRange(fromKey, prefix + "~", Integer.MAX_VALUE, minCommit, deadline);
      if (page.isEmpty()) {
        return;
      }
      consumer.accept(page);
      fromKey = page.lastKey() + "\0";
    }
  }
}
