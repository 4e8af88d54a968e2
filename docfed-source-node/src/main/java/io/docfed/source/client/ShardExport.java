package io.docfed.source.client;

import com.google.common.collect.AbstractIterator;
import com.google.common.primitives.Longs;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Shard;
import io.docfed.model.change.Snapshot;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.rpc.Peer;
import io.docfed.rpc.ResponseStream;
import io.docfed.rpc.TrafficClass;
import io.docfed.source.wire.SourceMethods;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The documents of a whole shard at one snapshot, streamed from one node as encoded chunks. */
public final class ShardExport extends AbstractIterator<byte[]> implements AutoCloseable {
  private final ResponseStream stream;
  private final long snapshot;

  private ShardExport(Peer peer, ByteWriter request) {
    stream =
        peer.openStream(
            TrafficClass.TRANSFER,
            SourceMethods.EXPORT,
            request.toByteArray(),
            Deadline.createUnlimited());
    snapshot = Longs.fromByteArray(Objects.requireNonNull(readItem(stream)));
  }

  /**
   * Opens an export at the node's latest commit, once that is at least {@code minCommit}. Throws
   * INVALID_REQUEST if the node has {@linkplain #listUnmappedData unmapped data}.
   */
  public static ShardExport openLatest(Peer peer, long minCommit) {
    ByteWriter request = new ByteWriter();
    request.writeVarLong(minCommit);
    return new ShardExport(peer, request);
  }

  /** Opens an export at {@code snapshot}, which the node keeps readable until the export ends. */
  public static ShardExport open(Peer peer, Shard shard, Snapshot snapshot) {
    ByteWriter request = new ByteWriter();
    request.writeVarLong(snapshot.getLastCommit(shard));
    request.writeVarLong(snapshot.number());
    return new ShardExport(peer, request);
  }

  /** Opens a part of the shard at {@code snapshot}, once the node has applied {@code minCommit}. */
  public static ShardExport openPart(Peer peer, long minCommit, long snapshot, ExportScope scope) {
    ByteWriter request = new ByteWriter();
    request.writeVarLong(minCommit);
    request.writeVarLong(snapshot);
    scope.write(request);
    return new ShardExport(peer, request);
  }

  /** Returns the columns or properties of the node's database whose data an export lacks. */
  public static List<String> listUnmappedData(Peer peer) {
    ByteReader input =
        new ByteReader(
            peer.call(
                TrafficClass.BULK,
                SourceMethods.LIST_UNMAPPED_DATA,
                new byte[0],
                Deadline.createUnlimited()));
    List<String> names = new ArrayList<>();
    while (input.getRemaining() > 0) {
      names.add(input.readString());
    }
    return names;
  }

  public long getSnapshot() {
    return snapshot;
  }

  @Override
  protected byte @Nullable [] computeNext() {
    byte[] chunk = readItem(stream);
    return chunk == null ? endOfData() : chunk;
  }

  /** Reads from a stream, and turns an interrupt into TIMEOUT. */
  static byte @Nullable [] readItem(ResponseStream stream) {
    try {
      return stream.readItem();
    } catch (InterruptedException e) {
      stream.close();
      Thread.currentThread().interrupt();
      throw new DocfedException(ErrorCode.TIMEOUT, "the transfer was interrupted", e);
    }
  }

  @Override
  public void close() {
    stream.close();
  }
}
