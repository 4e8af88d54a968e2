package io.docfed.capture.mirror;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.docfed.capture.CaptureEnvironment;
import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.ChangePart;
import io.docfed.commitlog.DocumentWrite;
import io.docfed.commitlog.ImportChunkId;
import io.docfed.commitlog.ShardChange;
import io.docfed.commitlog.capture.CaptureRequest;
import io.docfed.commitlog.protocol.CommitRecord;
import io.docfed.model.catalog.Shard;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Schema;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Collects a difference for one log entry, or uploads it in chunks once it is too large for one.
 */
public final class CaptureWriter implements ChangeSink {
  /** Another commit has invalidated the check of the new ids. The comparison can be repeated. */
  public static final class ConflictException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** Uploads a chunk, or throws {@link ConflictException}. */
  public interface Uploader {
    void uploadChunk(ImportChunkId id, long checkedSnapshot, List<DocumentWrite> writes);
  }

  /** The changes of one shard that have not been uploaded. */
  private static final class ShardBuffer {
    final List<DocumentWrite> writes = new ArrayList<>();
    long checkedSnapshot = CaptureRequest.UNCHECKED;
    int byteCount;
    long chunkCount;
  }

  private final CaptureEnvironment environment;
  private final Uploader uploader;
  private final String reason;
  private final boolean holdsRoot;
  private final String uploadId =
      "capture-" + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
  private final Map<String, ShardBuffer> buffers = new TreeMap<>();
  private final List<RowChange> rows = new ArrayList<>();
  private @Nullable DocumentId firstId;
  private @Nullable DocumentId currentId;
  private AmendmentInfo.Kind currentKind = AmendmentInfo.Kind.UPDATE;
  private String currentReason = "";
  private long currentCheckedSnapshot;
  private long rowBytes;
  private long totalBytes;

  /** The reason appears in the history of each changed document. */
  public CaptureWriter(CaptureEnvironment environment, Uploader uploader, String reason) {
    this.environment = environment;
    this.uploader = uploader;
    this.reason = reason;
    holdsRoot = environment.federation().getRootGroup().sources().contains(environment.source());
  }

  @Override
  public void addChange(DocumentId id, RowChange change, long checkedSnapshot) {
    if (!id.equals(currentId) || rowBytes >= environment.limits().chunkBytes()) {
      finishPart();
    }
    if (!id.equals(currentId)) {
      firstId = firstId == null ? id : firstId;
      currentId = id;
      currentKind = classifyChange(change);
      currentReason = reason;
      currentCheckedSnapshot =
          currentKind == AmendmentInfo.Kind.CREATE ? checkedSnapshot : CaptureRequest.UNCHECKED;
    }
    rows.add(change);
    rowBytes += change.estimateBytes();
  }

  @Override
  public void markWithheld() {
    currentReason =
        reason + "; a row has become invalid, and is shown as deleted until it is corrected";
  }

  /** A document's first change is that of its header, if it has one. */
  private AmendmentInfo.Kind classifyChange(RowChange first) {
    if (!holdsRoot || first.fragmentIndex() != Schema.HEADER_INDEX) {
      return AmendmentInfo.Kind.UPDATE;
    }
    return first.before() == null
        ? AmendmentInfo.Kind.CREATE
        : first.after() == null ? AmendmentInfo.Kind.DROP : AmendmentInfo.Kind.UPDATE;
  }

  private void finishPart() {
    if (currentId == null || rows.isEmpty()) {
      return;
    }
    Shard shard = environment.federation().getShard(environment.source(), currentId);

    ChangePart.Inline part =
        ChangePart.encode(new ShardChange(shard.getName(), new DocumentChange(currentId, rows)));
    rows.clear();
    rowBytes = 0;
    ShardBuffer buffer = buffers.computeIfAbsent(shard.getName(), _ -> new ShardBuffer());
    if (buffer.writes.isEmpty() || !buffer.writes.getLast().documentId().equals(currentId)) {
      buffer.writes.add(
          new DocumentWrite(
              currentId, AmendmentInfo.ofCapture(currentKind, currentReason), new ArrayList<>()));
    }
    buffer.writes.getLast().parts().add(part);
    buffer.checkedSnapshot = Math.min(buffer.checkedSnapshot, currentCheckedSnapshot);
    buffer.byteCount += part.bytes().length;
    totalBytes += part.bytes().length;
    if (isChunked() && buffer.byteCount >= environment.limits().chunkBytes()) {
      uploadBuffer(shard.getName(), buffer);
    }
  }

  private boolean isChunked() {
    return totalBytes > environment.limits().inlineBytes();
  }

  private void uploadBuffer(String shardName, ShardBuffer buffer) {
    if (!buffer.writes.isEmpty()) {
      uploader.uploadChunk(
          new ImportChunkId(uploadId, shardName, buffer.chunkCount++),
          buffer.checkedSnapshot,
          List.copyOf(buffer.writes));
      buffer.writes.clear();
      buffer.checkedSnapshot = CaptureRequest.UNCHECKED;
      buffer.byteCount = 0;
    }
  }

  /**
   * Returns the record of the commit, or null if it is empty. The log abandons an upload at its
   * source's next upload or commit, and with the lease.
   */
  public CommitRecord.@Nullable Body finish() {
    finishPart();
    if (firstId == null) {
      return null;
    }
    String sourceName = environment.source().name();
    if (!isChunked()) {
      return new CommitRecord.Capture(
          sourceName, buffers.values().stream().flatMap(buffer -> buffer.writes.stream()).toList());
    }
    buffers.forEach(this::uploadBuffer);
    return new CommitRecord.BulkCapture(
        uploadId,
        sourceName,
        Maps.transformValues(buffers, buffer -> buffer.chunkCount),
        IdRange.closed(firstId, requireNonNull(currentId)));
  }
}
