package io.docfed.rpc;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;

/** A call failed because its peer is stopped, paused, partitioned or not authenticated. */
public final class PeerUnavailableException extends DocfedException {
  private static final long serialVersionUID = 1;

  public PeerUnavailableException(String nodeName, String reason) {
    super(ErrorCode.SOURCE_UNREACHABLE, "node " + nodeName + " is unreachable: " + reason);
  }
}
