package io.docfed.commitlog.simulation;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import io.docfed.commitlog.ChangePart;
import io.docfed.commitlog.DocumentWrite;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.protocol.CommitRecord;
import io.docfed.commitlog.protocol.HeadUpdate;
import io.docfed.commitlog.protocol.Query;
import io.docfed.commitlog.state.ArchiveAnswers;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.Codecs;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Follows one shard of the log, keeps every version of its counters, and can lose its disk. */
final class SimulatedSource extends SimulatedEnvironment.Host {
  private record Version(long number, long documentId, long value) {}

  final String shardName;
  private final Simulation simulation;
  private final List<Version> versions = new ArrayList<>();
  private final List<LogPosition> positions = new ArrayList<>(List.of(LogPosition.START));

  SimulatedSource(Simulation simulation, String shardName) {
    this.simulation = simulation;
    this.shardName = shardName;
  }

  /** Starts with the disk of a random earlier time. */
  void restart() {
    incarnation++;
    positions
        .subList(1 + simulation.environment.random.nextInt(positions.size()), positions.size())
        .clear();
    versions.removeIf(version -> version.number() > positions.getLast().number());
    followLog();
  }

  /** Answers only after it has applied the shard's last commit up to the snapshot. */
  void readValue(long documentId, HeadUpdate head, Consumer<Long> reply) {
    if (positions.getLast().number() < head.changedShards().getOrDefault(shardName, 0L)) {
      simulation.environment.schedule(this, 20, () -> readValue(documentId, head, reply));
      return;
    }
    reply.accept(
        versions.reversed().stream()
            .filter(version -> version.documentId() == documentId)
            .filter(version -> version.number() <= head.position().number())
            .map(Version::value)
            .findFirst()
            .orElse(0L));
  }

  private void followLog() {
    Query.Commits query = new Query.Commits(shardName, IdRange.ALL, positions.getLast());
    for (SimulatedMember member : simulation.members) {
      simulation.environment.<byte[]>call(
          this,
          member,
          reply -> {
            if (member.isLeading()) {
              reply.accept(
                  Codecs.encode(
                      output -> ArchiveAnswers.writeAnswer(query, member.getArchive(), output)));
            }
          },
          answer -> applyPage(query.after(), query.readAnswer(new ByteReader(answer))));
    }
    simulation.environment.schedule(this, 30, this::followLog);
  }

  private void applyPage(LogPosition after, Query.Commits.Page page) {
    if (page.headNumber() < after.number() || !after.equals(positions.getLast())) {
      return;
    }
    InvariantChecker.require(page.end() != null, "the log diverged from a source at %s", after);
    for (CommitRecord record : page.records()) {
      DocumentWrite amendment = ((CommitRecord.Transaction) record.body()).writes().getFirst();
      byte[] bytes = ((ChangePart.Inline) Iterables.getOnlyElement(amendment.parts())).bytes();
      long documentId = (Long) amendment.documentId().getStoredValue();
      versions.add(new Version(record.position().number(), documentId, Longs.fromByteArray(bytes)));
    }
    if (!page.end().equals(after)) {
      positions.add(page.end());
    }
  }
}
