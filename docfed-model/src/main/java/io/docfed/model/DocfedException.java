package io.docfed.model;

import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A failure with a public error code and a message that is safe to show to the client. */
public class DocfedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;
  private final transient List<String> unreachableSources;

  public DocfedException(ErrorCode code, String message) {
    this(code, message, List.of(), null);
  }

  public DocfedException(ErrorCode code, String message, @Nullable Throwable cause) {
    this(code, message, List.of(), cause);
  }

  /** Only INTERNAL errors record a stack trace: the others are frequent under overload. */
  public DocfedException(
      ErrorCode code, String message, List<String> unreachableSources, @Nullable Throwable cause) {
    super(message, cause, true, code == ErrorCode.INTERNAL);
    this.code = code;
    this.unreachableSources = List.copyOf(unreachableSources);
  }

  public static DocfedException createSourceUnreachable(Collection<String> sources, String reason) {
    List<String> names = List.copyOf(new TreeSet<>(sources));
    return new DocfedException(
        ErrorCode.SOURCE_UNREACHABLE,
        "unreachable: " + String.join(", ", names) + " (" + reason + ")",
        names,
        null);
  }

  public ErrorCode getCode() {
    return code;
  }

  public List<String> getUnreachableSources() {
    return unreachableSources;
  }

  @Override
  public String getMessage() {
    return Objects.requireNonNull(super.getMessage());
  }
}
