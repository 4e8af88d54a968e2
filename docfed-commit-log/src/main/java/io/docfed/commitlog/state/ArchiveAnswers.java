package io.docfed.commitlog.state;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import io.docfed.commitlog.ChangePart;
import io.docfed.commitlog.ImportChunkId;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.protocol.CommitRecord;
import io.docfed.commitlog.protocol.HeadUpdate;
import io.docfed.commitlog.protocol.Query;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.ShardLineage;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Answers the reads of clients from an {@link Archive}. */
public final class ArchiveAnswers {
  /** An answer ends with the record that passes this size. */
  private static final int MAX_ANSWER_BYTES = 1 << 20;

  private static final int MAX_METADATA_PAGE_BYTES = 8 << 20;

  private static final int MAX_PAGE_RECORDS = 2048;
  private static final int MAX_HISTORY_RECORDS = 1024;
  private static final int MAX_CHANGED_ID_COUNT = 256;

  private ArchiveAnswers() {}

  public static HeadUpdate computeHeadUpdate(Archive archive, LogPosition known) {
    LogState state = archive.getState();
    Map<String, Long> changedShards = new HashMap<>();
    if (state.getPosition().number() > known.number()) {
      state
          .getLastCommitByShard()
          .forEach(
              (shardName, lastCommit) -> {
                if (lastCommit > known.number()) {
                  changedShards.put(shardName, lastCommit);
                }
              });
    }
    return new HeadUpdate(
        archive.contains(known),
        state.getPosition(),
        state.getHorizon(),
        state.getEpoch(),
        state.getMetadataVersion(),
        state.getDefinitionVersion(),
        changedShards,
        archive.listChangedIds(
            Math.max(known.number(), state.getPosition().number() - MAX_CHANGED_ID_COUNT)),
        state.getPosition().number() - known.number() > MAX_CHANGED_ID_COUNT
            ? Map.of()
            : archive.listExactIds(known.number()),
        archive.getCaptures().getHeads(),
        state.getIdentity().id());
  }

  /** Writes what {@link Query#readAnswer} reads. */
  public static void writeAnswer(Query<?> query, Archive archive, ByteWriter output) {
    LogState state = archive.getState();
    switch (query) {
      case Query.Commits commits -> writePage(commits, archive, output);
      case Query.ShardHeads(long number) -> {
        Codecs.writeMap(output, archive.resolveSnapshot(number), ByteWriter::writeVarLong);
        output.writeBoolean(state.isLost(number));
      }
      case Query.ContainsPosition(LogPosition position) ->
          output.writeBoolean(archive.contains(position));
      case Query.AmendmentById(String amendmentId) ->
          writeRecordIfPresent(
              archive,
              archive.findAmendment(amendmentId),
              ArchiveAnswers::selectFirstDocument,
              output);
      case Query.Definition(long version) ->
          writeRecordIfPresent(archive, archive.findDefinition(version), body -> body, output);
      case Query.CaptureStates _ ->
          Codecs.writeMap(output, state.captures, (_, capture) -> capture.write(output));
      case Query.MirrorHeadsAt(long snapshot) ->
          Codecs.writeMap(
              output, archive.getCaptures().readHeads(snapshot), (_, head) -> head.write(output));
      case Query.MirrorConditionAt(String sourceName, long number) ->
          output.writeBytes(archive.getCaptures().readEncodedCondition(sourceName, number));
      case Query.HistoryId _ -> output.writeVarLong(state.getIdentity().id());
      case Query.Attempts(String sourceName, long firstNumber) ->
          Codecs.writeList(
              output,
              archive.getCaptures().listEncodedAttempts(sourceName, firstNumber, MAX_PAGE_RECORDS),
              (attempt, _) -> output.writeBytes(attempt));
      case Query.ChunkContent(ChangePart.Captured part) ->
          output.writeByteArray(archive.getCaptures().readChange(part));
      case Query.History history -> writeRecords(loadHistory(archive, history), output);
      case Query.ExpiryProgress(long minAgeMillis) -> {
        output.writeVarLong(state.getExpiredNumber());
        output.writeVarLong(archive.findAgedNumber(minAgeMillis));
      }
      case Query.MissingValues(List<HashCode> hashes) ->
          Query.MissingValues.writeHashes(
              output, hashes.stream().filter(archive.getValues()::isMissing).toList());
      case Query.ExpiredVersion(DocumentId id) ->
          output.writeVarLong(archive.findExpiredVersion(id));
      case Query.DocumentVersions(IdList ids, long snapshot) ->
          ids.forEach(id -> output.writeVarLong(archive.findVersion(id, snapshot)));
      case Query.ChunkContent(ChangePart part) -> {
        byte[] bytes = part instanceof ChangePart.Chunk chunk ? archive.findChunk(chunk) : null;
        if (bytes == null) {
          throw new DocfedException(ErrorCode.SNAPSHOT_EXPIRED, part + " is not in the archive");
        }
        output.writeByteArray(bytes);
      }
      case Query.ImportChunk(ImportChunkId id) -> {
        byte[] bytes = archive.findImportChunk(id);
        // A deposed leader may lack it.
        if (bytes == null) {
          throw new DocfedException(
              ErrorCode.COMMIT_LOG_UNAVAILABLE, id + " is not in the archive");
        }
        output.writeByteArray(bytes);
      }
      case Query.Records records -> archive.getRecords().readPage(records).write(output);
      case Query.TransactionDocuments(long number) ->
          archive.getFinder().writeDocuments(number, output);
      case Query.SnapshotAt(long wallMillis) ->
          output.writeVarLong(archive.getFinder().findSnapshotAt(wallMillis));
      case Query.BulkChanges changes ->
          writeRecords(
              Lists.transform(archive.getFinder().listBulkChanges(changes), CommitRecord::encode),
              output);
      case Query.Metadata(String firstName) ->
          archive.readMetadataPage(firstName, MAX_METADATA_PAGE_BYTES).write(output);
    }
  }

