package io.docfed.mediator.amendment;

import static java.util.Objects.requireNonNull;

import io.docfed.commitlog.AmendmentBatch;
import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.ChangePart;
import io.docfed.commitlog.ShardChange;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import io.docfed.model.schema.Schema;
import io.docfed.source.wire.OwnerCall;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Takes the changes of one batch to the sources and the log. Changes beyond one chunk are uploaded
 * as they are computed, so memory does not depend on the amendment's size, and their shards read
 * them from the log.
 */
final class BatchWriter {
  /** Small enough that a chunk delays the commits behind it by a few milliseconds. */
  private static final int CHUNK_BYTES = 256 << 10;

  /** Added to a large prepare's timeout for each chunk. The prepare may wait behind others. */
  private static final Duration TIMEOUT_PER_CHUNK = Duration.ofSeconds(1);

  private final Federation federation;
  private final AmendmentWriter writer;

  private final LargeWritePermits uploadPermits;
  private final DocumentId id;
  private final Snapshot snapshot;
  private final Consumer<ChangePart> uploadListener;
  private final List<AmendmentBatch.Member> members = new ArrayList<>();
  private final Map<Source, List<DocumentChange>> unprepared = new LinkedHashMap<>();
  private final Map<Source, List<ChangePart>> uploaded = new LinkedHashMap<>();
  private final ByteWriter scratch = new ByteWriter();
  private final LiveChanges liveChanges;
  private long inlineByteCount;

  BatchWriter(
      CoordinatorContext context,
      DocumentId id,
      Snapshot snapshot,
      Consumer<ChangePart> uploadListener) {
    this.uploadListener = uploadListener;
    federation = context.federation();
    writer = context.writer();
    liveChanges = new LiveChanges(federation, id, snapshot);

    uploadPermits = context.uploadPermits();
    this.id = id;
    this.snapshot = snapshot;
  }

  boolean isFull() {
    return inlineByteCount >= CHUNK_BYTES || !uploaded.isEmpty();
  }

  /**
   * Adds the amendment whose changes the producer gives. If that throws, the batch is unchanged.
   *
   * @param targets lists the sources that must be writable before the first chunk is uploaded
   */
  void addMember(
      AmendmentInfo info,
      long epoch,
      Consumer<ChangeRouter.Sink> producer,
      Supplier<Set<Source>> targets) {
    MemberChanges changes = new MemberChanges(targets);
    try {
      producer.accept(changes);
    } finally {
      if (changes.holdsPermit) {
        uploadPermits.release();
      }
    }
    members.add(new AmendmentBatch.Member(info, epoch, changes.finish()));
    liveChanges.addMember(changes.liveRows, changes.countHeaderParts());
    inlineByteCount += changes.liveRows.getByteCount();
    inlineByteCount += Codecs.encode(info::write).length;
  }

  /**
   * Returns the members once every affected shard holds their changes durably.
   *
   * @param lease the caller cancels it once the batch has committed, or never will
   * @param barrierSources the live sources whose earlier commits the log must have, besides the
   *     changed ones
   */
  List<AmendmentBatch.Member> prepare(
      Deadline lease, LiveAttempt attempt, List<Source> barrierSources) {
    List<Deadline> uploadDeadlines = new ArrayList<>();
    SourceCalls<Void> calls = new SourceCalls<>();
    unprepared.forEach(
        (source, changes) -> {
          Deadline deadline = Deadline.after(PageFetcher.CALL_TIMEOUT);
          calls.add(
              source, writer.prepare(federation.getShard(source, id), changes, snapshot, deadline));
        });
    uploaded.forEach(
        (source, parts) -> {
          Deadline deadline =
              Deadline.after(
                  PageFetcher.CALL_TIMEOUT.plus(TIMEOUT_PER_CHUNK.multipliedBy(parts.size())));
          uploadDeadlines.add(deadline);
          Shard shard = federation.getShard(source, id);
          writer.leaseUploaded(shard, id, lease);
          calls.add(source, writer.prepareUploaded(shard, id, parts, snapshot, deadline));
        });
    try {
      if (!uploaded.isEmpty()) {
        // An owner's rows must not stay locked for as long as that takes.
        calls.awaitWrites();
      }
      List<AmendmentBatch.Member> prepared = liveChanges.prepare(attempt, members, barrierSources);
      calls.awaitWrites();
      return prepared;
    } catch (DocfedException e) {
      // The dry run of a large amendment delays the other writes of its shard.
      uploadDeadlines.forEach(Deadline::cancel);
      throw e;
    }
  }

