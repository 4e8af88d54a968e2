package io.docfed.commitlog.client;

import io.docfed.commitlog.Decision;
import io.docfed.commitlog.LogHead;
import io.docfed.commitlog.protocol.Command;
import io.docfed.commitlog.protocol.Query;
import io.docfed.model.Deadline;
import io.docfed.rpc.Topology;
import java.util.List;

/** The path from a client to the log's leader. Failures are those of {@link CommitLog}. */
interface LogConnection extends AutoCloseable {
  LogHead readHead(Deadline deadline);

  Decision propose(Command command, Deadline deadline);

  /** Runs the query on a leader that has applied commit minimumNumber. */
  <R> R query(Query<R> query, long minimumNumber, Deadline deadline);

  /** See {@link CommitLog#listKnownMembers}. */
  default List<Topology.Node> listKnownMembers() {
    return List.of();
  }

  /** See {@link CommitLog#expectCommit}. */
  default void expectCommit(long number) {}

  @Override
  void close();
}
