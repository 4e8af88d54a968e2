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
 * @param importSnapshot no import or baseline may follow this snapshot
 * @param snapshotsByShard no commit of the shard with that name may follow its snapshot
 * @param keepsFederation whether the definition was found to have the previous one's federation, so
 *     that the live mirrors stay fresh
 */
public record DefinitionPrecondition(
    long idSnapshot,
    long importSnapshot,
    Map<String, Long> snapshotsByShard,
    boolean keepsFederation) {
  public static final DefinitionPrecondition NONE =
      new DefinitionPrecondition(Long.MAX_VALUE, Long.MAX_VALUE, Map.of(), false);

  public static DefinitionPrecondition forIds(long snapshot) {
    return new DefinitionPrecondition(snapshot, Long.MAX_VALUE, Map.of(), false);
  }

  public static DefinitionPrecondition forImports(long snapshot) {
    return new DefinitionPrecondition(Long.MAX_VALUE, snapshot, Map.of(), false);
  }

  public static DefinitionPrecondition forShard(String shardName, long snapshot) {
    return new DefinitionPrecondition(
        Long.MAX_VALUE, Long.MAX_VALUE, Map.of(shardName, snapshot), false);
  }

  /** Returns the precondition that holds if both do. */
  public DefinitionPrecondition and(DefinitionPrecondition other) {
    Map<String, Long> merged = new HashMap<>(snapshotsByShard);
    other.snapshotsByShard.forEach((name, snapshot) -> merged.merge(name, snapshot, Math::min));
    return new DefinitionPrecondition(
        Math.min(idSnapshot, other.idSnapshot),
        Math.min(importSnapshot, other.importSnapshot),
        merged,
        keepsFederation || other.keepsFederation);
  }

  public DefinitionPrecondition withKeptFederation() {
    return new DefinitionPrecondition(idSnapshot, importSnapshot, snapshotsByShard, true);
  }

  /** {@code lastBulkChange} is at least the number of the last import or baseline. */
  public boolean isMet(long lastBulkChange, long lastCreate, Map<String, Long> lastCommitByShard) {
    return Math.max(lastBulkChange, lastCreate) <= idSnapshot
        && lastBulkChange <= importSnapshot
        && snapshotsByShard.entrySet().stream()
            .allMatch(
                entry -> lastCommitByShard.getOrDefault(entry.getKey(), 0L) <= entry.getValue());
  }

  public void write(ByteWriter output) {
    output.writeVarLong(idSnapshot);
    output.writeVarLong(importSnapshot);
    Codecs.writeMap(output, snapshotsByShard, ByteWriter::writeVarLong);
    output.writeBoolean(keepsFederation);
  }

  public static DefinitionPrecondition read(ByteReader input) {
    return new DefinitionPrecondition(
        input.readVarLong(),
        input.readVarLong(),
        Codecs.readMap(input, ByteReader::readVarLong),
        input.readBoolean());
  }
}
