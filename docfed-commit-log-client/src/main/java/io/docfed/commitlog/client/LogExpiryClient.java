package io.docfed.commitlog.client;

import io.docfed.commitlog.Decision;
import io.docfed.commitlog.LogExpiry;
import io.docfed.commitlog.protocol.Command;
import io.docfed.commitlog.protocol.Query;
import io.docfed.model.Deadline;
import io.docfed.model.id.DocumentId;
import java.time.Duration;

/** Sends the commands and queries of {@link LogExpiry} through a client's connection. */
record LogExpiryClient(LogConnection connection) implements LogExpiry {
  @Override
  public Progress readProgress(Duration minAge, Deadline deadline) {
    return connection.query(new Query.ExpiryProgress(minAge.toMillis()), 0, deadline);
  }

  @Override
  public boolean expireChanges(long number, long definitionVersion, Deadline deadline) {
    return connection.propose(new Command.ExpireChanges(number, definitionVersion), deadline)
            instanceof Decision.Accepted(long remainingCount)
        && remainingCount > 0;
  }

  @Override
  public long readExpiredVersion(DocumentId id, Deadline deadline) {
    return connection.query(
        new Query.ExpiredVersion(id), connection.readHead(deadline).position().number(), deadline);
  }
}
