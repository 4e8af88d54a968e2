package io.docfed.mediator.amendment;

import io.docfed.model.id.DocumentId;

/**
 * Is notified of each step of an amendment, on the coordinating thread. Implementations are found
 * by {@link java.util.ServiceLoader}: a tracer can time the steps, and a fault test can halt the
 * process at one.
 */
public interface AmendmentObserver {
  /** The steps of one attempt, in order. */
  enum Step {
    /** The header was read. No source has been written to. */
    READ,
    /** One chunk of a large amendment is in the log. */
    CHUNK_UPLOADED,
    /** One more shard was sent its prepare. */
    PREPARE_SENT,
    /** Every affected shard holds its intent. The commit has not been sent. */
    PREPARED,
    /** The log has committed. The client has not been answered. */
    COMMITTED
  }

  void onStep(Step step, DocumentId id);
}
