/**
 * Coordination of amendments, and their history.
 *
 * <p>An amendment takes five steps:
 *
 * <ol>
 *   <li>Read. The mediator takes a snapshot and the log's epoch in one quorum read, and meanwhile
 *       fetches the header and the named items at the last snapshot that it knows. It fetches them
 *       again if a commit between the two changed the document.
 *   <li>Compute. The sources' views decide which shards each row leaves, stays at or enters.
 *   <li>Prepare. Each of those shards saves the changes as an invisible intent, which takes no
 *       lock.
 *   <li>Commit. One log entry holds the rows before and after. The log rejects it if its id has
 *       committed, if its id was aborted after the epoch, or if the document changed after the
 *       snapshot. The last case restarts at step 1.
 *   <li>Acknowledge. Sources apply the change from the log, and delay a subquery until they have.
 * </ol>
 *
 * <p>A mediator that exits before step 4 leaves only intents and chunks, which expire with their
 * snapshot.
 *
 * <p>If a materialized view locates the header, steps 2 and 3 start from the view's copy of it. The
 * commit is sent only if the source then returns the same row.
 *
 * <p>A create asks every partition whether its id is free. If creates are frequent, a mediator
 * instead reads the largest id periodically, and commits a larger id with that snapshot, so that
 * step 4 detects any collision.
 *
 * <p>A mediator runs one batch at a time for each document, and requests that arrive meanwhile form
 * the next batch. After a conflict, it forwards that document's amendments to one owner, chosen by
 * rendezvous hashing. Ownership only saves retries: if the owner is unreachable, the first mediator
 * runs the request itself.
 */
@NullMarked
package io.docfed.mediator.amendment;

import org.jspecify.annotations.NullMarked;
