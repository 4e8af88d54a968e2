package io.docfed.mediator.warmup;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hashing;
import io.docfed.commitlog.io.DurableFiles;
import io.docfed.mediator.query.QueryRequest;
import io.docfed.mediator.query.QueryRequestCodec;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a mediator saves for its next start.
 *
 * @param statementCount how many statements it has recorded, of which statements are the last
 */
record WorkloadProfile(long statementCount, List<QueryRequest> statements) {
  private static final int FORMAT_VERSION = 1;

  /** Replaces the file atomically. Only its owner can read it. */
  void write(Path file) throws IOException {
    ByteWriter body = new ByteWriter();
    body.writeVarLong(statementCount);
    body.writeVarLong(statements.size());
    statements.forEach(statement -> QueryRequestCodec.write(body, statement));

    ByteWriter output = new ByteWriter();
    output.writeByte(FORMAT_VERSION);
    output.writeSignedVarLong(Hashing.crc32c().hashBytes(body.array(), 0, body.size()).asInt());
    output.writeBytes(body.array(), 0, body.size());
    DurableFiles.writeBytes(file, output.toByteArray());
  }

  /** Throws a RuntimeException if the file is corrupt or has another format version. */
  static WorkloadProfile read(Path file) throws IOException {
    ByteReader input = new ByteReader(Files.readAllBytes(file));
    int version = input.readByte();
    checkArgument(
        version == FORMAT_VERSION, "format version is %s, not %s", version, FORMAT_VERSION);
    long checksum = input.readSignedVarLong();
    checkArgument(
        checksum
            == Hashing.crc32c()
                .hashBytes(input.array(), input.position(), input.remaining())
                .asInt(),
        "the checksum does not match");
    return new WorkloadProfile(
        input.readVarLong(),
        Stream.generate(() -> QueryRequestCodec.read(input)).limit(input.readLength()).toList());
  }
}
