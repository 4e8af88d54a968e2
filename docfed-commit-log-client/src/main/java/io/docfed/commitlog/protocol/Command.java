package io.docfed.commitlog.protocol;

import io.docfed.commitlog.AmendmentBatch;
import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.ChangePart;
import io.docfed.commitlog.DefinitionPrecondition;
import io.docfed.commitlog.DocumentWrite;
import io.docfed.commitlog.ImportChunkId;
import io.docfed.commitlog.TransactionRequest;
import io.docfed.commitlog.capture.CaptureChunk;
import io.docfed.commitlog.capture.CaptureRequest;
import io.docfed.commitlog.migration.UntypedImports;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A write to the log. A client may send one any number of times. */
public sealed interface Command {
  /** Commits a batch of amendments. */
  record Amend(AmendmentBatch batch) implements Command {}

  /** Stores a chunk for a later {@link Amend}. */
  record Upload(ChangePart.Chunk chunk, byte[] bytes) implements Command {}

  /** Commits changes to several documents. */
  record Transact(TransactionRequest request) implements Command {}

  /** Commits an owner's changes, unless the source's stream position is not the expected one. */
  record Capture(CaptureRequest request) implements Command {}

  /** Stores a chunk for a later {@link Capture}. */
  record UploadCapture(CaptureChunk chunk) implements Command {}

  /** Commits the change, unless a create or another bulk change follows checkedSnapshot. */
  record CommitBulkChange(long checkedSnapshot, CommitRecord.BulkChange change)
      implements Command {}

  /** Commits a version of the definition, if it follows the current one. */
  record ChangeDefinition(CommitRecord.DefinitionChange change, DefinitionPrecondition precondition)
      implements Command {}

  /** Raises the epoch of an amendment id that has not committed. */
  record Abort(String amendmentId) implements Command {}

  /** Sets or, with a null value, removes a metadata entry. */
  record PutMetadata(String key, byte @Nullable [] value) implements Command {}

  /** Sets or removes metadata entries, unless the metadata has changed since readVersion. */
  record UpdateMetadata(long updateId, long readVersion, Map<String, Optional<byte[]>> changes)
      implements Command {}

  /** Gives the log a positive id, unless it has one. A leader proposes this itself. */
  record AssignLogId(long logId) implements Command {}

  /** Moves the next commit number above those of the lost history that issued lostNumber. */
  record SkipNumbers(long lostNumber) implements Command {}

  /** Stores a chunk of an import's documents, unless the import was abandoned. */
  record UploadImport(ImportChunkId id, byte[] bytes) implements Command {}

  /** Deletes the chunks of an import that has not committed, and keeps it from committing. */
  record AbandonImport(String importId) implements Command {}

  /** Deletes the chunks of an amendment, except those to which a commit refers. */
  record DiscardChunks(List<ChangePart> chunks) implements Command {}

  /** See {@link io.docfed.commitlog.LogExpiry#expireChanges}. */
  record ExpireChanges(long number, long definitionVersion) implements Command {}

  /** Stores the values of {@link ChangePart.Deduplicated} parts permanently. */
  record StoreValues(List<byte[]> values) implements Command {}

  /** See {@link io.docfed.commitlog.RecordStore#tryWrite}. It is accepted with its Raft index. */
  record WriteRecords(
      String guardKey, Optional<byte[]> expectedValue, Map<String, Optional<byte[]>> changes)
      implements Command {}

  /** Returns whether this is one of many large commands that follow each other. */
  default boolean isUpload() {
    return this instanceof Upload || this instanceof UploadImport || this instanceof UploadCapture;
  }

  default byte[] encode() {
    ByteWriter output = new ByteWriter(512);
    switch (this) {
      case Amend(AmendmentBatch batch) -> {
        output.writeByte(!batch.attemptId().isEmpty() ? 36 : batch.checksVersion() ? 0 : 15);
        batch.documentId().write(output);
        output.writeVarLong(batch.readSnapshot());
        Codecs.writeList(output, batch.members(), Command::writeMember);
        if (!batch.attemptId().isEmpty()) {
          output.writeBoolean(batch.checksVersion());
          output.writeString(batch.attemptId());
        }
      }
      case Upload(ChangePart.Chunk chunk, byte[] bytes) -> {
        output.writeByte(1);
        chunk.write(output);
        output.writeByteArray(bytes);
      }
      case CommitBulkChange(long checkedSnapshot, CommitRecord.BulkChange change) -> {
        output.writeByte(11);
        output.writeVarLong(checkedSnapshot);
        change.write(output);
      }
      case ChangeDefinition(
              CommitRecord.DefinitionChange change,
              DefinitionPrecondition precondition) -> {
        output.writeByte(12);
        change.write(output);
        precondition.write(output);
      }
      case Transact(TransactionRequest request) -> {
        output.writeByte(13);
        output.writeVarLong(request.readSnapshot());
        output.writeVarLong(request.epoch());
        output.writeBoolean(request.checksVersion());
        DocumentWrite.writeList(output, request.writes());
      }
      case Capture(CaptureRequest request) -> {
        output.writeByte(14);
        request.write(output);
      }
      case UploadCapture(CaptureChunk chunk) -> {
        output.writeByte(16);
        chunk.write(output);
      }
      case Abort(String amendmentId) -> {
        output.writeByte(3);
        output.writeString(amendmentId);
      }
      case PutMetadata put -> {
        output.writeByte(4);
        output.writeString(put.key());
        writeValue(output, Optional.ofNullable(put.value()));
      }
      case UpdateMetadata update -> {
        output.writeByte(5);
        output.writeVarLong(update.updateId());
        output.writeVarLong(update.readVersion());
        Codecs.writeMap(output, update.changes(), Command::writeValue);
      }
      case UploadImport(ImportChunkId id, byte[] bytes) -> {
        output.writeByte(8);
        id.write(output);
        output.writeByteArray(bytes);
      }
      case AbandonImport(String importId) -> {
        output.writeByte(9);
        output.writeString(importId);
      }
      case DiscardChunks(List<ChangePart> chunks) -> {
        output.writeByte(10);
        Codecs.writeList(output, chunks, ChangePart::write);
      }
      case SkipNumbers(long lostNumber) -> {
        output.writeByte(24);
        output.writeVarLong(lostNumber);
      }
      case ExpireChanges(long number, long definitionVersion) -> {
        output.writeByte(30);
        output.writeVarLong(number);
        output.writeVarLong(definitionVersion);
      }
      case StoreValues(List<byte[]> values) -> {
        output.writeByte(31);
        Codecs.writeList(output, values, (value, _) -> output.writeByteArray(value));
      }
      case WriteRecords write -> {
        output.writeByte(50);
        output.writeString(write.guardKey());
        writeValue(output, write.expectedValue());
        Codecs.writeMap(output, write.changes(), Command::writeValue);
      }
      case AssignLogId(long logId) -> {
        output.writeByte(7);
        output.writeVarLong(logId);
      }
    }
    return output.toByteArray();
  }

