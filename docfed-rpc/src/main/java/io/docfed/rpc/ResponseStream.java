package io.docfed.rpc;

import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * The items that a server pushes for one call. At most 2 MiB and one more item wait here: the
 * server blocks until the reader has taken some. One thread reads, and any thread may close.
 */
public final class ResponseStream implements AutoCloseable {
  private record End(@Nullable DocfedException failure) {}

  private final BlockingQueue<Object> queue = new LinkedBlockingQueue<>();
  private final ClientCall call;
  private @Nullable End end;

  /** The credit that is due. */
  private int consumedBytes;

  ResponseStream(
      Peer peer, TrafficClass trafficClass, int method, byte[] payload, Deadline deadline) {
    ResponseListener listener =
        new ResponseListener() {
          @Override
          public void onItem(byte[] item) {
            queue.add(item);
          }

          @Override
          public void onResponse(byte[] unused) {
            queue.add(new End(null));
          }

          @Override
          public void onFailure(DocfedException failure) {
            queue.add(new End(failure));
          }
        };
    call = peer.send(trafficClass, method, payload, deadline, listener);
  }

  /**
   * Waits for the next item, and returns null once the server has ended the stream.
   *
   * @throws DocfedException if the call failed or the stream was closed
   */
  public byte @Nullable [] readItem() throws InterruptedException {
    if (end == null) {
      Object next = queue.take();
      if (next instanceof byte[] item) {
        consumedBytes += Frames.getCreditCost(item);
        if (consumedBytes >= Frames.STREAM_WINDOW_BYTES / 4) {
          call.grantCredit(consumedBytes);
          consumedBytes = 0;
        }
        return item;
      }
      end = (End) next;
    }
    DocfedException failure = end.failure();
    if (failure != null) {
      throw failure;
    }
    return null;
  }

  /** Returns whether {@link #readItem} would return without waiting. */
  public boolean isReady() {
    return end != null || !queue.isEmpty();
  }

  /** Cancels the call and wakes a blocked reader. */
  @Override
  public void close() {
    call.cancel();
    queue.add(new End(new DocfedException(ErrorCode.TIMEOUT, "the stream was closed")));
  }
}
