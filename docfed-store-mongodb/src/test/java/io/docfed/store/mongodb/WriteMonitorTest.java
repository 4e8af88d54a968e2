package io.docfed.store.mongodb;

import com.mongodb.client.ClientSession;
import io.docfed.model.Deadline;
import io.docfed.model.ErrorCode;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class WriteMonitorTest extends PaymentsFixture {
  /** A server with authentication sends no cluster time just after its start. */
  @Test
  void sourceIsUnreachableUntilTheSessionHasAClusterTime() {
    SideCollections side = new SideCollections(createSource(false));
    Deadline deadline = Deadline.after(Duration.ofMinutes(2));
    try (MongoStore store = (MongoStore) openStore(false);
        WriteMonitor monitor =
            new WriteMonitor(
                store.database,
                store.fragments,
                side,
                store.database.getCollection(side.getStateName()).find().first());
        ClientSession session = store.database.getClient().startSession()) {
      assertFails(
          () -> monitor.verifyWrites(session, deadline),
          ErrorCode.SOURCE_UNREACHABLE,
          "cluster time");

      var _ = store.database.getCollection(side.getStateName()).find(session).first();
      monitor.verifyWrites(session, deadline);
    }
  }
}
