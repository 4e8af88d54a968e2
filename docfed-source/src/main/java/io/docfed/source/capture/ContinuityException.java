package io.docfed.source.capture;

/** Rows may have changed without an event, so the mirror needs a resynchronization. */
public final class ContinuityException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ContinuityException(String reason) {
    super(reason);
  }
}
