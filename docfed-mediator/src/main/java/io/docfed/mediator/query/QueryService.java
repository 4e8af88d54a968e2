package io.docfed.mediator.query;

import io.docfed.mediator.access.Principal;
import io.docfed.mediator.read.AssembledDocument;
import io.docfed.mediator.read.QueryContext;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs SQL and reads documents under a user's access policy. Thread-safe. Every method blocks, and
 * fails with a {@link DocfedException}, which is a {@link io.docfed.planner.sql.SqlException} if
 * the error has a position.
 */
public interface QueryService {
  /** The longest cursor. It holds any request of 1 MiB, in base 64, with a position. */
  int MAX_CURSOR_LENGTH = 2_000_000;

  /**
   * Analyzes a statement without running it.
   *
   * @param parameterTypes the types that the client declared, by index. A null, VARCHAR or absent
   *     entry is inferred from the statement
   */
  StatementDescription describe(
      String sql, List<@Nullable DataType> parameterTypes, Principal user);

  /** Starts the first page of a query. Rows are computed as the result is read. */
  QueryResult execute(QueryRequest request, Principal user, QueryContext context);

  /** Returns the request that a cursor of the same user continues. */
  QueryRequest decodeCursor(String cursor, Principal user);

  /** Starts the page that a cursor of the same user denotes, at the first page's snapshot. */
  QueryResult resume(String cursor, Principal user, QueryContext context);

  /**
   * Returns one whole document, restricted to the fields that the user may read. Throws NOT_FOUND
   * only if it certainly does not exist or the user may not read it.
   *
   * @param snapshot null for the latest
   */
  AssembledDocument getDocument(
      DocumentId id, @Nullable Long snapshot, Principal user, QueryContext context);
}
