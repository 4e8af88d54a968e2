package io.docfed.mediator.read;

import io.docfed.commitlog.CommitLog;
import io.docfed.model.Deadline;
import io.docfed.model.DefinitionChangedException;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import java.time.Duration;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides whether a request has failed because its cluster definition is no longer active. */
public final class DefinitionChanges {
  private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(1);

  /** The errors that a changed field, source or capability can cause. */
  private static final Set<ErrorCode> DEPENDENT_CODES =
      Set.of(
          ErrorCode.INVALID_QUERY,
          ErrorCode.INVALID_REQUEST,
          ErrorCode.SOURCE_ERROR,
          ErrorCode.SOURCE_UNREACHABLE);

  private DefinitionChanges() {}

  /** Returns the change that may have caused failure, or null. May read the head of log. */
  public static @Nullable DefinitionChangedException findChange(
      CommitLog log, DocfedException failure) {
    if (failure instanceof DefinitionChangedException change) {
      return change;
    }
    try {
      if (DEPENDENT_CODES.contains(failure.getCode())) {
        log.readHead(Deadline.after(CHECK_TIMEOUT));
      }
      return null;
    } catch (DocfedException e) {
      return e instanceof DefinitionChangedException change ? change : null;
    }
  }
}
