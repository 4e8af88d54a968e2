package io.docfed.mediator.amendment;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.docfed.commitlog.AmendmentBatch;
import io.docfed.commitlog.ChangePart;
import io.docfed.commitlog.ShardChange;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.change.RowSelection;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import io.docfed.source.wire.AmendmentRecord;
import io.docfed.source.wire.OwnerCall;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The rows that the amendments of one batch change in live sources. */
final class LiveChanges {
  /** They are written in one statement each, and commit in one log entry. */
  private static final long MAX_MEMBER_BYTES = 2 << 20;

  /** The database has stored other values than a later amendment of the batch was computed from. */
  static final class BatchMismatchException extends DocfedException {
    private static final long serialVersionUID = 1;

    BatchMismatchException() {
      super(
          ErrorCode.OVERLOADED,
          "an amendment whose values a trigger changes must be alone in its batch");
    }
  }

  /** One amendment's rows. */
  static final class Member implements ChangeRouter.Sink {
    private final Map<Source, List<RowChange>> rowsBySource = new LinkedHashMap<>();
    private final ByteWriter encoded = new ByteWriter();

    @Override
    public void accept(Source source, RowChange change) {
      List<RowChange> rows = rowsBySource.computeIfAbsent(source, _ -> new ArrayList<>());
      rows.add(change);
      change.write(encoded);
      if (rows.size() > RowSelection.MAX_ROW_COUNT || encoded.size() > MAX_MEMBER_BYTES) {
        throw RowSelection.createLimitError();
      }
    }

    long getByteCount() {
      return encoded.size();
    }
  }

  private final Federation federation;
  private final DocumentId id;
  private final Snapshot snapshot;
  private final List<Map<Source, List<RowChange>>> changesByMember = new ArrayList<>();

  /** For each member, how many of its managed parts have a header row. Those come first. */
  private final List<Integer> headerPartCounts = new ArrayList<>();

  private Map<Source, OwnerCall.StoredChanges> results = Map.of();

  LiveChanges(Federation federation, DocumentId id, Snapshot snapshot) {
    this.federation = federation;
    this.id = id;
    this.snapshot = snapshot;
  }

  void addMember(Member member, int headerPartCount) {
    changesByMember.add(member.rowsBySource);
    headerPartCounts.add(headerPartCount);
  }

  /**
   * Prepares the changes, and returns the members with further parts that have the stored values.
   */
  List<AmendmentBatch.Member> prepare(
      LiveAttempt attempt, List<AmendmentBatch.Member> members, List<Source> barrierSources) {
    results = attempt.prepare(changesByMember, listRecords(members), barrierSources);
    if (members.size() > 1
        && results.values().stream().anyMatch(OwnerCall.StoredChanges::hasOtherValues)) {
      throw new BatchMismatchException();
    }
    List<AmendmentBatch.Member> completed = new ArrayList<>();
    for (AmendmentBatch.Member member : members) {
      int index = completed.size();
      List<ChangePart> parts = new ArrayList<>(member.parts());
      int headerPartCount = headerPartCounts.get(index);
      for (Map.Entry<Source, OwnerCall.StoredChanges> result : results.entrySet()) {
        Source source = result.getKey();
        DocumentChange change = result.getValue().changes().get(index);
        if (!change.rows().isEmpty()) {
          boolean hasHeader = change.rows().getFirst().fragmentIndex() == Schema.HEADER_INDEX;
          parts.add(
              hasHeader && federation.getRootGroup().sources().contains(source)
                  ? 0
                  : headerPartCount,
              ChangePart.encode(
                  new ShardChange(federation.getShard(source, change.id()).getName(), change)));
          headerPartCount += hasHeader ? 1 : 0;
        }
      }
      completed.add(new AmendmentBatch.Member(member.info(), member.epoch(), parts));
    }
    return completed;
  }

  /** Returns what the databases have stored in {@link #prepare}. */
  Map<Source, OwnerCall.StoredChanges> getResults() {
    return results;
  }

  /** Returns the header with the values that triggers have given it in a batch of one amendment. */
  static Row applyStoredValues(Row header, Map<Source, OwnerCall.StoredChanges> results) {
    Row completed = header;
    for (Map.Entry<Source, OwnerCall.StoredChanges> result : results.entrySet()) {
      if (!result.getValue().hasOtherValues()) {
        continue;
      }
      for (RowChange change : result.getValue().changes().getFirst().rows()) {
        if (change.fragmentIndex() == Schema.HEADER_INDEX && change.after() != null) {
          List<Field> fields =
              result.getKey().views().getFirst().fields().stream()
                  .filter(field -> !field.equals(Schema.VERSION_FIELD))
                  .toList();
          completed = new AmendmentRequest.Patch(fields, change.after()).applyTo(completed);
        }
      }
    }
    return completed;
  }

  private List<AmendmentRecord> listRecords(List<AmendmentBatch.Member> members) {
    List<AmendmentRecord> records = new ArrayList<>();
    for (int index = 0; index < members.size(); index++) {
      Set<Source> liveSources = changesByMember.get(index).keySet();
      AmendmentBatch.Member member = members.get(index);
      if (!liveSources.isEmpty()) {
        Iterable<String> names =
            Iterables.concat(
                Iterables.transform(liveSources, Source::name),
                Lists.transform(member.parts(), ChangePart::shardName));
        records.add(
            new AmendmentRecord(
                snapshot.number(),
                id,
                member.info(),
                AmendmentRecord.listSourceNames(federation, names)));
      }
    }
    return records;
  }
}
