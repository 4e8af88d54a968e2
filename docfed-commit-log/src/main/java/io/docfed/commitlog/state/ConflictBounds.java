package io.docfed.commitlog.state;

import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.ChangePart;
import io.docfed.commitlog.DocumentWrite;
import io.docfed.commitlog.protocol.CommitRecord;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The oldest snapshots that a write may have read, given the commits that list no documents.
 *
 * @param forAll the last commit that invalidated every write
 * @param forCreates the last import. A create has checked that no shard holds its id
 * @param byShard the last import into each shard, or fence of it
 */
record ConflictBounds(long forAll, long forCreates, Map<String, Long> byShard) {
  static ConflictBounds invalidateAll(long number) {
    return new ConflictBounds(number, number, Map.of());
  }

  /** Returns the bounds after the commit with that number. */
  ConflictBounds addCommit(long number, CommitRecord.Body body) {
    return switch (body) {
      case CommitRecord.Import imported ->
          new ConflictBounds(forAll, number, raiseShards(imported.getShardNames(), number));
      case CommitRecord.Fence fence when !fence.fencedShardNames().isEmpty() ->
          new ConflictBounds(forAll, forCreates, raiseShards(fence.fencedShardNames(), number));
      default -> invalidateAll(number);
    };
  }

  private Map<String, Long> raiseShards(Set<String> shardNames, long number) {
    Map<String, Long> raised = new TreeMap<>(byShard);
    shardNames.forEach(shardName -> raised.put(shardName, number));
    return raised;
  }

  long getMinSnapshot(DocumentWrite write) {
    long minSnapshot = write.info().kind() == AmendmentInfo.Kind.CREATE ? forCreates : forAll;
    for (ChangePart part : write.parts()) {
      minSnapshot = Math.max(minSnapshot, byShard.getOrDefault(part.shardName(), 0L));
    }
    return minSnapshot;
  }

  void write(ByteWriter output) {
    output.writeVarLong(forAll);
    output.writeVarLong(forCreates);
    Codecs.writeMap(output, byShard, ByteWriter::writeVarLong);
  }

  static ConflictBounds read(ByteReader input) {
    return new ConflictBounds(
        input.readVarLong(), input.readVarLong(), Codecs.readMap(input, ByteReader::readVarLong));
  }
}
