package io.docfed.rpc;

import io.docfed.model.DocfedException;
import java.util.concurrent.CompletableFuture;

/**
 * Receives the outcome of a call: exactly one of {@link #onResponse} and {@link #onFailure}, unless
 * the call is cancelled first. Methods run on an event loop or in the sending thread, and must
 * neither block nor throw.
 */
public interface ResponseListener {
  void onResponse(byte[] payload);

  /**
   * Receives the handler's error, {@code TIMEOUT}, {@code OVERLOADED} or a {@link
   * PeerUnavailableException}.
   */
  void onFailure(DocfedException failure);

  /** Receives one item of a stream. */
  default void onItem(byte[] item) {}

  /** Returns a listener that completes the future with the call's outcome. */
  static ResponseListener createCompleting(CompletableFuture<byte[]> response) {
    return new ResponseListener() {
      @Override
      public void onResponse(byte[] payload) {
        response.complete(payload);
      }

      @Override
      public void onFailure(DocfedException failure) {
        response.completeExceptionally(failure);
      }
    };
  }
}
