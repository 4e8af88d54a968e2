package io.docfed.view.query;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Uninterruptibles;
import io.docfed.mediator.read.QueryContext;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.MaterializedView;
import io.docfed.model.io.ByteReader;
import io.docfed.model.schema.Schema;
import io.docfed.rpc.Routes;
import io.docfed.rpc.ServerCall;
import io.docfed.view.ViewReader;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers the mediators' calls on a view node. Calls run on platform threads, which page faults and
 * long scans do not take from other calls. Calls that have run long share half of the cores.
 */
public final class ViewQueryService implements AutoCloseable {
  private static final int MAX_CALL_COUNT = 1024;
  private static final long LIGHT_CALL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A fetch of 4 MiB takes up to a quarter of this while it is read, encoded and compressed. */
  private static final long HEAP_BYTES_PER_FETCH = 128 << 20;

  private static final int MAX_FETCH_COUNT =
      Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_FETCH, 1, MAX_CALL_COUNT);

  private static final Duration COLD_TIME = Duration.ofSeconds(30);

  /** Starts with the process's first light call. */
  private static final Supplier<Deadline> COLD_EXPIRY =
      Suppliers.memoize(() -> Deadline.after(COLD_TIME));

  /**
   * More runnable threads would starve the JIT compiler of a cold node. Several for each core keep
   * the disk busy. A warm node has no such limit, because a call may run for long in its first
   * slice.
   */
  private final Semaphore lightPermits =
      new Semaphore(Math.max(8, 3 * Runtime.getRuntime().availableProcessors()), true);

  private final Semaphore lightFetchPermits = new Semaphore(MAX_FETCH_COUNT);
  private final Semaphore bulkFetchPermits = new Semaphore(MAX_FETCH_COUNT);
  private final ShardEvaluator evaluator;
  private final Map<String, Definition> definitionsByName = new HashMap<>();
  private final Semaphore heavyPermits =
      new Semaphore(Math.max(2, Runtime.getRuntime().availableProcessors() / 2), true);
  private final ThreadPoolExecutor workers =
      new ThreadPoolExecutor(
          0,
          MAX_CALL_COUNT,
          1,
          TimeUnit.MINUTES,
          new SynchronousQueue<>(),
          Thread.ofPlatform().daemon().name("view-call-", 0).factory());

  private record Definition(Schema schema, long hash) {}

  public ViewQueryService(Federation federation, ViewReader reader) {
    evaluator = new ShardEvaluator(federation, reader);
    for (MaterializedView view : federation.getMaterializedViews()) {
      definitionsByName.put(view.name(), new Definition(view.schema(), view.hashContent()));
    }
  }

  public void addRoutes(Routes routes) {
    routes.addInline(
        ViewCodec.METHOD,
        call -> {
          try {
            workers.execute(() -> call.runHandler(this::answerCall));
          } catch (RejectedExecutionException _) {
            throw new DocfedException(
                ErrorCode.OVERLOADED,
                "a view node has reached its limit of " + MAX_CALL_COUNT + " calls");
          }
        });
  }

  private void answerCall(ServerCall call) {
    ByteReader input = new ByteReader(call.getPayload());
    ViewCodec.Header header = ViewCodec.readHeader(input);
    Definition definition = definitionsByName.get(header.request().viewName());
    if (definition == null || definition.hash() != header.definitionHash()) {
      throw new DocfedException(
          ErrorCode.SOURCE_UNREACHABLE,
          "the node has another definition of view " + header.request().viewName());
    }
    ViewOperation<?> operation = ViewCodec.readOperation(definition.schema(), input);
    Semaphore fetchPermits = header.bulk() ? bulkFetchPermits : lightFetchPermits;
    try (Throttle throttle =
        new Throttle(
            header.bulk(),
            operation instanceof ViewOperation.Fetch ? fetchPermits : null,
            call.getDeadline())) {
      QueryContext context = QueryContext.createUnlimited(call.getDeadline());
      call.respond(
          ViewCodec.encodeResponse(
              operation, evaluator.evaluate(header.request(), operation, context, throttle)));
    }
  }

  @Override
  public void close() {
    workers.shutdown();
  }

  /**
   * On a cold node, a light call holds one permit throughout. A heavy call queues for one before
   * each slice, so that heavy calls are interleaved. A fetch first takes a permit that bounds its
   * memory, and holds that until it has responded.
   */
  private final class Throttle implements Runnable, AutoCloseable {
    private final boolean bulk;
    private final Deadline deadline;
    private @Nullable Long firstSliceNanos;
    private @Nullable Semaphore heldPermits;
    private final @Nullable Semaphore fetchPermits;

    Throttle(boolean bulk, @Nullable Semaphore fetchPermits, Deadline deadline) {
      this.fetchPermits = fetchPermits;
      this.bulk = bulk;
      this.deadline = deadline;
    }

    @Override
    public void run() {
      if (firstSliceNanos == null) {
        if (fetchPermits != null) {
          acquirePermit(fetchPermits);
        }
        firstSliceNanos = System.nanoTime();
        if (!bulk && !COLD_EXPIRY.get().isExpired()) {
          acquirePermit(lightPermits);
          heldPermits = lightPermits;
          firstSliceNanos = System.nanoTime();
        }
      }
      if (bulk || System.nanoTime() - firstSliceNanos > LIGHT_CALL_NANOS) {
        releasePermit();
        acquirePermit(heavyPermits);
        heldPermits = heavyPermits;
      }
    }

    private void acquirePermit(Semaphore permits) {
      if (!Uninterruptibles.tryAcquireUninterruptibly(
          permits, deadline.getRemainingNanos(), TimeUnit.NANOSECONDS)) {
        throw deadline.toException();
      }
    }

    @Override
    public void close() {
      releasePermit();
      if (fetchPermits != null && firstSliceNanos != null) {
        fetchPermits.release();
      }
    }

    private void releasePermit() {
      if (heldPermits != null) {
        heldPermits.release();
        heldPermits = null;
      }
    }
  }
}
