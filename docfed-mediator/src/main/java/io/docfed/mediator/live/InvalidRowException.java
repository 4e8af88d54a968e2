package io.docfed.mediator.live;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;

/** A read needs a row that its mirror lacks. The user may not be entitled to know of that row. */
public final class InvalidRowException extends DocfedException {
  private static final long serialVersionUID = 1;

  InvalidRowException(String problem) {
    super(ErrorCode.SOURCE_ERROR, problem);
  }
}
