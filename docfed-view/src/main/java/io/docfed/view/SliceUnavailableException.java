package io.docfed.view;

/** A pinned slice cannot answer. The caller treats its whole range as uncovered. */
public final class SliceUnavailableException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public SliceUnavailableException(String message) {
    super(message);
  }

  public SliceUnavailableException(String message, Throwable cause) {
    super(message, cause);
  }
}
