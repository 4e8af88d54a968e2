# The placement outlived a restore of the log

Found by a review: nothing tied the placement to the log's history. Four ways led from there to the deletion of the wrong files.

| Cause | Effect | Fix |
|---|---|---|
| A client knew a restore only by a lost commit. Placement writes are metadata, and have no commit number. | An agent that ran through a restore took the lower metadata version for a reordered answer, and kept acting on the lost placement. | Each head names the history's id. A client that sees another id reads the metadata again. |
| `deletable` says that other replicas were current. A restore replaces those replicas, and kept the mark. | A replica that had moved during the backup was filled by the restore and then deleted, while its successor was empty. | The placement is stored with the history's id. In another history, no retired node is deletable until the controller has seen its successors current again. |
| A member whose commits the log lacks counted as failed. | With a new, empty log, an empty learner of a dead replica was current, and then replaced the full replica beside it. | While any member has diverged, the controller starts no move and marks nothing deletable. |
| `restore --all` and `recover` looked for running nodes, but not for agents. | An agent restarted nodes in directories that were being filled. If it had seen a lost commit, it never followed the placement again. | Both refuse while an agent listens. An agent that sees the log diverge restarts. |

`RestoredPlacementTest` and `PlacementControllerTest` reproduce the first three without processes, and failed before the fixes. No deletion was reproduced on a running cluster.
