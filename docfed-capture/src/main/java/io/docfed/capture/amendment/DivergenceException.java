package io.docfed.capture.amendment;

/** The database and the log disagree about amendments, so capture waits for an operator. */
public final class DivergenceException extends RuntimeException {
  private static final long serialVersionUID = 1;

  DivergenceException(String message) {
    super(message);
  }
}
