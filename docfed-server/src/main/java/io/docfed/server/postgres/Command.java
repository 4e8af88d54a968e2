package io.docfed.server.postgres;

import io.docfed.model.DocfedException;
import io.docfed.model.schema.Schema;
import io.docfed.server.postgres.catalog.CatalogQuery;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement, classified by who runs it. */
sealed interface Command {
  /** A query of the engine. */
  record Query(String sql) implements Command {}

  /** A query of the system catalog. */
  record Catalog(String sql, CatalogQuery query) implements Command {}

  /** An INSERT, an UPDATE or a DELETE. */
  record Write(String sql) implements Command {}

  /**
   * A {@link Write} whose queries have been analyzed.
   *
   * @param schema the one whose names and types the queries have
   * @param declaredOids the parameter types that the client has sent
   */
  record PreparedWrite(
      WriteStatement statement,
      PreparedStatement rows,
      @Nullable PreparedStatement returning,
      Schema schema,
      List<Integer> declaredOids)
      implements Command {}

  /** The query of a write that the active definition or the user's policy refuses. */
  record Refused(DocfedException error) implements Command {}

  /** SET TRANSACTION or SET SESSION CHARACTERISTICS. */
  record AssignAll(List<Assign> assignments) implements Command {}

  record Empty() implements Command {}

  /** A command that has nothing to do here, such as UNLISTEN. */
  record NoOperation(String tag) implements Command {}

  /** Sets a parameter. A null value resets it, and a null name resets all. */
  record Assign(String tag, @Nullable String name, @Nullable String value, boolean local)
      implements Command {}

  record Show(String name) implements Command {}

  /** A null isolation level keeps the current one. */
  record Begin(String tag, @Nullable String isolationLevel) implements Command {}

  /** SET TRANSACTION SNAPSHOT. */
  record ImportSnapshot(long snapshot) implements Command {}

  record End(boolean commit) implements Command {}

  record Savepoint(String name) implements Command {}

  record ReleaseSavepoint(String name) implements Command {}

  record RollbackToSavepoint(String name) implements Command {}

  record Declare(String cursorName, String sql) implements Command {}

  /** A {@link Declare} whose query has been analyzed. */
  record OpenCursor(String cursorName, PreparedStatement query) implements Command {}

  record Fetch(String cursorName, long rowCount) implements Command {}

  /** Closes a cursor, or all if the name is null. */
  record Close(@Nullable String cursorName) implements Command {}

  /** COPY TO STDOUT. */
  record Copy(CopyOptions options, String sql) implements Command {}

  /** A {@link Copy} whose query has been analyzed. */
  record CopyOut(CopyOptions options, PreparedStatement query) implements Command {}

  /** Removes a prepared statement, or all if the name is null. */
  record Deallocate(@Nullable String statementName) implements Command {}

  record DiscardAll() implements Command {}
}
