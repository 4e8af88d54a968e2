package io.docfed.source.node.prepare;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.value.Row;
import io.docfed.rpc.ServerCall;
import io.docfed.source.node.lifecycle.NodeState;
import java.util.ArrayList;
import java.util.List;

/** Decodes and validates the calls that carry changes. Each begins with a snapshot and a commit. */
final class WriteCalls {
  private WriteCalls() {}

  static List<DocumentChange> readChanges(Shard shard, ByteReader input) {
    List<DocumentChange> changes = new ArrayList<>();
    while (input.getRemaining() > 0) {
      changes.add(checkChange(shard, DocumentChange.read(input)));
    }
    return changes;
  }

  /** A node that lags must not acknowledge, as its disk may be an old one. */
  static void runWhenCurrent(NodeState state, ServerCall call, Runnable action) {
    state.checkReady();
    state.runAfterCommit(readLastCommit(call), call.getDeadline(), action, call::fail);
  }

  /** Returns the shard's last commit in the call's snapshot. */
  static long readLastCommit(ServerCall call) {
    ByteReader input = new ByteReader(call.getPayload());
    input.readVarLong();
    return input.readVarLong();
  }

  /** Returns its argument. */
  static DocumentChange checkChange(Shard shard, DocumentChange change) {
    Source source = shard.source();
    if (source.readOnly()) {
      throw new DocfedException(ErrorCode.INVALID_REQUEST, "source " + source + " is read-only");
    }
    if (!shard.covers(change.id())) {
      throw new DocfedException(
          ErrorCode.SOURCE_ERROR,
          "document %s does not belong to shard %s".formatted(change.id(), shard));
    }
    for (RowChange row : change.rows()) {
      Row after = row.after();
      if (source.views().stream()
          .noneMatch(
              view ->
                  view.fragment().index() == row.fragmentIndex()
                      && (after == null || view.coversRow(after)))) {
        throw new DocfedException(
            ErrorCode.SOURCE_ERROR,
            "a row of document %s is outside the view of source %s".formatted(change.id(), source));
      }
    }
    return change;
  }
}
