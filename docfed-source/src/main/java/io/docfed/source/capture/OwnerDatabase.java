package io.docfed.source.capture;

import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import java.util.List;
import java.util.Optional;

/**
 * The database of a live source. Methods throw a {@link DocfedException} with SOURCE_UNREACHABLE if
 * it does not answer, and with SOURCE_ERROR if it cannot be followed safely. That error names every
 * missing setting and grant.
 */
public interface OwnerDatabase {
  /**
   * Tests the prerequisites of capture, and changes nothing.
   *
   * @param scansValues whether to also convert every stored value
   * @return warnings
   */
  List<String> checkPrerequisites(boolean scansValues);

  /**
   * Starts a new stream. The reads of the stream see every transaction that it does not deliver.
   *
   * @param clusterId distinguishes this cluster's streams, whose idle ones may be deleted
   * @param lifetime aborts the stream's calls when it is cancelled
   */
  ChangeStream createStream(long clusterId, Deadline lifetime);

  /**
   * Continues after the transaction of a {@link ChangeEvent.Commit}, and disconnects any other
   * reader of that stream.
   *
   * @throws ContinuityException here or from the stream, before it delivers any event
   */
  ChangeStream resumeStream(long clusterId, byte[] position, Deadline lifetime);

  /**
   * Connects for a comparison with the mirror, or returns empty if no row can change without an
   * event or a discontinuity. The reader's scan begins with the header, if the source has one.
   */
  default Optional<TableReader> openVerificationReader(Deadline lifetime) {
    return Optional.empty();
  }

  /**
   * Opens no connection yet. Called only for a source with {@code amendments: true}, which {@link
   * #checkPrerequisites} must refuse if the database cannot prepare.
   */
  OwnerWriter openWriter();

  /**
   * Deletes the cluster's streams that have no reader, except that of retainedPosition. That may be
   * a position in another database of this type.
   */
  default void dropIdleStreams(long clusterId, byte[] retainedPosition) {}

  /** Removes all that capture of this source has put into the database, and describes each step. */
  List<String> releaseResources();
}