  /** Omits the expired captures, some of which may be partly deleted. */
  private static List<byte[]> loadHistory(Archive archive, Query.History query) {
    long beforeNumber = query.beforeNumber();
    while (true) {
      List<Long> numbers =
          archive.listHistory(
              query.id(), beforeNumber, Math.min(query.limit(), MAX_HISTORY_RECORDS));
      Iterable<CommitRecord> retained =
          Iterables.concat(Iterables.transform(numbers, number -> listIfRetained(archive, number)));
      List<byte[]> encoded =
          encodeRecords(
              archive, retained, body -> archive.getCaptures().selectDocument(body, query.id()));
      if (!encoded.isEmpty() || numbers.isEmpty()) {
        return encoded;
      }
      beforeNumber = numbers.getLast();
    }
  }

  private static List<CommitRecord> listIfRetained(Archive archive, long number) {
    if (number > archive.getState().getExpiredNumber()) {
      return List.of(archive.readRecord(number));
    }
    CommitRecord record = archive.findRecord(number);
    return record == null || record.body() instanceof CommitRecord.BulkCapture
        ? List.of()
        : List.of(record);
  }

  private static void writePage(Query.Commits query, Archive archive, ByteWriter output) {
    LogPosition head = archive.getState().getPosition();
    output.writeVarLong(head.number());
    output.writeVarLong(archive.getState().getHorizon());
    output.writeVarLong(archive.getState().getDefinitionVersion());
    long oldestPosition = archive.getState().expiry.getOldestPosition(query.shardName());
    output.writeVarLong(oldestPosition);
    boolean canContinue =
        query.after().number() >= oldestPosition && archive.contains(query.after());
    output.writeBoolean(canContinue);
    if (canContinue) {
      List<Long> numbers =
          archive.listCommits(query.shardName(), query.after().number(), MAX_PAGE_RECORDS);
      List<Long> selected =
          numbers.stream().filter(number -> archive.changesRange(number, query.range())).toList();
      String shardName = query.shardName();
      List<List<String>> otherShardNames = new ArrayList<>();
      List<byte[]> records =
          loadRecords(
              archive,
              selected,
              body -> {
                otherShardNames.add(listOtherShards(body, shardName));
                return shardName == null
                    ? body.selectRange(query.range())
                    : body.selectShard(shardName);
              });
      writeRecords(records, output);
      Codecs.writeList(
          output,
          otherShardNames,
          (names, _) -> Codecs.writeList(output, names, (name, _) -> output.writeString(name)));
      LogPosition end =
          records.size() < selected.size()
              ? LogPosition.read(new ByteReader(records.getLast()))
              : numbers.size() < MAX_PAGE_RECORDS
                  ? head
                  : archive.readRecord(numbers.getLast()).position();
      end.write(output);
    }
  }

  private static List<String> listOtherShards(CommitRecord.Body body, @Nullable String shardName) {
    return shardName == null
        ? List.of()
        : body.getShardNames().stream()
            .filter(name -> !ShardLineage.inherits(shardName, name))
            .toList();
  }

  private static CommitRecord.Body selectFirstDocument(CommitRecord.Body body) {
    CommitRecord.Transaction transaction = (CommitRecord.Transaction) body;
    return transaction.withWrites(transaction.writes().subList(0, 1));
  }

  private static void writeRecordIfPresent(
      Archive archive, long number, UnaryOperator<CommitRecord.Body> selector, ByteWriter output) {
    writeRecords(loadRecords(archive, number == 0 ? List.of() : List.of(number), selector), output);
  }

  private static List<byte[]> loadRecords(
      Archive archive, List<Long> numbers, UnaryOperator<CommitRecord.Body> selector) {
    return encodeRecords(archive, Lists.transform(numbers, archive::readRecord), selector);
  }

  /** Reads no record after the one that fills the answer. */
  private static List<byte[]> encodeRecords(
      Archive archive, Iterable<CommitRecord> source, UnaryOperator<CommitRecord.Body> selector) {
    List<byte[]> records = new ArrayList<>();
    long byteCount = 0;
    for (Iterator<CommitRecord> remaining = source.iterator();
        byteCount < MAX_ANSWER_BYTES && remaining.hasNext(); ) {
      CommitRecord whole = remaining.next();
      CommitRecord.Body body = archive.getValues().expandValues(selector.apply(whole.body()));
      byte[] bytes = new CommitRecord(whole.position(), whole.wallMillis(), body).encode();
      byteCount += bytes.length;
      records.add(bytes);
    }
    return records;
  }

  private static void writeRecords(List<byte[]> records, ByteWriter output) {
    Codecs.writeList(output, records, (record, writer) -> writer.writeByteArray(record));
  }
}
