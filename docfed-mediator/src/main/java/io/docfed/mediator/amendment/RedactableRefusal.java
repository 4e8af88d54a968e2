package io.docfed.mediator.amendment;

import io.docfed.model.DocfedException;

/**
 * The error with which a source answered a prepare or a dry run. An external database wrote its
 * message, which may quote any stored value, so {@link PolicyGuard#redactRefusal} replaces it.
 */
final class RedactableRefusal extends DocfedException {
  private static final long serialVersionUID = 1;

  RedactableRefusal(DocfedException error) {
    super(error.getCode(), error.getMessage(), error);
  }
}
