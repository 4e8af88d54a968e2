# Rebaseline instead of a forced adoption

## Problem

A file named `force-adoption` made a node replay all earlier amendments over a database that its owner had changed, or over the tables of another mapping. The replay had two jobs that need opposite results from the same input: repair an older copy, and keep the owner's changes. It guessed from values who had written each row. 37 bug records mention it, and five losses were still open: [an older copy](bugs/forced-older-copy-omits-amendments.md), [another table](bugs/forced-mapping-deletes-adopted-item.md), and [three more](bugs/forced-adoption-deletes-owners-rows.md).

## Invariants

1. No step writes a row of the owner's, or runs a statement that fires the owner's triggers.
2. A baseline commits only if the operator has decided on every acknowledged write, up to the shard's last commit, whose last value the database lacks.
3. No store applies a commit from before a baseline that it knows of. It advances to the baseline only if its rows have the baseline's checksum.
4. No snapshot shows the new rows with a version that the old rows had.
5. Until the baseline commits, nothing has taken effect, and the command can be repeated.

## Steps

| Step | After a crash there |
|---|---|
| Compare through a read-only store, and refuse or continue | Nothing has changed. |
| Stop the node, and reset the side tables. PostgreSQL checks the rows and renews the guards in the same transaction | The journal records the reset, and the node [refuses the database](bugs/released-database-is-replayed.md) until a later baseline. MongoDB's reset is not atomic, so it marks the state first. |
| Compare again under the guard, and export | The same. |
| Record a replaced mapping, with a fence | Each shard without a baseline after that fence refuses to answer. |
| Commit the baseline, if the shard's last commit is still the compared one | Every replica, this one included, passes it by invariant 3. |
| A replica raises the version floor or its own versions, expires its snapshots, and then writes its position | It repeats these steps. |

## Options

| Option | Result |
|---|---|
| More guards in the replay | Tried in the last release: comparing rows with logged images caused two regressions. The cases have equal inputs, so no rule can be right. |
| The operator says "older copy" or "owner's changes", and the replay follows | Not built. A database can be both, and the replay would still write to the owner's tables. |
| A request to the running node | Not built. The node must serve it while its mapping is refused, its store does not open, or its log has diverged, and must stream the export. The offline command needs no state in the node, and its last step is the ordinary recovery. |
| Compare only the commits since the last baseline | Rejected: a second rebaseline of a still older dump would miss the earlier amendments. All commits are compared, and each baseline lists a fingerprint of each difference that was decided, so that a discarded delete is not offered again. |
| Keep the logged rows in memory, in several passes over the log | Rejected: the passes are quadratic in a large file import. The changes are spilled once into 256 files by document. |
| One request for each amendment | Rejected: an update of an absent row depends on the request that creates it, and a superseded value can violate a unique constraint. One request restores one document. |
| Let a lagging replica replay up to the baseline, and compare then | Rejected by invariant 3: it would write old amendments into a database that turns out to be another one. The cost is a copy for a replica that could have matched. |

## What went wrong while building it

- Raising the versions sent an `UPDATE` of no rows to the owner's table, which fires statement triggers. A change of only `_version` now sends none, in ordinary amendments too.
- The checksum of the last release skips NULL values, so it cannot see a header whose fields are all NULL. A rebaseline's checksum also hashes each row's key.
- A database that is newer than a restored log differs from the log's last values, although it has applied them. Exporting those would undo half of a later amendment. The commits up to its recorded position therefore count as applied, and that position survives the reset in a journal record.
- The first version remembered a decision by commit and document, which [hid a later loss](bugs/rebaseline-hides-new-difference.md).
- With 100 amendments/s on a serving node, the first comparison listed amendments that later ones had already overwritten in the database. It now skips a document that has changed since, and the command refuses if the node has stopped before it applied its last commit: `--discard` would have covered an amendment that nobody had seen listed.

## Measured

One run on 4 shared cores, so the times are noisy: 200,000 adopted headers with 600,000 items in PostgreSQL, and about 6,000 amendments of two sources from 4 clients. The command took 9 s, and the node was ready 20 s later. The node scans the rows again, and writes each header's version with a statement of its own; their shares were not measured. The command was killed three times before that, once after the reset. None of 3,623 reads was stale or torn or had a lower version, and the view and the source both ended with every acknowledged value.

## Earlier forced adoptions

The commit that ended a forced adoption has a checksum of all values, so it counts as a baseline (`ForcedAdoptions`). A store beyond it opens unchanged. One that began and never committed needs a rebaseline.
