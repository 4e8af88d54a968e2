/**
 * A member of the replicated commit log, on SOFAJRaft and RocksDB.
 *
 * <p>Members are identified by name, so their addresses can change. A member's directory holds:
 *
 * <ul>
 *   <li>{@code raft-log} and {@code raft-meta}: recent entries, the term and the vote. The log is
 *       compacted after every 128 MiB of entries.
 *   <li>{@code archive}: every commit with its rows before and after, indexed by shard, document
 *       and amendment id. Commits are never deleted, so a source can catch up from a backup of any
 *       age. Aborted ids and uncommitted chunks are deleted with their snapshot.
 *   <li>{@code raft-snapshot}: hard links to the archive's files as of the last compaction. A
 *       member that needs compacted entries copies these files, and the leader postpones compaction
 *       until that member has loaded them.
 * </ul>
 *
 * <p>journal/log-recovery.md has the rules by which a restarted member rejoins.
 */
@NullMarked
package io.docfed.commitlog.raft;

import org.jspecify.annotations.NullMarked;
