package io.docfed.commitlog.protocol;

import com.google.common.collect.ImmutableMap;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.capture.MirrorHeads;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import java.util.List;
import java.util.Map;

/**
 * A leader's newest state, relative to the position that the client already has.
 *
 * @param containsKnown whether the log contains that position
 * @param changedShards the last commits above that position, by shard name
 * @param idsByCommit the exact ids of those of the commits that have several, unless all together
 *     are many
 * @param changedIds the id bounds of the last consecutive commits above that position
 * @param historyId see {@link io.docfed.commitlog.CommitLog#getKnownHistoryId}. The {@link
 *     MemberReport} encodes it
 */
public record HeadUpdate(
    boolean containsKnown,
    LogPosition position,
    long horizon,
    long epoch,
    long metadataVersion,
    long definitionVersion,
    Map<String, Long> changedShards,
    List<IdRange> changedIds,
    Map<Long, IdList> idsByCommit,
    MirrorHeads mirrors,
    long historyId) {
  HeadUpdate withHistoryId(long id) {
    return new HeadUpdate(
        containsKnown,
        position,
        horizon,
        epoch,
        metadataVersion,
        definitionVersion,
        changedShards,
        changedIds,
        idsByCommit,
        mirrors,
        id);
  }

  void write(ByteWriter output) {
    output.writeBoolean(containsKnown);
    position.write(output);
    output.writeVarLong(horizon);
    output.writeVarLong(epoch);
    output.writeVarLong(metadataVersion);
    output.writeVarLong(definitionVersion);
    Codecs.writeMap(output, changedShards, ByteWriter::writeVarLong);
    Codecs.writeList(output, changedIds, IdRange::write);
    output.writeVarLong(idsByCommit.size());
    idsByCommit.forEach(
        (number, ids) -> {
          output.writeVarLong(number);
          ids.write(output);
        });
    mirrors.write(output);
  }

  static HeadUpdate read(ByteReader input) {
    return new HeadUpdate(
        input.readBoolean(),
        LogPosition.read(input),
        input.readVarLong(),
        input.readVarLong(),
        input.readVarLong(),
        input.readVarLong(),
        Codecs.readMap(input, ByteReader::readVarLong),
        Codecs.readList(input, IdRange::read),
        ImmutableMap.copyOf(
            Codecs.readList(input, entry -> Map.entry(entry.readVarLong(), IdList.read(entry)))),
        MirrorHeads.read(input),
        0);
  }
}
