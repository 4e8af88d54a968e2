package io.docfed.source.wire;

import com.google.common.primitives.Bytes;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowKey;
import io.docfed.model.change.RowSelection;
import io.docfed.model.change.UnmappedData;
import io.docfed.model.change.WriteRule;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** A request of {@link SourceMethods#CALL_OWNER_DATABASE}, whose result has the type R. */
public sealed interface OwnerCall<R> {
  /** The attempt id of a call that needs no earlier locks. */
  String NO_ATTEMPT = "";

  void write(ByteWriter output);

  R readResult(Schema schema, ByteReader input);

  /** Returns whether the call may be sent to another node after its outcome has become unknown. */
  default boolean isRepeatable() {
    return true;
  }

  /** A call whose result is its success. */
  sealed interface WithoutResult extends OwnerCall<Boolean> {
    @Override
    default Boolean readResult(Schema schema, ByteReader input) {
      return true;
    }
  }

  /**
   * Returns once the log has every change of the document that its owner had committed before the
   * call.
   */
  record PassBarrier(DocumentId id) implements WithoutResult {
    @Override
    public void write(ByteWriter output) {
      output.writeByte(0);
      id.write(output);
    }
  }

  /** Begins the attempt's transaction, and returns the selected rows from the database. */
  record LockRows(String attemptId, RowSelection selection)
      implements OwnerCall<SortedMap<RowKey, Row>> {
    @Override
    public void write(ByteWriter output) {
      output.writeByte(1);
      output.writeString(attemptId);
      selection.write(output);
    }

    public static byte[] encodeResult(SortedMap<RowKey, Row> rows) {
      return Codecs.encode(
          output ->
              Codecs.writeList(
                  output,
                  rows.entrySet(),
                  (entry, _) -> {
                    entry.getKey().write(output);
                    entry.getValue().write(output);
                  }));
    }

    @Override
    public SortedMap<RowKey, Row> readResult(Schema schema, ByteReader input) {
      SortedMap<RowKey, Row> rows = new TreeMap<>();
      for (int remaining = input.readLength(); remaining > 0; remaining--) {
        rows.put(RowKey.read(input), Row.read(input));
      }
      return rows;
    }
  }

  /**
   * Writes and prepares the changes, and returns once the attempt may be committed in the log.
   * Fails with VERSION_CONFLICT if a before-image is outdated.
   *
   * @param changes one for each amendment of the batch, all of one document
   * @param needsEarlierLocks whether to fail if the attempt's locks have expired
   * @param records one for each amendment that changes the source
   */
  record Prepare(
      String attemptId,
      List<DocumentChange> changes,
      boolean needsEarlierLocks,
      List<AmendmentRecord> records)
      implements OwnerCall<StoredChanges> {
    @Override
    public void write(ByteWriter output) {
      output.writeByte(2);
      output.writeString(attemptId);
      Codecs.writeList(output, changes, DocumentChange::write);
      output.writeBoolean(needsEarlierLocks);
      Codecs.writeList(output, records, AmendmentRecord::write);
    }

    @Override
    public StoredChanges readResult(Schema schema, ByteReader input) {
      return StoredChanges.read(input);
    }

    @Override
    public boolean isRepeatable() {
      return false;
    }
  }

  /**
   * The changes as the database has stored them.
   *
   * @param hasOtherValues whether its triggers or generated columns made them differ from the
   *     request
   * @param isTried false if a preview could not write them without a lasting effect
   */
  record StoredChanges(List<DocumentChange> changes, boolean hasOtherValues, boolean isTried) {
    public StoredChanges(List<DocumentChange> changes, boolean hasOtherValues) {
      this(changes, hasOtherValues, true);
    }

    public void write(ByteWriter output) {
      Codecs.writeList(output, changes, DocumentChange::write);
      output.writeBoolean(hasOtherValues);
      output.writeBoolean(isTried);
    }

    /** Release 0.3.0 neither sends nor reads isTried. */
    static StoredChanges read(ByteReader input) {
      return new StoredChanges(
          Codecs.readList(input, DocumentChange::read),
          input.readBoolean(),
          input.getRemaining() == 0 || input.readBoolean());
    }
  }

  /** Ends the attempt. Unless isCommitted is true, the node has the log decide. */
  record Finish(String attemptId, boolean isCommitted) implements WithoutResult {
    @Override
    public void write(ByteWriter output) {
      output.writeByte(3);
      output.writeString(attemptId);
      output.writeBoolean(isCommitted);
    }
  }

  /** Tries the changes of a preview, and rolls them back. */
  record CheckChanges(List<DocumentChange> changes) implements OwnerCall<StoredChanges> {
    @Override
    public void write(ByteWriter output) {
      output.writeByte(4);
      Codecs.writeList(output, changes, DocumentChange::write);
    }

    @Override
    public StoredChanges readResult(Schema schema, ByteReader input) {
      return StoredChanges.read(input);
    }
  }

  /**
   * Lists unmapped data. With an attempt, the change is the removal of locked rows that move to
   * another source, and the attempt's prepare fails if it affects any by then.
   */
  record ListAffectedData(String attemptId, DocumentChange change)
      implements OwnerCall<List<UnmappedData>> {
    @Override
    public void write(ByteWriter output) {
      output.writeByte(5);
      output.writeString(attemptId);
      change.write(output);
    }

    @Override
    public List<UnmappedData> readResult(Schema schema, ByteReader input) {
      return Codecs.readList(input, UnmappedData::read);
    }
  }

  /** Lists the database's constraints and triggers. */
  record ListWriteRules() implements OwnerCall<List<WriteRule>> {
    @Override
    public void write(ByteWriter output) {
      output.writeByte(6);
    }

    @Override
    public List<WriteRule> readResult(Schema schema, ByteReader input) {
      return Codecs.readList(input, _ -> WriteRule.read(schema, input));
    }
  }

  /**
   * Applies an operator's decision to a diverged source.
   *
   * @param versions the commit numbers of the lost amendments that the action is for, or none for
   *     all. Each stands for its whole batch
   * @param keepsNewer whether to accept the database's amendments that the log lacks
   */
  record Reconcile(Action action, List<Long> versions, boolean includesUnlisted, boolean keepsNewer)
      implements OwnerCall<Reconcile.Report> {
    /** What becomes of an amendment that the database lacks. */
    public enum Action {
      NONE,
      REAPPLY,
      DISCARD
    }

    /**
     * Describes what remains undecided: the amendments that the database and the log lack.
     *
     * @param isTruncated whether further amendments may be lost, after those of lostLines
     */
    public record Report(List<String> lostLines, boolean isTruncated, List<String> newerLines) {
      public void write(ByteWriter output) {
        Codecs.writeList(output, lostLines, (line, _) -> output.writeString(line));
        Codecs.writeList(output, newerLines, (line, _) -> output.writeString(line));
        output.writeBoolean(isTruncated);
      }
    }

    @Override
    public void write(ByteWriter output) {
      output.writeByte(7);
      output.writeByte(action.ordinal());
      Codecs.writeList(output, versions, (version, _) -> output.writeVarLong(version));
      output.writeBoolean(keepsNewer);
      output.writeBoolean(includesUnlisted);
    }

    @Override
    public Report readResult(Schema schema, ByteReader input) {
      List<String> lostLines = Codecs.readList(input, ByteReader::readString);
      List<String> newerLines = Codecs.readList(input, ByteReader::readString);
      return new Report(lostLines, readAppendedFlag(input), newerLines);
    }

    private static Reconcile read(ByteReader input) {
      Action action = Action.values()[input.readByte()];
      List<Long> versions = Codecs.readList(input, ByteReader::readVarLong);
      boolean keepsNewer = input.readBoolean();
      return new Reconcile(action, versions, readAppendedFlag(input), keepsNewer);
    }

    /** Release 0.3.0 neither writes nor reads the last flag of the call and of its result. */
    private static boolean readAppendedFlag(ByteReader input) {
      return input.getRemaining() > 0 && input.readBoolean();
    }
  }

  static OwnerCall<?> read(ByteReader input) {
    int tag = input.readByte();
    return switch (tag) {
      case 0 -> new PassBarrier(DocumentId.read(input));
      case 1 -> new LockRows(input.readString(), RowSelection.read(input));
      case 2 ->
          new Prepare(
              input.readString(),
              Codecs.readList(input, DocumentChange::read),
              input.readBoolean(),
              Codecs.readList(input, AmendmentRecord::read));
      case 3 -> new Finish(input.readString(), input.readBoolean());
      case 4 -> new CheckChanges(Codecs.readList(input, DocumentChange::read));
      case 5 -> new ListAffectedData(input.readString(), DocumentChange.read(input));
      case 6 -> new ListWriteRules();
      case 7 -> Reconcile.read(input);
      default -> throw new IllegalArgumentException("unknown tag " + tag + " of an OwnerCall");
    };
  }

  /** Returns the response of a node that has run the call. */
  static byte[] encodeResponse(byte[] result) {
    return Bytes.concat(new byte[] {1}, result);
  }

  /** Returns the response of a node that does not follow the database, and has done nothing. */
  static byte[] encodeRefusal() {
    return new byte[] {0};
  }
}
