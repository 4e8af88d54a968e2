package io.docfed.mediator.amendment;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.LogHead;
import io.docfed.mediator.access.AccessPolicy;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.admission.AdmissionController;
import io.docfed.mediator.admission.TemporaryDiskBudget;
import io.docfed.mediator.admission.Ticket;
import io.docfed.mediator.io.SpooledOutput;
import io.docfed.mediator.live.DocumentLookup;
import io.docfed.mediator.live.LiveSources;
import io.docfed.mediator.read.DefinitionChanges;
import io.docfed.mediator.read.QueryContext;
import io.docfed.model.Deadline;
import io.docfed.model.DefinitionChangedException;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.change.Snapshot;
import io.docfed.model.json.DocumentParser;
import io.docfed.model.schema.Schema;
import io.docfed.rpc.Peer;
import io.docfed.rpc.Routes;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import io.docfed.source.client.ShardWriter;
import io.docfed.source.client.SourceClient;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Takes a request from its bytes to a final outcome. The package comment has the steps. */
public final class AmendmentCoordinator implements AmendmentService {
  private static final int MAX_CACHED_POLICIES = 1000;

  /** For the temporary files of all creates, previews and histories. */
  private static final long TEMPORARY_DISK_BYTES = 4 * MAX_BODY_BYTES;

