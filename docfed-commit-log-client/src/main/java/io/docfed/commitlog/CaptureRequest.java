package io.docfed.commitlog;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;

/**
 * The net changes to distinct documents between two positions of a live source's change stream.
 * Without writes, it only advances the position.
 *
 * @param captureId random, so that a repeated copy of an accepted request is recognized
 */
public record CaptureRequest(
    String sourceName,
    long captureId,
    StreamPosition from,
    StreamPosition to,
    List<DocumentWrite> writes) {
  public CaptureRequest {
    checkArgument(
        to.generation() >= from.generation(), "position %s is older than position %s", to, from);
    DocumentWrite.checkDistinctDocuments(writes);
  }
}
