package io.docfed.source.client;

import io.docfed.model.Deadline;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.rpc.Peer;
import io.docfed.rpc.TrafficClass;
import io.docfed.source.wire.SourceMethods;
import java.util.stream.LongStream;

/**
 * What a source node reports about itself.
 *
 * @param reason why the node is not ready, or what limits a ready one, or empty
 * @param reasonCode the kind of that reason
 * @param appliedCommit the last commit that touched the shard and was applied
 * @param oldestSnapshot the oldest snapshot that the node can read
 * @param activeRequestCount subqueries that wait or run
 * @param servedRequestCount subqueries since the node started
 * @param inlineRequestCount those of them that ran on the event loop
 * @param revisionCount document changes whose before-images are kept
 * @param hasLongImport whether an import has been running on the shard for seconds
 */
public record SourceNodeStatus(
    State state,
    String reason,
    StatusReason.Code reasonCode,
    long appliedCommit,
    long oldestSnapshot,
    long activeRequestCount,
    long servedRequestCount,
    long inlineRequestCount,
    long intentCount,
    long revisionCount,
    boolean hasLongImport) {
  /** A node answers subqueries only while it is READY. */
  public enum State {
    RECOVERING,
    READY,
    DRAINING,
    /** The store failed, and the node does nothing until it is restarted. */
    FAILED
  }

  /** Returns the status of a node whose store is not open. */
  public static SourceNodeStatus createRecovering(StatusReason reason) {
    return new SourceNodeStatus(
        State.RECOVERING, reason.message(), reason.code(), 0, 0, 0, 0, 0, 0, 0, false);
  }

  /** Asks a source node for its status. */
  public static SourceNodeStatus fetch(Peer peer, Deadline deadline) {
    ByteReader input =
        new ByteReader(
            peer.call(TrafficClass.INTERACTIVE, SourceMethods.STATUS, new byte[0], deadline));
    return new SourceNodeStatus(
        State.valueOf(input.readString()),
        input.readString(),
        StatusReason.Code.valueOf(input.readString()),
        input.readVarLong(),
        input.readVarLong(),
        input.readVarLong(),
        input.readVarLong(),
        input.readVarLong(),
        input.readVarLong(),
        input.readVarLong(),
        input.readBoolean());
  }

  public byte[] encode() {
    ByteWriter output = new ByteWriter();
    output.writeString(state.name());
    output.writeString(reason);
    output.writeString(reasonCode.name());
    LongStream.of(
            appliedCommit,
            oldestSnapshot,
            activeRequestCount,
            servedRequestCount,
            inlineRequestCount,
            intentCount,
            revisionCount)
        .forEach(output::writeVarLong);
    output.writeBoolean(hasLongImport);
    return output.toByteArray();
  }
}
