package io.docfed.view.query;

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
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Answers the mediators' calls on a view node. Calls run on platform threads, which page faults and
 * long scans do not take from other calls. Calls that have run long share half of the cores.
 */
public final class ViewQueryService implements AutoCloseable {
  private static final int MAX_CALL_COUNT = 1024;
  private static final long LIGHT_CALL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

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
      definitionsByName.put(
          view.name(), new Definition(view.schema(), ViewCodec.hashDefinition(view)));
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
    try (Throttle throttle = new Throttle(header.bulk(), call.getDeadline())) {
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
   * Makes a heavy call queue for a permit before each slice, so that heavy calls are interleaved.
   */
  private final class Throttle implements Runnable, AutoCloseable {
    private final boolean bulk;
    private final Deadline deadline;
    private @Nullable Long firstSliceNanos;
    private boolean holdsPermit;

    Throttle(boolean bulk, Deadline deadline) {
      this.bulk = bulk;
      this.deadline = deadline;
    }

    @Override
    public void run() {
      if (firstSliceNanos == null) {
        firstSliceNanos = System.nanoTime();
      }
      if (bulk || System.nanoTime() - firstSliceNanos > LIGHT_CALL_NANOS) {
        close();
        holdsPermit =
            Uninterruptibles.tryAcquireUninterruptibly(
                heavyPermits, deadline.getRemainingNanos(), TimeUnit.NANOSECONDS);
        if (!holdsPermit) {
          throw deadline.toException();
        }
      }
    }

    @Override
    public void close() {
      if (holdsPermit) {
        holdsPermit = false;
        heavyPermits.release();
      }
    }
  }
}