  /** Throws IllegalArgumentException for malformed input. */
  static Command read(ByteReader input) {
    int tag = input.readByte();
    return switch (tag) {
      case 0, 15, 36 ->
          new Amend(
              new AmendmentBatch(
                  DocumentId.read(input),
                  input.readVarLong(),
                  Codecs.readList(input, Command::readMember),
                  tag == 36 ? input.readBoolean() : tag == 0,
                  tag == 36 ? input.readString() : ""));
      case 1 -> {
        if (!(ChangePart.read(input) instanceof ChangePart.Chunk chunk)) {
          throw new IllegalArgumentException("an upload must name a chunk");
        }
        yield new Upload(chunk, input.readByteArray());
      }
      case 2, 6 -> UntypedImports.readCommand(input, /* hasIdBounds= */ tag == 6);
      case 3 -> new Abort(input.readString());
      case 4 -> new PutMetadata(input.readString(), readValue(input).orElse(null));
      case 5 ->
          new UpdateMetadata(
              input.readVarLong(), input.readVarLong(), Codecs.readMap(input, Command::readValue));
      case 7 -> new AssignLogId(input.readVarLong());
      case 24 -> new SkipNumbers(input.readVarLong());
      case 8 -> new UploadImport(ImportChunkId.read(input), input.readByteArray());
      case 9 -> new AbandonImport(input.readString());
      case 10 -> new DiscardChunks(Codecs.readList(input, ChangePart::read));
      case 11 ->
          new CommitBulkChange(input.readVarLong(), readBody(input, CommitRecord.BulkChange.class));
      case 12 ->
          new ChangeDefinition(
              readBody(input, CommitRecord.DefinitionChange.class),
              DefinitionPrecondition.read(input));
      case 13 ->
          new Transact(
              new TransactionRequest(
                  input.readVarLong(),
                  input.readVarLong(),
                  input.readBoolean(),
                  DocumentWrite.readList(input)));
      case 14 -> new Capture(CaptureRequest.read(input));
      case 16 -> new UploadCapture(CaptureChunk.read(input));
      case 30 -> new ExpireChanges(input.readVarLong(), input.readVarLong());
      case 31 -> new StoreValues(Codecs.readList(input, ByteReader::readByteArray));
      case 50 ->
          new WriteRecords(
              input.readString(), readValue(input), Codecs.readMap(input, Command::readValue));
      default -> throw new IllegalArgumentException("unknown command tag " + tag);
    };
  }

  private static <B> B readBody(ByteReader input, Class<B> expectedType) {
    CommitRecord.Body body = CommitRecord.readBody(input);
    if (!expectedType.isInstance(body)) {
      throw new IllegalArgumentException(
          "expected a "
              + expectedType.getSimpleName()
              + ", got a "
              + body.getClass().getSimpleName());
    }
    return expectedType.cast(body);
  }

  private static void writeValue(ByteWriter output, Optional<byte[]> value) {
    output.writeBoolean(value.isPresent());
    value.ifPresent(output::writeByteArray);
  }

  private static Optional<byte[]> readValue(ByteReader input) {
    return input.readBoolean() ? Optional.of(input.readByteArray()) : Optional.empty();
  }

  private static void writeMember(AmendmentBatch.Member member, ByteWriter output) {
    member.info().write(output);
    output.writeVarLong(member.epoch());
    Codecs.writeList(output, member.parts(), ChangePart::write);
  }

  private static AmendmentBatch.Member readMember(ByteReader input) {
    return new AmendmentBatch.Member(
        AmendmentInfo.read(input), input.readVarLong(), Codecs.readList(input, ChangePart::read));
  }
}
