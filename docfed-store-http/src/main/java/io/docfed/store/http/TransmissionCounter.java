package io.docfed.store.http;

import java.net.http.HttpRequest;
import java.nio.ByteBuffer;
import java.util.concurrent.Flow;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * An empty request body that counts how often the service may have processed the request.
 * HttpClient sends a GET again if its connection closes before the response, and has no option or
 * callback for that on one client. It does ask for the body's length once for each transmission.
 */
final class TransmissionCounter implements HttpRequest.BodyPublisher {
  private final AtomicInteger count = new AtomicInteger();
  private final boolean needsNewConnection;

  TransmissionCounter(boolean needsNewConnection) {
    this.needsNewConnection = needsNewConnection;
  }

  /** A pooled connection that the service is closing causes a second transmission. */
  boolean needsNewConnection() {
    return needsNewConnection;
  }

  @Override
  public long contentLength() {
    count.incrementAndGet();
    return 0;
  }

  @Override
  public void subscribe(Flow.Subscriber<? super ByteBuffer> subscriber) {
    HttpRequest.BodyPublishers.noBody().subscribe(subscriber);
  }

  /** Excludes a transmission that the service refused without processing it. */
  void recordRefusal() {
    count.decrementAndGet();
  }

  boolean isRepeated() {
    return count.get() > 1;
  }
}
