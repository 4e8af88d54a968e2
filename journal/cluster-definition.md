# The record of definitions

## Problem

Every process trusted its own federation file and cluster file. The commit log knew only each source's views, as field indexes, and the ranges after the first. A different scale, nullability, shard count, `read_only` or mapping therefore gave wrong answers or lost writes. The only guards were copies of the whole file in `DIR` and in each source node's directory. They were written before anything had accepted the file, so an edit that failed could not be reverted. The files in [bugs](bugs) describe each case.

## Design

The log's metadata has one entry for each source, `definition/NAME`: the schema, the source's views, capabilities, ranges, store type, `read_only`, and a managed source's mapping. `FederationChange` compares a file with an entry, and looks only at the fields that the source holds.

| Process | Compares | When |
|---|---|---|
| Mediator, view node, `import`, `backup` | every entry | whenever the metadata's version changes |
| Source node | its copy of its entry | before it opens its store |
| Source node | its entry | before it applies a commit or answers |
| `cluster up` | the nodes' copies, and changed databases | before it writes a file |

A node with a compatible but different definition goes through these steps (`ViewActivation`):

1. It serves under the recorded definition. It refuses values that only the new one allows, and accepts both sets of capabilities.
2. It waits until it is ready, every node of its source has accepted the same definition, and no reachable mediator is outdated. Until then the earlier file still works.
3. It replaces the entry, with a mark that a fence is pending. The update also checks the other sources' entries, so that two wrong files cannot leave a record that no file fits.
4. Whichever node sees the mark commits a fence and clears it. A write that read the old entry can then no longer commit.

## Options that were rejected

These come from reading the code. None was built or measured.

- **One entry for the whole schema.** A source that restarts first would record an appended field that its holder then refuses, and the field's type could not be corrected.
- **Comparing hashes of the files.** Every rolling restart would stop the processes that have not restarted yet.
- **Sending the definition with each subquery.** It costs every call, and does not protect the commit log, imports or backups. A subquery has only a [hash of its own fields](bugs/appended-field-misread-before-edit.md).
- **A fence for the first entry.** It would give a new cluster a commit before its first import. A source instead refuses writes until it has an entry.
- **Restoring the previous files when `cluster up` fails.** Some nodes may have accepted the edit by then. Comparing with the nodes' copies is right in both cases.

## Upgrade

A source without an entry fits every file, and its first shard writes one when it becomes ready. The federation file that an earlier release left in the node's directory is compared once, narrowed to what the log confirms: the registered views, and `read_only` unless the source has adopted its rows. A required field may have become nullable there, because commit 77807e3b accepted that.
