package io.docfed.mediator.amendment;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.LogHead;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.read.DefinitionChanges;
import io.docfed.mediator.read.QueryContext;
import io.docfed.model.Deadline;
import io.docfed.model.DefinitionChangedException;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.MemoryReservation;
import io.docfed.model.id.DocumentId;
import io.docfed.model.json.DocumentParser;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Takes a {@link TransactionPlan} to a final outcome. See journal/transactions.md. Thread-safe. */
public final class TransactionCoordinator {
  /** Conflicts are retried for this long, and at least once. */
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(10);

  private static final int BYTES_PER_DOCUMENT = 1024;

  private final CoordinatorContext context;
  private final CommitLog log;
  private final DocumentParser documents;
  private final DocumentQueues queues;
  private final OutcomeResolver outcomes;
  private final Function<Principal, PolicyGuard> guards;

  TransactionCoordinator(
      CoordinatorContext context,
      DocumentParser documents,
      DocumentQueues queues,
      Function<Principal, PolicyGuard> guards) {
    this.context = context;
    log = context.log();
    this.documents = documents;
    this.queues = queues;
    outcomes = new OutcomeResolver(log, context.writer());
    this.guards = guards;
  }

  /**
   * Returns an abort without an error if the plan has no amendment.
   *
   * @throws DefinitionChangedException if nothing was committed, and the next definition's
   *     coordinator should be given the plan
   */
  public AmendmentOutcome commitPlan(TransactionPlan plan, Principal user, QueryContext limits) {
    Run run = new Run(plan, user, limits);
    try {
      return run.runAttempts();
    } catch (DocfedException e) {
      DefinitionChangedException change = DefinitionChanges.findChange(log, e);
      if (change != null) {
        throw change;
      }
      return outcomes.refuseRequest(
          run.createInfo(AmendmentInfo.Kind.UPDATE),
          // Only a query may time out. The abort makes this refusal final.
          e.getCode() == ErrorCode.TIMEOUT && plan.statementHash == null
              ? new DocfedException(ErrorCode.OVERLOADED, e.getMessage(), e)
              : e);
    }
  }

  private final class Run {
    private final TransactionPlan plan;
    private final Principal user;
    private final QueryContext limits;
    private HashCode hash;
    private @Nullable TransactionWriter writer;

    Run(TransactionPlan plan, Principal user, QueryContext limits) {
      this.plan = plan;
      this.user = user;
      this.limits = limits;
      hash = requireNonNullElse(plan.statementHash, HashCode.fromInt(0));
    }

    AmendmentInfo createInfo(AmendmentInfo.Kind kind) {
      return new AmendmentInfo(plan.amendmentId, hash, kind, user.name(), plan.reason);
    }

    AmendmentOutcome runAttempts() {
      Deadline retryDeadline = Deadline.after(RETRY_TIMEOUT);
      for (int attemptCount = 1; ; attemptCount++) {
        LogHead head = log.readHead(limits.getDeadline());
        plan.epoch = Math.min(plan.epoch, head.epoch());
        List<byte[]> bodies = plan.bodyReader.apply(head.snapshot().number());
        long byteCount = bodies.stream().mapToLong(body -> body.length).sum();
        TransactionPlan.checkSize(bodies.size(), byteCount);
        if (bodies.isEmpty()) {
          return outcomes.resolveEmpty(createInfo(AmendmentInfo.Kind.UPDATE));
        }
        List<AmendmentRequest> requests = new ArrayList<>();
        PendingAmendment.Result result;
        try (MemoryReservation memory =
            new MemoryReservation(limits.getGovernor()::changeMemory, BYTES_PER_DOCUMENT)) {
          memory.setByteCount(4 * byteCount + (long) BYTES_PER_DOCUMENT * bodies.size());
          parseBodies(bodies, requests);
          result = runAttempt(requests, bodies, head);
        } finally {
          for (AmendmentRequest request : requests) {
            request.close();
            request.storedItemMemory().close();
          }
        }
        if (result instanceof PendingAmendment.Refused(DocfedException error)) {
          throw error;
        } else if (result != null) {
          return outcomes.resolveResult(createInfo(AmendmentInfo.Kind.UPDATE), result);
        } else if (attemptCount > 1 && retryDeadline.isExpired()) {
          throw new DocfedException(
              ErrorCode.VERSION_CONFLICT,
              "others changed its documents during each of %d attempts; retry, or change fewer documents at once"
                  .formatted(attemptCount));
        }
      }
    }

    private void parseBodies(List<byte[]> bodies, List<AmendmentRequest> requests) {
      Set<DocumentId> ids = new HashSet<>();
      for (byte[] body : bodies) {
        RequestParser parser =
            new RequestParser(
                context.federation().getSchema(), documents, limits.getGovernor()::changeMemory);
        parser.setMemberOf(plan.amendmentId);
        try {
          requests.add(parser.parse(new ByteArrayInputStream(body), user.name()));
        } catch (DocfedException e) {
          throw new DocfedException(
              e.getCode(),
              "%s %d: %s"
                  .formatted(
                      plan.statementHash == null ? "amendment" : "row",
                      requests.size() + 1,
                      e.getMessage()),
              e);
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
        if (!ids.add(requests.getLast().id())) {
          throw new DocfedException(
              plan.statementHash == null ? ErrorCode.INVALID_REQUEST : ErrorCode.ALREADY_EXISTS,
              "document " + requests.getLast().id() + " is listed twice");
        }
      }
      if (plan.statementHash == null) {
        hash =
            RequestHash.combine(
                plan.reason,
                Lists.transform(requests, request -> request.info().bodyHash().asBytes()));
      }
      requests.replaceAll(
          request ->
              new AmendmentRequest(
                  createInfo(request.info().kind()),
                  request.id(),
                  request.expectedVersion(),
                  request.operation(),
                  request.storedItemMemory()));
    }

    /** Returns null if another attempt is needed. */
    private PendingAmendment.@Nullable Result runAttempt(
        List<AmendmentRequest> requests, List<byte[]> bodies, LogHead head) {
      PolicyGuard guard = guards.apply(user);
      requests.forEach(request -> guard.checkOperation(request.operation()));
      AmendmentRequest first = requests.getFirst();
      try {
        if (requests.size() > 1) {
          if (writer == null) {
            writer = new TransactionWriter(context, guard, head.snapshot(), limits);
          }
          return writer.runAttempt(requests, bodies, head.snapshot(), plan.epoch);
        }
        // One document takes the path of an amendment, which can also change live sources.
        context.checkVisible(first, guard, context.createReader(first.id(), head.snapshot()));
        PendingAmendment.Result result =
            queues.run(new PendingAmendment(first, guard, head, plan.epoch, null));
        if (result instanceof PendingAmendment.Refused(DocfedException error)) {
          throw guard.redactRefusal(first.id(), error);
        }
        return result;
      } catch (DocfedException e) {
        boolean isOutdatedRow =
            plan.statementHash != null
                && first.expectedVersion() != null
                && (e.getCode() == ErrorCode.VERSION_CONFLICT
                    || e.getCode() == ErrorCode.NOT_FOUND);
        if (isOutdatedRow || e.getCode() == ErrorCode.SNAPSHOT_EXPIRED) {
          writer = null;
          return null;
        }
        throw e;
      }
    }
  }
}
