package io.docfed.model;

/**
 * The commit log has another version of the cluster definition than the caller's. The operation has
 * had no effect, and can be repeated under the active version.
 */
public class DefinitionChangedException extends DocfedException {
  private static final long serialVersionUID = 1;

  public DefinitionChangedException(long callerVersion, long activeVersion) {
    this(
        "the cluster definition has changed from version %d to %d; repeat the operation"
            .formatted(callerVersion, activeVersion));
  }

  protected DefinitionChangedException(String message) {
    super(ErrorCode.COMMIT_LOG_UNAVAILABLE, message);
  }
}
