package io.docfed.source.node.baseline;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import io.docfed.commitlog.CommitLog;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Shard;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Output;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.rpc.Peer;
import io.docfed.rpc.Routes;
import io.docfed.rpc.Topology;
import io.docfed.rpc.TrafficClass;
import io.docfed.source.node.storage.ShardData;
import io.docfed.source.node.storage.ShardStorage;
import io.docfed.source.version.JournalUpdate;
import io.docfed.source.version.VersionedStore;
import io.docfed.source.wire.SourceMethods;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds the databases that an earlier release filled from a copy or a backup, which omitted the
 * items without a header. Such a database has a subset of the original's items at every snapshot,
 * so the replicas compare their item counts. A checksum in the log would also refuse a backup when
 * no replica has those items any more.
 *
 * <p>A store is <i>verified</i> once it has passed, and is not compared again. Only the route runs
 * outside the log follower's thread.
 */
public final class ReplicaComparison {
  /** Holds the position of the copy that filled the store, or {@link #VERIFIED_POSITION}. */
  private static final String JOURNAL_KEY = "verified-position";

  private static final long VERIFIED_POSITION = Long.MAX_VALUE;

  /** Precedes the name of an upgraded shard. All copies from this fence on include every item. */
  private static final String FENCE_PREFIX = CommitLog.WRITE_ONCE_PREFIX + "upgrade-fence/";

  private static final int PAGE_SIZE = 4096;

  private record Request(long snapshot, long lastCommit, List<Integer> fragmentIndexes) {
    byte[] encode() {
      ByteWriter output = new ByteWriter();
      output.writeVarLong(snapshot);
      output.writeVarLong(lastCommit);
      fragmentIndexes.forEach(output::writeVarLong);
      return output.toByteArray();
    }

    static Request decode(byte[] payload) {
      ByteReader input = new ByteReader(payload);
      long snapshot = input.readVarLong();
      long lastCommit = input.readVarLong();
      List<Integer> fragmentIndexes = new ArrayList<>();
      while (input.getRemaining() > 0) {
        fragmentIndexes.add(input.readVarInt());
      }
      return new Request(snapshot, lastCommit, fragmentIndexes);
    }
  }

  /** The item count of an open store. Each retry would otherwise scan it again. */
  private record Scan(ShardData data, Request request, long itemCount) {}

  /** Stands until the store is reopened, because a retry would make a ready replica scan again. */
  private record Difference(ShardData data, String description) {}

  private final Shard shard;
  private final CommitLog log;
  private final ShardStorage storage;
  private final AdoptionPoll poll;
  private final List<Integer> collectionIndexes;
  private volatile Adoption.@Nullable Result adoptionResult;
  private volatile long missingCommit;
  private @Nullable Scan lastScan;
  private @Nullable Difference difference;

  public ReplicaComparison(Shard shard, CommitLog log, ShardStorage storage, AdoptionPoll poll) {
    this.shard = shard;
    this.log = log;
    this.storage = storage;
    this.poll = poll;
    collectionIndexes =
        shard.source().views().stream()
            .filter(view -> !view.fragment().isHeader())
            .map(view -> view.fragment().index())
            .toList();
  }

  /** Adds the journal record of a store that a copy at position fills. */
  static void putCopyPosition(Map<String, byte[]> puts, long position) {
    puts.put(JOURNAL_KEY, Long.toString(position).getBytes(UTF_8));
  }

  /** Adds the journal record of a store that needs no comparison. */
  static void putVerifiedMarker(Map<String, byte[]> puts) {
    putCopyPosition(puts, VERIFIED_POSITION);
  }

  public void addRoutes(Routes routes) {
    routes.addBlocking(
        SourceMethods.COUNT_ITEMS,
        call -> answerRequest(Request.decode(call.getPayload()), call.getDeadline()));
  }

  public void setAdoptionResult(Adoption.Result adoptionResult) {
    this.adoptionResult = adoptionResult;
  }

  /**
   * Excludes the store from comparisons until it has applied commitNumber, whose rows it lacks. It
   * can copy them only from a ready replica, so no replica may wait for its count.
   */
  public void setMissingCommit(long commitNumber) {
    missingCommit = commitNumber;
  }

  /**
   * Returns why the store, which has applied head, may not answer, or null.
   *
   * @param isUpgradePending whether no replica has been ready since an earlier release ran
   */
  public @Nullable String findRefusal(Snapshot head, boolean isUpgradePending, Deadline deadline) {
    if (poll.isOnlyReplica()
        || !shard.source().store().getProperties().hasExternalDatabase()
        || !shard.source().views().getFirst().fragment().isHeader()
        || collectionIndexes.isEmpty()) {
      return null;
    }
    if (isUpgradePending && readFenceNumber(deadline) == 0) {
      log.putMetadata(
          FENCE_PREFIX + shard.getName(), Longs.toByteArray(log.commitFence(deadline)), deadline);
    }
    long fenceNumber = readFenceNumber(deadline);
    ShardData data = storage.call(current -> current);
    if (isVerified(data, fenceNumber)) {
      return null;
    }
    String refusal =
        difference != null && difference.data().equals(data)
            ? difference.description()
            : compareItemCounts(
                data,
                new Request(head.number(), head.getLastCommit(shard), collectionIndexes),
                deadline);
    if (refusal == null) {
      Map<String, byte[]> puts = new HashMap<>();
      putVerifiedMarker(puts);
      data.versions.writeJournal(new JournalUpdate(puts, List.of()));
      data.store.sync();
    }
    return refusal;
  }

