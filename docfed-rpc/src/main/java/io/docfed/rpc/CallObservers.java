package io.docfed.rpc;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Reports the calls that this process makes on behalf of the queries that are being traced. */
public final class CallObservers {
  private static final Map<Long, Observer> OBSERVERS_BY_QUERY_ID = new ConcurrentHashMap<>();

  /**
   * A call that has ended. One that was cancelled, such as a hedged call that lost, is not
   * reported.
   *
   * @param failureCode null if it succeeded
   */
  public record Call(
      Topology.Node node,
      int method,
      long elapsedNanos,
      int requestBytes,
      int responseBytes,
      @Nullable ErrorCode failureCode) {}

  /** Runs on an event loop as the call ends, and must not block. */
  public interface Observer {
    void recordCall(Call call);
  }

  private CallObservers() {}

  public static void register(long queryId, Observer observer) {
    OBSERVERS_BY_QUERY_ID.put(queryId, observer);
  }

  public static void unregister(long queryId) {
    OBSERVERS_BY_QUERY_ID.remove(queryId);
  }

  /** Returns {@code listener} itself unless the query is traced. */
  static ResponseListener decorate(
      ResponseListener listener, long queryId, Topology.Node node, int method, int requestBytes) {
    Observer observer = OBSERVERS_BY_QUERY_ID.isEmpty() ? null : OBSERVERS_BY_QUERY_ID.get(queryId);
    if (observer == null) {
      return listener;
    }
    long startNanos = System.nanoTime();
    return new ResponseListener() {
      @Override
      public void onResponse(byte[] payload) {
        observer.recordCall(
            new Call(
                node, method, System.nanoTime() - startNanos, requestBytes, payload.length, null));
        listener.onResponse(payload);
      }

      @Override
      public void onFailure(DocfedException failure) {
        observer.recordCall(
            new Call(
                node, method, System.nanoTime() - startNanos, requestBytes, 0, failure.getCode()));
        listener.onFailure(failure);
      }

      @Override
      public void onItem(byte[] item) {
        listener.onItem(item);
      }
    };
  }
}