  private final Schema schema;
  private final CommitLog log;
  private final CoordinatorContext context;
  private final DocumentParser documents;
  private final ResendCheck resends;
  private final Forwarder forwarder;
  private final DocumentLeases leases;
  private final DocumentQueues queues;
  private final RequestBodies bodies;
  private final OutcomeResolver outcomes;
  private final Cache<AccessPolicy, PolicyGuard> guards =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_CACHED_POLICIES).build();

  /**
   * The mediators among which the amendments of a contended document are routed.
   *
   * @param otherMediators each must serve {@link #addRoutes}. The coordinator closes them
   */
  public record Peers(String ownName, List<Peer> otherMediators) {
    public static final Peers NONE = new Peers("", List.of());

    public static Peers connect(Topology topology, String ownName, Transport transport) {
      return new Peers(
          ownName,
          topology.getNodes(Topology.Role.MEDIATOR).stream()
              .filter(node -> !node.name().equals(ownName))
              .map(transport::connect)
              .toList());
    }
  }

  public AmendmentCoordinator(
      Federation federation,
      SourceClient sources,
      ShardWriter shards,
      CommitLog log,
      Peers peers,
      LocationHint hint,
      DocumentLookup lookup) {
    this(federation, sources, new AmendmentWriter.Durable(shards, log), log, peers, hint, lookup);
  }

  /** Returns a service that reads and validates as usual, but only pretends to write. */
  public static AmendmentService createDryRun(
      Federation federation, SourceClient sources, CommitLog log, LocationHint hint) {
    return new AmendmentCoordinator(
        federation,
        sources,
        new AmendmentWriter.DryRun(),
        log,
        Peers.NONE,
        hint,
        DocumentLookup.NONE);
  }

  private AmendmentCoordinator(
      Federation federation,
      SourceClient sources,
      AmendmentWriter writer,
      CommitLog log,
      Peers peers,
      LocationHint hint,
      DocumentLookup lookup) {
    schema = federation.getSchema();
    this.log = log;
    ChangeRouter router = new ChangeRouter(federation);
    EarlierFederations earlierFederations = new EarlierFederations(log);
    context =
        new CoordinatorContext(
            federation,
            writer,
            log,
            router,
            new PageFetcher(federation, sources),
            new PageFetcher(federation, LiveSources.allowSharedIds(sources)),
            new HeaderLocator(router.getHeaderGroups(), hint),
            new UnusedIds(federation, sources),
            new LargeWritePermits(),
            new TemporaryDiskBudget(TEMPORARY_DISK_BYTES),
            earlierFederations,
            new PastVisibility(federation, log, earlierFederations),
            lookup);
    resends = new ResendCheck(log, context.earlierFederations());
    documents = new DocumentParser(federation);
    bodies = new RequestBodies(context.diskBudget());
    outcomes = new OutcomeResolver(log, writer);
    forwarder = new Forwarder(peers.ownName(), peers.otherMediators());
    leases = new DocumentLeases(peers.ownName(), peers.otherMediators());
    queues = new DocumentQueues(context, leases, forwarder::recordConflict);
  }

  /**
   * Serves the amendments that other mediators forward, and their leases.
   *
   * @param admission provides their memory. Their senders hold their slots
   */
  public void addRoutes(Routes routes, AdmissionController admission) {
    routes.addBlocking(DocumentLeases.METHOD, leases::recordLease);
    routes.addBlocking(
        Forwarder.METHOD,
        call -> {
          Forwarder.ForwardedRequest forwarded =
              Forwarder.ForwardedRequest.decode(call.getPayload());
          Principal principal = forwarded.principal();
          try (Ticket ticket = admission.createAmendmentTicket(principal.name());
              AmendmentRequest request =
                  new RequestParser(schema, documents, ticket::changeMemory)
                      .parse(new ByteArrayInputStream(forwarded.body()), principal.name())) {
            PolicyGuard guard = getGuard(principal);
            SourceReader reader = startEarlyRead(request, log.getKnownHead().snapshot());
            LogHead head = log.readHead(call.getDeadline());
            PendingAmendment.Result result =
                runAmendment(
                    new PendingAmendment(request, guard, head, forwarded.epoch(), reader),
                    forwarded.body());
            // After this refusal the sender runs its own copy, which an abort would fence.
            return Forwarder.encodeOutcome(
                result instanceof PendingAmendment.Refused(DocfedException error)
                        && error.getCode() == ErrorCode.SOURCE_UNREACHABLE
                    ? new AmendmentOutcome.Aborted(error)
                    : outcomes.resolveResult(OutcomeResolver.Request.of(request.info()), result));
          }
        });
  }

  @Override
  public AmendmentOutcome amend(
      InputStream body, Principal principal, StartListener listener, LongConsumer memoryBudget)
      throws IOException {
    return amend(body, principal, listener, memoryBudget, OutdatedAmendmentException.UNKNOWN_EPOCH);
  }

  /** The request's attempts carry no epoch above maxEpoch. */
  private AmendmentOutcome amend(
      InputStream body,
      Principal principal,
      StartListener listener,
      LongConsumer memoryBudget,
      long maxEpoch)
      throws IOException {
    RequestParser parser = new RequestParser(schema, documents, memoryBudget);
    byte[] smallBody = null;
    try {
      byte[] start = body.readNBytes(RequestBodies.SMALL_BODY_BYTES);
      smallBody = start.length < RequestBodies.SMALL_BODY_BYTES ? start : null;
      AmendmentOutcome outcome =
          bodies.handleBody(
              start,
              body,
              parser,
              principal,
              byteCount -> RequestBodies.changeBodyMemory(memoryBudget, byteCount),
              Deadline.createUnlimited(),
              (request, bytes) -> submitRequest(request, bytes, principal, listener, maxEpoch));
      return outcome instanceof AmendmentOutcome.Aborted(DocfedException error)
              && error != null
              && error.getCode() == ErrorCode.ALREADY_EXISTS
              && context.earlierFederations().exist()
          ? resends.resolveRefusal(parser.getAmendmentId(), smallBody, error)
          : outcome;
    } catch (OutdatedAmendmentException e) {
      throw e;
    } catch (RequestBodies.BodyMemoryLimitException e) {
      return outcomes.refuseOversizedBody(parser.getAmendmentId(), e);
    } catch (DocfedException e) {
      if (e.getCode() == ErrorCode.OVERLOADED) {
        return new AmendmentOutcome.Aborted(e);
      }
      return resends.resolveRefusal(
          parser.getAmendmentId(), smallBody, checkDefinition(e, smallBody, maxEpoch));
    }
  }

  @Override
  public AmendmentOutcome resume(
      OutdatedAmendmentException outdated,
      Principal principal,
      StartListener listener,
      LongConsumer memoryBudget)
      throws IOException {
    return amend(
        new ByteArrayInputStream(outdated.body), principal, listener, memoryBudget, outdated.epoch);
  }

  /**
   * Returns the error with which to refuse a request. Throws if a later definition may accept it,
   * unless its body is large, and so cannot be parsed again.
   */
  private DocfedException checkDefinition(
      DocfedException error, byte @Nullable [] smallBody, long epoch) {
    DefinitionChangedException change = DefinitionChanges.findChange(log, error);
    if (change == null) {
      return error;
    }
    if (smallBody != null) {
      throw new OutdatedAmendmentException(change, smallBody, epoch);
    }
    return new DocfedException(ErrorCode.SOURCE_UNREACHABLE, change.getMessage(), error);
  }

  /**
   * Throws only an {@link OutdatedAmendmentException}: after the listener, every refusal goes
   * through the log. The listener, the read of the head, and the document's read or the forwarding
   * all overlap.
   */
  private AmendmentOutcome submitRequest(
      AmendmentRequest request,
      byte @Nullable [] smallBody,
      Principal principal,
      StartListener listener,
      long maxEpoch) {
    LogHead knownHead = log.getKnownHead();
    Supplier<LogHead> head = BackgroundCall.start(() -> log.readHead(Deadline.createUnlimited()));
    Peer owner = smallBody == null ? null : forwarder.findOwner(request.id());
    boolean needsCheck = principal.policy().rowFilter() != null || hasFailingShard(request);
    SourceReader reader =
        owner == null && !needsCheck ? startEarlyRead(request, knownHead.snapshot()) : null;
    try {
      listener.onStart(request.info().amendmentId(), request.id());
    } catch (DocfedException e) {
      // A server error would state that the id is aborted, which only the log can decide.
      return e.getCode().getHttpStatus() >= HttpURLConnection.HTTP_INTERNAL_ERROR
          ? new AmendmentOutcome.Pending()
          : new AmendmentOutcome.Aborted(e);
    }
    PendingAmendment amendment;
    try {
      PolicyGuard guard = getGuard(principal);
      guard.checkOperation(request.operation());
      if (needsCheck) {
        reader = context.createReader(request.id(), head.get().snapshot());
        context.checkVisible(request, guard, reader);
        checkFailingShards(request, guard, reader);
      }
      AmendmentOutcome forwarded =
          owner == null
              ? null
              : forwarder.forward(
                  owner,
                  new Forwarder.ForwardedRequest(
                      requireNonNull(smallBody), principal, Math.min(maxEpoch, knownHead.epoch())));
      if (forwarded != null) {
        return forwarded;
      }
      amendment =
          new PendingAmendment(
              request, guard, head.get(), Math.min(maxEpoch, head.get().epoch()), reader);
    } catch (DocfedException e) {
      return outcomes.refuseRequest(
          OutcomeResolver.Request.of(request.info()), checkDefinition(e, smallBody, maxEpoch));
    }
    if (smallBody == null) {
      amendment.maxBatchSize = 1;
    }
    return outcomes.resolveResult(
        OutcomeResolver.Request.of(request.info()), runAmendment(amendment, smallBody));
  }

  /**
   * Begins to read the document at an older snapshot, which serves if the request's own shows no
   * later commit to it. Returns null if that is unlikely, or if nothing needs to be read.
   */
  private @Nullable SourceReader startEarlyRead(AmendmentRequest request, Snapshot knownSnapshot) {
    if (queues.isBusy(request.id())
        || (request.operation() instanceof AmendmentRequest.Create
            && context.unusedIds().findSnapshotWithout(request.id()).isPresent())) {
      return null;
    }
    SourceReader reader = new SourceReader(context, request.id(), knownSnapshot, List.of(request));
    reader.startReading();
    return reader;
  }

  private boolean hasFailingShard(AmendmentRequest request) {
    return request.operation() instanceof AmendmentRequest.Update update
        && context.fetcher().hasFailingShard(request.id(), update.edits().keySet());
  }

  /**
   * Waits for a failing shard here, because in the queue that would delay the document's others.
   */
  private void checkFailingShards(
      AmendmentRequest request, PolicyGuard guard, SourceReader reader) {
    if (hasFailingShard(request)) {
      DocumentDraft draft = context.readDraft(reader);
      draft.checkPreconditions(request, guard);
      draft.readItems(List.of(request));
    }
  }

  /** Returns the result as the amendment's user may see it. */
  private PendingAmendment.Result runAmendment(
      PendingAmendment amendment, byte @Nullable [] smallBody) {
    PendingAmendment.Result result = queues.run(amendment);
    return result instanceof PendingAmendment.Refused(DocfedException error)
        ? new PendingAmendment.Refused(
            amendment.guard.redactRefusal(
                amendment.request.id(), checkDefinition(error, smallBody, amendment.epoch)))
        : result;
  }

  @Override
  public AmendmentOutcome getStatus(String amendmentId) {
    return outcomes.getStatus(amendmentId);
  }

  @Override
  public void writePreview(
      InputStream body,
      ChangeFormat format,
      Principal principal,
      StartListener listener,
      OutputStream output,
      QueryContext limits)
      throws IOException {
    LongConsumer memory = limits.getGovernor()::changeMemory;
    RequestParser parser = new RequestParser(schema, documents, memory);
    parser.setDefaultAmendmentId("preview");
    // The whole request is validated before a byte is sent.
    try (SpooledOutput preview =
        new SpooledOutput(
            Path.of(System.getProperty("java.io.tmpdir")),
            context.diskBudget().createReservation(principal.name()))) {
      bodies.handleBody(
          body.readNBytes(RequestBodies.SMALL_BODY_BYTES),
          body,
          parser,
          principal,
          memory,
          limits.getDeadline(),
          (request, _) -> {
            listener.onStart(request.info().amendmentId(), request.id());
            createReport(principal, format, limits).writePreview(request, preview);
            return true;
          });
      preview.copyTo(output);
    }
  }

  @Override
  public void writeHistory(
      HistoryRequest request, Principal principal, OutputStream output, QueryContext limits)
      throws IOException {
    createReport(principal, request.format(), limits)
        .writeHistory(request.id(), request.beforeVersion(), request.limit(), output);
  }

  private ChangeReport createReport(Principal principal, ChangeFormat format, QueryContext limits) {
    return new ChangeReport(
        context, getGuard(principal), createChangeWriter(principal, format, limits));
  }

  /** Returns a writer for one request, which shares the temporary disk space of this service. */
  public ChangeWriter createChangeWriter(
      Principal principal, ChangeFormat format, QueryContext limits) {
    return new ChangeWriter(
        context.federation(),
        getGuard(principal).getAccess(),
        format,
        limits.createMeter(),
        () -> context.diskBudget().createReservation(principal.name()));
  }

  public TransactionCoordinator getTransactions() {
    return new TransactionCoordinator(context, documents, queues, leases, this::getGuard);
  }

  private PolicyGuard getGuard(Principal principal) {
    return guards.get(principal.policy(), policy -> new PolicyGuard(context.federation(), policy));
  }

  @Override
  public void close() {
    forwarder.close();
  }
}
