package io.docfed.rpc;

import io.docfed.model.Deadline;
import org.jspecify.annotations.Nullable;

/** A request in flight. */
public final class ClientCall {
  final int method;
  final Deadline deadline;
  final long queryId;
  final boolean isIdempotent;
  final ResponseListener listener;
  final DefinitionBinding binding;
  byte[] payload;
  int id;
  volatile @Nullable ClientConnection connection;

  ClientCall(
      int method,
      byte[] payload,
      Deadline deadline,
      long queryId,
      boolean isIdempotent,
      ResponseListener listener,
      DefinitionBinding binding) {
    this.binding = binding;
    this.isIdempotent = isIdempotent;
    this.queryId = queryId;
    this.method = method;
    this.payload = payload;
    this.deadline = deadline;
    this.listener = listener;
  }

  /**
   * Sends a cancellation to the server. An outcome that is already arriving may still reach the
   * listener.
   */
  public void cancel() {
    ClientConnection current = connection;
    if (current != null) {
      current.cancelCall(this);
    }
  }

  void grantCredit(int byteCount) {
    ClientConnection current = connection;
    if (current != null) {
      current.grantCredit(this, byteCount);
    }
  }
}
