package io.docfed.mediator.amendment;

import io.docfed.model.DefinitionChangedException;

/**
 * The cluster definition changed while an amendment ran, and no attempt of it can commit. {@link
 * AmendmentService#resume} continues it under the active definition.
 */
public final class OutdatedAmendmentException extends DefinitionChangedException {
  private static final long serialVersionUID = 1;

  /** The epoch of a request that has not read the log's head. */
  static final long UNKNOWN_EPOCH = Long.MAX_VALUE;

  final byte[] body;

  /** The epoch that the request has read, which all its attempts must carry. */
  final long epoch;

  OutdatedAmendmentException(DefinitionChangedException cause, byte[] body, long epoch) {
    super(cause.getMessage());
    this.body = body;
    this.epoch = epoch;
  }
}
