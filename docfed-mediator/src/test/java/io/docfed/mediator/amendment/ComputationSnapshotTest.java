package io.docfed.mediator.amendment;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.LogHead;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.live.DocumentLookup;
import io.docfed.model.Deadline;
import io.docfed.model.change.Snapshot;
import io.docfed.model.config.FederationLoader;
import io.docfed.source.client.ShardWriter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A source admits computed values by the prepare's snapshot, so they must be no older. */
class ComputationSnapshotTest extends AmendmentFixture {
  ComputationSnapshotTest() {
    super(
        FederationLoader.parse(
            """
            document: orders
            identity: {order_id: BIGINT}
            fields: {note: VARCHAR, balance: "BIGINT?"}
            sources:
              shop: {view: SELECT * FROM orders, store: {type: postgresql, computed_fields: [balance]}}
            """));
  }

  @Test
  void computesAfterACommitThatTheEarlyReadHasMissed() {
    commit("'create': {'note': 'first'}");
    LogHead earlierHead = log.readHead(Deadline.createUnlimited());
    AmendmentOutcome other =
        send(
            coordinator,
            "{'amendment_id': 'other', 'type': 'orders', 'id': 2, 'create': {'note': 'other'}}",
            Principal.ADMINISTRATOR);
    List<Long> computedSnapshots = new ArrayList<>();
    AmendmentCoordinator lagging =
        new AmendmentCoordinator(
            federation,
            reader,
            Reflection.newProxy(
                ShardWriter.class,
                (_, method, arguments) -> {
                  if (method.getName().equals("computeValues")) {
                    computedSnapshots.add(((Snapshot) arguments[2]).number());
                  }
                  return method.invoke(sources, arguments);
                }),
            Reflection.newProxy(
                CommitLog.class,
                (_, method, arguments) ->
                    method.getName().equals("getKnownHead")
                        ? earlierHead
                        : method.invoke(log, arguments)),
            AmendmentCoordinator.Peers.NONE,
            (_, _) -> null,
            DocumentLookup.NONE);

    assertThat(send(lagging, createBody("late", "'set': {'note': 'x'}"), Principal.ADMINISTRATOR))
        .isInstanceOf(AmendmentOutcome.Committed.class);
    assertThat(computedSnapshots).containsExactly(((AmendmentOutcome.Committed) other).number());
  }
}
