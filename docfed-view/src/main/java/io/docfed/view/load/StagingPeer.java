package io.docfed.view.load;

import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.io.Codecs;
import io.docfed.rpc.Peer;
import io.docfed.rpc.TrafficClass;
import java.time.Duration;

/** The client of another process's {@link ImportStager}. */
public record StagingPeer(Peer peer) implements ViewUpload.Receiver {
  private static final Duration DISCARD_TIMEOUT = Duration.ofSeconds(2);

  /** A small import's only message is interactive, so a silent process is given up in a second. */
  @Override
  public void sendMessage(StagingMessage message, Duration timeout) {
    boolean isOnlyMessage = message.sequenceNumber() == 0 && message.omittedIds() != null;
    var _ =
        peer.call(
            isOnlyMessage ? TrafficClass.INTERACTIVE : TrafficClass.BULK,
            StagingMessage.METHOD,
            Codecs.encode(message::write),
            Deadline.after(timeout));
  }

  public void discardImport(String importId) {
    try {
      var _ =
          peer.call(
              TrafficClass.INTERACTIVE,
              StagingMessage.DISCARD_METHOD,
              Codecs.encode(output -> output.writeString(importId)),
              Deadline.after(DISCARD_TIMEOUT));
    } catch (DocfedException _) {
      // The process deletes the staged documents when they expire, or when it restarts.
    }
  }

  @Override
  public String toString() {
    return peer.getNode().name();
  }
}
