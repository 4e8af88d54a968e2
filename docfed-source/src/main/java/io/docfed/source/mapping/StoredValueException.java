package io.docfed.source.mapping;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * A SOURCE_ERROR whose message quotes stored data. A node logs the message and answers with {@link
 * #redact}, because a client's policy may hide the row or the field.
 */
@SuppressWarnings("serial") // Never serialized.
public final class StoredValueException extends DocfedException {
  private final String redactedMessage;

  public StoredValueException(String message, String redactedMessage) {
    this(message, redactedMessage, null);
  }

  public StoredValueException(String message, String redactedMessage, @Nullable Throwable cause) {
    super(ErrorCode.SOURCE_ERROR, message, cause);
    this.redactedMessage = redactedMessage;
  }

  /** Returns an error about a document, whose id only the node's log gets. */
  public static StoredValueException createForDocument(String problem, Object id) {
    return new StoredValueException(problem + " in document " + id, problem);
  }

  /** Returns this error with a suffix, such as the document's id, that is redacted too. */
  public StoredValueException appendDetail(String suffix) {
    return new StoredValueException(getMessage() + suffix, redactedMessage);
  }

  /** Returns this error without the data, and with the log or command that shows it. */
  public DocfedException redact(String dataLocation) {
    return new DocfedException(
        getCode(), redactedMessage + " (" + dataLocation + " shows the data)");
  }
}