  /** After {@link #prepare}, returns what the databases of live sources have stored. */
  Map<Source, OwnerCall.StoredChanges> getLiveResults() {
    return liveChanges.getResults();
  }

  /** Saves each resend during an outage from writing all its chunks to the log. */
  private void checkWritable(Set<Source> sources) {
    SourceCalls<Void> calls = new SourceCalls<>();
    Deadline deadline = Deadline.after(PageFetcher.CALL_TIMEOUT);
    sources.forEach(
        source ->
            calls.add(
                source,
                writer.prepare(federation.getShard(source, id), List.of(), snapshot, deadline)));
    calls.awaitWrites();
  }

  private ShardChange createChange(Source source, List<RowChange> rows) {
    Shard shard = federation.getShard(source, id);

    return new ShardChange(shard.getName(), new DocumentChange(id, rows));
  }

  /** The changes of one amendment at one source. Its header row is never uploaded. */
  private static final class SourceChanges {
    final List<RowChange> headerRows = new ArrayList<>();
    final List<RowChange> itemRows = new ArrayList<>();
    final List<ChangePart> chunks = new ArrayList<>();
    long itemByteCount;
  }

  /** One amendment's changes. The parts with header rows come first. */
  private final class MemberChanges implements ChangeRouter.Sink {
    private final Map<Source, SourceChanges> changesBySource = new LinkedHashMap<>();
    private final LiveChanges.Member liveRows = new LiveChanges.Member();
    private long itemByteCount;
    private final Supplier<Set<Source>> targets;
    private boolean holdsPermit;

    MemberChanges(Supplier<Set<Source>> targets) {
      this.targets = targets;
    }

    @Override
    public void accept(Source source, RowChange change) {
      if (source.isLive()) {
        liveRows.accept(source, change);
        return;
      }
      SourceChanges own = changesBySource.computeIfAbsent(source, _ -> new SourceChanges());
      if (change.fragmentIndex() == Schema.HEADER_INDEX) {
        own.headerRows.add(change);
        return;
      }
      own.itemRows.add(change);
      scratch.setSize(0);
      change.write(scratch);
      own.itemByteCount += scratch.size();
      itemByteCount += scratch.size();
      if (itemByteCount >= CHUNK_BYTES) {
        uploadItems(
            Collections.max(
                changesBySource.keySet(),
                Comparator.comparingLong(
                    key -> requireNonNull(changesBySource.get(key)).itemByteCount)));
      }
    }

    private void uploadItems(Source source) {
      if (!members.isEmpty()) {
        // Sources stage uploaded changes against the snapshot. The next batch begins with this one.
        throw new DocfedException(
            ErrorCode.OVERLOADED, "a large amendment must be alone in its batch");
      }
      if (!holdsPermit) {
        checkWritable(targets.get());
        uploadPermits.acquire();
        holdsPermit = true;
      }
      SourceChanges own = requireNonNull(changesBySource.get(source));
      own.chunks.add(writer.uploadChunk(snapshot.number(), createChange(source, own.itemRows)));
      uploadListener.accept(own.chunks.getLast());
      own.itemRows.clear();
      itemByteCount -= own.itemByteCount;
      own.itemByteCount = 0;
    }

    int countHeaderParts() {
      return (int)
          changesBySource.values().stream().filter(own -> !own.headerRows.isEmpty()).count();
    }

    List<ChangePart> finish() {
      List<ChangePart> parts = new ArrayList<>();
      List<ChangePart> chunks = new ArrayList<>();
      changesBySource.forEach(
          (source, own) -> {
            ShardChange change =
                createChange(
                    source, Stream.concat(own.headerRows.stream(), own.itemRows.stream()).toList());
            List<ChangePart> ownParts = new ArrayList<>();
            if (!change.change().rows().isEmpty()) {
              ChangePart.Inline part = ChangePart.encode(change);
              ownParts.add(part);
              inlineByteCount += part.bytes().length;
            }
            parts.addAll(ownParts);
            if (own.chunks.isEmpty()) {
              unprepared.computeIfAbsent(source, _ -> new ArrayList<>()).add(change.change());
            } else {
              chunks.addAll(own.chunks);
              ownParts.addAll(own.chunks);
              uploaded.put(source, ownParts);
            }
          });
      parts.addAll(chunks);
      return parts;
    }
  }
}
