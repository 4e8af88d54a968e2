package io.docfed.mediator.amendment;

import io.docfed.mediator.access.Principal;
import io.docfed.mediator.admission.TemporaryDiskBudget;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Parses request bodies, and limits how many large ones are in progress. Thread-safe. */
final class RequestBodies {
  /** A larger request needs a permit, is never batched and is never forwarded. */
  static final int SMALL_BODY_BYTES = 64 << 10;

  /** A body, which may be valid, exceeds this mediator's memory limit while it is parsed. */
  static final class BodyMemoryLimitException extends DocfedException {
    private static final long serialVersionUID = 1;

    BodyMemoryLimitException(DocfedException cause) {
      super(cause.getCode(), cause.getMessage(), cause);
    }
  }

  interface RequestHandler<T> {
    /** The bytes are the whole body if it is small, and else null. */
    T handle(AmendmentRequest request, byte @Nullable [] bytes) throws IOException;
  }

  private final TemporaryDiskBudget diskBudget;
  private final LargeWritePermits parsePermits = new LargeWritePermits();
  private final LargeWritePermits largeRequests = new LargeWritePermits();

  RequestBodies(TemporaryDiskBudget diskBudget) {
    this.diskBudget = diskBudget;
  }

  static void changeBodyMemory(LongConsumer memoryBudget, long byteCount) {
    try {
      memoryBudget.accept(byteCount);
    } catch (DocfedException e) {
      throw e.getCode() == ErrorCode.LIMIT_EXCEEDED ? new BodyMemoryLimitException(e) : e;
    }
  }

  /**
   * Takes a large request's permit only once the body has arrived. The handler must not wait for
   * the client.
   */
  <T> T handleBody(
      byte[] start,
      InputStream body,
      RequestParser parser,
      Principal principal,
      LongConsumer memory,
      Deadline deadline,
      RequestHandler<T> handler)
      throws IOException {
    if (start.length < SMALL_BODY_BYTES) {
      try (AmendmentRequest request =
          parser.parse(new ByteArrayInputStream(start), principal.name())) {
        return handler.handle(request, start);
      }
    }
    try (LargeBodyInput input =
            new LargeBodyInput(
                new SequenceInputStream(new ByteArrayInputStream(start), body),
                parser,
                parsePermits,
                memory,
                diskBudget.createReservation(principal.name()));
        AmendmentRequest request = input.parseRequest(principal.name())) {
      largeRequests.acquire(deadline);
      try {
        return handler.handle(request, null);
      } finally {
        largeRequests.release();
      }
    }
  }
}
