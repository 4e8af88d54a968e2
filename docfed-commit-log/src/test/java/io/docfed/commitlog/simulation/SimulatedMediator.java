package io.docfed.commitlog.simulation;

import com.google.common.hash.HashCode;
import com.google.common.primitives.Longs;
import io.docfed.commitlog.AmendmentBatch;
import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.ChangePart;
import io.docfed.commitlog.Decision;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.protocol.Command;
import io.docfed.commitlog.protocol.HeadRequest;
import io.docfed.commitlog.protocol.MemberReport;
import io.docfed.commitlog.protocol.Membership;
import io.docfed.commitlog.protocol.QuorumRead;
import io.docfed.model.id.DocumentId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Reads documents, each a counter held by both sources, increments them, and asks for the status of
 * recent ids. It starts operations at random, and never waits for one to end.
 */
final class SimulatedMediator extends SimulatedEnvironment.Host {
  private static final int DOCUMENT_COUNT = 4;

  private final Simulation simulation;
  private final SimulatedEnvironment environment;
  private final InvariantChecker checker;
  private Membership membership;

  SimulatedMediator(Simulation simulation) {
    this.simulation = simulation;
    environment = simulation.environment;
    checker = simulation.checker;
  }

  void restart() {
    incarnation++;
    membership = simulation.initialMembership;
    runOperations();
  }

  private void runOperations() {
    int choice = environment.random.nextInt(10);
    if (choice < 3) {
      readHead(result -> readDocument(environment.random.nextInt(DOCUMENT_COUNT), result, _ -> {}));
    } else if (choice < 9) {
      int id = choice < 7 ? simulation.amendmentCount++ : pickRecentId();
      readHead(result -> amendDocument(id, environment.now, result.head().epoch(), result));
    } else {
      abortAmendment(pickRecentId());
    }
    environment.schedule(this, environment.random.nextInt(200), this::runOperations);
  }

  private int pickRecentId() {
    return Math.max(0, simulation.amendmentCount - 1 - environment.random.nextInt(3));
  }

  private void readHead(Consumer<QuorumRead.Result> consumer) {
    long minimumNumber = checker.getLastVisibleNumber();
    boolean trustsLeader = simulation.defect == Simulation.Defect.NO_QUORUM_READ;
    boolean trustsOwnList = simulation.defect == Simulation.Defect.QUORUM_OF_CLIENT_LIST;
    QuorumRead read = new QuorumRead(membership);
    HeadRequest request = new HeadRequest(LogPosition.START, membership.computeFingerprint());
    AtomicBoolean done = new AtomicBoolean();
    for (SimulatedMember member : simulation.members) {
      environment.<MemberReport>call(
          this,
          member,
          reply -> member.readHead(request, reply),
          report -> {
            QuorumRead.Result result =
                trustsLeader && report.head() != null
                    ? new QuorumRead.Result(member.name, report.term(), report.head(), membership)
                    : read.addReport(
                        member.name,
                        trustsOwnList
                            ? new MemberReport(report.term(), report.head(), null)
                            : report);
            if (result != null && !done.getAndSet(true)) {
              membership = result.membership();
              checker.recordRead(minimumNumber, result.head().position().number());
              consumer.accept(result);
            }
          });
    }
  }

  private void readDocument(long documentId, QuorumRead.Result result, LongConsumer consumer) {
    Set<SimulatedSource> answered = new HashSet<>();
    for (SimulatedSource source : simulation.sources) {
      environment.<Long>call(
          this,
          source,
          reply -> source.readValue(documentId, result.head(), reply),
          value -> {
            checker.recordValue(documentId, result.head().position().number(), value);
            if (answered.add(source) && answered.size() == simulation.sources.size()) {
              consumer.accept(value);
            }
          });
    }
  }

  /** The first read gave the epoch at startTime. Retries after a conflict keep both. */
  private void amendDocument(int id, long startTime, long epoch, QuorumRead.Result result) {
    long documentId = id % DOCUMENT_COUNT;
    readDocument(
        documentId,
        result,
        value -> {
          ChangePart[] parts =
              simulation.sources.stream()
                  .map(
                      source ->
                          new ChangePart.Inline(source.shardName, Longs.toByteArray(value + 1)))
                  .toArray(ChangePart[]::new);
          long sentEpoch =
              simulation.defect == Simulation.Defect.FRESH_EPOCH_ON_RETRY
                  ? result.head().epoch()
                  : epoch;
          // The reason carries the attempt's start time to the checker.
          AmendmentInfo info =
              new AmendmentInfo(
                  "id" + id, HashCode.fromInt(id), AmendmentInfo.Kind.UPDATE, "", "" + startTime);
          AmendmentBatch batch =
              new AmendmentBatch(
                  DocumentId.of(documentId),
                  result.head().position().number(),
                  List.of(new AmendmentBatch.Member(info, sentEpoch, List.of(parts))));
          propose(
              result,
              new Command.Amend(batch),
              decision -> {
                switch (decision) {
                  case Decision.Accepted(long number) ->
                      checker.recordAcknowledgement("id" + id, number);
                  case Decision.Duplicate(int _, long number) ->
                      checker.recordAcknowledgement("id" + id, number);
                  case Decision.Conflict() ->
                      readHead(fresh -> amendDocument(id, startTime, epoch, fresh));
                  case Decision.Aborted _ -> {}
                }
              });
        });
  }

  private void abortAmendment(int id) {
    long startTime = environment.now;
    readHead(
        result ->
            propose(
                result,
                new Command.Abort("id" + id),
                decision -> {
                  if (decision instanceof Decision.Duplicate duplicate) {
                    checker.recordAcknowledgement("id" + id, duplicate.number());
                  } else {
                    checker.recordAbort("id" + id, startTime);
                  }
                }));
  }

  private void propose(QuorumRead.Result result, Command command, Consumer<Decision> consumer) {
    SimulatedMember leader = simulation.getMember(result.leaderName());
    AtomicBoolean done = new AtomicBoolean();
    environment.<Decision>call(
        this,
        leader,
        reply -> leader.propose(command, reply),
        decision -> {
          if (!done.getAndSet(true)) {
            consumer.accept(decision);
          }
        });
  }
}
