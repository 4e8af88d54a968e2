package io.docfed.mediator.amendment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.commitlog.ChangePart;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.Decision;
import io.docfed.commitlog.client.InMemoryCommitLogs;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.admission.AdmissionController;
import io.docfed.mediator.admission.AdmissionLimits;
import io.docfed.mediator.live.DocumentLookup;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Fragment;
import io.docfed.model.value.Row;
import io.docfed.source.client.ShardWriter;
import io.docfed.source.client.SourceClient;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A coordinator over an in-memory log, for a federation with every kind of view. */
abstract class AmendmentFixture {
  static final Federation FEDERATION =
      FederationLoader.parse(
          """
          document: orders
          identity: {order_id: BIGINT}
          fields:
            region: VARCHAR
            total: DECIMAL(10,2)
            note: VARCHAR?
            rating: INTEGER
          collections:
            items: {number: INTEGER, shipped: DATE, price: "DECIMAL(10,2)?"}
            tags: {tag: VARCHAR}
            reviews: {review: INTEGER}
          sources:
            north: {view: "SELECT order_id, region, total, tags FROM orders WHERE region = 'N'"}
            south: {view: "SELECT order_id, region, total, tags FROM orders WHERE region = 'S'", shards: 2}
            notes: {view: "SELECT order_id, note FROM orders"}
            outside: {view: "SELECT order_id, rating, reviews FROM orders", read_only: true}
            old: {view: "SELECT order_id, items FROM orders WHERE items.shipped < '2020-01-01'"}
            new: {view: "SELECT order_id, items FROM orders WHERE items.shipped >= '2020-01-01'"}
          """);

  static final String ORDER =
      "'create': {'region': 'N', 'total': 10, 'tags': [{'tag': 'b'}, {'tag': 'a'}],"
          + " 'items': [{'number': 1, 'shipped': '2019-01-01', 'price': 4}]}";

  /** The steps of one attempt, as the sources and the log see them. */
  enum Step {
    /** The document was read, and a shard is about to be sent its prepare. */
    READ,
    /** One more shard was sent its prepare. */
    PREPARE_SENT,
    /** Every affected shard holds its intent. The commit has not been sent. */
    PREPARED,
    /** The log has committed. The client has not been answered. */
    COMMITTED
  }

  final Federation federation;
  final CommitLog log;
  final ReplayingSources sources;
  final SourceClient reader;
  final AdmissionController admission =
      new AdmissionController(new AdmissionLimits(1, 1, 1, 1 << 20));
  final AtomicInteger commitCallCount = new AtomicInteger();
  final List<ChangePart> uploadedChunks = new CopyOnWriteArrayList<>();
  volatile Row hintedLocation;

  /** Runs on the coordinating thread at each step. */
  volatile Consumer<Step> stepListener = _ -> {};

  /** The methods of the coordinator's log that fail before, and that fail after taking effect. */
  volatile Predicate<String> losesRequest = _ -> false;

  volatile Predicate<String> losesResponse = _ -> false;

  final AmendmentCoordinator coordinator;
  private final AtomicInteger idCounter = new AtomicInteger();

  AmendmentFixture() {
    this(FEDERATION);
  }

  AmendmentFixture(Federation federation) {
    this.federation = federation;
    log = InMemoryCommitLogs.create(federation);
    sources = new ReplayingSources(log);
    reader = VersionOverlay.wrap(federation, sources, log);
    coordinator = createCoordinator(AmendmentCoordinator.Peers.NONE);
  }

  final AmendmentCoordinator createCoordinator(AmendmentCoordinator.Peers peers) {
    return new AmendmentCoordinator(
        federation,
        reader,
        Reflection.newProxy(
            ShardWriter.class, (_, method, arguments) -> callShardWriter(method, arguments)),
        Reflection.newProxy(CommitLog.class, (_, method, arguments) -> callLog(method, arguments)),
        peers,
        (_, _) -> hintedLocation,
        DocumentLookup.NONE);
  }

  private Object callShardWriter(Method method, Object[] arguments) throws Throwable {
    if (!method.getName().startsWith("prepare")) {
      return invokeMethod(sources, method, arguments);
    }
    stepListener.accept(Step.READ);
    Object result = invokeMethod(sources, method, arguments);
    stepListener.accept(Step.PREPARE_SENT);
    return result;
  }

  private Object callLog(Method method, Object[] arguments) throws Throwable {
    boolean isCommit = method.getName().equals("commitAmendments");
    if (isCommit) {
      stepListener.accept(Step.PREPARED);
    }
    DocfedException failure = new DocfedException(ErrorCode.COMMIT_LOG_UNAVAILABLE, "down");
    // The getKnown methods send no request.
    if (!method.getName().startsWith("getKnown") && losesRequest.test(method.getName())) {
      throw failure;
    }
    commitCallCount.addAndGet(isCommit ? 1 : 0);
    Object result = invokeMethod(log, method, arguments);
    if (result instanceof ChangePart chunk) {
      uploadedChunks.add(chunk);
    }
    if (losesResponse.test(method.getName())) {
      throw failure;
    }
    if (isCommit && result instanceof Decision.Accepted) {
      stepListener.accept(Step.COMMITTED);
    }
    return result;
  }

  private static Object invokeMethod(Object target, Method method, Object[] arguments)
      throws Throwable {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }

  /** Returns a request for order 1. Single quotes represent double ones. */
  static String createBody(String amendmentId, String fields) {
    return "{'amendment_id': '" + amendmentId + "', 'type': 'orders', 'id': 1, " + fields + "}";
  }

  static InputStream toStream(String json) {
    return new ByteArrayInputStream(json.replace('\'', '"').getBytes(UTF_8));
  }

  static AmendmentOutcome send(AmendmentService service, String body, Principal principal) {
    try {
      return service.amend(toStream(body), principal, (_, _) -> {});
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  AmendmentOutcome amend(String amendmentId, String fields) {
    return send(coordinator, createBody(amendmentId, fields), Principal.ADMINISTRATOR);
  }

  AmendmentOutcome amend(String fields) {
    return amend("generated-" + idCounter.incrementAndGet(), fields);
  }

  @CanIgnoreReturnValue
  long commit(String fields) {
    AmendmentOutcome outcome = amend(fields);
    assertThat(outcome).isInstanceOf(AmendmentOutcome.Committed.class);
    return ((AmendmentOutcome.Committed) outcome).number();
  }

  static String describeRefusal(AmendmentOutcome outcome) {
    assertThat(outcome).isInstanceOf(AmendmentOutcome.Aborted.class);
    DocfedException error = ((AmendmentOutcome.Aborted) outcome).error();
    return error.getCode() + ": " + error.getMessage();
  }

  /** Returns the rows of order 1 at a source, header first. */
  List<String> listRows(String sourceName) {
    DocumentId id = DocumentId.of(1);
    Shard shard = federation.getShard(federation.findSource(sourceName), id);
    long snapshot = log.readSnapshot(Deadline.createUnlimited()).number();
    List<String> rows = new ArrayList<>();
    for (Fragment fragment : federation.getSchema().fragments()) {
      sources
          .readRows(shard, id, fragment, null, snapshot)
          .forEach(row -> rows.add(row.toString()));
    }
    return rows;
  }
}
