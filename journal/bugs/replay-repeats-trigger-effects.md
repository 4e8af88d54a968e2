# A replay repeats or omits what the owner's triggers write

Open. **Found by** a model that listed the known issues.

**How it shows.** A trigger adds each order to a ledger. If the mapped tables and the side schema are lost and the ledger is not, a node that starts on them replays every commit, and the ledger has each twice. After `restore` or a replica's copy the triggers are disabled until the node has caught up, so the ledger lacks the commits that the lost tables had not applied.

**Why docfed cannot decide.** Only the side schema says which commits the ledger has seen, and it is lost. Take two databases with empty mapped tables, no side schema and rows in the ledger. In one, the ledger has all commits. The other is a dump from before the adoption, restored into the same database, and the ledger has none. The node's directory, the log, the catalog and the database's OID are equal in both, and they need opposite actions.

| Attempt | Why it fails |
|---|---|
| Keep the applied position in the log or the node's directory | It is not atomic with the database, and does not return with a restored ledger |
| Keep a second position outside the side schema | It can be lost or restored apart from the ledger just the same |
| Compare the ledger with a trial of the trigger | Values prove nothing: a counter looks alike after any number of commits |

**What docfed does.** In both cases the node now logs a warning with the triggers and the commit numbers. `restore` warns too, and still succeeds. No test asserts the warnings. Restoring the database's own dump, with the side schema, has neither problem.

The script `replay-repeats-trigger-effects` shows the first case.
