package io.docfed.mediator.amendment;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import org.jspecify.annotations.Nullable;

/** A refusal whose message {@link PolicyGuard#redactRefusal} replaces for some users. */
final class RedactableRefusal extends DocfedException {
  private static final long serialVersionUID = 1;

  /** What the full message can disclose. */
  enum Disclosure {
    /** The source that holds a row. */
    PLACEMENT,
    /** Any stored value, because an external database wrote the message. */
    STORED_VALUES
  }

  final Disclosure disclosure;
  final String redactedMessage;

  private RedactableRefusal(
      ErrorCode code,
      String message,
      Disclosure disclosure,
      String redactedMessage,
      @Nullable Throwable cause) {
    super(code, message, cause);
    this.disclosure = disclosure;
    this.redactedMessage = redactedMessage;
  }

  /** Returns a refusal whose message names sources, and whose redactedMessage does not. */
  static RedactableRefusal createNamingSources(
      ErrorCode code, String message, String redactedMessage) {
    return new RedactableRefusal(code, message, Disclosure.PLACEMENT, redactedMessage, null);
  }

  /** Wraps the error with which a source answered a prepare or a dry run. */
  static RedactableRefusal wrapSourceError(DocfedException error) {
    return new RedactableRefusal(
        error.getCode(),
        error.getMessage(),
        Disclosure.STORED_VALUES,
        "a source refuses the changes, and its reason may quote data that is hidden from you (the mediator's log shows it)",
        error);
  }
}
