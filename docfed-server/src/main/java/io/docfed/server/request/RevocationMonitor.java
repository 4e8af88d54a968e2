package io.docfed.server.request;

import io.docfed.mediator.access.Principal;
import io.docfed.model.DocfedException;
import io.docfed.server.auth.Authenticator;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Cancels the running reads of a user whose token was revoked or whose policy changed, and those
 * whose access cannot be checked. A streamed answer could otherwise deliver all documents for as
 * long as its timeout. A revoked user's import is cancelled too, unless it is already committing.
 *
 * <p>A read also makes the check before each output, so it sends nothing while this monitor waits
 * for the accounts.
 */
public final class RevocationMonitor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RevocationMonitor.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final RequestTracker tracker;
  private final Authenticator authenticator;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("revocations").daemon().factory());

  public RevocationMonitor(RequestTracker tracker, Authenticator authenticator) {
    this.tracker = tracker;
    this.authenticator = authenticator;
    tracker.setRevocationCheck(request -> isRevoked(authenticator, request));
    var _ =
        thread.scheduleWithFixedDelay(
            this::cancelRevokedRequests,
            POLL_INTERVAL.toNanos(),
            POLL_INTERVAL.toNanos(),
            TimeUnit.NANOSECONDS);
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }

  private static boolean isRevoked(Authenticator authenticator, ActiveRequest request) {
    String token = request.findToken();
    return token != null && authenticator.isRevoked(token, request.getPrincipal());
  }

  private void cancelRevokedRequests() {
    boolean accountsAreReadable = true;
    for (ActiveRequest request : tracker.listRequests(Principal.ADMINISTRATOR)) {
      boolean isRead = request.getOperation().isCancellable();
      if (request.findToken() == null
          || !(isRead || request.getOperation() == Operation.IMPORT)
          || request.getElapsedNanos() <= POLL_INTERVAL.toNanos()
          || request.getPrincipal().equals(Principal.ADMINISTRATOR)) {
        continue;
      }
      try {
        if (accountsAreReadable && isRevoked(authenticator, request)) {
          request.cancel();
        }
      } catch (DocfedException e) {
        LOG.warn(
            "cancelling running reads, because the accounts are unreadable: {}", e.getMessage());
        accountsAreReadable = false;
      }
      if (isRead && !accountsAreReadable) {
        request.cancel();
      }
    }
  }
}
