package io.docfed.commitlog;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import java.util.HashMap;
import java.util.Map;

/**
 * The data against which a definition was validated. The log refuses the definition if a later
 * commit may have changed that data.
 *
 * @param idSnapshot no create or import may follow this snapshot
 * @param snapshotsByShard no commit of the shard with that name may follow its snapshot
 */
public record DefinitionPrecondition(long idSnapshot, Map<String, Long> snapshotsByShard) {
  public static final DefinitionPrecondition NONE =
      new DefinitionPrecondition(Long.MAX_VALUE, Map.of());

  public static DefinitionPrecondition forIds(long snapshot) {
    return new DefinitionPrecondition(snapshot, Map.of());
  }

  public static DefinitionPrecondition forShard(String shardName, long snapshot) {
    return new DefinitionPrecondition(Long.MAX_VALUE, Map.of(shardName, snapshot));
  }

  /** Returns the precondition that holds if both do. */
  public DefinitionPrecondition and(DefinitionPrecondition other) {
    Map<String, Long> merged = new HashMap<>(snapshotsByShard);
    other.snapshotsByShard.forEach((name, snapshot) -> merged.merge(name, snapshot, Math::min));
    return new DefinitionPrecondition(Math.min(idSnapshot, other.idSnapshot), merged);
  }

  /** {@code lastIdCommit} is the last commit that may have added an id. */
  public boolean isMet(long lastIdCommit, Map<String, Long> lastCommitByShard) {
    return lastIdCommit <= idSnapshot
        && snapshotsByShard.entrySet().stream()
            .allMatch(
                entry -> lastCommitByShard.getOrDefault(entry.getKey(), 0L) <= entry.getValue());
  }

  public void write(ByteWriter output) {
    output.writeVarLong(idSnapshot);
    Codecs.writeMap(output, snapshotsByShard, ByteWriter::writeVarLong);
  }

  public static DefinitionPrecondition read(ByteReader input) {
    return new DefinitionPrecondition(
        input.readVarLong(), Codecs.readMap(input, ByteReader::readVarLong));
  }
}
