package io.docfed.source.node.migration;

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
import io.docfed.source.node.baseline.Adoption;
import io.docfed.source.node.baseline.AdoptionPoll;
import io.docfed.source.node.storage.ShardData;
import io.docfed.source.node.storage.ShardStorage;
import io.docfed.source.version.VersionedStore;
import io.docfed.source.wire.SourceMethods;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Selects the replica whose items {@link UpgradeRecord} records. A database that format 1 has
 * filled from a copy or a backup has a subset of the original's items at every snapshot, so the
 * replicas compare their item counts. Only the route runs outside the replica's thread.
 */
public final class ReplicaComparison {
  /** Format 2 wrote {@link #VERIFIED_VALUE} here once it had scanned or compared the store. */
  private static final String JOURNAL_KEY = "verified-position";

  private static final String VERIFIED_VALUE = Long.toString(Long.MAX_VALUE);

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
  private final ShardStorage storage;
  private final AdoptionPoll poll;
  private final List<Integer> collectionIndexes;
  private volatile Adoption.@Nullable Result adoptionResult;
  private volatile long missingCommit;
  private @Nullable Scan lastScan;
  private @Nullable Difference difference;

  public ReplicaComparison(Shard shard, ShardStorage storage, AdoptionPoll poll) {
    this.shard = shard;
    this.storage = storage;
    this.poll = poll;
    collectionIndexes =
        shard.source().views().stream()
            .filter(view -> !view.fragment().isHeader())
            .map(view -> view.fragment().index())
            .toList();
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

  /** Returns why the store, which has applied head, may lack items that a replica has, or null. */
  @Nullable String findRefusal(Snapshot head, Deadline deadline) {
    if (poll.isOnlyReplica() || !UpgradeRecord.holdsHeaderAndItems(shard.source().views())) {
      return null;
    }
    ShardData data = storage.call(current -> current);
    if (VERIFIED_VALUE.equals(data.readJournalText(JOURNAL_KEY))) {
      return null;
    }
    return difference != null && difference.data().equals(data)
        ? difference.description()
        : compareItemCounts(
            data,
            new Request(head.number(), head.getLastCommit(shard), collectionIndexes),
            deadline);
  }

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
      if (response.getRemaining() > 0 && response.readVarLong() > itemCount) {
        // Clients see the description, so it omits the counts.
        difference =
            new Difference(
                data,
                "its database has fewer items than that of %s, and the copies and backups of earlier releases omit rows without a header; to copy that replica, stop this node and give it an empty database and directory"
                    .formatted(replica.name()));
        return difference.description();
      }
    }
    return refusal;
  }

  private byte[] answerRequest(Request request, Deadline deadline) {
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
          output.writeVarLong(countItems(data, request, deadline));
          return output.toByteArray();
        });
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
