package io.docfed.source.node.definition;

import io.docfed.definition.NodeDefinition;
import io.docfed.model.Deadline;
import java.time.Duration;

/**
 * The version of the definition that a source node serves, and the earlier ones whose writes it
 * still prepares. For one thread.
 */
final class ServedVersion {
  /**
   * A mediator that has adopted a version in place would take the refusal of a write that it sent
   * just before for an outage. An import of the earlier version, which cannot commit, ends after
   * this time.
   */
  private static final Duration EARLIER_WRITE_TIMEOUT = Duration.ofSeconds(10);

  private long version;
  private long oldestWriteVersion;
  private Deadline earlierWriteExpiry = Deadline.afterMillis(0);

  /** Returns 0 while the node is in no active version. */
  long getVersion() {
    return version;
  }

  void reset() {
    version = 0;
  }

  void advanceTo(NodeDefinition definition) {
    if (!definition.canAdvanceFrom(version)) {
      oldestWriteVersion = definition.getVersion();
    } else if (earlierWriteExpiry.isExpired()) {
      oldestWriteVersion = version;
    }
    earlierWriteExpiry = Deadline.after(EARLIER_WRITE_TIMEOUT);
    version = definition.getVersion();
  }

  long getOldestWriteVersion(long boundVersion) {
    return earlierWriteExpiry.isExpired() ? boundVersion : oldestWriteVersion;
  }
}