  /** The store passes if it equals one verified replica, or if no replica has more items. */
  private @Nullable String compareItemCounts(ShardData data, Request request, Deadline deadline) {
    long itemCount = countItems(data, request, deadline);
    String refusal = null;
    for (Topology.Node replica : poll.replicas()) {
      ByteReader response;
      try (Peer peer = poll.transport().connect(replica)) {
        response =
            new ByteReader(
                peer.call(
                    TrafficClass.BULK, SourceMethods.COUNT_ITEMS, request.encode(), deadline));
      } catch (DocfedException _) {
        refusal =
            "its database is from an earlier release, and it waits to compare its item count with %s; start that node, with an empty database and directory if its own are lost"
                .formatted(replica.name());
        continue;
      }
      if (response.getRemaining() == 0) {
        continue;
      }
      boolean isReplicaVerified = response.readBoolean();
      long replicaItemCount = response.readVarLong();
      if (isReplicaVerified && replicaItemCount == itemCount) {
        return null;
      }
      if (isReplicaVerified || replicaItemCount > itemCount) {
        // Clients see the description, so it omits the counts.
        difference =
            new Difference(
                data,
                "its database has %s items than that of %s, and the copies and backups of earlier releases omit rows without a header; to copy that replica, stop this node and give it an empty database and directory"
                    .formatted(itemCount < replicaItemCount ? "fewer" : "more", replica.name()));
        return difference.description();
      }
    }
    return refusal;
  }

  private byte[] answerRequest(Request request, Deadline deadline) {
    long fenceNumber = readFenceNumber(deadline);
    Adoption.Result result = adoptionResult;
    return storage.call(
        data -> {
          if ((result != null && result != Adoption.Result.ACCEPTED)
              || data.versions.getPosition() < missingCommit
              || (data.versions.getPosition() == 0 && !data.hasDocuments(deadline))) {
            return new byte[0];
          }
          if (result == null
              || data.versions.getPosition() < request.lastCommit()
              || !collectionIndexes.containsAll(request.fragmentIndexes())) {
            throw new DocfedException(
                ErrorCode.SOURCE_UNREACHABLE,
                "the store of %s cannot answer %s yet".formatted(shard, request));
          }
          ByteWriter output = new ByteWriter();
          output.writeBoolean(isVerified(data, fenceNumber));
          output.writeVarLong(countItems(data, request, deadline));
          return output.toByteArray();
        });
  }

  /** Returns 0 if the shard was not upgraded. */
  private long readFenceNumber(Deadline deadline) {
    byte[] number = log.readMetadata(deadline).get(FENCE_PREFIX + shard.getName());
    return number == null ? 0 : Longs.fromByteArray(number);
  }

  private static boolean isVerified(ShardData data, long fenceNumber) {
    return Long.parseLong(Objects.requireNonNullElse(data.readJournalText(JOURNAL_KEY), "0"))
        >= fenceNumber;
  }

  private synchronized long countItems(ShardData data, Request request, Deadline deadline) {
    if (lastScan == null
        || !lastScan.data().equals(data)
        || lastScan.request().lastCommit() != request.lastCommit()
        || !lastScan.request().fragmentIndexes().equals(request.fragmentIndexes())) {
      try (VersionedStore.Pin pin = data.versions.pin(request.snapshot())) {
        long itemCount =
            shard.source().views().stream()
                .filter(view -> request.fragmentIndexes().contains(view.fragment().index()))
                .mapToLong(view -> countViewItems(data, view, pin.getSnapshot(), deadline))
                .sum();
        lastScan = new Scan(data, request, itemCount);
      }
    }
    return lastScan.itemCount();
  }

  private static long countViewItems(
      ShardData data, FragmentView view, long snapshot, Deadline deadline) {
    Atom atom = new Atom(view.fragment(), view.selection());
    long itemCount = 0;
    for (IdRange range = IdRange.ALL; ; ) {
      FindResult page =
          data.versions.executeWithHiddenRows(
              new Subquery.Find(
                  Selection.of(atom).withRange(range),
                  Order.IDENTITY_ASCENDING,
                  PAGE_SIZE,
                  List.of(new Output.ItemCount(atom))),
              snapshot,
              deadline);
      if (page.ids().isEmpty()) {
        return itemCount;
      }
      for (int i = 0; i < page.ids().size(); i++) {
        itemCount += (Long) Objects.requireNonNull(page.columns().getFirst().get(i));
      }
      range = IdRange.above(page.ids().getLast());
    }
  }
}
