package io.docfed.commitlog.raft;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.docfed.commitlog.protocol.Command;
import io.docfed.commitlog.protocol.Methods;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.rpc.ResponseListener;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * Tracks the disks of all members, and refuses the uploads that could fill one, because a full disk
 * stops its member. Thread-safe, and never waits for another member.
 */
final class MemberDisks {
  private static final long MIN_FREE_BYTES = 64 << 20;
  private static final long MAX_REQUIRED_FREE_BYTES = 1 << 30;
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(2);

  private final MemberDirectory directory;
  private final Set<String> pendingNames = ConcurrentHashMap.newKeySet();
  private final Cache<String, DiskReport> reports =
      CacheBuilder.newBuilder().expireAfterWrite(REPORT_TIMEOUT).build();

  /** The estimated bytes by import id and shard name. */
  private final Cache<String, Map<String, Long>> uploadedBytes =
      CacheBuilder.newBuilder().maximumSize(1024).build();

  private volatile LongSupplier freeBytesSupplier;

  MemberDisks(MemberDirectory directory, LongSupplier freeBytesSupplier) {
    this.directory = directory;
    this.freeBytesSupplier = freeBytesSupplier;
  }

  @VisibleForTesting
  void setFreeBytesSupplier(LongSupplier supplier) {
    freeBytesSupplier = supplier;
  }

  long readOwnFreeBytes() {
    return freeBytesSupplier.getAsLong();
  }

  /** Returns the least free space of this member and of those that have reported recently. */
  long estimateMinFreeBytes() {
    requestReports();
    return reports.asMap().values().stream()
        .mapToLong(DiskReport::freeBytes)
        .reduce(readOwnFreeBytes(), Math::min);
  }

  /** Returns whether every other member has recently reported that it has applied the entry. */
  boolean haveAllApplied(long index) {
    requestReports();
    return directory.listOtherMembers().stream()
        .map(reports::getIfPresent)
        .allMatch(report -> report != null && report.appliedIndex() >= index);
  }

  /** Throws LIMIT_EXCEEDED for an upload that lacks room in a Raft log, or for its compaction. */
  void checkFreeSpace(Command command) {
    // An empty chunk only renews its import's lease.
    if (command instanceof Command.UploadImport upload && upload.bytes().length > 0) {
      Map<String, Long> bytesByShard =
          uploadedBytes
              .asMap()
              .computeIfAbsent(upload.id().importId(), _ -> new ConcurrentHashMap<>());
      // The index also counts the chunks that an earlier leader has accepted.
      bytesByShard.merge(
          upload.id().shardName(), (upload.id().index() + 1) * upload.bytes().length, Math::max);
      checkFreeBytes(bytesByShard.values().stream().mapToLong(Long::longValue).sum());
    } else if (command instanceof Command.Upload) {
      checkFreeBytes(MIN_FREE_BYTES);
    }
  }

  private void checkFreeBytes(long uploadBytes) {
    long requiredBytes = Math.min(MIN_FREE_BYTES + uploadBytes, MAX_REQUIRED_FREE_BYTES);
    long freeBytes = estimateMinFreeBytes();
    if (freeBytes < requiredBytes) {
      throw new DocfedException(
          ErrorCode.LIMIT_EXCEEDED,
          "the commit log's disk is too full to keep this upload: %d bytes are free, and it needs %d"
              .formatted(freeBytes, requiredBytes));
    }
  }

  private void requestReports() {
    for (String name : directory.listOtherMembers()) {
      if (pendingNames.add(name)) {
        directory
            .getPeers()
            .send(
                name,
                Methods.DISK_REPORT,
                new byte[0],
                Deadline.after(REPORT_TIMEOUT),
                new ResponseListener() {
                  @Override
                  public void onResponse(byte[] payload) {
                    reports.put(name, DiskReport.decode(payload));
                    pendingNames.remove(name);
                  }

                  @Override
                  public void onFailure(DocfedException failure) {
                    reports.invalidate(name);
                    pendingNames.remove(name);
                  }
                });
      }
    }
  }
}
