package io.docfed.mediator.amendment;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.Commit;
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
import io.docfed.model.catalog.Federation;
import io.docfed.model.id.DocumentId;
import io.docfed.model.json.DocumentParser;
import io.docfed.model.schema.Schema;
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
  private static final int HEAP_BYTES_PER_BODY_BYTE = 4;

  private final CoordinatorContext context;
  private final CommitLog log;
  private final DocumentParser documents;
  private final DocumentQueues queues;
  private final DocumentLeases leases;
  private final OutcomeResolver outcomes;
  private final Function<Principal, PolicyGuard> guards;

  TransactionCoordinator(
      CoordinatorContext context,
      DocumentParser documents,
      DocumentQueues queues,
      DocumentLeases leases,
      Function<Principal, PolicyGuard> guards) {
    this.context = context;
    log = context.log();
    this.documents = documents;
    this.queues = queues;
    this.leases = leases;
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
          run.request,
          // Only a query may time out. The abort makes this refusal final.
          e.getCode() == ErrorCode.TIMEOUT && plan.statement == null
              ? new DocfedException(ErrorCode.OVERLOADED, e.getMessage(), e)
              : e);
    } finally {
      run.discardWriter();
    }
  }

  /** Refuses a body that exceeds the request's memory limit, of which the start has been read. */
  public AmendmentOutcome refuseOversizedBody(byte[] start, DocfedException error) {
    return outcomes.refuseOversizedBody(ResendCheck.findId(start), error);
  }

  private final class Run {
    private final TransactionPlan plan;
    private final Principal user;
    private final QueryContext limits;
    private final OutcomeResolver.Request request;
    private @Nullable TransactionWriter writer;

    /** Null until the bodies have been parsed. */
    private @Nullable HashCode hash;

    Run(TransactionPlan plan, Principal user, QueryContext limits) {
      this.plan = plan;
      this.user = user;
      this.limits = limits;
      request = new OutcomeResolver.Request(plan.amendmentId, this::isBodyOf);
    }

    private boolean isBodyOf(Commit.Amendment commit) {
      AmendmentInfo info = commit.info();
      if (plan.statement != null) {
        // One text selects other documents for another user. The reason is a setting of the
        // session,
        // which a repetition in a new session lacks.
        return info.user().equals(user.name())
            && info.bodyHash().equals(RequestHash.combine(info.reason(), List.of(plan.statement)));
      }
      return info.bodyHash().equals(hash) || info.bodyHash().equals(findHashAt(commit.getNumber()));
    }

    /**
     * Returns the hash of a fixed plan under a commit's definition, or null if it is invalid there.
     */
    private @Nullable HashCode findHashAt(long commitNumber) {
      Federation federation =
          requireNonNullElse(
              context.earlierFederations().findAt(commitNumber), context.federation());
      DocumentParser parser = new DocumentParser(federation);
      List<byte[]> hashes = new ArrayList<>();
      try (MemoryReservation memory = createReservation()) {
        for (byte[] body : plan.bodyReader.apply(commitNumber)) {
          memory.setByteCount((long) HEAP_BYTES_PER_BODY_BYTE * body.length);
          try (AmendmentRequest member = parseBody(body, federation.getSchema(), parser)) {
            hashes.add(member.info().bodyHash().asBytes());
          } catch (DocfedException _) {
            return null;
          }
        }
      }
      return RequestHash.combine(plan.reason, hashes);
    }

    void discardWriter() {
      if (writer != null) {
        writer.close();
        writer = null;
      }
    }

    private MemoryReservation createReservation() {
      return new MemoryReservation(limits.getGovernor()::changeMemory, BYTES_PER_DOCUMENT);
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
          return outcomes.resolveEmpty(request);
        }
        List<AmendmentRequest> requests = new ArrayList<>();
        PendingAmendment.Result result;
        try (MemoryReservation memory = createReservation()) {
          memory.setByteCount(
              HEAP_BYTES_PER_BODY_BYTE * byteCount + (long) BYTES_PER_DOCUMENT * bodies.size());
          parseBodies(bodies, requests);
          result = runAttempt(requests, bodies, head);
        } finally {
          for (AmendmentRequest member : requests) {
            member.close();
            member.storedItemMemory().close();
          }
        }
        if (result instanceof PendingAmendment.Refused(DocfedException error)) {
          throw error;
        } else if (result != null) {
          return outcomes.resolveResult(request, result);
        } else if (attemptCount > 1 && retryDeadline.isExpired()) {
          throw new DocfedException(
              ErrorCode.VERSION_CONFLICT,
              "others changed its documents during each of %d attempts; retry, or change fewer documents at once"
                  .formatted(attemptCount));
        }
      }
    }

    private AmendmentRequest parseBody(byte[] body, Schema schema, DocumentParser rows) {
      RequestParser parser = new RequestParser(schema, rows, limits.getGovernor()::changeMemory);
      parser.setMemberOf(plan.amendmentId);
      try {
        return parser.parse(new ByteArrayInputStream(body), user.name());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private void parseBodies(List<byte[]> bodies, List<AmendmentRequest> requests) {
      Set<DocumentId> ids = new HashSet<>();
      for (byte[] body : bodies) {
        try {
          requests.add(parseBody(body, context.federation().getSchema(), documents));
        } catch (DocfedException e) {
          throw new DocfedException(
              e.getCode(),
              "%s %d: %s"
                  .formatted(
                      plan.statement == null ? "amendment" : "row",
                      requests.size() + 1,
                      e.getMessage()),
              e);
        }
        if (!ids.add(requests.getLast().id())) {
          throw new DocfedException(
              plan.statement == null ? ErrorCode.INVALID_REQUEST : ErrorCode.ALREADY_EXISTS,
              "document " + requests.getLast().id() + " is listed twice");
        }
      }
      HashCode planHash =
          RequestHash.combine(
              plan.reason,
              plan.statement != null
                  ? List.of(plan.statement)
                  : Lists.transform(requests, member -> member.info().bodyHash().asBytes()));
      hash = planHash;
      requests.replaceAll(
          member ->
              new AmendmentRequest(
                  new AmendmentInfo(
                      plan.amendmentId, planHash, member.info().kind(), user.name(), plan.reason),
                  member.id(),
                  member.expectedVersion(),
                  member.operation(),
                  member.storedItemMemory()));
    }

    /** Returns null if another attempt is needed. */
    private PendingAmendment.@Nullable Result runAttempt(
        List<AmendmentRequest> requests, List<byte[]> bodies, LogHead head) {
      PolicyGuard guard = guards.apply(user);
      requests.forEach(member -> guard.checkOperation(member.operation()));
      AmendmentRequest first = requests.getFirst();
      try {
        if (requests.size() > 1) {
          if (writer == null) {
            writer = new TransactionWriter(context, leases, guard, head.snapshot(), limits);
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
            plan.statement != null
                && first.expectedVersion() != null
                && (e.getCode() == ErrorCode.VERSION_CONFLICT
                    || e.getCode() == ErrorCode.NOT_FOUND);
        if (isOutdatedRow || e.getCode() == ErrorCode.SNAPSHOT_EXPIRED) {
          discardWriter();
          return null;
        }
        throw e;
      }
    }
  }
}
