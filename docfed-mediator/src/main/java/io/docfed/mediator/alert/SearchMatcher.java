package io.docfed.mediator.alert;

import io.docfed.mediator.access.AccessPolicy;
import io.docfed.model.Deadline;
import org.jspecify.annotations.Nullable;

/** Finds the alerts of commits, for the searches that it has been given. For one thread. */
public interface SearchMatcher {
  /** Receives the alerts of a batch in any order. */
  interface Sink {
    void addAlert(SavedSearch search, Alert alert);

    /** Says that the matches of any search may have changed. */
    void requireResynchronization(String reason);

    /** Must be called at least every second, and throws if the evaluator has been replaced. */
    void reportProgress();
  }

  /** Commits that have been read, and are evaluated against the searches of a later moment. */
  interface Batch {
    long getEndNumber();

    boolean hasMore();

    void findAlerts(Sink sink);
  }

  /**
   * Adds the search, or replaces it under another policy.
   *
   * @return why it is invalid, and therefore ignored, or null
   */
  @Nullable String putSearch(SavedSearch search, AccessPolicy policy);

  void removeSearch(SavedSearch search);

  /** Returns the heap size of what the matcher holds for the search, without the search itself. */
  long estimateBytes(SavedSearch search);

  /** Returns the next commits, or none after a short wait. */
  Batch readBatch(long afterNumber, Deadline deadline);
}
